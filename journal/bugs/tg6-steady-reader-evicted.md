# TG6: A steady reader of large messages is evicted

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** 6 of 16 subscribers that read at 150 KB/s were closed.

**Cause.** Progress was reckoned from the unsent bytes, which each new message raised again.

**Fix.** It is reckoned from the bytes that the client's TCP has acknowledged, over HTTP too. The bytes that the node's kernel has taken were tried first, but it takes them in bursts: 8 of 16 readers at 10 KB/s were closed, and 5 with `TCP_NOTSENT_LOWAT` at 16 KiB. Now none is.

**Cost.** Four system calls a second for each large answer that is unsent.

**What is left.** A slow program with a large receive buffer reopens its window only every few seconds. Until then it sends just what a stalled client sends, so to spare it is to spare those for as long. `aSlowReaderStays…` is expected to fail.

**Test.** `MqttAnswersTest.aSteadyReaderOfLargeMessagesKeepsItsRoomWhileOthersWait` and `LoopSocketTest.onlyWhatTheOtherEndHasAcknowledgedCountsAsDelivered`.
