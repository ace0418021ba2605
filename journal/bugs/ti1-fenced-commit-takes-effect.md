# TI1: A commit is refused as fenced, and takes effect

**Found by** a tester, a model, in the fix for [J15](j15-read-after-commit-lacks-it.md).

**How it showed.** A participant's disks froze for 12 s. A producer committed, and 4 s later a successor took its ID. librdkafka and Java got a fatal `PRODUCER_FENCED`, and readers got the message.

**Cause.** A decided commit gets a retriable error until its markers are saved. The successor replaced all that the ID knew of it, so the retry looked like a zombie's commit. In 0.4.0 that took a lost answer.

**Fix.** If a producer's last act before it was replaced was a commit, the ID's record keeps it. A repeat gets the answer that the first request would have got, with an epoch that is fenced by then.
The commit is forgotten when that producer tries to begin another transaction, since in the older protocol that one's commit would look the same.
To put off the fence instead would have left the producer's pause between retries as a window.

**Cost.** An ignorable field of about 30 bytes for each commit in such an ID's record.

**What is left.** Only eight such commits are kept. A repeat is still fenced if it comes after eight successors have committed and been replaced in turn, after a coordinator of 0.4.0 has saved the ID,
or behind a late request of the older protocol to add a partition. A recovery of `__transaction_state` fences producers without keeping their commits, since it cannot know which was the last.

**Test.** `TransactionsTest.aDecidedCommitIsAcknowledgedThoughASuccessorHasTakenTheId`, `aDecidedCommitIsAcknowledgedThoughSeveralSuccessorsHaveCommitted` and `aFencedProducersNextCommitDoesNotPassForARepeatOfItsLast`.
