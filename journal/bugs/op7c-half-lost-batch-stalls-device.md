# OP7c: A device whose batch was lost in part is told to try again for good

**Found by** a model, with a random test in the simulator.

**How it showed.** A recovery took the last part of an acknowledged batch, and a partition that was not recovered kept another part. The next number got "try again", and no gap.

**Cause.** The kept part looked like that of a batch whose rest is still on its way.

**Fix.** If no recovered partition has had anything of the device since, it is told of a gap.

**Cost.** A device that uses no recovered partition can get a needless gap, if a request overtakes its unfinished batch.

**Test.** `PublishAfterLossTest.randomKeyedBatchesAreAllStoredOnceAfterALossSomeRetriesAndAnAppend`.
