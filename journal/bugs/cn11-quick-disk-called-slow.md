# CN11: A disk that has recovered is called slow

**Found by** a tester, which is a model.

**How it showed.** For 5 s after a disk was healed, the status said "slow, 0.9 ms a sync". And 1.5 s after it had turned slow, the status blamed the archive on a sound node.

**Cause.** A node keeps its verdict on its disk for some seconds, and the status put the present latency beside that.

**Fix.** A disk that is as quick as a sound one is said to have been slow until a moment ago.

**Test.** `EarlyStatusTest.aDiskThatHasJustRecoveredIsNotCalledSlow`.

**Cost.** None.

**Left.** By reading, the other message is "the archive may be behind", from a node that has just taken over partitions or the controller, and has yet to see their backup in the bucket. That is true, and to hold it back would call a backup sound that nobody has checked.
