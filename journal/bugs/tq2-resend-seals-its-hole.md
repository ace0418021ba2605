# TQ2: A resend from within a hole seals the rest of it

**Found by** a tester, a model, who tried to break [N71's fix](n71-keyed-device-is-not-told.md).

**How it showed.** A device had lost the even numbers from 20 to 38, and sent 30 to 39 again, one at a time. All got 200, and 20 to 28 could no longer be sent.

**Cause.** The counts included the messages that were kept beyond the request, and each of those hid an earlier lost one.

**Fix.** Where a hole is proven, the partitions count in their logs what they have from the request's number on, and that is taken off.

**Cost.** One search in each such partition, before the device's first write after the loss. A later message that compaction has removed is not counted, and can still hide a lost one.

**Test.** `KeyedPublishTest.aDeviceThatResendsFromWithinItsHoleIsSentFurtherBack`.
