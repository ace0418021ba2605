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
