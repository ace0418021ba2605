# What the fixes after 0.6.0 cost

**The question.** A batch of bug fixes, 87 commits, lies between `c68e20491` (*before*) and `b4176439a` (*after*). Did it slow Keelson down?

**The answer.** Every run of the referee passed. Messages for a CPU-second fell by about 5% with one slow disk and 3% with two, and the p99 on affected streams rose by about 0.5 ms. [A later profile](cpu-of-a-byte.md#the-fixes-at-light-load) looked for the cause. Queues showed no cost.

## Method

Both commits were built on one virtual machine with 32 AMD EPYC cores and 128 GiB, which ran nothing else. They took turns, the older first, for three rounds. No run was left out.
The referee ran its workloads unchanged: six nodes, 300 streams, 17,500 messages a second, 2 ms for an fsync, and a new random load each time. *Stolen* is the share of CPU time that the host took during a run.

Waits are p99s in milliseconds, except for the longest. *Affected* streams have one faulted replica. *Second fault* is for those with two, once a replacement is due.

## The referee

| workload | commit | run | verdict | no fault yet | affected | second fault | worst second | longest wait | messages a CPU-second | stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| `slow-disk` | before | 1 | PASS | 5.7 | 6.6 | | 9.6 | 21.2 | 3,639 | 0.02% |
| | | 2 | PASS | 5.7 | 7.2 | | 11.3 | 20.8 | 3,508 | 0.02% |
| | | 3 | PASS | 5.7 | 6.9 | | 10.3 | 16.9 | 3,565 | 0.03% |
| | after | 1 | PASS | 5.7 | 7.2 | | 10.2 | 20.5 | 3,454 | 0.03% |
| | | 2 | PASS | 6.4 | 7.4 | | 12.3 | 22.9 | 3,368 | 0.25% |
| | | 3 | PASS | 5.7 | 7.4 | | 9.8 | 19.8 | 3,298 | 0.05% |
| `two-disks` | before | 1 | PASS | 5.6 | 7.4 | 6.8 | 12.3 | 27.1 | 3,741 | 0.03% |
| | | 2 | PASS | 6.3 | 8.5 | 8.6 | 14.6 | 28.3 | 3,509 | 0.19% |
| | | 3 | PASS | 5.9 | 7.7 | 7.9 | 12.7 | 29.5 | 3,694 | 0.02% |
| | after | 1 | PASS | 5.9 | 8.0 | 7.5 | 14.2 | 29.0 | 3,577 | 0.02% |
| | | 2 | PASS | 6.1 | 8.1 | 7.3 | 13.2 | 36.6 | 3,538 | 0.09% |
| | | 3 | PASS | 6.1 | 7.6 | 7.1 | 12.7 | 28.1 | 3,643 | 0.05% |
| `second-disk` | after | 1 | PASS | 5.7 | 7.4 | 7.0 | 11.0 | 17.4 | 3,568 | 0.04% |
| `dead-and-slow` | after | 1 | PASS | 6.1 | 8.1 | 7.5 | 116.4 | 214.9 | 3,420 | 0.06% |

- **`slow-disk` shows a cost.** The median fell from 3,565 to 3,368 messages a CPU-second, or 5.5%, and every run after is below every run before. The median p99 on affected streams went from 6.9 to 7.4 ms, against a limit of 20.
- **`two-disks` points the same way,** from 3,694 to 3,577, or 3.2%, and from 7.7 to 8.0 ms. Both lie within the older commit's range.
- **The last two ran once, and only on the newer commit,** to save time. They show that it passes, and nothing about cost. In `dead-and-slow` a node loses power, and a wait may last 1,000 ms.

## Queues

    keelson bench queues --warmup 20 --seconds 10

Three nodes and 200 workers, on a second machine of the same kind, in the same turns. Ten seconds is half the usual length.

| commit | run | jobs a second | for a CPU-second | acknowledgments' p99 | p99.9 | stolen |
|---|---|---|---|---|---|---|
| before | 1 | 121,820 | 35,383 | 8.3 | 17.3 | 0.17% |
| | 2 | 125,598 | 39,153 | 6.8 | 9.5 | 0.10% |
| | 3 | 135,906 | 43,297 | 6.7 | 11.7 | 0.02% |
| after | 1 | 127,212 | 38,480 | 7.6 | 16.6 | 0.11% |
| | 2 | 131,506 | 40,552 | 6.8 | 10.1 | 0.03% |
| | 3 | 130,367 | 41,009 | 6.7 | 9.7 | 0.04% |

Every run after lies within the range before, which is wide enough to hide a few percent. In no run was a job left undone or delivered twice, and no acknowledgment failed.

## Limits

Three runs are few, and the newer commit always ran second. Batching producers were not measured.
