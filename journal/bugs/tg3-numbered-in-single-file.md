# TG3: One plain message leaves numbered ones in single file

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A topic fell from 946 messages a second to about 60.

**Cause.** Queued messages were let go one for each answer, so the queue never emptied.

**Fix.** A numbered message lets its producer's next go as soon as their order is safe.

**Cost.** None.

**Test.** `MqttAnswersTest.numberedMessagesThatQueuedBehindAPlainOneGoSideBySide`.
