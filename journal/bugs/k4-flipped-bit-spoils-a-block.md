# K4: One bad bit in the last copy of a packed segment lost its whole block

**Found by** a model that tested packing. On real nodes, one flipped bit took the values of 200 keys of 1,000.

**Cause.** A block has one checksum and is compressed as a whole, so one bad bit hides all its entries. In a plain segment it hid one.

**Fix.** CRC32C is linear, so the difference between a block's stored and actual checksums names the one bit that would explain it. One pass of shifts finds that bit, in the header too, with no change of format.
The entries' own checksums must then confirm it, and only then is the byte written (`BitMender`). Reads, the scrub and a start all do this. A set-aside file is never written, and is read as if the bit were right.

| option | why not |
|---|---|
| flip each bit and try the checksum | half a million checksums of 64 KB for one block |
| correct each read, and leave the file | The bad bit stays until a second joins it. |
| trust the block's checksum alone | Wider damage passes for one bit once in 8,000 times. No repair replaces a block whose checksum is right, so that damage would stay for good. |
| mend only after the peers have failed | A recovery's survivor passes over a damaged value at its first failed read. |

The damage is still reported, so an operator hears of the disk, and the peers are asked once for nothing.

**Tests.** `LastCopyTest.aValueBesideAFlippedBitIsKept`, and in `PackedSegmentTest`: `anyOneFlippedBitIsMendedWithNoPeer`, `aStartMendsAFlippedBitInEntriesThatItMustReplay` and `aFileThatIsSetAsideIsReadWholeThoughABitHasFlipped`.
Older tests that flipped one bit to force a repair from a peer now flip two.

**Cost.** None on a sound disk. A read that meets other damage checks one block again.

**The first fix [stopped real nodes](k4b-mending-a-bit-stops-the-node.md).** It wrote through a handle that was open only for reading.

**What is left.** Two bits in one block, or a bad sector, still need another copy. So does one bit in each of two blocks that an entry spans, or that follow each other with no slot of the index between them.
