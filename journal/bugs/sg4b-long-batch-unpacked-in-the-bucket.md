# SG4b: A batch of over 2 MiB went to the bucket unpacked

**Found by** a tester, a model, by reading.

**How it showed.** `ObjectPacker` gave a batch of 3 MiB back as it was, though it shrinks more than threefold.

**Cause.** A batch is never split between blocks, and a limit of 2 MiB on a packed block bounded the memory for packing it.

**Fix.** From level 8 a longer block is packed if it halves, as a segment's large blocks are. 0.6.0 takes such a block for damage, so lower levels write none.

**Cost.** Packing a batch of 8 MiB takes up to 8 MiB more heap for a moment, and unpacking it up to 4. Neither is charged to the archive's budget.

**Test.** `ObjectPackerTest.everyBatchIsPackedInTheBucket` and `aLongBlockStaysAsItIs...`.
