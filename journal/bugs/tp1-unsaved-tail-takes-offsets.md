# TP1: `stream restore` gives saved offsets to a deposed leader's messages

**Found by** a tester, a model, after 0.4.0.

**How it showed.** Only a leader that had been cut off wrote a final point. Its unsaved messages came back at offsets where others had been read.

**Cause.** [TH5's fix](th5-final-point-lacks-saved.md) took the best of any logs, and an election takes the best of a majority.

**Fix.** Each replica records in the bucket where its log ends (`LastEntry`). It saves entries beyond its commit index only if a majority has recorded no later end.

**Cost.** Two more PUTs for each replica at a deletion, and up to 10 s if a voter is absent. With no majority, a follower saves only what it knows to be committed.

**Test.** `DeletedStreamTest.aDeposedLeadersUnsavedMessagesTakeNoOffsetsOfSavedOnes`, in two cases. At first it restarted the other replicas, so that only the deposed leader wrote a point. Restarted replicas now save their messages, so that case expects all four back. In the second case the bucket fails, and full disks make them give up.
