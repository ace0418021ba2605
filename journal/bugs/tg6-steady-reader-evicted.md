# TG6: A steady reader of large messages is evicted

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** 6 of 16 subscribers that read at 150 KB/s were closed.

**Cause.** Progress was reckoned from the unsent bytes, which each new message raised again.

**Fix.** It is reckoned from all the bytes that the kernel has taken.

**Cost.** None. The kernel takes them in bursts, so a very slow reader can still look stalled. `TCP_NOTSENT_LOWAT` at 16 KiB was tried: it closed 5 of 16 readers at 10 KB/s, in place of 8.

**Test.** `MqttAnswersTest.aSteadyReaderOfLargeMessagesKeepsItsRoomWhileOthersWait`.
