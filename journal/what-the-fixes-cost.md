# What the fixes after 0.4.0 cost

0.4.0 (de52c214) and fb6b3c74 ran in turn, three times each, on one virtual machine of 32 cores. The loads are the steady one, for 20 s, and the transactions of [the page on performance](../docs/performance.md).
The host was busy: the machine's cores waited 180 to 436 s in a run of 147 s, and the publishes' p99 follows that wait in both builds.

| | 0.4.0 | fb6b3c74 |
|---|---|---|
| seconds that the cores waited | 436; 311; 180 | 391; 209; 339 |
| publish p99, ms | 21.6; 13.9; 9.9 | 14.1; 9.4; 15.8 |
| delivery p99, ms | 26.4; 16.6; 11.8 | 16.6; 11.3; 19.0 |
| messages a CPU-second | 3,433; 3,308; 3,237 | 3,302; 3,199; 3,331 |
| commits a second | 1,541; 1,583; 1,568 | 875; 916; 880 |
| commit p50, ms | 9.1; 9.0; 9.0 | 16.4; 15.7; 16.3 |
| commit p99, ms | 13.8; 13.1; 13.0 | 22.4; 21.2; 22.6 |

Publishes and fetches show no cost beyond the noise. Transactions lost 44% of their rate, and their p99 is now over 20 ms.
A transaction takes four rounds of fsyncs where it took two: its batches wait to be admitted (J24), and its commit waits for the markers (J15).
J15 alone took the rate from 1,054 to 887, in one run each on three cores. Both stay, since each ends a wrong answer.

## With the later fixes, on a quiet host

The same loads, with 4b82e3d0. The cores waited under 5 s in each run.

| | 0.4.0 | 4b82e3d0 |
|---|---|---|
| publish p99, ms | 5.5; 5.5; 5.4 | 5.5; 5.5; 5.5 |
| delivery p99, ms | 6.7; 6.7; 6.6 | 6.7; 6.7; 6.6 |
| messages a CPU-second | 3,659; 3,597; 3,631 | 3,546; 3,716; 3,768 |
| commits a second | 1,909; 1,881; 1,854 | 1,068; 1,046; 1,021 |
| commit p50, ms | 7.4; 7.5; 7.7 | 13.4; 13.8; 14.1 |
| commit p99, ms | 10.3; 10.5; 10.7 | 18.1; 18.4; 19.3 |

The later fixes show no further cost. Both loads use Kafka's protocol, so they do not time the changes to HTTP's pages, keyed devices or MQTT.

## With the fixes of hangs

The same loads, with 95460bed.

| | 0.4.0 | 95460bed |
|---|---|---|
| seconds that the cores waited | 170; 17; 19 | 48; 3; 21 |
| publish p99, ms | 9.0; 5.6; 5.4 | 7.4; 5.5; 5.8 |
| delivery p99, ms | 10.6; 6.8; 6.6 | 8.8; 6.7; 7.1 |
| messages a CPU-second | 3,404; 3,574; 3,704 | 3,345; 3,600; 3,435 |
| commits a second | 1,743; 1,826; 1,536 | 997; 1,046; 1,012 |
| commit p99, ms | 11.5; 10.8; 16.7 | 19.7; 18.5; 19.3 |

No further cost shows beyond the noise. These loads have no aborts by librdkafka, and no devices.

## Failover

The referee's `failover` had once missed its limit of 300 ms with 0.4.0, on a machine that was shared. Here it ran alone, on 32 cores: a process dies, a node loses power, and one is cut off, at 17,500 messages a second.

| | 0.4.0 | 580293cf |
|---|---|---|
| longest wait, ms | 194; 207; **332** | 221; 209; 217 |
| p99 of the streams with a faulted replica, ms | 7.8; 7.9; 8.2 | 9.3; 7.8; 8.4 |
| p99 of the worst second, ms | 116; 154; 145 | 181; 148; 160 |
| messages a CPU-second | 3,577; 3,635; 3,544 | 3,418; 3,585; 3,432 |

0.4.0 missed the limit again in one run of three, so other work is not the only cause. That wait followed the power cut, whose p99.9 was 76 ms, so it met under 75 messages. It was not traced: the nodes' logs were not kept.

## Release 0.5.0

The steady load and the transactions again, with ed1ee79c, which has the release's code. The cores waited under 14 s in each run.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| publish p99, ms | 5.5; 5.5; 5.4 | 5.6; 5.5; 5.9 |
| delivery p99, ms | 6.7; 6.7; 6.6 | 6.8; 6.7; 7.1 |
| messages a CPU-second | 3,656; 3,622; 3,653 | 3,674; 3,560; 3,605 |
| commits a second | 1,856; 1,816; 1,836 | 1,017; 1,020; 1,036 |
| commit p99, ms | 10.6; 10.6; 10.5 | 19.0; 19.2; 18.7 |
