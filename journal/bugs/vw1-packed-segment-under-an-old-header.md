# VW1: A raise during a checkpoint lets the earlier release take the folder for damaged

**Found by** a tester, a model, by reading. No release had it.

**How it showed.** The level was raised while a checkpoint flushed what it had captured, and the node crashed before the next checkpoint.
Release 0.5.0, if started there by mistake, should refuse the folder and change nothing. But the checkpoint had level 6 in its header and packed segments in its body, which that release reads as damage.

**Cause.** A checkpoint has the notes, and so the level, of its cut. [Its flush](../store-shares-of-a-volume.md) comes after the cut, and asked the running store whether to pack.

**Fix.** That flush packs only if the store did at the cut.

**Test.** `TooNewFolderTest.aRaiseDuringACheckpointsFlushPutsNoPackedSegmentUnderTheOldHeader`, which fails without the fix.
