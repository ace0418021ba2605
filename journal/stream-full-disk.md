# Full disks, retention and a foreign folder, on real processes

`FullDiskTest`, `RetentionTest` and `BadDiskTest` tell these stories in the simulator. We also tried
them once by hand, at df36b2b, on three nodes with `--memory 256m`: node 1 on a tmpfs of 500 MB, the
others on 800 MB, and messages of 1 MB over HTTP. Nothing needed fixing.

| step | what happened |
|---|---|
| 250 messages | All were saved. Node 1 was full with 238 MB free, and led nothing. |
| more, to a second stream | After 190, status 507; kcat got the storage error. Reads went on. |
| delete that stream | Writes were accepted again after 3.7 s. |
| `--retention-size 20M` on the first | It kept 26 MB, and 24 MB after 100 more. Node 1 was fit, and led again. |
| `--retention 5s` | It was empty 12 s later, and went on from offset 350. |
| node 3 started on another cluster's folder | It exited with status 1, 0.3 s after it began to listen, and one line that says what to do. |

The foreign folder is noticed by asking the seeds, so the node listens briefly first, and runs on if a
majority of them cannot be reached. It never links to the other cluster.

## A full follower, and a start

**A full follower** says in its heartbeats how much of that first quarter is left. A leader sends it messages only if a commit waits for it, and only if
all that it lacks of the partition will fit. The last messages of a partition that refuses publishes may take more, but never the room to start. Every five seconds it asks its leaders what has been trimmed or compacted, and frees that.

**A start** first frees what was written to segments after the checkpoint, and spare log files too if room is short. It then needs 16 MB and room for what had yet to be flushed,
and at worst for as much again as the log that it replays. So as the disk fills, checkpoints come more often, and a log that is longer than the room allows gets no more credit.

## Who gets the reserve

| part | is for |
|---|---|
| the first quarter | messages that a commit is waiting for, a leader's until it has handed off, and copies of compacted data |
| the next eighth | MQTT's sessions and retained messages, and transactions' state |
| the next eighth | what compaction writes before it can free anything |
| the rest, and 64 inodes | checkpoints, the controller, consumer groups, small records of that state, entries with no messages, and the next start |

Consumer groups stop short of the room for a start, which also lets a deletion through.
