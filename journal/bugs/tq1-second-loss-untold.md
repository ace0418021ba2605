# TQ1: After a second loss, a keyed device is not told of its hole

**Found by** a tester, a model, who tried to break [N71's fix](n71-keyed-device-is-not-told.md).

**How it showed.** One partition had been recovered long before. Another then lost ten messages, and the next number got 200.

**Cause.** A write to any partition since its own cut, however old, counted as proof that the device had been told.

**Fix.** Only the partitions of the last cut count.

**Test.** `KeyedPublishTest.aDeviceIsToldOfAHoleThoughItHasWrittenSinceAnEarlierRecovery`.
