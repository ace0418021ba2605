# N65: A static librdkafka member dies as fenced after an outage

**Found by** a tester of the clients, on real processes.

**How it showed.** All nodes were down for 50 s. The group's only consumer then stopped for good, saying that another had its `group.instance.id`.

**Cause.** When its session ends, librdkafka drops its member ID, and then sends one more heartbeat and commit. The new coordinator still had the member under the old ID, and took those for a rival's.

**Fix.** A heartbeat or a commit with no member ID is refused with `UNKNOWN_MEMBER_ID`, on which the client joins again, if this coordinator has never heard from the member that has the instance ID.
The first fix spared every such commit, and no heartbeat. A tester saw a replaced member then fence its successor, and a lone one still die.

**Test.** `RebalanceTest.staticMemberThatHasDroppedItsIdIsNotFenced` and `butItIsFencedOnceItHasBeenReplaced`.

**Cost.** A member that really was replaced, and that reaches a new coordinator before its successor does, joins again and fences that successor. One without auto-commit did so before, too.
