# PU12: Two S3 stores cannot be the archive

**Found by** a tester, a model, on 0.4.0.

**How it showed.** MinIO of December 2024 and `rclone serve s3` left the status degraded.

**Cause.** The SDK sends newer checksums, in trailers, and no `Content-MD5`.

**Fix.** Every upload has `Content-MD5`. With an endpoint other than AWS's, so has a deletion, and there are no trailers.

**Cost.** One MD5 of each upload.

**Test.** `S3BucketTest.anotherStoreGetsMd5ChecksumsAndNoTrailers`.
