# N65: A static librdkafka member dies as fenced after an outage

**Found by** a tester of the clients, on real processes.

**How it showed.** All nodes were down for 50 s. The group's only consumer then stopped for good, saying that another had its `group.instance.id`.

**Cause.** When its session ends, librdkafka drops its member ID, and then sends one more heartbeat and commit. The new coordinator still had the member under the old ID, and took those for a rival's.

**Fix.** A heartbeat or a commit with no member ID is refused with `UNKNOWN_MEMBER_ID`, on which the client joins again, if the member that has the instance ID may be its former self.
That is one whom this coordinator has never heard, or whose heartbeats have been silent for three fifths of its session, or have only just resumed.
The first fix spared every such commit, and no heartbeat. A tester saw a replaced member then fence its successor, and a lone one still die. The second spared only a member that had never been heard, and another tester saw lone ones die when all disks stalled.

**Test.** `RebalanceTest.staticMemberThatHasDroppedItsIdIsNotFenced`, `norIsOneWhoseHeartbeatWasHeld` and `butItIsFencedOnceItHasBeenReplaced`.

**Cost.** A member that really was replaced, and that reaches a new coordinator before its successor does, or wakes during such a silence, joins again and fences that successor. One without auto-commit did so before, too.
