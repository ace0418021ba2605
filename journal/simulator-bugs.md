# What the simulator found

A seed names a run only at one commit: any change to the code or to the plan of a run reshuffles
them. So each row gives the commit at which its seed failed. `bin/simulate --seed N` there replays it
and writes the trace.

No seed lost or duplicated an acknowledged message, or served a wrong one. Two bugs gave a wrong
answer (9 and 12), and three could end a stream for good (2, 17 and 22). The rest cost time or memory.

| # | seed, at commit | what broke | cause | fix |
|---|---|---|---|---|
| 1 | 4, 60 and 138, at 4e9b814 | `CONVERGENCE`: a drain never ended | A later drain was accepted because that node held nothing, but it was where the first had to move to. | 2c98e38: a drain needs enough other nodes for every stream. |
| 2 | 130, 190 and 623, at 4e9b814 | `CONVERGENCE`: a stream, or the controller, had no leader ever again | A node that had lost its disk was made a voter before its former self was removed. For that moment it held two votes of four, and then it lost its disk again. | f4bb62d: the former self is removed first. It can never vote, so that costs nothing. |
| 3 | 40, 480, 551, 618 and 824, at 4e9b814 | `PROGRESS`: a healthy majority saved nothing | A leader with a stalled disk that had not yet committed in its term never handed off. One follower needed entries from that disk, or a term above its ceiling, and the other stayed loyal to its heartbeats. | e809b14: any leader may hand off. One that gets no nearer a commit for 2 s, while the others may be a healthy majority, steps down and sits out an election. |
| 4 | 1333, after e809b14 | `PROGRESS`: no leader for 10 s | A replica that was behind provoked two equal ones to canvass at the same instant, again and again. The tie-break had expired after three attempts, so each gave way to the other. | ffe367f: after three attempts, chance breaks the tie. |
| 5 | 1948, 3208, 7135, 7203 and 9894, at bf707de | `CONVERGENCE`, `QUIET`: damage was never mended | Retention had taken the damaged entries from every peer. The damage also hid the entries behind it, so readers stuck there. | 3644a0b: the log then starts where the peer's does, in the middle of a segment if need be. |
| 6 | 6672, at bf707de | `PROGRESS`: healthy streams were refused | Streams with no majority took the nodes' whole budget for unanswered publishes in the second before they counted as stuck, and kept it. | f017d62: a stuck stream gives memory back. Held by `StuckStreamsTest`. |
| 7 | 4969, just before f017d62 was rebased | `CONVERGENCE`: the controller never left two drained nodes | The only spare node was slow when the plan was made, and nothing planned again when it was well. | ad7dc11 |
| 8 | 4127, likewise | `PROGRESS`: one stream starved under overload | Live entries of other streams took all of a follower's credit, so a catch-up that a commit was waiting for got almost none. | bd67b83: such a catch-up gets the first turn, and what it has read is sent. |
| 9 | 942, 4377 and 30 more of 5,000, with the checks of 5979b39 and before the fix | `CALLS_KEEP_THEIR_ORDER`: two messages with no producer ID, sent through one node, were both saved, in the wrong order | A node sent the first back because it did not lead, won the election, and then took the second, which was already on its way. | 5c01367: it sends back everything behind one that it has sent back. |
| 10 | no seed: found by reading, shown by `StuckStreamsTest` | 971 KB of uncommitted entries on a node with 256 KiB of memory | With two disks frozen, each publish that timed out made room for another, and only each stream had a limit. The first fix for 6 had made this faster. | 70bc637: a stream that has been stuck for 5 s appends nothing. |
| 11 | no seed: found by reading | A gap among a tenure's appends | One that timed out before it was appended was answered "unknown" and skipped, though later ones could be saved. | f017d62: it is refused. `TENURE_LEAVES_NO_GAP` now checks this. |
| 12 | 7131, at 5979b39 | `COMMITTED_IS_DURABLE_ON_MAJORITY`: a message was acknowledged that only one disk held | A follower acknowledged it, and came back with an old disk. The leader's own slow fsync then returned, and it still counted the follower's word. | fe3fb56: when a link breaks, what the follower said of uncommitted entries is forgotten. Held by `LostDiskTest`. |
| 13 | 11191, 20436 and 20523, at c3509a9 | `CONVERGENCE`: damage stayed for minutes | Each read of a damaged entry fetched another copy before the first was written. Tens of thousands queued behind the disk, and the next damage waited behind them. | 812c4b7: a repair lasts until it is written. |
| 14 | 149897, the only one of 60,000, at 230da98 | `ANSWERED_ONCE_IN_TIME`: a question about the end offset was never answered | The leader was waiting for a follower to confirm it, and then removed that follower and became the only voter. Nothing counted the confirmations again. | "Count confirmations again when the membership changes". Held by `ReplicationTest`. |
| 15 | 24471, one of two in 100,000, at ed1e4e6 | `PROGRESS`: a healthy stream was refused for 10 s | A stuck stream gave back all but its oldest publish, and what stuck streams had kept filled the node's whole budget. | df661cb: then that one goes too. Held by `StuckStreamsTest`. |
| 16 | 8628, the only one of 100,000, at df661cb | `CONVERGENCE`: a producer crawled | Producers kept publishing to six deleted streams. Each publish waited half a second for a leader, and together they filled the nodes' budgets. The real doors refuse a deleted topic earlier. | 5118f72: they are refused at once. Held by `NeighboursTest`. |
| 17 | 11354, one of three in 100,000, at 29863a3 | `CONVERGENCE`: the controller and two other streams had no leader for good | A voter had lost its disk, and was being replaced. The learner lost its own, and was promoted 130 ms later, before the silence showed. That made two of four voters. We first read it as a second loss after the promotion. | [A newcomer shares its predecessor's vote](stream-lost-memory.md). Held by `MoveTest`. |
| 18 | 27113, likewise | `PROGRESS`: a stream with two healthy replicas saved nothing | Entries with no majority held half of a follower's store, the cache up to a quarter, and the reserve a quarter. What was left was less than it takes to bring on a sweep, so the node granted credit only after each timed one. It was a crawl, not the deadlock that we had guessed. | The cache gives way to such entries. Held by `NeighboursTest`, where the longest wait fell from 5.1 s to under 20 ms. |
| 19 | 14786 and 16636, of 25,000, at 49a8c21 | `CONVERGENCE`: a node kept replicas that it should have deleted | Their uncommitted entries held half of its store. They could go only once the metadata was saved, and large metadata waited for half of the store to be free. | It waits for a quarter at most. Held by `CrowdedStoreTest`. |
| 20 | 44459, of 25,000, at b818812 | `ANSWERED_ONCE_IN_TIME`: a read was never answered | A read of a frozen disk ended only with the tenure, and a stream with one replica has nobody to hand off to. Runs had never left a disk frozen for long enough until they began to allow for the witness wait. | It is given up after 20 s, and retries do not queue behind it. Held by `SlowDiskTest`. |
| 21 | 122653, at 980b81b | `CONVERGENCE`: a node never joined | It had been given up for lost, and had no metadata. It registered, but was still suspected, so the controller gave it up again at once, before any neighbour could call it. It tried every 25 s, always at the same point in the controller's round. A replaced disk could meet the same. | Its time starts anew when it registers. Held by `MovingTest`. |
| 22 | 2380, at 90590de | `PROGRESS`: a stream had no leader for good, with one disk lost | A leader wrote a swap that reached nobody. Its successor's first entry reached only the learner, and it was then wiped. The first now needed the learner's vote, which went to no older log; the other voter's log was too short; and learners did not stand. The seed passed after the next commit, by luck, and was nearly forgotten. | A learner that is asked for its vote by an older log stands, commits one entry and steps down. Held by `ElectionTest`; the seed passes at its own commit with that change. |
| 23 | 19879, at be01a66 | `CONVERGENCE`: a replica never caught up | Its folder was a copy, and its log named a voter that had since lost its disk. On probation for that, it ignored the leader that could have told it so. | It now follows, and counts for nothing. (The first fix, d21c4d1, let it count, and an audit had a deposed leader commit with it.) Held by `ProbationTest`. |

With the first 13 fixed, at 2d4338e, seeds 1 to 10,000 pass (`bin/simulate --seeds 10000 --threads 9`):
49 simulated hours, 452,496 faults, 325,613 elections and 12.9 million committed entries. That took
148 s, at 0.12 s of CPU a seed, on a machine that was busy with other work, so the times are rough.
Near the end about one seed in 4,000 was still finding something, so a longer run may find more.

With 16 fixed, at c6c2f72, 99,997 of seeds 1 to 100,000 passed. The other three are 17, 18 and the deleted topic below.
The stories for 12, 15, 16 and 18 were each seen to fail with their fix taken out.

With all 21 fixed, at 9352ee6, **seeds 1 to 100,000 pass** (`bin/simulate --seeds 100000 --threads 8`): 524 simulated hours,
4.6 million faults, 3.2 million elections and 133 million committed entries, in 25 minutes on a busy machine. Seeds
200,001 to 215,000 pass at 31b2ac9. On the way there, 100,000 seeds over four commits had four failures, and a run at
980b81b had two before it was stopped. So a longer search may well find more.

With 22 and 23 fixed too, seeds 1 to 100,000 pass at d21c4d1, at 722b7ed and at 79d3734.

## Where the check was wrong

- **Retention by size** (about a quarter of the first 200 seeds). The check counted only committed
  bytes. The store, like Kafka, counts the whole log. The check now does too, and it reads trims from
  the log, because the controller trims its own.
- **A healed disk was still slow** (107, 314 and 1270, after e809b14). A simulated job takes the time
  that it was given when it began. The deadline for progress now starts when such jobs are over.
- **A damaged node counted as healthy** (13780, just before bd67b83 was rebased). The only good copy of what a
  third replica needed was on the node that was cut off. That is no healthy majority.
- **One client starved** (21834, at c3509a9). The stream was saving messages, but the probe lost every
  race for an overloaded node. Progress now means any new message that is saved through a healthy node.
  Nothing promises fairness between clients.
- **An acknowledgment outlived its disk** (69552, the other of those two). A follower fsynced an entry, said so, and was
  given an old disk 2 ms later, while its message was on the way. The leader committed, and the check found one copy. No
  leader could tell that from a rollback just after the commit. fe4dff4 counts such a copy only while the leader is
  still linked to the process that spoke, which leaves bug 12 a failure. At first any link that only the leader thought
  up would do, however much later. The check now knows which process each link is to.
- **A deleted topic was waited for** (71222, at 29863a3). A producer is excused once its topic is deleted, which the check
  believed only if the metadata's version had reached the end of the controller's log. That log also keeps the retries of a change
  whose outcome was unknown, and they raise no version. It now compares with the version at which the topic existed.
- **A witness wait that had not begun** (38634, at b818812). The deadline for progress allows for what is left of each node's wait, and
  left out a node whose start had just failed. It started 0.2 s later, waited its 30 s, and had 0.6 s of the usual 10 left.
- **Two founders wiped** (127498, at 980b81b). A disk is wiped only if every stream, and any about to be made, keeps a majority. The
  nemesis overlooked a wiped node whose registration was in the controller's log but not yet committed, and wiped a second. A stream
  was then founded on both lost disks. That is the loss of a majority, which is not promised, so the nemesis now waits for such a node too.

## What it does not reach

- The front doors, consumer groups, TLS, real threads and real sockets. The chaos test has those.
- A disk that is put back to a backup from before its last change of incarnation.
- A rollback, or damage to the write-ahead log, while other faults strike. Those are held back from a
  second before until a second after, so that a peer has surely heard the lost writes and can say so.
- Damaged segments on more than one node in a run.
- Sequence numbers that wrap, and more producers than a stream remembers.
- `MEMORY_IS_BOUNDED` watches unsynced and unanswered bytes, not the heap.
- Only some commits are checked against the disks themselves, as that costs a recovery: a few in a run,
  and every start. Every commit is checked against positions in the write-ahead log.

## After lanes, sick nodes and compaction

Of 100,000 seeds at e4ac893, 23 failed. All were a healthy majority that saved nothing for 2 to 4 s; none broke a rule of safety.

In the six that were traced first, a replica of a compacted partition was being rebuilt, and a commit needed it. It asked a peer whose disk was frozen, and waited 3 s
before it tried the other. It now passes over a peer whose heartbeats show a stalled disk, and gives the first try 400 ms. With that, 17 of the 23 pass. It has no scripted test yet.

**Six are open**, and were not understood: 13600, 43621, 60496, 66562, 73032 and 97490. In three of them a node's links are found to have stalled one after another, about
0.7 s apart, where the probe should find them all at once. In 73032 two nodes restart while a connection is stalled, and no leader is elected for 3 s.
