# K4b: Mending a flipped bit stopped the node

**Found by** a model that tested the fix of [K4](k4-flipped-bit-spoils-a-block.md) on real processes, before any release had it.

**How it showed.** With one bit flipped in a packed segment, the first read of it stopped the node with `NonWritableChannelException`. The bit stayed, so the next start met it again. 0.6.0 asked a peer, and ran on.

**Cause.** `BitMender` wrote through `Disk.open`, which opens a real file only for reading. The simulated disk allowed the write, and every test of the fix used that disk.

**Fix.** `Disk.openToMend` opens a file for writing. `openOrCreate` would have brought a segment back, empty, if retention had just deleted it.
The simulated disk now refuses a write to a file that was opened for reading, as a real one does. No other code of the product made one.

**Tests.** `RealFilesTest.flippedBitOfAPackedSegmentIsSetRight`. K4's tests in `PackedSegmentTest` fail too, with the stricter disk and without this fix.

**Cost.** None.
