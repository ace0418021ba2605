# N47: Moves of partitions with no leader hold up the repair of others

**Found by** a tester of the fixes for F5, on real processes.

**How it showed.** One of five nodes died, and another's disk was replaced. The partitions on both were rightly down. But 50 of the dead node's other 64, which had a majority, were never rebuilt.
Only `keelson recover` got them going again.

**Cause.** The controller moves a partition if a majority of its nodes are up, though a replica there may have no vote. With no leader such a move never ends, and eight of them kept all the dead node's turns.

**Fix.** If moves are planned and one has lasted 10 s, the controller asks the last leaders of those under way whether they know of a leader (`LeaderlessMoves`). Every release answers that question.
A move with none gives up its turn. The planned moves are then asked about too, and those with no leader wait. The answers are renewed every 10 s, for as long as moves are planned.

**Test.** `ReassignmentTest.partitionsWithNoLeaderDoNotHoldUpTheRepairOfOthers`.

**Cost.** Such a repair still stands still for 20 s or so, and a partition that has a leader again may wait as long for its move. The moves that gave up their turns then go on beside the eight.
While moves wait for any reason, each node that leads a moving partition lists its logs for the controller every 10 s.
