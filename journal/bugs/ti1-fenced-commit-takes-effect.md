# TI1: A commit is refused as fenced, and takes effect

**Found by** a tester, a model, in the fix for [J15](j15-read-after-commit-lacks-it.md).

**How it showed.** A participant's disks froze for 12 s. A producer committed, and 4 s later a successor took its ID. librdkafka and Java got a fatal `PRODUCER_FENCED`, and readers got the message.

**Cause.** A decided commit gets a retriable error until its markers are saved. The successor replaced all that the ID knew of it, so the retry looked like a zombie's commit. In 0.4.0 that took a lost answer.

**Fix.** If a producer's last act before it was replaced was a commit, the ID's record keeps it. A repeat gets the answer that the first request would have got, with an epoch that is fenced by then.
In the older protocol the next transaction's commit would look the same, so a commit is refused on a connection on which that producer has tried to begin one.
To put off the fence instead would have left the producer's pause between retries as a window.

**Cost.** An ignorable field of about 30 bytes for each commit in such an ID's record.

**Given up** for the rest. A repeat is still fenced where the coordinator cannot know the answer:

- after nine successors have committed in turn. Any record of bounded size has such a number.
- after a coordinator of 0.4.0 has saved the ID, which drops the field.
- after a recovery of `__transaction_state`, in the older protocol, where a later commit that was lost would look the same. In KIP-890's protocol a commit that the recovery kept is acknowledged.

The protocol has no final error for "unknown". A retriable one would keep a producer that really is fenced from ever hearing so.

**Test.** `TransactionsTest.aDecidedCommitIsAcknowledgedThoughASuccessorHasTakenTheId`, `aDecidedCommitIsAcknowledgedThoughSeveralSuccessorsHaveCommitted`, `aDecidedCommitIsAcknowledgedBehindALateRequestToJoin`, `aCommitThatARecoveryKeptIsAcknowledgedIfItNamesItsTransaction` and `aFencedProducersNextCommitDoesNotPassForARepeatOfItsLast`.
`aDecidedCommitIsAcknowledgedAfterAnyNumberOfSuccessors` is expected to fail.

**In 0.6.0.** Where the coordinator may have forgotten, it answers `CONCURRENT_TRANSACTIONS`, so the client times out, which is true. No format changed: a full list of parting commits says that older ones may be gone. A zombie from that far back never hears "fenced" for its commit, but does for any other request.
