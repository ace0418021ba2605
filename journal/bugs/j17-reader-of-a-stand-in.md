# J17: A merge leaves a stand-in's reader out of range

**Found by** a model, by reading.

**How it showed.** A reader keeps its own offset in a stream that stands in for a lost one. The lost one returns and takes the name. The reader is told that it is out of range, and a client that then goes to the end skips messages.

**Cause.** The stand-in [began two billion further on](n68-reader-resumes-in-a-namesake.md), so that no offset is used twice. That fixed the silent part of this bug.

**Fix.** None for the rest. A fetch cannot lead a client to a lower offset, and the returning messages must keep theirs for their own readers. If the returning stream jumped beyond the stand-in, the reader would get new messages, but would miss the returned ones with no error at all.

**Test.** `NamesakeTest.readerOfAStandInGoesOnInTheStreamThatGotItsNameBack` is expected to fail.

**In 0.6.0.** The mechanism was removed: see [nothing is merged](../nothing-is-merged.md). The text above describes 0.5.0.
