# DE3: Slow uploads evict each other, and none ends

**Found by** a tester, a model, on 0.4.0.

**How it showed.** None of 100 uploads of 900 KB at 100 KB/s ended in two minutes. Over HTTP, three large batches were enough.

**Cause.** A holder of memory counted as stalled from its first byte.

**Fix.** Progress pays for the memory, at 1,000 bytes a second. Only a holder that is 2 s behind that rate is closed, and only while others wait. That holds for answers too.

**Cost.** A slow client keeps its memory for longer, and others wait for it.

**Test.** `MqttAnswersTest.moreSlowUploadsThanFitTakeTurnsAndAllEnd` and `MemoryTest.anUploadThatIsSlowButSteadyKeepsItsRoomWhileOthersWait`.
