# N65: A static librdkafka member dies as fenced after an outage

**Found by** a tester of the clients, on real processes.

**How it showed.** All nodes were down for 50 s. The group's only consumer then stopped for good, saying that another had its `group.instance.id`.

**Cause.** When its session ends, librdkafka drops its member ID, and then sends one more heartbeat and commit. The new coordinator still had the member under the old ID, and took those for a rival's.

**Fix.** A heartbeat or a commit with no member ID is refused with `UNKNOWN_MEMBER_ID`, on which the client joins again, if the member that has the instance ID may be its former self.
That is one from whom this coordinator has had no heartbeat, or whose heartbeats have been silent for three fifths of its session, or have only just resumed.
The first fix spared every such commit, and no heartbeat. A tester saw a replaced member then fence its successor, and a lone one still die. The second spared only a member that had never been heard, and another tester saw lone ones die when all disks stalled. The third took a commit that was sent again for a sign of life.

**Test.** `RebalanceTest.staticMemberThatHasDroppedItsIdIsNotFenced`, `staticMemberThatResendsAnOldCommitAndDropsItsIdIsNotFenced`, `staticMemberThatDropsItsIdAfterAHeldHeartbeatIsNotFenced` and `staticMemberThatHasDroppedItsIdIsFencedOnceItHasBeenReplaced`.

**What is left.** A request with no ID does not say whose it is, so the fix has a price. A librdkafka member that really was replaced, and whose session has ended, joins again and fences its successor in three new cases:
if it reaches a new coordinator before its successor's first heartbeat there; if it wakes during or just after a silence of its successor; and if that one's heartbeats are over three fifths of a session apart.
One without auto-commit always did. The fix is kept, since the bug took only an outage, and these take two live members with one instance ID. `RebalanceTest.newCoordinatorFencesAReplacedStaticMemberThatHasDroppedItsId` is expected to fail.

**Checked again** by another model, by reading. No full fix exists: a replaced member's join with no ID is that of a restarted one, which must be admitted.

**Tried again, to see whether a wait or a refusal would do.** Six real librdkafka members were paused and replaced, with no other fault. The three with auto-commit were fenced. The three without sent a heartbeat, ignored its `FENCED_INSTANCE_ID`, joined, and fenced their successors.
So holding the heartbeat or the commit until the holder is heard cannot end the bug: the join decides. Only its connection tells it from a restarted member's, and after a change of coordinator that is new too, as in the test.
To hold every such join for a session would take away what static membership is for. Nothing was changed.

**The connection now decides, where it can.** All six had sent a heartbeat first. So a member remembers the connection on which its predecessor's heartbeat was fenced, and a join with no ID on that connection is fenced too.
In the same trial all six replaced members were then fenced, and no successor. The test is `replacedStaticMemberCannotJoinOnTheConnectionOnWhichItWasFenced`.
The three cases under "What is left" remain, as does a join on a connection that had no such heartbeat.
