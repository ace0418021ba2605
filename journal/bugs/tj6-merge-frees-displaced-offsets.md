# TJ6: A merge frees a displaced stream's offsets for its former name

**Found by** a tester (a model), who tried to break [N68's fix](n68-reader-resumes-in-a-namesake.md).

**How it showed.** After a recovery of the controller, a stream began at 2,000,000,000, and a merge displaced it. Both streams were deleted, and the next of that name began at the same offset. A reader got 50 of 150 messages, and no error.

**Cause.** `HistoryMerge.displace` does not raise the former name's end in `NameEnds`. The later deletion counts only for `NAME.displaced`.

**Fix.** A deletion and a displacement both go through `NameEnds.onLeaving`. A guess now counts from the stream's last recovery, and not from its beginning.

**Test.** `NamesakeTest.displacedStreamLeavesNoOffsetToItsFormerName`.
