# TJ1: With an archive, a stream that was made again began at 0

**Found by** a tester (a model), who tried to break [N68's fix](n68-reader-resumes-in-a-namesake.md).

**How it showed.** A stream with 100 messages was deleted and made again, and got 150 more. A reader at offset 100 got 50 of them, and no error.

**Cause.** A replica stays while it writes its final point. The node reported the deletion without waiting for that, and so without the replica's end.

**Fix.** A shard also gives the end of a replica that has to stay. One that writes its final point is fenced, so its end no longer moves.

**Cost.** None.

**Test.** `NamesakeTest.namesakeOfAnArchivedStreamBeginsJustBeyondItsNamesEnd`.
