# N71: After a restore, a device with several keys is not told of lost messages

**Found by** reading.

**How it shows.** A device's numbers 0 to 39 went to three partitions. A restore or a recovery ends one of them at number 19, and keeps 39 in another. Number 40 follows on, and is saved with no word of a gap.

Likewise, a resend whose original has expired gets `sequence-used` with the highest number of any partition, which lies beyond the lost ones.

**Cause.** [A partition sees only some of a device's numbers](../keyed-numbering.md), so none knows that one is missing.

| option | why not |
|---|---|
| Refuse the first publish after a restore with a gap | Every such device would be refused, also those that lost nothing. A partition that never had the device would put the gap at 0. |
| Each partition counts the device's messages, and the survey compares the sum with the next number | It is exact, but changes the producers' stored rows, and a partition that has forgotten the device spoils the sum. Not built. |

**What an operator can do.** The restore says where each partition ends. Devices may send their recent messages again unasked, and each is then stored once.

**Tests.** `KeyedPublishTest.aDeviceWhoseLastMessageWasRestoredIsToldOfEarlierOnesThatWereNot` is expected to fail. `afterARestoreADeviceMaySendItsLastMessagesAgainUnasked` shows the remedy.
