# PA5: A stream that was just made again says that it starts and ends at 0

**Found by** a tester, which is a model.

**How it showed.** With fsyncs of 20 ms, ListOffsets gave 0 and 0 in 14 of 15 tries just after CreateTopics. The first message then got offset 101.

**Cause.** The leader fills the earlier stream's offsets with a gap, and trims that. Publishes waited for both, but readers were told what had committed.

**Fix.** The first offset is in the partition's assignment, so no reader need wait for it. `ReplicaReader`, through which all three protocols read, and the status give no start or end below it.
Each leader also proposes the trim if the start is lower, since it may have got the gap from its predecessor without the trim.

**Test.** `NamesakeTest.namesakeNeverTellsOfAnEarlierOffsetThoughItsDisksAreSlow`.
