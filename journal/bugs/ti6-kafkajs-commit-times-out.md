# TI6: kafkajs's commit times out while a participant is down

**Found by** a tester, a model, in the fix for [J15](j15-read-after-commit-lacks-it.md).

**How it showed.** A participant's majority froze for 35 s. kafkajs's commit timed out, and its producer could neither abort nor begin again. The transaction committed.

**Cause.** A commit is acknowledged once its markers are saved. kafkajs never repeats one, so the node holds its request for up to 60 s, but kafkajs gives up after 30 s.

**Fix.** That of [TT4](tt4-spring-doubles-after-outage.md): a commit waits for its markers for 20 s at most.

**Test.** `TransactionApisTest.aCommitIsAnsweredWithinThirtySecondsThoughAParticipantIsDown`.
