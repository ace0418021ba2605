# Three assumptions about S3

**Found by** a model that read AWS's documents and SeaweedFS's source. None was shown on a running service.

| assumption | fix |
|---|---|
| Names are listed in order. A directory bucket's are not. | A name that ends in `--x-s3` or `--xa-s3` is refused. |
| A page has 1,000 names at most, so it can be deleted at once. | Listings ask for 1,000, and deletions are cut to that. |
| A denial is of one of four `s3:` rights. It may be of a KMS key. | The service's own words are shown, and the two `kms:` rights are named. |

**Test.** `S3BucketTest`, against a mock.
