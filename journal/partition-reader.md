# A reader of partitions, apart from the leader's handle

**The problem.** `LeaderHandle` and `LocalLeader` mixed reads with appends and cleanup, and read segments directly. Follower reads, object storage and transactions would all have changed that one class.

| part | knows | is where this will go |
|---|---|---|
| `PartitionReader` | the start, end and stable offsets; it is all that a fetch sees | an open transaction holds back `stableOffset` |
| `ReplicaReader` | a replica's committed state, and a ReadIndex that it is given | a follower gives it one that asks the leader |
| `BatchSource` | batches by offset or time, with limits of its own | a bucket, whose reads must not take the disk's two turns |

A `LeaderHandle` that extends the reader would have been less work, but a follower could then have had no reader without appends.
The handle keeps four shorthands for the controller and the coordinators, which read what they write. A cursor holds the reader itself, so a fetch makes no more calls than it did,
but for one more read of the end offset for each partition. That was not measured.
