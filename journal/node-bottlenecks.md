# The main job's bottlenecks, in the order in which they were found

Runs are the referee's, on an otherwise idle 32-core virtual machine, unless they are called rough. The
tuning runs here are single and shortened; [another page](earlier-runs.md) has full ones.

## 1. Wake-ups and packets

The first whole version passed `slow-disk` at once, but at about 200 µs of CPU a message. A profile of
one node at 2,900 publishes a second showed why. Its loop slept and woke 4,900 times a second, and handled
about one thing each time: `sendto` was 24% of the node's CPU, `epoll_pwait2` 15%, the log's thread 12%,
and all of Raft and the store's appends under 6%. The two largest items of self time were the kernel
waking other threads (17%) and switching to this one (16%).

An entry waits for a disk anyway, so the loop can afford to let work gather. It now starts a cycle at most
once in a set time, sleeping where sockets cannot wake it, though a finished fsync can.

`steady`, 22 s of warm-up and 8 s measured (commit 5dde410):

| gap between cycles | also | p50 | p99 | messages per CPU-second |
|---|---|---|---|---|
| none | | 4.7 | 7.3 | 5,057 |
| 0.8 ms | | 5.8 | 8.9 | 7,731 |
| 0.8 ms | lockstep | 5.6 | 8.3 | 7,251 |
| 0.8 ms | lockstep, huge pages, fetches 5 ms apart | 5.5 | 8.1 | 7,836 |
| 1.3 ms | lockstep, huge pages | 6.2 | 10.3 | 7,811 |
| 3 ms | lockstep, huge pages, fetches 5 ms apart | 8.7 | 15.9 | 9,039 |
| 3 ms | two syncs, huge pages, fetches 5 ms apart | 8.5 | 15.8 | 9,206 |
| Kafka, no fsync | | 4.0 | 21.7 | 1,137 |

`slow-disk`, 8 s healthy and 14 s with the fault, all with huge pages:

| gap | also | p99 healthy | p99 affected | worst second | messages per CPU-second |
|---|---|---|---|---|---|
| none | | 7.2 | 9.1 | 17.4 | 4,416 |
| 0.4 ms | | 7.5 | 9.9 | 14.9 | 5,573 |
| 0.4 ms | lockstep | 7.9 | 10.0 | 16.1 | 5,646 |
| **0.4 ms** | **two syncs** | **6.7** | **9.3** | **14.5** | **5,045** |

**Choice.** A fifth of the node's own fsync time, and at most 0.5 ms, with two syncs overlapping. It beats
the first version on both counts. Nearly twice the messages per CPU-second can be had for twice the wait,
and the wait comes first. Tying the gap to the fsync keeps a fast disk fast.

**Wrong guesses.** *Lockstep* had the log's thread wait for the loop to read its sockets before each sync.
It was meant to hide the gap; it helped at 0.8 ms and hurt at 0.4, and was removed (41799b3). One cycle
for each fsync was expected to give a p99 of 8 to 10 ms, and gave 16: a commit then often needs a third
cycle. Huge pages were never separated from other changes, and a fault on one can wait for compaction,
so they were left out.

## 2. The first hand-off

The worst second of every run was the one in which the slow node handed off, because every node then discarded its
compiled code. See [the first hand-off](node-first-hand-off.md), and [a rolling restart](node-rolling-restart.md).

## 3. Young collections

With one disk out, a commit needs both of the others, so a pause on either shows. G1's log had pauses of
2 to 4 ms every 0.8 s, with almost nothing surviving: it had shrunk the young generation to 14 MB to meet
a 5 ms goal, though a collection of 190 MB took only 6.6 ms. (Rough: the machine was overloaded.) So the young
generation was given a floor of 35% of the heap (19cde4f), without measuring. **That was a mistake**, and took steady
p99.9 from 8 to 15 ms. A large young generation has large survivor spaces, so the 20 MB made at start-up were copied
in each of the first fifteen collections instead of being promoted at once. Side by side (rough), pauses were 10 to 30 ms
with the floor and mostly 3 to 8 ms without, and G1 grew the young generation by itself. It was undone in 1ee8075, and
done properly in item 7.

## 4. A consumer that replays

A consumer reading everything from the start lifted that second's p99 from about 10 ms to 35 and 39 ms
(rough, two runs). The disk is read on another thread, but nothing limited how many megabyte answers the
loop then copied and sent. `Replays` now makes such reads 128 KB and paces them while there are publishes.
On the quiet machine that second's p99 is now 12 ms, and 15 if a slow disk is handing off too (one run each).

## 5. At 20,000 publishes a second a node

Here cycles are full without any help, and the profile is flat (rough; 4 nodes, 8,000 connections):
`sendto` 16%, the compiler 15% (still warming up after 27 s), moving entries to segments 9%, the
collector's threads 9%, decoding and checking produce requests 8%, followers' appends 8%.

- The compiler had one thread for optimized code, and now has two.
- 4% was G1 refining cards, and 2% the linked map in which every message moved its producer to the end.
  Producers are now ordered by their last offset, which was stored already, and only when some must go.

What is left is mostly one read and one write system call for each request, which a client that sends one
message at a time makes unavoidable.

## 6. An idle node with many replicas

With 500 replicas, an idle node's loop used 3.4% of a core (rough), and a third of that was the 25 ms tick visiting every
replica, a few cache misses each. Now a replica with nothing pending sleeps until a message, an entry, an assignment or a
change of link wakes it (`stream.Rota`, 367d809). A full or unfit disk wakes them all.

