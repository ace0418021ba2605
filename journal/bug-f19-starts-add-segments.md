# F19: Each start adds a segment to each replica

**How it showed.** With 10,500 partitions at `--memory 256m`, the nodes ran out of heap after 18 restarts, with 200,000 segments each, and died again at every start.

**Cause.** A segment from before a start was never appended to, and no budget counted segments. A start also held every file's name three times over.

**Fix.** A start cuts each log's last segment and its index back to the checkpoint's length, and goes on in it. It begins a new one only if:

- the file is short, or damage lies on the way to the entries that must be replayed;
- the file has a second name, as after a recovery, or the start found damage and gave it one;
- the last process had itself begun a new one since the checkpoint.

Segments and terms count as state in the heap's division. A start no longer keeps the names of segments. The folders from the run above start and serve again, with about 100 of 128 MiB in use. Their small segments are not merged, and go by retention.

**Still open.** What still grows is the list of terms and leader epochs, by about 60 bytes for each election of each replica, until retention passes them. It is counted, but nothing bounds it (`RoomTest.electionsDoNotAddUpOnTheHeap`).

**Test.** `RoomTest.startsAddNoSegments` and `damageThatASnapshotCovers...`; `RealFilesTest.startGoesOnInTheLastSegmentUnlessItHasBeenSetAside`; `StoreModelTest`, whose disk can now lose a truncation.

**Cost.** A start looks at each log's last segment and index, and syncs each index that it cuts. If a node dies within a flush interval of the first message after a long pause, the start appends that to the old segment, whose earlier messages then stay for as long as it does. No format changes.
