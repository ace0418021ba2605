# Overload: waiting is not being stuck

Under CPU starvation, producers got `NOT_ENOUGH_REPLICAS` and goodput fell. We reproduced it on three
nodes with 30 streams, data in memory with 2 ms added to each fsync, and `taskset`:

    bin/keelson bench --bootstrap ... --create --streams 30 --producers 300 --rate 600 \
        --size 1000000 --size-sigma 0 --size-max 1000000

Our first reading was wrong: the bench's progress showed "0 acked" for 20 s, but it files a message
under the second in which it was due. Goodput below is the rise of `keelson_saved_messages_total`
over 15 s, which leaves out what was answered as a duplicate (about 8% in the worse runs).

## What went wrong

1. **A stream that had saved nothing for 1 s counted as having no majority.** A full budget takes
   longer than that to drain on a starved node, so every stream qualified. Its newest publishes were
   given up, although they were in the log; their successors were parked and answered out of sequence;
   and the retries cost as much as new messages. Now a stream is stuck only if publishes that came
   much later have been saved, or nothing has, for 1 s plus four of the usual syncs; and not at all
   while a majority has sound disks and lacks only credit.
2. **A leader with no commit for 2 s abdicated**, though its successor had no more credit than it.
   With only the first half of the fix above, one run still had 36 changes of leader. A leader whose
   disk is well and whose followers all stream now waits 15 s.
3. **The stream at the head of a link's queue could take all its credit, every time.** Found by
   reading; the simulator showed no gain from the fix.
4. **A catch-up was credited with at most 256 KiB of growth**, so with 1 MB entries it lost ground.
   We saw a starved follower fall 2,300 entries behind, and then read `Pace`. `PaceTest` holds the fix.

## Before (655271c) and after (230da98)

One run each, on a machine whose load from other work was 47 to 134 on 32 cores, so the goodputs
are rough and differences of a third mean little. The counts of errors and elections are the finding.
"Errors" are all answers but "saved", in the whole run. RSS is the highest peak of the three nodes, with
the default `--memory` of 640 MB. Rows marked * were measured at df36b2b, before the clause on credit.

| load | goodput a second | errors | leader changes | RSS, MB |
|---|---|---|---|---|
| 1 MB, a core each, 150 offered | 92 → 109 | 907 → 0 | 10 → 0 | 762 → 746 |
| 300 offered | 79 → 101 | 647 → 0 | 40 → 0 | 754 → 774 |
| 600 offered | 105 → 96 | 642 → 0 | 4 → 0 | 759 → 737 |
| 200 offered, every fsync 500 ms | 1 → 11 | 4,517 → 0 | 0 → 0 | 575 → 726 |
| 24 Java producers flat out, 1 MB | 55 → 120 | 1,810 → 0 | 62 → 0 | 763 → 774 |
| the same, 1 KB * | 122,000 → 140,000 | 1,110 → 0 | 13 → 0 | 591 → 624 |
| 1 KB, all three on one core, 15,000 offered * | 7,200 → 10,800 | 0 → 0 | 0 → 0 | 448 → 491 |
| 30,000 offered * | 7,200 → 8,900 | 0 → 0 | 0 → 0 | 430 → 445 |
| 60,000 offered * | 10,200 → 10,000 | 4,750 → 0 | 0 → 0 | 480 → 474 |

The worst run at df36b2b had 800 MB a second offered, at a load of 134. A node was silent long enough
to lose its link, and there were 20 changes of leader, 504 errors and a goodput of 52. A process that
gets no CPU for 350 ms cannot be told from a dead one, and we left that alone.

In `OverloadTest`, errors went from 1,447, 725 and 4,376 to none, and goodput changed little. Its
first version saved one message in 30 s, which was the simulator's 16 KiB log files at 300 ms a sync.
No simulated test has a follower that is short of credit while its disk is quick, so the second fix
and the clause on credit were tried only on real nodes.

## A stream that lags must not use up the budget

We had left this as reasoned, not measured: a busy stream with two slow disks, which still commits now and
then, can fill its leader's budget, and the node's other producers then queue with it. `NeighboursTest` showed it,
in simulated time, with five nodes, two bad disks, and 40 producers on one stream that has both.

| a healthy stream on the same node, for 10 s | before | after |
|---|---|---|
| longest wait, both disks frozen | 1.0 s | under 20 ms |
| longest wait, both at 400 ms a sync | 7.4 s | under 20 ms |
| saved of about 1,000, through a node that forwards to the slow stream | 53 | over 900, none slower than 20 ms |

The options were compared by argument, and only the last was built.

1. *A fixed share for every stream.* One hot stream on sound disks would be refused under overload, and refusals
   are what cost goodput above.
2. *Stop reading the connections that feed the stream.* A request must be read to learn its stream, so thousands of
   connections would each still hold one, and a Kafka connection carries healthy streams too.
3. *Notice sooner that later publishes have overtaken it.* That needs healthy traffic as evidence, and a full budget is
   exactly what stops that traffic.
4. *Ask the disks.* Heartbeats already say how slow each is. A stream lags if no majority of its voters is within five
   times of the second quickest disk in sight, or if it is stuck as before. `Laggards` share half of the budget, and each may
   hold as much of that as is still free, so a busy one leaves room for a quiet one. Where all disks are slow,
   or two of only three, nothing lags and all producers wait.

The price: a lagging stream is refused beyond a quarter of the budget (8 MB by default) even if no other stream wants
the rest. That includes a stream so hot that it slows its own disks, in a cluster whose other disks are idle.
