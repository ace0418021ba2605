# What Raft costs a message, and why a follower still visits its partition

**The aim** was 21,000 messages a CPU-second and a p99 of 10 ms at [the peak](../docs/performance.md#the-loads), from a cheaper path between the door and the disk.
**Both were missed.** Small changes took about 3 ms off the p99, and 2% or so off the CPU. Three larger designs were built, measured and removed.

## The result

The peak at 150,000 a second with a slow disk, on a quiet machine of 32 EPYC cores. There were only two runs each, and runs of one build differ by 3%.

| | p50, ms | p99, ms | messages a CPU-second |
|---|---|---|---|
| 34700746d | 8.1†; 7.8 | 19.3†; 18.5 | 14,328†; 15,315 |
| with the first six changes below | 7.6; 7.5 | 15.9; 14.9 | 15,357; 15,862 |

† The host was short of CPU. 250,000 and 350,000 a second were not run with these changes alone.

## What each change gains

These are shares of all three nodes' CPU, in profiles on five cores of a busy Xeon, with one thread a node:

    bin/keelson bench --local 3 --under /dev/shm --streams 270 --producers 4050 --rate 20000 --topic-setting retention.ms=5000 -- --memory 2g

Two runs there differ by more than any change. So each node ran another build, the builds went round the nodes in three runs, and a step's samples were added up. Figures *with a slow disk* are from one run of each build.

| change | its step, before and after |
|---|---|
| A busy leader gets one tick in four while its commits flow. A partition that waits for a slow node stays out of the balancer. | ticks: 3.4% to 2.9; with a slow disk, 4.3 to 3.0 |
| A leader looks through a few uncommitted batches for a producer, and builds no hash map. | the check of producers: 2.1% to 1.5 |
| A leader keeps its short path beside learners, and asks no membership before each send. | sending: 2.6% to 2.4. What it gains beside spares was not measured. |
| A sync visits only the logs that it covers (`Watchers`). | **2.3% to 2.8, a loss** |
| Messages for other threads share blocks of 64 KB (`Parcels`). At the peak a run of them outgrew its buffer of 16 KB, and went through the heap. | Not measured alone, since one thread has no parcels. |
| Three objects fewer in each append and commit, and two look-ups fewer for each message | none seen |
| `Watchers` does not cast a log that it skips, since the cast reads the object. A sync that covers a whole log leaves its tail alone. | 2.2%, in runs on a quieter machine. At light load: 2.3% before both changes, and 1.8 after. |
| A producer's position is followed through up to 32 uncommitted batches. | the check of producers: 1.0%, in those quieter runs |
| `Libc` adapts a handle once, and not for each segment's file. | That took 0.3 to 0.5% before. Not measured after. |

We guess that the p99 gained more than the CPU because ticks come in bursts, and because parcels made garbage.

At light load (8,750 a second on three nodes, with the builds going round in the same way), the shards took 33,694 samples before all these changes and 33,227 after.

## What was built, and removed

**A follower that visits each partition once for many frames** (bbd44e4ae, removed by 212374bde). It checks an entry against one flat row, writes it to the log, and acknowledges it from a ring.
The partition gets its entries every 100 ms, about seven at a time. The prototype ignores checkpoints, elections and reads, so a safe one would cost more.

| % of the CPU | as it is | the prototype |
|---|---|---|
| receiving frames | 11.1 | 8.2 |
| after a sync | 2.8 | 1.9 |
| ticks, with the entries that were held back | 2.9 | 5.5 |
| together | 16.8 | 15.6 |

Two thirds of the saving came back later: each entry's header is cold by then, and its batch must still be counted and its producer recorded. One per cent does not pay for a log whose end every reader must first bring up to date.
The prototype still sent one acknowledgment for each entry. One for each frame would spare the leader a decoding and one of its two visits, which we reckon at another 1 to 2%. It was not built.

**Touching partitions ahead of their messages** (40349dbcf, removed by 75a16917c). [An earlier page](flat-path.md) found that misses do not overlap on a virtual machine. They do: a chain of loads takes 120 to 170 ns each, and eight chains at once take 18 to 24.
So tight loops touched every partition of a frame, or of a sync, before the work began. That saved 0.4% in receiving, 0.4 after a sync and 0.2 in the leader's append, for a method in each of fifteen classes.
The peak has more messages in a frame than that load, and might gain twice as much.

**Gathering entries for a follower whose disk is slow.** It can do nothing with them for seconds, and each frame wakes it.

| at the peak | p99, ms | messages a CPU-second |
|---|---|---|
| at once | 15.9; 14.9 | 15,357; 15,862 |
| for 25 ms (fc5ea1ed0, removed by a5eff79c2) | 16.6; 18.5 | 15,837; 15,320 |
| for 100 ms | 16.6; 16.2 | 15,873; 16,452 |

At 100 ms the slow node's work in Raft halved. But the sound nodes, which are the busy ones, read each entry cold and in a burst, and their sending rose by two fifths.

We then guessed that it would pay at light load, where an entry is a packet, if no more than 32 KB gathered (ba9235e7e, removed by "Send a slow follower each entry at once, at light load too").
Six nodes with a slow disk and spares gave 3,307; 3,418 messages a CPU-second with it, and 3,445; 3,365 without. Probably the rounds that confirm reads keep frames going to that node anyway.

## What is left

A message makes eight visits to its partition, and these packages copy it five times. With two misses for each visit, and 0.24 µs for each copy, the floor is 3.3 µs.

| in the quieter profiles, of 128 µs a message | µs |
|---|---|
| the leader's append | 5.3 |
| encoding for two followers | 2.3 |
| two appends and two acknowledgments received | 8.5 |
| three visits after a sync | 2.8 |
| ticks, with the reviews of retention and of producers | 2.3 |
| together | 21 |

That is six times the floor, but only a sixth of the whole, and a fifth at the peak. No method has over 1%. **At its floor, this path would take the peak from 15,300 messages a CPU-second to about 18,400.**
That also bounds what Raft groups that partitions share could save here. The rest is in [sockets and the kernel](flat-path.md#what-is-left), and in writing each byte twice on three nodes.
These packages make about 1.1 KB of a message's garbage, in two dozen small objects.
