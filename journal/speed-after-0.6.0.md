# The work on speed, beside 0.6.0

**The question.** What did [the quicker spares](time-to-hide.md) and [the cheaper bytes](cpu-of-a-byte.md) gain together, and what did they cost?

**The answer.** Two slow disks are hidden in 5 s, where it took 17 to 30. Large batches take a sixth less CPU. The peak's aims and the flood's are missed.
Single messages cost up to 5% more CPU than in 0.6.0, and **on busy cores, two slow disks now cost the other streams a worse second.**

Each table is from one virtual machine with 32 EPYC cores. The builds took turns, 0.6.0 (c68e20491) first, three times, and each cell has the three runs. Times are in ms. A run with over 5% of its time stolen settles nothing.

## The time to hide a fault

The new build is 61d379d08. Every run passed its check. The longest wait begins with the fault, so it is also when the last long wait ends.

    bin/keelson bench --local 6 --under /dev/shm --producers 30000 --topic-setting retention.ms=20000 --warmup 24 \
        --streams 2000 --rate RATE --seconds 34 --faults '3 slow 2+3 2000; 33 heal 2+3' -- --memory 4g

The last row has `--streams 20000 --rate 50000 --seconds 30 --faults '3 slow 2 2000; 11 kill 3; 26 heal 2; 26 start 3'`. It kills a second node 8 s after the first fault, so its wait is long unless the votes have moved by then.

| the longest wait | 0.6.0 | stolen, % | now | stolen, % | aim |
|---|---|---|---|---|---|
| two slow disks, 17,500 a second | 16,800; 16,600; 17,500 | 0.6; 0.6; 0.5 | **4,060; 5,010; 4,900** | 0.6; 0.6; 0.4 | 8,000, and twice the limit of 3,200 |
| 100,000 a second | 29,800; 29,700; 20,500 | 0.3; 0.5; 1.9 | **5,030; 5,020; 5,040** | 0.6; 6.4; 1.9 | the same |
| 20,000 streams | 16,200; 16,200; 16,300 | 0.6; 0.5; 1.4 | **807; 684; 1,060** | 1.4; 4.6; 2.4 | no wait for the heal |

## The peak, large batches and the flood

The new build is 6c355b342. The commands are [the guide's](../docs/performance.md#the-loads). This host took more time the busier the machine was, and more from 0.6.0's runs, so the rows from 250,000 on show no gain.

| | 0.6.0 | stolen, % | now | stolen, % | aim |
|---|---|---|---|---|---|
| large batches: messages a CPU-second | 52,173; 61,203; 60,324 | 24; 0.4; 0.3 | **70,096; 72,223; 75,352** | 2.2; 0.6; 0.4 | 108,000 |
| thousands a second | 393; 791; 802 | | 765; 875; 913 | | |
| their replay, MB/s | 1,035; 1,083; 1,115 | | 977; 1,146; 1,274 | | |
| 150,000: messages a CPU-second | 13,174; 15,692; 15,157 | 6.5; 0.1; 0.1 | 14,772; 14,570; 15,263 | 0.3; 1.4; 0.1 | 21,000 |
| p99 | 49; 14.0; 15.6 | | 14.6; 13.7; 14.0 | | |
| 250,000: p99 | 1,870; 392; 188 | 22; 6.3; 3.0 | 233; 77; 68 | 4.9; 2.1; 1.6 | 20 |
| 350,000: p99 | 10,100; 2,420; 10,800 | 17; 6.2; 9.0 | 401; 2,120; 1,470 | 4.0; 4.5; 5.3 | 20 |
| a flood: p99 on the slow disk's streams | cut off; 1,288; 1,237 | 8.3; 1.5; 1.6 | 1,551; 3,445; 3,238 | 1.3; 1.8; 3.8 | 15 |
| p99 before the fault | 2,433; 2,583 | | 2,679; 3,006; 2,767 | | |

In four of 0.6.0's runs at 250,000 and above, a consumer did not read everything. No run found a violation. [The peak's tail](tail-at-the-peak.md) is mostly a wait for cores.

The flood is the outside workload with one slow disk, at thirty times its rate for half a second in ten. **It is not the load that once had a p99 of 29,** whose settings were not recorded. This one overloads both builds with no fault, so it says nothing of a slow disk.

## The outside workloads

The new build is 083584ae6. To save time, two workloads ran side by side, each on 16 cores, though they are made for 32. Bold figures broke a limit on time, and no run broke any other promise.
At most 0.2% was stolen, except for 2.5 to 2.8% in the first run of 0.6.0.

| | build | p99 on the faulted streams | the worst second | the longest wait | messages a CPU-second |
|---|---|---|---|---|---|
| a slow disk | 0.6.0 | 12.7; 9.5; 8.9 | **21.6**; 19.0; 15.2 | 36; 41; 31 | 3,386; 3,316; 3,326 |
| | now | 10.7; 11.8; 9.8 | 16.8; **21.1**; 16.8 | 34; 42; 34 | 3,302; 3,360; 3,335 |
| two disks together | 0.6.0 | 12.6; 12.9; 12.4 | 29; 39; 32 | 45; 72; 52 | 3,566; 3,544; 3,554 |
| | now | 17.4; **22.0**; 14.0 | 76; 71; 52 | **132**; 98; **131** | 3,493; 3,494; 3,495 |
| a second disk | 0.6.0 | 11.5; 9.0; 9.0 | 21; 17; 18 | 36; 34; 39 | 3,471; 3,548; 3,574 |
| | now | 10.2; 9.1; 9.2 | 41; 17; 21 | 60; 34; 39 | 3,495; 3,522; 3,492 |
| a dead node and a slow disk | 0.6.0 | 15.8; 14.4; 14.5, and **27.7** on the rest | 328; 250; 504 | 499; 361; 556 | 3,360; 3,474; 3,458 |
| | now | 14.1; 11.4; 12.0 | 389; 271; 94 | 445; 388; 213 | 3,387; 3,370; 3,397 |

**With two disks, the streams that have only one of them got worse in all three runs** (K22). The cause was not traced. The guess is that the urgent spares are now made all at once, in the same second as both nodes' hand-offs.

On all 32 cores, with 61d379d08, the difference is small, and every quiet run passed. The two that failed had over 10% stolen, and the others under 0.1%.

| | build | p99 | the worst second | the longest wait | messages a CPU-second |
|---|---|---|---|---|---|
| two disks together | 0.6.0 | 7.6; **20.8** (13% stolen); 7.1 | 12; 32; 15 | 25; 45; 31 | 3,777; 3,785; 3,868 |
| | now | 7.7; 7.8; 8.0 | 19; 14; 15 | 39; 38; 33 | 3,758; 3,752; 3,720 |
| no fault | 0.6.0 | 5.6; 5.5; 5.5 | 7.7; 6.6; 7.6 | 20; 15; 24 | 3,608; 3,913; 3,575 |
| | now | **24.4** (10% stolen); 5.5; 5.4 | 29; 6.7; 6.7 | 45; 19; 17 | 3,692; 3,724; 3,890 |
