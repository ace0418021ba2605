# F19: Each start adds a segment to each replica

**Found by** the outside audit.

**How it showed.** With 10,500 partitions at `--memory 256m`, the nodes ran out of heap after 18 restarts, with 200,000 segments each, and died again at every start.

**Cause.** A segment from before a start was never appended to, and no budget counted segments. A start also held every file's name three times over.

**Fix.** A start cuts each log's last segment and its index back to the checkpoint's length, and goes on in it. It begins a new one only if:

- the file is short, or damage lies on the way to the entries that must be replayed;
- the file has a second name, as after a recovery, or the start found damage and gave it one;
- the last process had itself begun a new one since the checkpoint.

Segments and terms count as state in the heap's division. A start no longer keeps the names of segments. The folders from the run above start and serve again, with about 100 of 128 MiB in use. Their small segments are not merged, and go by retention.

Going on in an old segment brought a fault of its own. A replay enters the segment at a slot of its index, which a power cut can lose, and it could then meet old damage and give up all that followed.
So a search now uses the last sound slot wherever the bad ones lie, and a start syncs the index of a segment that it goes on in.

Elections also added up, by 30 bytes on each replica for the term, and 50 more for a leader epoch, of which retention removed none. Terms are now packed into 2 to 6 bytes each. A node remembers 200,000 leader epochs in all,
and between 8 and 1,000 for each replica. Beyond its share, a replica keeps the first epoch after every recovery, which it knows by the jump in the number. Without that, a consumer was not told that the log had been cut, and idle producers might never be forgotten.

OffsetForLeaderEpoch at first gave a forgotten epoch too late an end, as it always had beyond 1,000. Every batch is stamped with its epoch, so the leader now finds the end by a binary search of its log (`EpochSearch`).
The answer is the first batch of a later epoch that is still there, or the start of the log. To refuse instead would stop a consumer that has been away for long, or send it to the end.

**Still open.** Nothing bounds the packed terms, until retention passes them (`RoomTest.electionsDoNotAddUpOnTheHeap`). With 10,500 partitions that keep all their messages, each restart of the cluster takes about 40 kB of heap.
A bound would mean reading old terms from the segments, and Raft and recoveries both need them at once. A repair even needs the term of an entry that its segment has lost. Remembering fewer would keep a replica from noticing that its log has diverged.
Old segments could lose their terms by becoming retained data, as compacted ones do. But a recovery can keep no log that it would have to cut there, so that was not tried.

A second look, for 0.7.0, built nothing either. Runs of equal steps would pack the test's elections into a few bytes, but real ones are uneven, so that would only hide the bug. A file of old terms would make a shard wait for a disk, in `Raft`'s check of a follower's log and in a recovery's.
Those callers, a repair and the checkpoint's format would all have to do without an old term. The terms do count as state, so [rooms now give way to them](../one-account-for-state.md) as replicas and producers did.

**Tried, and undone.** `Terms` joined the older half of its runs whenever they passed 2,000 bytes. A follower that returned after 1,010 elections was then reported as diverged, though it was sound. With all terms kept it caught up.

**Test.** `RoomTest.startsAddNoSegments`, `damageThatASnapshotCovers...`, `coveredDamageWithAPartlyLostIndexDoesNotCostWhatAStartAddsToTheLog` and `electionsTakeOnly...`; `LeaderEpochsTest`; `EpochSearchTest`; `RealFilesTest.startGoesOnInTheLastSegmentUnlessItHasBeenSetAside`; `StoreModelTest`, whose disk can now lose a truncation.

**Cost.** A start looks at each log's last segment and index, and syncs each index that it cuts or goes on in. OffsetForLeaderEpoch reads the disk for an epoch that may have been forgotten: once if it was not, and otherwise once for each halving of the range. While that part of the log cannot be read, the client must retry. A run of 500 forgotten epochs looks like a recovery's jump, and keeps 16 bytes of state. If a node dies within a flush interval of the first message after a long pause, the start appends that to the old segment, whose earlier messages then stay for as long as it does. No format changes.
