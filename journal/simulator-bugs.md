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
before it tried the other. It now passes over a peer whose heartbeats show a stalled disk, and gives the first try 400 ms. With that, 17 of the 23 pass.
Held by two tests in `CompactedTopicTest`, in which a publish waits 3.05 s and 3.07 s with the fix taken out.

The other six still failed at d45f545. They had six causes, one of them in the check. To find them, the traces were given every Raft message, every change of a link and every request of the copier.

| # | seed, at d45f545 | what broke | cause | fix |
|---|---|---|---|---|
| 24 | 13600 | `PROGRESS`: a replica that a commit needed stayed half rebuilt | The thread that writes retained data rests after each step for as long as the step took. One step met a freeze of 5.3 s, so the rebuild stood still for 5.3 s more, on a healthy disk. | A rest lasts 200 ms at most. Held by `CompactedTopicTest`, where a publish waited 5.0 s. |
| 25 | 43621 | `PROGRESS`: a leader that lost all large packets found its stalled links one at a time | A node probed its other links only after losing a link that it wanted itself. The first two to stall were wanted only by the peers, which were forwarding a publish. | A link that either end wanted counts. Held by `HealthyMajorityTest`. |
| 26 | 73032 | `PROGRESS`: no leader for 3 s | A handshake between the only two voters stalled, and timed out after 2 s. Their pre-votes had gone unanswered meanwhile, and had backed off to a second. The new link did not end the back-off. | A pre-candidate asks again at its next tick when a member comes within reach. Held by `HealthyMajorityTest`. |
| 27 | 60496 and 66562 | `PROGRESS`: a leader that lost 19% or 29% of its packets went on leading | It had been given a replica in the last 5 s, which excused any lateness. In 60496 it lost an election, and was handed the partition back. | New replicas excuse only a node whose own ticks are late. Held by `SickNodeTest`. |
| 28 | 66562, with 27 fixed | The leader was found sick, and still led | A sick node handed off only to a fit follower. One follower had lately restarted, and the other had lately been sick. | A recovering follower will do, unless the sick node has relapsed. Held by `SickNodeTest`. |

Each test was seen to fail without its fix. Each seed passes at d45f545 with only its own fixes, but that proves little if a fix changes the run before the fault. The fixes for 24
and 26 do, so they were also tried switched on only for the failing moment. The replica of 13600 was then rebuilt 0.24 s after the thaw, and 73032 had a leader 0.53 s after the link.
With 27 fixed, 66562 passed by luck: a late answer got through. Only its trace showed 28.

The fix for 25 at first made the closing of an idle link look like a loss, since a node closed the link before its heartbeats had said that it was done with it. The probes
that followed kept other idle links open, whose closing set off more, for about 40 s among 24 nodes. A node now closes a link only after such a heartbeat (`HealthyMajorityTest`).

We first read 60496 and 66562 as the same bug as 43621, because links stalled one after another in all three. In those two no large packet was to blame, and a probe could not have helped.

**In 97490 the check was wrong.** It took a remounted node to have heard every node that was in reach for 3 s. But node 6 was new, and could not register while the controller had no leader, so
node 5 had no address for it. Node 6 was paused 72 ms before its registration was committed, and the next change placed a partition on both. Node 5 then
waited for node 6, [as it must](../docs/guarantees.md#after-a-restart). The check now counts a peer as heard only if it also had a link to the node, or was in the node's metadata for those 3 s (`FaultsInForceTest`).
Our first correction counted only links. That would have excused a node that fails to link to peers that it knows, which was [an earlier bug](simulator-liveness.md).

### A leader that loses packets

The leader of a new stream loses packets, and every other node takes 10 publishes a second for the stream. Each row has 200 simulated runs.

| nodes, loss | median time until another node leads: before | with 27 fixed | runs with a wait of over 2 s: before | with 27 fixed | longest wait: before | with 27 fixed |
|---|---|---|---|---|---|---|
| 3, 15% | 4.6 s | 1.2 s | 0 | 0 | 1.9 s | 1.3 s |
| 6, 15% | 4.6 s | 1.1 s | 2 | 0 | 2.1 s | 1.6 s |
| 3, 30% | 1.4 s | 1.3 s | 12 | 7 | 2.7 s | 2.7 s |
| 6, 30% | 1.3 s | 1.1 s | 47 | 12 | 4.2 s | 2.8 s |

**So at 30% loss a wait can still pass the 2 s that the check allows**, and a long search may meet that. It takes 0.85 s to tell a sick node from one stall, and the hand-off and the
answers that are under way must then cross the same bad links. A node that has just started or gained peers is also still excused. Three other changes were tried and dropped:

| change | result |
|---|---|
| Excuse no node whose ticks are on time, even while a cluster forms. | In `MassStartTest` a seed whose network was swamped was found sick, and the controller moved. |
| End every excuse when the node loses a link. | The same: a swamped seed loses links too. |
| Call a link stalled when it is 500 ms behind, though a few bytes still arrive. | Of 400 runs at 30% loss, 12 had a wait of over 2 s, against 17. That is too little for another rule. |

The fix for 28 has a price. When a fault follows the leader from node to node for ten minutes, the partition has 26 elections, where it had 19.

### The search after these fixes

Of seeds 600,001 to 620,000, 19,999 passed (`bin/simulate --from 600001 --seeds 20000 --threads 6`, run in four parts), at 0.42 s of CPU a seed on an overloaded machine.
Seed 610936 stopped the simulator's own producer: a random value began with `key:`, which marks a keyed message, and had no `=`. Such a value now has no key, and the seed passes.
So few seeds cannot show that failures as rare as the six above are gone.

## A retry that is compared on a frozen disk

Six of the first 1,500 seeds at 5c68551f saved nothing through one node for 2 s. Each had a frozen disk. A leader was reading that disk to compare a forwarded retry, and kept the retry after its hand-off.
To keep their order, the forwarding node sends the new leader no publish until the old one has answered all. I first suspected the front door, and then the search for forgotten producers.
A replica that has stopped leading now refuses such retries, with an error that clients retry. To send them back would spare that error, but a comparison that is under way may still answer them.
`RetryComparisonTest.retryThatIsComparedOnAFrozenDiskHoldsUpNoOtherPublishAfterTheHandOff`.
