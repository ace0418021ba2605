# N65: A static librdkafka member dies as fenced after an outage

**Found by** a tester of the clients, on real processes.

**How it showed.** All nodes were down for 50 s. The group's only consumer then stopped for good, saying that another had its `group.instance.id`.

**Cause.** When its session ends, librdkafka drops its member ID, and then commits once more. The new coordinator still had the member under the old ID, and took the commit for a rival's.

**Fix.** A commit with no member ID is refused with `UNKNOWN_MEMBER_ID`, on which the client joins again.

**Test.** `RebalanceTest.staticMemberThatHasDroppedItsIdIsNotFenced`.

**Cost.** A member that really was replaced, and whose session has also ended, is not stopped by that commit. It joins again, and fences its successor.
