# PB2: Java 4.4's workers stayed with a dead leader

A model found it, testing 0.6.0 on real processes.

**Seen.** Two nodes of five died, and one partition lost its majority. Running workers got no job from the healthy partitions that those nodes had led.

**Cause.** That client keeps its own table of leaders, and drops an entry only if Metadata does not list the node. Keelson lists the absent replicas of a partition with no majority, so that clients can cross a split.

**Fix.** Every 4 s, one answer on a connection of Java 4 lists only the live nodes. Never listing them for share consumers was the first idea, but a Metadata request does not say who asks.

**Test.** `ShareApisTest.nowAndThenJavaIsToldOfNoDeadNodeThoughAPartitionsMajorityMayBeThere`. In the case, the workers went on after 3.2 s. **Cost:** during a split, a Java 4 client that asks the smaller side must sometimes ask once more.
