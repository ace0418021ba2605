# J4: A recovery that gives up a commit's decision leaves part of the transaction

**Found by** a model, by reading.

**How it showed.** A debit was committed while the credit's node was down. That node was then recovered alone. The credit stayed aborted, with every disk back.

**Cause.** The decision was only in set-aside files of `__transaction_state`, which nothing read.

**Given up** after a fix that was undone (152202d1). Each node went through those files, and sent each lost commit's aborted batches to the returned stream. After a recovery of the coordinator, an abort no longer settled a set-aside batch.
A tester, a model, then showed three new bugs on real processes:

- TR1: unsettled batches between plain ones overflowed the ledger's 120 ranges, so 839 messages returned for 300.
- TR2: so did a torn commit's own batches, with 482 for 301.
- TR3: a decision that had never committed, and that a later leader had replaced, brought back a transaction that was rightly aborted.

Another try must fill the ledger's gaps, and pass over a decision if the kept log has a later epoch below the recovery's cut.

**Test.** `TransactionsTest.aCommitStaysWholeThoughARecoveryGaveUpItsDecision`.

**In 0.6.0.** Fixed by not deciding. A recovered coordinator writes no marker for what it finds open, and says "may be lost" of a producer ID from before the recovery. A participant that then still has the transaction open, or whose own recovery may have lost the marker, has the coordinator store it as in doubt. That record is an ID with a reserved name and no timeout, so joining, markers and the status needed no new mechanism. `keelson transaction commit` or `abort` ends it, and later participants get the same marker.
To make the record at the recovery itself was rejected: it would name transactions whose markers had all arrived.
A coordinator that was made after a recovery of the controller answers in the same way, since the recovery may have lacked the whole topic.
A script from 0.4.0 then showed a needless wait: a returning disk had the partition's own commit marker, and its files waited for the operator. A marker is written only after its decision is saved, so such a file now commits the transaction.

**A recovery of only a participant.** The coordinator knew nothing of it, and committed a transaction whose pending offsets or batches were gone. An ID now notes the cluster's last recovery when its transaction begins.
A commit is refused if a participant's partition has been recovered since, or the controller, which may have lacked the groups' topic. The error is the one that makes every client abort. In a cluster that has had no recovery this is one comparison, and nothing more is stored.

- Asking each group whether it still has the offsets was rejected: it adds a round to every commit, and the coordinator does not know which offsets were sent.
- Keeping the number only in memory was rejected: a new coordinator would have to refuse every open transaction in a partition that was ever recovered. That is what happens below level 7, where it is not stored.
- A commit that is decided before the coordinator has heard of the recovery counts as made before it. Its offsets go back, like any others that the recovery gave up.

`TransactionsTest.aTransactionCannotCommitOnceARecoveryHasDroppedAPartOfIt` has the cases.

**A marker that only a spare has.** A whole replica that has a marker has its batches too, but a spare need not. Its commit was dropped, and so were the batches that another node brought later.
Now a node whose files begin beyond what the recovery kept writes their lost commit markers to the partition again (`LostCommits.markAgain`), where every node already looks. It does so once nothing from before the recovery is open there, so they change nothing for readers.
That costs up to 64 offsets for each producer and file, and no new format. `ReturnedMessagesTest.committedMessageReturnsThoughItsMarkerIsOnlyInAnotherNodesFile` shows it.

**What is left.** If no disk that returns has the marker, a committed transaction's file equals an aborted one's, and nothing can tell them apart. `recover --read` prints such messages as undecided.
They also stay in their file if the spare returns after them (`committedMessageReturnsThoughItsMarkerComesAfterIt`, expected to fail), or once retention has taken the marker. Two designs for that were rejected before any code:

- To go through all files again after a new marker returns messages twice beyond the ledger's 120 ranges, as in TR1.
- To put the transaction in doubt would do so whenever a trailing replica is a moment quicker than its leader, and an operator could then commit what was aborted.

**A spare that returns later (0.7.0).** The node that writes markers again now says so in the partition's ledger (`markVersion`), and every file of that partition becomes due again.
That second pass sends only batches that a marker in the partition commits, so the plain messages that TR1 doubled are not offered twice. It settles no commits, so it cannot set off a third.
It costs one more read of each file for each spare that brings a lost commit. `committedMessageReturnsThoughItsMarkerComesAfterIt` now passes.

**No fix for the rest.** Take two histories. In one, node 5 has a batch, stops, and the lost nodes commit it. In the other they abort it. If those nodes and the coordinator's record are gone, every disk that is left has the same bytes in both.
`committedMessageReturnsThoughEveryMarkerIsLost` is expected to fail. `recover --read` prints such a message as undecided.
