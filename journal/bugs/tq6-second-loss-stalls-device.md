# TQ6: After a second recovery, a device gets 503 for good

**Found by** `RandomLossTest`, in 16 of 100 seeds.

**How it showed.** The second recovery kept a part of a keyed batch and lost its rest. The device's next message was refused for ever, since "an earlier batch may be saved only in part".

**Cause.** As in [TQ1](tq1-second-loss-untold.md). What the device had written to a partition of the first recovery counted as word from it since the loss.

**Fix.** Both questions now go by the partitions of the last loss alone.

**Test.** `RandomLossTest.eachMessageIsThereOnceAfterRecoveriesResendsAndAppends`, whose seeds 3 and 7 fail without the fix.
