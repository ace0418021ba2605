# History lives in a bucket, and the objects are their own index

**The problem.** Thirty days of 350,000 messages a second are 3.1 PB on network disks, about $247,000 a month at list prices. And a lost node is replaced only as fast as its whole history can be copied.
[The guide](../docs/archive.md) describes what was built. The options below were worked out on paper, and only the chosen ones were built.

## Objects

| option | requests a month | why not |
|---|---|---|
| closed segments, as in Kafka | $35 | The median stream takes 19 minutes to fill one, and replicas' files differ. |
| one object for each node, each 10 s | $160 | Streams with different retentions share objects, which needs reference counts and rewriting. |
| **one for each partition, each 45 s or 8 MB** | see the guide | Chosen. An object has one owner, and one log decides its fate. It costs $0.29 a month for each active partition, so $29,000 for 100,000 of them. That is the point at which sharing would pay. |

## The index

A month is 57,600 objects for a partition, and 2,500 replicas of that would take 11 GB of a node's heap.

| option | why not |
|---|---|
| list the bucket for each read | A listing cannot tell an orphan from the named object, and has no times. |
| spill pages of the index to the bucket | A second kind of object, with its own upload, entry, orphans and expiry. |
| **each object's head lists the roots before it** | Chosen. The ninth object in a row stands for the eight before it. A parent is newer than its children, so deleting the oldest first never cuts a path. At one object a second, 30 days never exceed 52 roots or 3 KB (`ArchiveIndexTest`). |

A damaged parent would hide all its children, so a reader falls back on the head of the object just before it.

A root that spans two days matches nearly any recent time. So at first a search for "an hour ago" went to the bucket, though its answer was on the disk. Each replica now looks up the newest time among what it has dropped.

Archived messages age by a clock that the entries carry. Taking the greater of a replica's own reading and the entry's looked natural, and is wrong:
a leader that was down for a day would stamp objects that its followers take for a day old. So each entry sets the clock, and expiry can only be late.

## Why an object takes two entries

Leader A uploads X, appends its entry and is cut off. B names Y in that place, and later deletes X as an orphan. Then the majority is lost, and a recovery from A commits A's entry: it names an object that is gone, and A drops its copy.
So the first entry is only an offer. A leader confirms it once it has committed, and never confirms another history's. This was found by reasoning. No seed has been seen to reach it.

The peers' other traps: a commit that timed out deletes nothing, since only the collector deletes, by committed state. Retention by size counts the log and the bucket apart, and takes the higher offset.
An upload holds copies, so a trim cannot pull a file from under it. A download outlives its reader's 2 s, and takes its room first. No write is conditional, so neither 409 nor 412 arises.

## Whose bucket it is

Comparing URLs would accept `file:///data/archive` on three machines that share no folder, and refuse a bucket that was moved. So the metadata names a marker object.
At first it was checked only every 30 s. A folder that was unmounted in between took an object onto the local disk, every replica dropped its copy, and the next mount hid it. Each upload now reads the marker after its write.
Clusters have folders of their own, but a copy of a cluster's disks has the same id. Each node therefore signs one object every 30 s, and stops relying on the bucket if it finds another's signature.
A copy whose original is down for the whole period of grace goes unnoticed.

A wrong key is logged and shown, and does not stop the node. Otherwise a key that had expired would turn a rolling restart into an outage.

## What the simulator found

Of the first 100 runs with recoveries, 21 failed, for two reasons.

- A majority that is given up may have dropped its messages, so they must come back from the bucket (`GivenUpObjects`). One search after the recovery was not enough, since a cut-off majority goes on uploading.
  The leader now searches again whenever a node returns, and says that it is searching.
- A recovery could take back no command, so with two in each upload the returning replicas were set aside whole. `Archived` now carries the roots that it displaces.
  A replica that has already dropped more than the survivor knew of is still set aside whole. If the survivor is then destroyed too, the history comes back as a returned stream.

