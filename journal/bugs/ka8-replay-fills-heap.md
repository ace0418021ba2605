# KA8: One read_committed replay fills the heap

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A leader ran out of memory while one consumer read 400 partitions with 3,000 commits each.

**Cause.** Each partition's reader kept up to 3,072 endings of transactions, in no budget.

**Fix.** `EndingsRoom` bounds them for each shard. The reader that has been idle for longest forgets first, and a search stops short when the room is full.

**Cost.** A wide replay may search twice for an ending.

**Test.** `EndingsRoomTest.theLongestIdleForgetsFirst`.
