# TV2: A replica whose peers are away drops a deleted stream's last messages

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Its leader had died and its other peer was down. `stream restore` lacked messages that it had. So did a replica that a recovery had given up, and that returned alone (TV7).

**Cause.** With [no majority of votes](tp1-unsaved-tail-takes-offsets.md) in 10 s, it saved only what it knew to be committed, and deleted its log.

**Fix.** In part. It now sets those messages aside, unless a final point has got as far. After the restore those messages come back in the returned stream, and not at their offsets.

**Given up.** Two attempts got them to their offsets, and both failed `aDeposedLeadersUnsavedMessagesTakeNoOffsetsOfSavedOnes`. To save them when no vote was ahead let a deposed leader's messages take saved ones' offsets. To wait for votes through the grace kept the restore from ending, once the others had gone without voting. A restore that counts the votes itself would need a new kind of point, and was not tried.

**Cost.** A small `*.set-aside-*` file stays ([UA3](ua3-deleted-stream-stays-on-disk.md)).

**Test.** `DeletedStreamTest.aReplicaThatFindsNoMajorityOfVotesKeepsItsLastMessages`. `aReplicaThatFindsNoMajorityOfVotesGetsItsLastMessagesIntoTheStream` is expected to fail.

**In 0.6.0** this mechanism was [replaced](../hidden-streams.md), which ended the bug.
