# VK4: A read that is slow on every replica is never answered

**Found by** a tester, which is a model.

**How it showed.** With every `pread` delayed by 300 ms on all three nodes, three HTTP reads of four got 503 after 9 s. The first, which began at the start of its segment, was answered.

**Cause.** One read makes a `pread` for each step of the index's search, and one for each batch over 16 KiB. After about 3 s the node counts its disk as slow beside its peers, whose disks are idle, and hands off.
That ends the read. The reader asks the new leader, which does the same, while the first recovers. So the leadership goes round for as long as the reader tries.

**Fix.** Each heartbeat says how long the longest slow read took that ended there in the last five minutes. A read counts as hung only after twice the longest that a peer reports, and after 20 s in any case (`SlowReads`).
So the first leader still hands off, and its successor answers. The cost: for five minutes after one disk's slow read, a peer's reads may hang that much longer unnoticed. Reads of over 20 s on every replica still move the leader round.

**Not chosen.** A read that is still under way could excuse the successor sooner, but one disk that hangs for good would then excuse all others for good. To answer after the hand-off would hold the reader to the very disk that is being left.
Fewer `pread`s would only move the limit. A real disk would serve most of these from the page cache, which the delay did not spare.

**Test.** `UnfitLeaderTest.oldMessagesArriveThoughEveryReplicasReadsTakeSeconds`.
