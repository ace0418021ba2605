# N5: One partition keeps the others from being compacted (open)

**How it showed.** In the simulator, twenty tiny batches that unpack to 4 MiB each were all read twice before another partition had its turn. A megabyte of such batches is tens of gigabytes of work.

**Cause.** A node compacts one log at a time, from beginning to end, since all share one map of keys. A step is measured in stored bytes. [X14](bug-x14-stuck-compaction.md) limits one batch to 8 MiB, but not their number.

**Fix.** Not yet tried. A pass would have to end early once it has unpacked its share, as it does when the map is full, and be able to resume its rewriting where it stopped.

**Test.** `CleanerLimitsTest.batchesThatUnpackToMuchDoNotKeepAnotherLogWaiting` is expected to fail.

**Cost.** None so far. Nothing is lost, but the other compacted streams on those nodes grow meanwhile.
