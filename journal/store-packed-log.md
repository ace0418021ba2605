# The write-ahead log is compressed too

**The problem.** A volume's cap on bytes decides how few nodes will do. Once segments are packed, the log is four fifths of what the volume carries.

**The roofline.** A JSON event of 810 bytes is a record of 938 in the log, and 976 with its sectors' marks. Each sync adds a page on average. A plain segment takes 925 bytes, and a packed one about 200.
These are the rates at which those alone fill 125 MB/s, with 1,000 syncs a second:

| | bytes on one volume, for each event | events a second |
|---|---|---|
| 0.5.0 | 1,900 | 64,000 |
| packed segments | 1,180 | 103,000 |
| and a packed log | 480 | 250,000 |

Operations do not depend on the rate: 2,000 a second for the log, and two for each segment in each checkpoint.

## Options

A frame mixes all partitions, so it shrinks less than a block does. These are from a loop over such frames, on a busy machine.

| times smaller; µs for a KB | frames of 16 KB | 64 KB | 256 KB |
|---|---|---|---|
| Zstandard 1 | 4.0; 3.6 | 4.5; 2.2 | 4.7; 1.8 |
| **Zstandard -1** | 3.2; 1.8 | 3.6; 1.5 | 3.7; 1.6 |
| Zstandard -3 | 2.9; 1.5 | 3.2; 1.3 | 3.3; 1.4 |
| LZ4, native | 2.5; 1.4 | 2.8; 1.5 | 2.9; 1.4 |
| LZ4 in Java | 2.5; 5.0 | 2.8; 3.5 | 2.8; 3.7 |

I had expected LZ4 to win. Level -1 is as quick, and has no entropy coding, so it gives up on random text too. Each frame is unpacked and compared before it is written, as a block is.

| when to pack | verdict |
|---|---|
| always | A light load would pay CPU time for bytes that it can spare, and page padding would take the gain. Not built. |
| once the volume has been saturated | Waits pass 20 ms well before that, and the first burst would be the test. Not built. |
| frames of 32 KB or more | Built. That is 32 MB/s on a quick disk. On a smaller volume frames grow with the wait, so packing begins by itself. |

Packing is under the writer's lock, so it may take only half of the time, and the other frames are plain. A frame must shrink by a quarter, and frames are tried [as blocks are](bugs/pb7-photo-stops-packing.md).
Positions still count the records' own bytes, so nothing above the writer and the reader knows of it. It begins only once the note of the feature level is durable, so an earlier release reads that note and refuses the folder.

## Bytes

    bin/keelson bench --local 3 --under /dev/shm --json-events --streams 300 --producers 2000 --consumers 0 --rate 30000 -- --disk-caps 125,3000

One run each, with counters added to the model, over 20 s of one node. The cluster had only four cores, so it made 140 to 290 syncs a second. A thousand would add 0.4 to each row.

| | log, MB/s | segments and checkpoints | three volumes, for each KB published | events for a CPU-second |
|---|---|---|---|---|
| before | 31.3 | 35.9 | 8.3 | 9,884 |
| [checkpoints that hold no entries](store-shares-of-a-volume.md#checkpoints-that-hold-no-entries) | 30.9 | 31.0 | 7.6 | 10,130 |
| and packed segments | 30.7 | 8.8 | 4.9 | 9,894 |
| and a packed log | 9.0 | 7.4 | **2.0** | 9,413 |

At 8,750 a second few frames are packed, and it was 6.6 in a node's first half minute, while new log files are filled. That is 16 MB/s.

## The rate under 20 ms

    bin/keelson bench --local 3 --under /dev/shm --json-events --streams 300 --producers 4500 --rate RATE \
        --warmup 14 --seconds 20 --faults '5 slow 2 2000' -- --disk-caps 125,3000 --memory 2g

These are from a machine of 32 cores, on which most runs had 10 to 19 and shared the rest with other runs. A † marks 5 to 9% of the time stolen by the host. No real volume was tried.

| p99, ms | 42,000 | 48,000 | 54,000 | 72,000 | 110,000 | 150,000 |
|---|---|---|---|---|---|---|
| 0.5.0 | 15.2; 12.5 | 15.6; 20.2†; 13.4 | 23† | | | |
| packed segments | | | | 28.5† | | |
| and a packed log | | | | 17.3; 20.2 with 2,000 streams | 33† | 23 |

So 1.5 times 48,000 was carried once. But 0.5.0's own limit lies somewhere between 48,000 and its roofline, since its one run at 54,000 was disturbed.
At 150,000 the volumes need about 75 MB/s, so what is left is CPU time, as it is [with no caps](../docs/performance.md).

**The price** is about 2 µs for each KB on each replica, above 32 MB/s, even on a disk that has bytes to spare. The last two rows of the first table differ by 5%.