One run in 1,600 sent entries to an empty follower that had come to need a snapshot during the read.



## Speed

`ArchiveBenchmark` ran on a machine with up to five times more work than cores, once for each row. So it shows counts and orders of size, and settles no goal for latency.

| goal | seen |
|---|---|
| three voters within a minute | 7.8 s from the start of a wiped node to a healthy status, with 2 GB of history. 20 GB was not run. |
| bounded memory in a five-minute stall | 717 MB resident, against 702 with no archive. The CPU was the same, 264 s against 263. |
| p99 within 1 ms in that stall | Not shown: the run with no archive was itself 35 s behind. |
| at most a tenth more CPU | Missed: 12% more over 60 s, and 20% over 320 s of that overload. In a calmer minute the bucket's threads and the disk's reader took 4% of the node's CPU. The rest has not been traced. |
| a replay at 300 MB/s, with 30 ms a request | Not shown: 89 MB/s, before the change below. |

With 300 ms a request the machine's load matters less. One reader then got 24 MB/s, because reading ahead stopped at each new branch of the index until its heads had come. Reading heads as far ahead as blocks gave 62 MB/s.
A partition uploads one object at a time, which at 300 ms was 11 MB/s.

## Backup, restore and transactions need no new layout

This was the plan. [What was built](backup-and-restore.md) differs in every row, and says why. A head is a record, so it grows by tagged fields, and readers pass over what follows the last block.

| need | design |
|---|---|
| a partition's index | The newest object's head has it. A restore lists the folder, takes the latest history, and then the highest end. An orphan will do, since it holds only committed messages, but it must be copied first. |
| producers and epochs | An `ignorable` field of the head points at the partition's encoded state, behind the blocks. It is taken when the upload begins, and written when it is small beside the messages since the last one. A restore replays the later blocks, which keep each producer's key. Sections that hold a metadata version are dropped. |
| metadata, users, groups, compacted streams | Snapshots under `CLUSTER/snapshots/`, once a minute if they have changed. The collector ignores names that it did not give. |
| a restored cluster | It has a new id, and so its own folder. A tagged field of `ArchiveIndex` names the folder of all objects below some offset, until they have been copied. A head names neither cluster nor folder, so a copy is byte for byte. `endIndex` becomes 0. |
| a deleted stream, a retention cut by mistake | The objects outlive either by `--archive-grace`, whose default would become a day. `previousNonce` leads back past the roots that a trim has dropped. |
| aborted transactions | A tagged field of each block lists the aborted ranges that overlap it, and uploads stop at the stable offset. Markers are data entries already. |

## Speed, on a machine that ran nothing else

Three runs each of `ArchiveBenchmark`. These replace the rough figures above.

| | runs | aim |
|---|---|---|
| CPU with an archive, over that without, for 60 s | +8.4%; +6.6%; +7.5% | 10% |
| publish p99 with it, and without, in ms | 5.2, 4.9; 5.4, 5.4; 6.1, 6.1 | |
| replay from the bucket, MB/s | **221; 234; 229** | 300 |
| publish p99 meanwhile, in ms | 10.1; 7.5; 7.5 | 20 |
| a rebuild with 2 GB of history, in seconds | 2.7; 2.5; 2.5 | 60 |

At e09c38d2, which also writes restore points, three clusters ran side by side for 315 s, once. One's bucket was stalled for the last five minutes.

| the bucket | publish p99, ms | in the worst second | the nodes' CPU, s | peak resident, MB |
|---|---|---|---|---|
| none | 6.0 | 28.5 | 516 | 641 |
| working | 6.0 | 37.0 | 559 | 679 |
| stalled | 6.0 | 28.5 | 520 | 672 |

| history, one run each | rebuild, s | replay, MB/s | publish p99 meanwhile, ms | from the last publish until no local copy was left, s |
|---|---|---|---|---|
| 2 GB | 2.6 | **228** | 9.1 | 27 |
| 20 GB | 2.6 | **252** | 7.6 | 255 |

