# What Kafka clients and readers can make a node hold

## The problem

An outside audit ended two nodes of three with a hundred readers of 8 MB messages, at `--memory 256m`.
It is a race between the disk thread and the loop, and our two runs of it on the old code ended no node.
Three hundred readers that never read their answers ended the leader at the first try. Reading the code
for more of the kind found these:

| hole | now |
|---|---|
| A read returns a whole batch, but was charged for the 32 KiB that it asked for, and any number could be under way. | Two are under way. A batch is measured before it is copied, and one over 1 MiB waits in line for a reservation. |
| Reads that waited for the disk filled the budget for answers, and stopped live consumers. | A waiting read holds nothing, and is charged nothing. |
| What a request decodes to was not counted: 200,000 fields, times 256 requests, times the connections. | `RequestHeap` |
| Answers behind an unanswered request, and batches in a long poll, filled the budget and could not be taken back. | The first count as unread. The second are sent at once. |
| Requests of up to 8 KiB were always read, and two of 16 MiB could be read beyond the limit. | The first have a ceiling. Finishers reserve their lengths, in three classes of size. |
| The limits on fetch sessions and on groups were constants, and larger than a small heap. | They follow `--memory`. The price: by default a group may hold 6 MiB, not 8, and a stream of groups 8 MiB, not 32. |
| One Snappy block could allocate 64 MiB on each of two workers. | 8 MiB |
| Replies to forwarded reads and group requests could pile up in a link. | They are refused while it is backed up. |

## Choices

- *Reserve the largest possible batch before each read.* That is two thirds of a small node's budget, so readers would
  go one at a time. Reasoned about only. Instead a batch that does not fit is let go, and read a second time.
- *Close whoever holds the most as soon as a budget is full.* Closing a connection does not end the work that it began,
  so the memory would not come back in time. Reasoned about only. Instead a request waits, its charge lasts until
  its work ends, and closing is the last resort.
- *A request's weight is known only by decoding it.* So it is decoded, within a cap, and thrown away if it must wait.
  The weights are estimates from the sizes of the objects, not measurements. A publish of one batch weighs nothing
  or little, since the budget for unanswered publishes covers it.

## Wrong guesses

- We made forwarded reads pay off their overdraft. Of 100 HTTP readers, 59 were then served where 79 had been.
  The check on the link is what bounds memory, so the debt went.
- We let each connection start 32 KiB of requests in a cycle. With 300 connections that is no limit; `Turns` is node-wide.
- We stopped buffers from doubling while memory was short. When a client hangs up, Netty reads all that is left, and each
  2 KB then copied megabytes: the node stood still for 3.9 s.

## Results

Three nodes at `--memory 256m` on one busy machine, so times are rough. Each attack ran for 4 to 6 s beside a Java producer
of 100 messages a second for each partition. The figure is that producer's p99 on the attacked node.
`HostileClientsTest`, `GroupMemoryTest`, `ReplaysTest` and `ReadingTest` tell the same stories in simulated time.

| 300 connections, unless it says otherwise | before | now |
|---|---|---|
| fetch 8 MB and never read | OutOfMemoryError | 58 ms |
| ListOffsets of 40,000 partitions | a new client got no answer | 105 ms |
| Metadata of 25,000 names | a new client got no answer | 67 ms |
| fetch sessions of 5,000 long names | OutOfMemoryError | 43 ms |
| unfinished requests of 16 MB | held 46 MB | held 30 MB; 8 ms |
| 15,000 unfinished requests of 8 KB | held 58 MB, and the node never answered again | held 20 MB; 563 ms |
| 100 that send Snappy blocks which claim 63 MiB; 8 MiB | not run | 17 ms; 81 ms |
| a fetch of 8 MB behind a join | not run | 120 ms |
| joins of 900 KB, and hang up | not run | 74 ms |
| publishes of 6,000 parts to a stalled partition; 100 that send 1 MB | not run | 35 ms; 61 ms |
| DescribeGroups of 16 large groups, pipelined | not run | **2.5 s** |
| tiny publishes to a stalled partition, pipelined | not run | **1.3 s**, and a new client got no answer in 5 s |

No node ended, and none of the producer's sends failed. The last two rows are misses. Memory stays within its budgets,
and we take the loop to be flooded with work, but have not profiled it.

## What is left

- The budgets are shared by connection, first come first served. Clients that stall can keep others' large requests
  and answers waiting, 3 s for each. That needs quotas by user.
- Zstandard's window, the flood of tiny publishes and a crowd that hangs up were dealt with [afterwards](node-heap-account.md).
