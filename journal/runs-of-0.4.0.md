# Each run behind the pages on performance

[The guide](../docs/performance.md) gives ranges, with the machine, the loads and their commands. This page has each run, its build, and release 0.3.0 beside it.

## One machine

Waits are in milliseconds. Semicolons separate runs. **A † marks a run whose host took up to a third of the CPU.**
The builds are c86bc614 and later, which lack a few of 0.4.0's fixes. A ‡ marks e09c38d2, from before the last tuning.

| load | figure | Keelson | beside it | aim |
|---|---|---|---|---|
| **light** | publish p99 | 5.3; 12.8†; 9.4†; 5.6; 5.3 | 0.3.0: 7.3; 7.0; 7.8. Kafka: 18.9 | 5.5, **met twice** |
| | p99 to a consumer | 6.6; 15.2†; 11.1†; 6.8; 6.5 | 0.3.0: 12.2; 11.9; 13.0. Kafka: 19.6 | 7, **missed** at † |
| | messages a CPU-second | 3,925; 3,717†; 3,729†; 3,651; 3,966 | 0.3.0: 5,062; 5,523; 5,159. Kafka: 1,160 | 5,500, **missed** |
| | p99 on a slow disk's partitions | 7.4 | Kafka: 18,656 | 20 |
| | on a frozen disk's | 6.3 | | 20 |
| | on a sick node's | 8.7 | | 20 |
| | longest wait in a failover | 195; 216 | | 200, **met once** |
| **peak**, 150,000 | p99 with a slow disk | 15.2; 20.6†; 14.9 | 0.3.0: 17.7; 254†; 51† | 10, **missed** |
| | messages a CPU-second | 16,477; 16,196†; 16,806 | 0.3.0: 10,509; 12,113†; 11,204† | 21,000, **missed** |
| **peak**, 350,000 | p99 with a slow disk | 8,140†; 219 | | 20, **missed** |
| **fan-out** | publish p99 | 76†; 24.8 | | 15, **missed** |
| **devices** | p99 with a slow disk, MQTT | 62†; 23 | | 20, **missed** |
| | the same, HTTP | 200†; 22 | | 20, **missed** |
| **batches** | messages a second | 846,000 | Kafka: 772,000 | 1.5 times, **missed** |
| | messages a CPU-second | 69,000 | Kafka: 108,000 | as many, **missed** |
| | replay, MB/s | 1,190 | Kafka: 1,231 | 1.5 times, **missed** |
| **transactions** | commits a second | 1,068; 1,046; 1,021 | Kafka: 306; 304; 311. Tuned: 901; 828; 882 | 4 and 1.5 times, **missed** |
| | p99 | 18.1; 18.4; 19.3 | Kafka: 72; 73; 70. Tuned: 29; 32; 28 | 20, [missed on a busy host](what-the-fixes-cost.md) |
| **archive** | p99, bucket stalled five minutes | 6.0‡ | no archive: 6.0 | within 1 |
| | CPU with a working bucket | 8.4% more‡ | | 10% |
| | one reader's replay, MB/s | 370 | | 300 |
| | seconds to rebuild, with 20 GB of history | 2.6‡ | 2 GB: 2.6 | 60 |
| **repair** | refill of an empty disk, MB/s | 449 | | |

At 350,000† and in 0.3.0's second peak, some messages expired before they could be checked. In the second fan-out run, two leaders moved with no fault.
The build for transactions is 4b82e3d0.

## Twelve machines

The three runs at 35,000 messages a second on [the fleet's page](../docs/performance-fleet.md) are of c86bc614, which is 0.4.0 but for a few small fixes.
The one at 100,000 is [of 2b926cc1](harder-load-on-machines.md), which is slightly earlier. All called the steps of `bin/fleet` on each host.

[A bare model in C](floor-on-machines.md#the-released-publish-path), which only replicates and syncs, had a p99 of 19.8 with one follower at 35,000 a second.

## Sizes with no margin

These rows continue [the table of sizes](../docs/deploying.md#sizing), and are of builds from around 0.2.0. The first was measured on volumes of 125 MiB/s and 3,000 operations.

| messages a second | nodes | cores each | `--memory` | each disk writes | each keeps, for a day | source |
|---|---|---|---|---|---|---|
| 350,000 | 24 | 8 | 2g | 110 MB/s, and up to 122 | 4.3 TB | measured likewise. Those volumes then have no room for a dead node's share. |
| 175,000 | 3 | 10 | 4g | 440 MB/s | 17 TB | CPU and memory measured on one machine, with the data in memory: under 5 cores in use. The disk is worked out. |
| 350,000 | 3 | 10 | 8g | 880 MB/s | 34 TB | likewise, but **one kind of machine [carried it](lanes-free-running.md) and another [did not](shards.md#results)**. Do not plan on it untried. |

## Loads that have not been run since

**Fan-out.** In an outside checker, 300 stock producers each write to 30 partitions on three nodes, at 60,000 a second in all.

**Archive.** Three nodes take 8,750 messages a second, beside a MinIO with 30 ms added to each request.

    for run in 'none 315' 'working 315' 'stalled 315' 'history 2' 'history 20'; do
      java -cp "$(bin/build-tests)" dev.keelson.bucket.ArchiveBenchmark /dev/shm $run
    done

**Repair.** One partition is copied across a 2 ms round trip.

    bin/keelson bench history --under /dev/shm --streams 1 --delay 1 --rate 3000 --fill-rate 80000 --gigabytes 1.5