A missed wake-up would stop a stream, so each tick also inspects one replica, and wakes it and logs an error if it
should not be asleep. In the simulator that fails the seed. With the wake-up for assignments taken out, 21 of 89 seeds
failed, and with that for links 20 of 36. Taking out the one for entries went unnoticed in 100: others nearly always cover it.

    bin/keelson dev --nodes 12; bin/keelson bench create --streams 2000

Percent of a core, the mean of 12 nodes, in three runs. Both builds ran side by side on a busy machine, so it is rough.

| | before | after |
|---|---|---|
| 20 to 50 s after the streams were made | 6.1, 5.0, 5.3 | 4.9, 4.5, 4.3 |
| 80 to 110 s | 4.2, 2.5, 2.8 | 2.8, 1.9, 2.0 |
| the loop alone, then | 3.8, 2.1, 2.4 | 2.3, 1.3, 1.5 |
| the busiest node, then | 4.5, 3.0, 3.2 | 3.3, 2.6, 3.1 |

In the first minute the compiler takes 2%. What is left of the loop is mostly waking up, heartbeats and watching links,
none of which grows with the streams.

## 7. The ceiling of one machine

It stood between 100,000 and 150,000 messages a second. Profiles are of 6 nodes on 16 cores of a busy machine; the tables are from
the quiet one, with 2,000 streams, 30,000 connections and one disk at 2 s. Times are in ms.

**The generator woke for every answer.** A quarter of its CPU went on sleeping and waking, and the nodes paid too: on loopback the
sender wakes the receiver, which was 10% of a loop. Its threads now work in rounds of 250 µs (964700d), which adds to the waits that
it reports. Its cost fell from 37 to 25 µs a message (rough). This is a gain in the tool, not in Keelson, so both sides below have it.

**The collector made overload worse.** A young pause costs 3 to 5 ms here, however small the young generation is. Once one
passed the goal of 5 ms, G1 shrank that generation to its least, and paused every 120 ms instead of every 1.3 s. Near the ceiling that
lengthened the queues, so more survived, and the pauses grew. The floor of item 3 was the right idea with half of it missing: with
`MaxTenuringThreshold=1`, what start-up made is copied twice, not fifteen times.

**Netty pooled nothing above 16 KB.** Its default allocator has a mode for heaps under 512 MB, which we did not know of. Each large frame
was a `malloc` and a zeroing, 3% of the loop. It now uses the older, pooled allocator.

**Followers indexed every batch by producer**, in case they should have to judge a retry: about 4% of the loop. That is now done when one is judged.

The three together (6796b93, 51cefdc), one alternating pair at each rate:

| | p99, all: before | after | p99, affected: before | after | messages a CPU-second: before | after |
|---|---|---|---|---|---|---|
| 12 nodes, 150,000 | 14.0 | 12.5 | 17.3 | 15.2 | 12,285 | 11,872 |
| 12 nodes, 200,000 | 55.8 | 22.0 | 79.0 | 29.2 | 13,649 | 14,267 |
| 16 nodes, 250,000 | 145 | 22.5 | 266 | 29.8 | 13,096 | 13,398 |

They were not measured apart. CPU did not move beyond the noise, so the gain in the tail is most likely the collector's.

**Wrong guess:** huge pages, for the heap and for `malloc`, saved 1% (rough), and were left out again.

**What is left** is flat. At 250,000 the nodes' loops take 15 cores, their disk threads 3.5 and the generator 8, of 32. Two fifths of a loop
is the kernel's TCP, for one read and one write a message. The rest is cache misses, by the look of it, on the objects of each connection and each
replica, with no method above 3%. At that cost 350,000 needs about 37 cores.

## 8. One hot stream

At 50,000 a second its leader's loop was 94 to 97% busy, and a third of that was writing answers, one system call each.

| option | |
|---|---|
| [Loops for the client sockets](node-one-loop-or-several.md) | Built earlier. They cost a fifth more CPU at the usual load, all the time. |
| A thread that writes answers in the background | Netty closes a socket when it reads its end, and the number is then reused: an answer could reach the wrong client. Not built. |
| Threads that help for the length of one flush | Chosen (`kafka.Couriers`, edf7db1). The loop writes too and waits for the last, so nothing else touches those sockets. Under 16 answers a cycle they are not woken. |

Alternating with its parent, `bench --local 3 --under /dev/shm --streams 1 --producers 1000 --rate 50000 --seconds 12`:

| | p99 | worst second | messages a CPU-second |
|---|---|---|---|
| the loop alone | 33.2; 45.0; 39.5 | 43.1; 49.0; 57.1 | 30,663; 29,280; 31,522 |
| with couriers | 15.9; 17.7; 17.3 | 21.5; 22.0; 21.1 | 27,229; 25,815; 27,159 |

So it costs 12% more CPU when it is at work. The loop is still 86 to 93% busy, so 50,000 is near one stream's limit. Before item 7's changes and after
them, single runs gave 23.5 and 57.1: that close to saturation, the machine's mood decides. Connections under TLS get no help.

Where the whole machine is the limit they do little. On 12 nodes at 200,000, affected p99 was 41 without and 51 with; on 14 at 250,000, 77 and 42.
Those are single pairs, and the host was short of CPU in three of the four runs.
