# Flattening the publish path, and what its CPU really goes on

**The aim** was again [half of 0.3.0's CPU](publish-path.md), now by removing garbage, flattening a partition's state and making the link's frame the unit. **It was missed again,** though by less.
Experiments showed that garbage costs almost no CPU, and that the frame would gain 3%, so those two were not carried through. Most of the gain came from fewer threads.

*High* and *light* are [the same loads](fewest-threads.md). *Here* is a profile of three nodes on nine cores of a busy machine, where a message takes about 135 µs:

    bin/keelson bench --local 3 --under /dev/shm --streams 533 --producers 8000 --rate 40000 --topic-setting retention.ms=5000 -- --memory 3g

Two such runs differ by 5%. So a change is judged by its own step's share, and each figure is of one run.

## The results

On a quiet machine of 32 cores. Times are in ms, and semicolons separate runs. 

| load | | before | after | aim |
|---|---|---|---|---|
| high | a CPU-second | 12,177 | 14,776; 14,844; 15,487 | 21,000 |
| | p99 | 17.0 | 17.7; 17.0; 16.2 | 10 |
| | p99 of the worst second | 22 | **39.5; 47.0; 38.6** | |
| 350,000 a second | p99; a CPU-second | | 169; 17,951, with the load generator 45 late | 20 |
| eight times 15,000 a second, for 1 s in 6 | p99 | | 29.8 | 20 |
| light, with relayed syncs | p99; a CPU-second | | 6.1; 3,742 | 5.5; 5,500 |
| light, before they were added, on another host | | | 5.8; 4,209 | |

The worst second is always the one in which the slow node's hand-offs end. Its cause was [a longer collection](collections-at-the-peak.md).

At light load, CPU and latency still trade against each other. With turns at least 0.5 ms apart instead of 0.2, the last row became 6.7 and 4,958. Latency wins, and [turns are no longer spaced there](light-load.md).

## What each change gains

| change | gain |
|---|---|
| **`ThreadPlan` counts what a thread's turns cost,** 0.15 of a core, as saved when the thread goes. The old plan took each full thread for a reason to pack loosely for half a minute, and a JVM that warms up has many. | high, four threads against the old plan: 13,457 to 16,158 a CPU-second. The first run had 10% stolen, so the true gain is less. |
| A thread that runs for 75% of its turns counts as having a core, and not only at 90%. | high, with 10% stolen: p99 26.2, against 27.3 with 12%. The earlier 84 did not recur with either, so it was probably the load generator's. |
| Uncommitted batches are rows of a ring (`RecentBatches`), and producers are recorded a dozen at a time. | here: a follower's append and the leader's commit fell from 8.5 µs to 6.4, but 1.5 of that came back where the producers are now recorded |
| Produce is decoded by hand, and a batch's view is two objects instead of eight. | here: the front door fell from 8.3 µs to 7.3 |
| A publish is its own link in its partition's lists, a follower's cursor hangs on its `Progress`, and `Replica` keeps three answers that each message asked of cold objects. | here: under 0.5 µs together |
| A busy leader reviews its followers at every fourth tick. | none seen |
| `Tail` is a ring, a forwarded batch is not copied, and the rows above | garbage fell from 6.1 KB a message to 4.4 |
| A long record goes to the log in pieces, and a read's whole requests are not copied behind a cut one. | 3 MB of the 8 MB of garbage for a message of 1 MB; not timed |
| The threads' endless loops call a method for their work, since they stay in the interpreter. | they had 1.9 µs of their own here, and the shards' loop now has 0.2 of its 0.8 |

Together the shards' Java fell by 8% against the sockets' time in the same profile.

## What failed, is in doubt, or was not built

| | result |
|---|---|
| **No garbage.** The guess was that it evicts the caches. | To add 4.2 KB of small objects to each message cost 1 µs of 127. So the remaining 4.4 KB cost about as much, and to remove them would make every Raft message and entry a reused, mutable view. What garbage does cost is a pause of 5 to 15 ms every 6 s at high load. |
| **Touching all of a partition's 30 to 50 objects at once,** so that the misses overlap | 10% *more* time in Java. On this virtual machine a load that misses the TLB takes 400 to 600 ns, even in huge pages, and such misses do not seem to overlap. |
| **Relayed syncs:** a thread that ends a sync goes on with the next, 0.8 ms apart at least. The commit "Relay syncs on their own threads, and plan threads by the cost of turns" has it. | At light load on tmpfs, the log's threads slept 950 times a second instead of 1,850, and took 38 µs a message instead of 52. But on ext4 and a quiet machine it showed no gain: 6.1 ms and 3,742 against 5.8 and 4,209, and at a p99 of 6.7, 4,597 against 4,958. Those were on two hosts, so the loss is not certain. **They stay,** since [on one host they saved 7 µs](light-load.md). The commit "Let only loops start syncs again, and record the figures" removes them, for a comparison on one host. With its timing, seed 960 of `UnfitLeaderTest.newLeaderThatLosesPacketsDoesNotStallAHealthyMajority` saves nothing for over 2 s, which was not traced. |
| A young generation of 60% instead of 40 | It made pauses rarer but longer, and [was taken back](collections-at-the-peak.md). |
| Huge pages for all memory, and not only for the heap and the code | no gain in Java. The launcher already has compact headers. |
| The compiler's usual inlining | 4% less time in Java, and three times the compiler's, 25 s after the start |
| Turns 1.5 ms apart instead of 1 | high: the same CPU, and a p99 of 17.3 instead of 14.6 |
| Three threads instead of four | high: 17,743 a CPU-second, at a p99 of 34 |
| **One acknowledgment for a frame.** Reckoned from the profile. | It spares a follower's visit after its sync, and the leader's decoding and look-up: about 4 µs of 135. It needs a second protocol beside wire version 4's, and a second place for safety rules 1 to 3. |

## What is left

| here, µs a message | |
|---|---|
| the kernel: answers and fetches 22, reads 7, frames 6, sleeping and waking 10 | 45 |
| Java: the request 8, the append 8, frames out 5 and in 9, a follower's append 5, after a sync 3, the commit 2, the answer 6, fetches 5, ticks 4, the loop 7 | 61 |
| segments 13, the log 11 | 24 |
| the compiler 9, the control loop 7, the collector 1 | 17 |

A message makes eight visits to its partition: four on the leader, and two on each follower. They are a millisecond or more apart, and each finds its objects cold again, at 0.1 to 0.2 µs an object.
Counted in the code, a follower's append touched about 25 of its partition's objects and now 16, and the leader's about 50 and now 31. With no Java at all, a message would still take over half of what it does.
