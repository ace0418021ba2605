# Suspicions and contradictions that the tests of 0.4.0 left

The testers were models. This is what became of what they suspected without showing it.

## Suspicions

| id | suspicion | verdict |
|---|---|---|
| J56 | A group read nothing for 125 s, and librdkafka called a live topic unknown. | **Not reproduced** in [the earlier trials](leads.md). Twelve more recorded runs, with 226 faults, lost nothing. Nobody searched their clients' logs for these symptoms. |
| J57 | A fetch sends what it had read ahead from before the start offset. | **Refuted** by reading: `FetchCursor.unwatch` drops it with the reader. |
| J58 | Three damaged replicas of a compacted partition may not mend each other. | **Not reproduced** in the earlier 17 arrangements. No more were tried. |
| J59 | A peer's malformed batch stops a groups' partition, and peers' frames have no budget. | The first takes [a node that lies](../docs/security.md#between-nodes), which no promise covers. The second is N30. |
| J60 | A recovery stalls a large cluster. | **Real, and short.** Five real nodes with 60,000 partitions shared four busy cores, in one run. A healthy stream's longest publish took 31 ms before, 124 ms during a plan, and 2.0 s during the controller's recovery, when one of 915 was refused or timed out. No merge was tried at that size. |
| J61 | After a fast clock, a merge drops audit records. | Real, and [fixed](bugs/j61-merge-overwrites-audit-records.md). |
| J62 | A large batch is never copied under 100 KB/s. | Real, and [fixed](bugs/j62-large-batch-on-a-slow-link.md). |
| J62 | A repair crawls behind leaderless moves. Set-aside files are not freed for a waiting write. | Real by reading, and left: see [N47](bugs/n47-leaderless-moves-keep-turns.md) and [N43](bugs/n43-last-byte-stops-a-node.md). Both cost only time. |
| J62 | A node can rejoin once 4,096 others have been removed. | Real by reading. It joins as a new node, with no replicas. |
| J64 | Devices' certificates need the launcher's `--add-opens`. | **No bug today.** `bin/keelson` is the only documented way to start a node, and `DeviceIT` fails on a JDK that renames the field. |

## Where the guides disagreed

| | the two statements | settled |
|---|---|---|
| 1 | After an unnoticed rollback a message is kept, or can be lost. | It can be lost (L2). The guarantees now say when it is kept. |
| 2 | Set-aside files are never deleted, or version 0 goes. | None is deleted. What a snapshot replaces is a `discarded` file, and the guides now say so. |
| 3 | No promise depends on a clock, yet a retry is found only if clocks agree. | The promise stands, and the other is the bug J21. |
| 4 | Upgrades roll, yet 0.3.0 below level 4 cannot. | The promise is about the previous release. That is now 0.4.0, which always rolls. |
| 5 | A restore uses no offset again, yet a new stream does. | Mended at level 6 (J17). A stream with uploads off still has no backup, as its owner asked. |
| 6 | An error means not stored, yet a fenced batch can be read. | Mended ([J24](bugs/j24-fenced-batch-is-stored.md)). |
| 7 | `endOffset` is beyond every saved message, or stops at an open transaction. | The HTTP guide was corrected. |
| 8 | A slow disk causes no error, yet Java producers need retries. | Only idempotent producers are sent on (`ProduceApi.shouldGoElsewhere`), and Java does not let those turn retries off. The advice was wrong. |
| 9 | A restarted process takes part within a second, yet a start takes a few. | The second counts from when its folder is open. To open it sooner is work on speed. |
| 10 | Clients notice nothing of a raise, yet keys change partitions. | The upgrade guide was corrected. |
| 11 | Which files an operator may delete. | The guide to incidents was corrected. |
| 12 | 80 replicas for each MiB, or 43. | 80 holds from the default memory up. The table of limits now has both. |
