# VK1: One slow disk holds up kafkajs's whole backlog

**Found by** a tester, which is a model. It was never released.

**How it showed.** kafkajs read 360 MB from 120 partitions on three nodes, of which one took 300 ms for each read. It got under 1 MB/s, also from the two sound nodes. 0.5.0 gave 53 MB/s.

**Cause.** A session may have two or three large reads waiting, and 32 small ones. That was meant for one disk. A [gateway](../one-leader-for-kafkajs.md) counted the reads at all leaders together, so those at the slow one took every turn.
They were small and took under 2 s each, so that node was not found to be slow either.

**Fix.** `WaitingReads` counts them by node, and bounds the large reads of all nodes at 8 MiB. The same run gave 77 MB/s, with the hand-off.
A sound cluster gained nothing: about 100 MB/s before and after, where 0.5.0 gave 190 on the same busy cores.

**Test.** `GatewayTest.leaderWhoseReadsHangHoldsUpNoOtherLeadersBacklog`.
