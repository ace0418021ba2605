# TM7: Slow HTTP readers shut out every larger read on their node

**Found by** a tester, a model. DE3's fix caused it.

**How it showed.** While 40 trucks read a backlog at 8 KB/s, another client's read of 100 KB got 503 after 30 s.

**Cause.** Each kept a full page's memory while it made progress, and together they had all of it.

**Fix.** While others hold half the memory for large pages, a page ends with the message that takes it past 16 KiB.

**What failed.** A second, shorter read cost the leader a copy for each reader of a crowd, and did not help with one large batch. [TG1](tg1-slow-uploads-shut-out-others.md)'s rule refused pages while there was room.

**Cost.** A crowd of readers that are far behind gets shorter pages. Slow readers of messages that are large in themselves still hold up others, as in TG1.

**Test.** `MemoryTest.slowReadersOfABacklogKeepNoOtherReaderWaiting`, which fails without the fix. `MqttAnswersTest.slowReadersHoldUpNoFastOneOfTheirSize` is expected to fail.
