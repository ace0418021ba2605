# TV5: A resend in order is stored again where its device is forgotten

**Found by** a tester, a model, on real processes.

**How it showed.** 30 of 325 devices that had left memory had retries stored again, though their last messages were retained.

**Cause.** [TL1's fix](tl1-keyed-retry-after-compaction.md) asked no partition about number 0, or about one that followed a duplicate. Nor did it ask the others if a partition had wholly forgotten the device.

**Fix.** Unless a node has stored for a keyed device in the last minute, it asks the message's partition. If that may have forgotten anything of the device, it asks them all.

**Cost.** A keyed device's number 0 takes one more round trip. Where partitions have dropped both devices and messages, its first message in one of them can ask every partition, and wait a second for one that is down.

**What is left.** That message is then stored unchecked, since a new device must not need every partition.

**Test.** `KeyedPublishTest.aResendInOrderIsNotStoredAgainWhereItsDeviceIsWhollyForgotten`.