The last figure shows a limit. The 20 GB came in 100 s and took 355 s to leave, so with 30 ms a request, one partition uploads about 56 MB/s.
At 0d34b177, where a replay needs half as many fetches, one run with 2 GB replayed at 370 MB/s, with a publish p99 of 8.7 ms.

To measure latency and CPU with no bucket, a working one and a stalled one, and then a replay and a rebuild:

    for run in 'none 320' 'working 320' 'stalled 320' 'history 2' 'history 20'; do
      java -cp "$(bin/build-tests)" dev.keelson.bucket.ArchiveBenchmark /dev/shm $run
    done

## A replay spent half of its fetches on leftovers

At the default memory 24 MiB are read ahead. If a request takes 35 ms, that allows 700 MB/s. So neither the depth nor the share explains 228 and 252, though they were the first suspects.

A stock consumer has one fetch under way, of at most 1 MiB for a partition, and each fetch waits for a ReadIndex round. So 300 MB/s allows 3.5 ms for a fetch, if every answer is full.
The consumer's own metrics showed 466 KB an answer, which allows 1.55 ms. There were two causes.

- A fetch that found a nearly full answer staged began a read for the rest, and was answered without it. That read kept the real read ahead from starting, and its one batch then took the next fetch.
  An answer under 512 KiB is also followed by a pause of up to 1.5 ms. A replay's answer is now not topped up. Replays from the disk take the same path.
- A range ended once it had passed 7/8 MiB, so many were a little over 1 MiB, and their tails took a fetch each. A range now ends before the block that would take it over.

These counts are for 800 MB in the benchmark's messages, which average 50 KB, with no publishes beside them. Each row is one run.

| | fetches | KB an answer | answers of 1 to 10 messages | GETs, with the uploads' checks |
|---|---|---|---|---|
| before | 1,704 | 470 | 885 | 1,136 |
| no topping up | 1,133 | 704 | 327 | 1,131 |
| and ranges within 1 MiB | 906 | 886 | 54 | 1,153 |

The machine had four times more work than cores, so its 21, 23 and 24 MB/s settle nothing, and the shares of MinIO, the proxy and the checksums were not measured.
[The timed figure](../docs/performance.md) comes from a machine that runs nothing else. The benchmark now prints the fetches' number, size and latency.

## The steps, with their periods

1. A partition's leader uploads its committed messages when the oldest has waited 45 s, or they fill an object: 1/80 of `--memory`, up to 32 MiB. A smaller local retention lowers both.
   The object's name is never used again, and each 256 KB has a checksum.
2. The leader commits an `Uploaded` entry, and then an `Archived` one. Only then may a replica drop the segments, and an empty replica start after them.
3. The partition's state lists about 24 objects, however long its history. Each object's head lists the earlier ones, so a month is six requests deep.
4. A reader gets 1 MB a request, with up to 32 more ahead of it.
5. Once in each 45 s in which the partition has changed, the leader writes a *restore point*: its state, with the producers and the objects up to that instant. The controller's leader stores the metadata each 15 s.
6. Once in each period of grace, the leader lists the partition's oldest objects, and deletes the expired ones. Once in 24 it lists them all. An orphan goes once another object has been named in its place.

## The estimate of a month's cost

| | amount | price |
|---|---|---|
| 30 days in the bucket | 907 TB | $18,600 |
| PUTs and LISTs | 313 million | $1,560 |
| GETs | 1,054 million | $420 |
| replaying one day of everything | 30 million GETs | $12 |

[That month](../docs/archive.md#what-it-costs) is extrapolated from a run of three nodes at their share of 350,000 messages a second, which made 1,011 PUTs, 1,779 GETs and 45 LISTs in 350 s.
The GETs are doubled there, for the checks that the bucket has not gone back, which that run lacked.
