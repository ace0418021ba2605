# Millions of offsets, and a group that reads 100,000 partitions

**The problem.** Six default nodes refused offsets beyond 384,000, and more nodes changed nothing. One group could commit 30,000, and with the consumer protocol could read about 15,000 partitions.
An offset was three objects, charged at 170 bytes, and an assigned partition was in three maps, at 208. A commit of over 40,000 partitions lost its connection.

## Options

Only the chosen ones were built. The others' figures are reckoned.

| an offset in memory | bytes | a change |
|---|---|---|
| flat arrays | 44 | in place |
| pages of varints | 8 to 18 | about 10 µs, to decode and encode its page. Members hold interleaved partitions, so each commit would touch every page, and so would a successor's replay of it. |
| **pages of fixed-width columns, each relative to a base** (`PackedRows`) | 11 to 20 | in place, unless a number outgrows its column |

| more room | |
|---|---|
| Split the partitions as the cluster grows | Groups would move between logs, with their pending transactions, and through recoveries and backups. Eight partitions now hold 22 million offsets on default nodes, so that risk buys nothing yet. |
| Give a partition what its leader has free | Its room would shrink at each failover, just when its groups must join again. |
| **Divide a node's share among the replicas that it holds** (`GroupRoom`) | It is safe whoever leads, and grows with nodes and memory. A cluster that is large when its first group comes also gets more partitions. |

| a long request | |
|---|---|
| Slices inside the coordinator | The commit would be judged once, but encoded and decoded whole three times more, and the partition's other groups would wait for it. |
| **Pieces of 2,048, from the node that takes it** (`Pieces`) | Only the first decoding and the last encoding are whole. A rebalance can cut a commit short, and the answer then says which partitions are saved. |

Assignments are sorted arrays (`PartitionSet`), saved in the bytes that they always had. The log takes offsets in runs, and a group's deletion is one record.
Below feature level 5 none of the new room is given out, since a coordinator of 0.3.0 could not load it.

## Measured

`keelson bench groups`, with ten Java consumers, default nodes, data in memory and 2 ms added to each fsync. Each column is one run. In brackets is the longest that any node took to answer `/readyz`, in ms, which includes the client's delays.

| seconds | 6 nodes, 10,000 partitions, 500,000 offsets; a quiet machine | the same with one replica and 5,000,000 offsets; load average 55 |
|---|---|---|
| classic: assign; read and commit; add a member | 1.3 (43); 2.0 (44); 4.8 (14) | |
| consumer protocol: the same | 1.8 (54); 0.3 (14); 2.8 (21) | |
| commit the offsets, 2,000 to a group | 1.2 (74) | 36 (461) |
| room in use in the fullest partition | 6% | 57% |
| kill a node, and check 32 groups | 3.7 (48) | 2.7 (68) |
| check every offset | 0.8 (18) | 22 (119) |

On twelve nodes with 100,000 partitions of three replicas, a group of each protocol read every partition once, committed, took another member, and had every offset checked. No node logged a warning or a pause.
Fetching the 100,000 offsets took 0.37 s (108). The other steps' times were not kept, and the run was stopped at 200 s, before its five million offsets were in.
On the busy machine, six nodes with 100,000 partitions lost their links for want of CPU, before and while the group formed.

## A run that failed

A later run at that size, on a quiet machine, failed while an eleventh member joined in the consumer protocol. Commits were refused with `UNKNOWN_MEMBER_ID`, and a client threw "No current assignment". Its stack and the nodes' logs were not kept.

Three more groups then read 100,000 partitions of one replica, on three nodes and five busy cores. None of them threw.

| while the member joined | seconds | members removed |
|---|---|---|
| nothing else happened | 10 | none seen |
| each node in turn was frozen for 1.5 s | 35 | none seen |
| the clients were frozen for 50 s, which is longer than a session | 159 | at once, as they should be, and again a minute later with no fault |

The Java client adds and removes several metrics for each partition, on the thread that sends its heartbeats. Samples of those threads found many in `JmxReporter`, or waiting for its lock, which all consumers in a process share.
So the likely cause is that clients missed a whole session. **That is not proven.** The benchmark's consumers no longer report to JMX, and a coordinator now logs each member that it removes, and why.

## Wrong guesses

- A larger topic was first allowed at any feature level. Release 0.3.0 looks for every group in the first eight partitions, so a group would have had two coordinators. A reader of the code found it.
- Weighing a page by its true size would let offsets that are all alike, at a byte each, fill the room and then grow twentyfold. So each is charged 10 bytes at least. A full partition can still reach about twice its room.

## Left

- The 3 s after a kill did not grow with the offsets, so they are not the loading. They were not traced.
- A member's record is saved whole at each change, and a description is one answer, so a group's members are still limited to 8 MiB. That bounds the topics that classic members can list.
- `/metrics` still leaves out groups beyond 30,000 series on a node.

## Twelve nodes on a quiet machine

One run of 0d34b177 had 100,000 partitions. A classic group was assigned them in 2.2 s, and took another member in 5.6 s. With the consumer protocol, those took 5.0 s and **94 s**, and one client logged two errors in committing.
That has not been traced. Both groups' offsets passed their check. The run was stopped at 170 s, before its five million offsets were in.

The simulator does not show it (J43), so it has no test. There, ten scripted members with 100,000 partitions on three nodes took an eleventh in 3.0 s, which is one heartbeat. They made no commits, and their own work took no time.
Nor did one later run of real processes, on four cores: with `keelson bench groups --nodes 3 --replicas 1 --total 0 -- --memory 1g`, the eleventh member took 5.2 s.
