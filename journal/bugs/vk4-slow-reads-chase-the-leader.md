# VK4: A read that is slow on every replica is never answered

**Found by** a tester, which is a model. It is open.

**How it showed.** With every `pread` delayed by 300 ms on all three nodes, three HTTP reads of four got 503 after 9 s. The first, which began at the start of its segment, was answered.

**Cause.** One read makes a `pread` for each step of the index's search, and one for each batch over 16 KiB. After about 3 s the node counts its disk as slow beside its peers, whose disks are idle, and hands off.
That ends the read. The reader asks the new leader, which does the same, while the first recovers. So the leadership goes round for as long as the reader tries.

**What a fix needs.** The read that is under way must be answered after a hand-off, or must stop counting against a node once its successor has done no better.
Fewer `pread`s would only move the limit. A real disk would serve most of these from the page cache, which the delay did not spare.

**Test.** `UnfitLeaderTest.oldMessagesArriveThoughEveryReplicasReadsTakeSeconds`.
