# TJ5: A bucket that is put back from a lagging replica has a hole

**Found by** a tester, a model, after 0.4.0.

**How it showed.** The replica was one upload old. The status became healthy, and after a restore the stream could not be read past offset 1.

**Cause.** Only a missing signature counted as a loss, and only a partition's oldest object was then checked. The controller also went on confirming a snapshot that had gone.

**Fix.** A node keeps looking for the last object that it stored (`LastStored`), and a missing marker counts as a loss too. Its replicas then compare their folders with their indexes (`Inventory`), as leaders also do in each term and each day.
They drop nothing meanwhile, and mend every hole that their logs cover. The status names the others.
Random runs showed that an orphan with the same offsets can hide a hole in a listing. So a new object's nonce also has a hash of the one before.

**Cost.** Three more GETs for each partition that gets messages, each 45 s. For each partition, a LIST and two GETs for each 1,000 objects, at each election and each day.

That goes on for as long as a stream has archived messages, even if its uploads are off. A compacted log cannot mend objects and has copies in their place, so it only reports the holes below its start.

**Test.** `LostBucketTest.aBucketThatIsPutBackFromALaggingReplicaGetsTheNewestObjectsAgain`, `aBucketThatKeepsLosingObjectsIsWholeInTheEnd`, `aBucketThatGoesBackWithNoFailureIsMended`, `aHoleIsReportedThoughTheStreamIsNoLongerArchived`, `aHoleIsMendedThoughUploadsAreOff`, `aNewLeaderMendsHolesAmidOtherObjects` and `aHoleThatNoNodeCanMendIsReportedBeforeAnyoneReadsIt`.
