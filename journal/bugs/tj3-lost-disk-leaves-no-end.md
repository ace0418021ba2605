# TJ3: A stream whose only disk was lost leaves no end

**Found by** a tester (a model), who tried to break [N68's fix](n68-reader-resumes-in-a-namesake.md).

**How it showed.** The node of a stream's only replica came back empty. The stream was deleted and made again, and began at 0. A reader at 100 got 50 of 150 messages, and no error.

**Cause.** The empty replica reports the end 0, which `DeletedEnds` takes for known. No node is declared dead, so the controller makes no guess.

**Open.** No fix has been tried. A replica that never got its partition's log should report its end as unknown.

**Test.** `NamesakeTest.namesakeBeginsBeyondAnEndThatOnlyALostDiskKnew` is expected to fail.
