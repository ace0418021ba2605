# An hour on noisy machines

**The question** was whether memory or p99 creeps up in an hour with retention deleting. **The run failed for another reason.**

Three nodes and two load machines had 8 EPYC cores each, on a tunnelled network. The host took 5 to 10% of the nodes' CPU, and 27% in the worst minute. In a rehearsal
they could not carry 100,000 a second, and were unsteady at 75,000. The code was e19d16c with the cheaper flushes, and **still had the first sick-node detector**.

    bin/keelson server ... --data /dev/shm/n --faults --fsync-delay-ms 2 --memory 8g
    bin/keelson bench --bootstrap ... --streams 2000 --producers 30000 --rate 50000 --warmup 40 --seconds 3600 --topic-setting retention.ms=30000 --shard I/2

For 48 minutes the p99 of a minute was mostly 25 to 45 ms, with no trend, but was over a second in six of them. From the 49th it was 79 to 593 s.
The verdict was INCOMPLETE: no violation in 179 million reads and nothing unanswered, but 2.1 million messages expired unread.

| the worst node, MB | minute 1 | 30 | 60 |
|---|---|---|---|
| resident | 4,876 | 5,039 | 5,144 |
| direct buffers | 408 | 552 | 668 |
| heap after a young collection | 120 | 310 | 480 |

A full collection afterwards left about 100 MB, so the heap's growth is garbage. Direct memory grew in steps.

**How it collapsed.** Nodes were found sick 13 times, probably for stolen time, and leaders changed 18,599 times. One node's hold-down doubled to over nine minutes, so it led almost nothing.
Another then had half of the 30,000 clients, reached its limit of 20,000 open files, and refused the rest, while the third sat idle.

**What is not known.** Whether [the present rule](peer-one-rule.md) would have found anyone sick. Why the producers got OUT_OF_ORDER_SEQUENCE_NUMBER 26 times.
Whatever the rule, nothing yet keeps a hold-down from giving a node more clients than it can accept.
