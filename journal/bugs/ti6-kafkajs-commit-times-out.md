# TI6: kafkajs's commit times out while a participant is down

**Found by** a tester, a model, in the fix for [J15](j15-read-after-commit-lacks-it.md).

**How it showed.** A participant's majority froze for 35 s. kafkajs's commit timed out, and its producer could neither abort nor begin again. The transaction committed.

**Cause.** A commit is acknowledged once its markers are saved. kafkajs never repeats one, so the node holds its request for up to 60 s, but kafkajs gives up after 30 s.

**Not fixed.** An earlier error would leave its producer just as stuck. An acknowledgment without the markers would bring back J15, a wrong answer, where a timeout only means "perhaps".
A fix would have to make readers wait for the marker in the producer's place, which has not been tried.

**Test.** `TransactionApisTest.aCommitIsAnsweredWithinThirtySecondsThoughAParticipantIsDown`, which is expected to fail.
