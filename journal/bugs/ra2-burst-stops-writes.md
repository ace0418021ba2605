# RA2: A burst stops all writes, well after it is over

**Found by** a tester, a model, after 0.5.0, on the model of a capped volume.

**Cause.** The log queued tens of megabytes on the volume, and the checkpoint one small piece. Once the log was about 600 MB ahead, every append waited for that checkpoint's end, on all replicas together.

**Fix.** [The log and the segments share the volume](../store-shares-of-a-volume.md).

**Test.** `CappedVolumeTest`.
