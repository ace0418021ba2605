# K31: A key's latest message was called uncertain for no reason

**Found by** the chaos check of 0.6.0, twice in 22,006 answers, both during faults.

**Cause.** A node that is asked just as it hands a partition over still searches it, and reads from the new leader. But it took a partition for whole only if it led that partition.
That gives the answer which was seen. Whether it caused those two is not known.

**Fix.** Such a search asks the leader after its last read, with `Partitions.findExtent`.

**Test.** `KeyRoutesTest.anAnswerIsCertainThoughAnotherPartitionChangesItsLeaderMeanwhile`.

**Cost.** One more round trip for such a search. If the leader fails again just then, or runs 0.6.0, the answer is still uncertain.
