# N71: After a restore, a device with several keys is not told of lost messages

**Found by** reading.

**How it showed.** A device's numbers 0 to 39 went to three partitions. A restore or a recovery ends one of them at number 19, and keeps 39 in another. Number 40 follows on, and is saved with no word of a gap.

Likewise, a resend whose original has expired gets `sequence-used` with the highest number of any partition, which lies beyond the lost ones.

**Cause.** [A partition sees only some of a device's numbers](../keyed-numbering.md), so none knows that one is missing.

**Fix.** A device's row counts its messages in the partition, in a column that such rows did not use, so no format changes. After a loss, a node adds up the counts before it first stores for a device (`LossAudit`).
A sum below the next number proves a hole. The gap then names the lowest number that any partition can have lost, and `sequence-used` leads no further than that.
A device is told until it has stored something in a cut partition, or has gone back as it was told. So a hole that nothing can fill does not stop it.

To refuse every device's first publish after a restore would need no count. But it would send each device with one key back to 0.

**Cost.** In a stream that was ever recovered or restored, a node asks up to three more questions for a device that is new to it, and up to three of every partition until the device has written there again.

**What is left.** A partition that has dropped idle devices from memory cannot tell a new device from one that returns, so a row made after that has only an upper bound. So has a row from 0.4.0. Such a bound can hide a hole.
To count from 0 there would tell every device that has ever rested for a day of a loss.

**Tests.** `KeyedPublishTest.aDeviceWhoseLastMessageWasRestoredIsToldOfEarlierOnesThatWereNot` and `aResendOfAnExpiredMessageDoesNotSendItsDevicePastLostOnes`. `aDeviceIsToldOfLostMessagesThoughOthersHadLeftMemory` is expected to fail.

**In 0.6.0.** See [numbers that a partition cannot judge](../numbers-in-doubt.md). The text above describes 0.5.0.
