# ST4: Producers and partitions, each within its limit, killed nodes

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With both rooms full, nodes ran out of heap under ordinary publishes.

**Cause.** The two rooms fit the heap together. But to write a partition's 8 MB snapshot as a patch, a checkpoint held the previous one, two copies, a growing scratch and a table: about 48 MB in no budget.

**Fix.** A snapshot over 400 KiB is streamed whole, as a patch of one step, and no previous one is kept. The format is the same.

**Cost.** Such a partition, with about 12,000 producers or more, writes its whole snapshot at each checkpoint after a change.

**Test.** `CheckpointCodecTest.largeSnapshotIsWrittenWithoutBeingCopied`.
