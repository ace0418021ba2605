# The floor on separate machines

**The question.** [On twelve machines](stages-on-machines.md) a slow disk's streams have a p99 of 32 ms, and the waits that Keelson chooses explain about one. What does [the bare C model](publish-path.md#the-floor) take on the same machines,
with two sound followers and with one? If it is near 20, the rest is Keelson's to remove. And does a node wait less if its threads share one core, so that fewer sleeping virtual cores have to be woken?
One machine has neither the network nor the stolen time. It takes twelve nodes to give each as many peers as in a large cluster.

## The bare model

Twelve nodes with six peers each, and four load machines, all with four shared cores, carried 35,000 messages a second from 3,024 connections. A sync was a real one, after a sleep of 2 ms.
A quarter of the messages went to only one follower, as a slow disk's do in effect. The load was even, which Keelson's is not. A bare round trip took 2.5 to 3.0 ms, with a p99 of 8.
Each row is one run of 12 s, in the order made, and gives the mean of the load machines' medians and p99s, in ms.

| the model | two sound followers | one |
|---|---|---|
| sends at once | 9.4; 18.8 | 10.5; 22.1 |
| on one core | 9.1; 17.4 | 10.1; 19.5 |
| gathers for 0.6 ms | 9.8; 17.4 | 10.8; 19.7 |
| sends at once | 9.1; 17.2 | 10.0; 19.2 |
| on one core | 8.6; 17.8 | 9.5; 20.0 |
| sends at once | 9.5; 19.2 | 10.1; 20.5 |
| gathers for 0.6 ms | 10.2; 21.8 | 10.7; 23.1 |

**A program that does next to nothing misses 20 ms on these machines about half the time.** Its median is 1 to 2 ms above two bare round trips and a sync.

## Keelson, between the fifth and sixth rows

One run of 7f4e76a7, with no fault, changed the nodes' scheduling every 6 s, four times round. These are means of each second's figures, which flatter a p99.

| the node's threads | median | p99 |
|---|---|---|
| as they are | 10.4 | 19.0 |
| on one core | 11.3 | 31.2 |
| on two cores | 10.4 | 19.2 |
| at nice -15 | 10.2 | 19.7 |

## What follows

- With no fault, Keelson is about 1 ms above the model at the median. Little of the wait is its own.
- Fewer cores and a higher priority gain nothing. We had guessed that waking an idle virtual core was a large part of the tail, and it is not.
- The second follower is worth 1.3 to 3.3 ms of p99. That is all that a temporary voter in place of the slow one could gain, and only once it had caught up. It would move data at every slow disk, so it was not built.

## With a slow disk

**The question.** How far is a slow disk's p99 from the model's with one follower, in three runs of three? And does [the new detector](three-symptoms.md) leave sound nodes alone on a tunnelled network, which one machine does not have?

These were other machines, and worse: the host took up to half of node 5's time. Each run of a7eb8484 had `FLEET_WARMUP=45 FLEET_SECONDS=40`, with one disk at 2 s from second 15, and was followed by one of the model. All passed their check. Cells are a median and a p99.

| the slow node | 12 | 5 | 8 |
|---|---|---|---|
| a bare round trip, just before | 3.1; 10.1 | 3.6; 19.3 | 2.7; 19.7 |
| the same beside the load, in the fault | 3.6; 16.6 | 3.8; 21.1 | 2.9; 17.0 |
| its streams, before the fault | 10.8; 22.0 | 14.0; 35.4 | 8.7; 22.0 |
| **its streams, in the fault** | **11.7; 24.5** | **12.8; 38.6** | **11.7; 24.0** |
| p99 to their consumers | 34.7 | 60.9 | 38.6 |
| all streams | 12.0; 28.5 | 12.0; 32.5 | 11.2; 28.5 |
| the model, with two followers | 10.6; 39.8 | 10.6; 45.4 | 9.9; 40.8 |
| the model, with one | 12.6; 63.1 | 12.7; 59.4 | 11.6; 50.7 |

- **20 ms is missed in all three.** The p99 is within twice the bare p99 and 4 ms, but for 0.3 ms in the first run if the earlier round trip counts. The median is 1.4 to 2.8 ms above two round trips beside the load and a sync of 3 ms, where the aim is 1.5.
- The model is worse than Keelson here, probably because it goes on leading from the starved machine. So it is a floor only where the machines are alike.
- No node was said to lose packets. Node 5 was found late in every run, rightly, though its log blames distance and not its host. It led nothing when its own disk was slowed, so that run had no hand-off.

## The released publish path

**The question.** A lightly loaded node [no longer gathers work](flat-path.md), which on one machine buys half a millisecond with more packets. Here each packet costs a pass through the tunnel. Is a slow disk's p99 better or worse for it, in three runs of three?

These were yet other machines, with the same settings and c86bc614. The host took up to half a core from some. All three passed their check.

| the slow node | 12 | 5 | 8 |
|---|---|---|---|
| a bare round trip, just before | 2.4; 8.7 | 3.0; 8.9 | 3.1; 9.9 |
| the same beside the load, in the fault | 3.0; 10.3 | 2.8; 10.8 | 2.6; 13.7 |
| its p99.9 | 16 | 36 | 76 |
| its streams, before the fault | 8.5; 18.1 | 9.2; 18.1 | 9.2; 18.5 |
| **its streams, in the fault** | **10.1; 22.5** | **9.5; 27.3** | **9.9; 29.2** |
| p99 to their consumers | 30.4 | 38.6 | 40.3 |
| all streams | 9.7; 20.2 | 9.7; 20.6 | 8.9; 21.5 |

One run of the model followed. It gave 8.2; 18.8 with two followers, and 8.7; 19.8 with one. Three of its load machines saw a p99 of about 16, and the fourth 31.

- **20 ms is met before the fault in all three, and missed in it in all three.**
- The median is 1.1, 1.0 and 1.6 ms above two round trips beside the load and a sync of 3 ms, where the aim is 1.5. It was 1.4 to 2.8. The machines differ, so that gain is likely and not proved.
- By the round trip before the run, the p99 is over twice the bare p99 and 4 ms in all three. By the one beside the load, it is over only in the second.
- The worst seconds of the last two runs came 16 and 22 s into the fault, on all streams at once, and the bare round trips of those runs have the same long tail. So they are probably stalls of machines. The first run's worst second was the hand-off's.
- A node used 0.7 of a core, and its machine 1.9, for 17,000 packets a second. That is as many packets as at [three times the load](harder-load-on-machines.md), where it gathers.
