# K9, RD1: After a loss, a device is sent back further than it lost

**Found by** `bin/chaos`, after a restore.

**How it showed.** A device with one key was sent back to 0 of its 969 messages. Each repeat is compared with the log, so it took minutes to get on. The checker had been given an excuse for such gaps.

**Cause.** The gap named the lowest next number of any partition, and that is 0 in a partition that the device never used.

**Fix.** `LossAudit.findFirstLoss` finds the highest number below which the partitions' counts add up. For a device with one key, the counts in memory give it. For others, the partitions count from their logs' ends, in steps that double and then halve (level 8). The excuse is gone.

The exact number showed another mistake. A device that gave a lost number to a message with another key had it stored in partition 0, since every stream counts as having begun with one. That home is now used only if the device's numbers can have begun there.

**Cost.** A device that is told of a gap waits for about twice the logarithm of its loss in rounds of questions. Each reads less than one repeat from that far back would.

**What is left.** A partition that has forgotten the device, or has compacted or expired the stretch, cannot count. A number that it lacks was either removed there or lost with its end, and its log is the same in both histories. To pass over it could lose a message, so the device is sent back.

**Tests.** `KeyedPublishTest.aDeviceIsSentBackOnlyToItsFirstLostMessage`. `aDeviceThatHasLostNothingInARecoveryIsToldOfNoGap` is still expected to fail.
