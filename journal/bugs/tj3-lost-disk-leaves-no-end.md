# TJ3: A stream whose only disk was lost leaves no end

**Found by** a tester (a model), who tried to break [N68's fix](n68-reader-resumes-in-a-namesake.md).

**How it showed.** The node of a stream's only replica came back empty. The stream was deleted and made again, and began at 0. A reader at 100 got 50 of 150 messages, and no error.

**Cause.** The empty replica reports the end 0, which `DeletedEnds` takes for known. No node is declared dead, so the controller makes no guess.

**Fix.** A replica that joined its partition and never got a log reports its end as unknown. So does a new disk, for each deletion from before the cluster knew it. The controller then guesses.

**Test.** `NamesakeTest.namesakeBeginsBeyondAnEndThatOnlyALostDiskKnew`.
