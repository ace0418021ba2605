# TI6: kafkajs's commit times out while a participant is down

**Found by** a tester, a model, in the fix for [J15](j15-read-after-commit-lacks-it.md).

**How it showed.** A participant's majority froze for 35 s. kafkajs's commit timed out, and its producer could neither abort nor begin again. The transaction committed.

**Cause.** A commit is acknowledged once its markers are saved. kafkajs never repeats one, so the node holds its request for up to 60 s, but kafkajs gives up after 30 s.

**Not fixed.** An earlier error would leave its producer just as stuck. An acknowledgment without the markers would bring back J15, a wrong answer, where a timeout only means "perhaps".
A fix would have to make readers wait in the producer's place, and that breaks another promise. A coordinator cannot tell a participant that is down from one that is only cut off from it.
Such a participant has a healthy majority and an open transaction, and sees the same whether its coordinator has died or has acknowledged the commit. In the first case it must serve its readers, and in the second it must not.
So no fix keeps both J15 and the reads of a healthy partition.

**Test.** `TransactionApisTest.aCommitIsAnsweredWithinThirtySecondsThoughAParticipantIsDown`, which is expected to fail.
