# W13: After a recovery, readers skip saved messages

**How it showed.** Readers were at offset 110, and the survivor ended at 11. Of 150 new messages, HTTP pages, event streams, librdkafka and Java's `commitSync(offsets)` skipped 99, with no error.

**Cause.** The offsets that were given up were used again.

**Fix.** A recovery sets an offset one to two billion ahead, and the leader fills the way there with empty batches before it takes a message. Every reader already passes over those, as it does after compaction.
The amount is random so that rival recoveries land apart, and it is counted from the previous recovery's offset in case the survivor never got there.
Offsets jump even if no loss is known, because a moved folder cannot be told from a backup.

The alternative was a position that carries its history. But a position is often a bare number that Keelson never sees until it is used: in a URL, in `Last-Event-ID`, in an application's own table.
That would have mended groups alone.

**Test.** `LastCopyTest.aReaderThatWasAheadOfTheSurvivorMissesNoNewMessage`.

**Still open.** A survivor that was a cut-off leader may hold unsaved messages at offsets where the lost majority saved others. The recovery keeps them, since it cannot tell them from saved ones, and a reader that had passed those offsets never sees them.
To drop them would lose saved messages in the usual case, and to write them again would double them. The plan shows the range, from `SAFE BELOW` to `END OFFSET`.
`aReaderThatWasAheadMissesNoMessageThatOnlyTheSurvivorHad` shows it, and is expected to fail.

**Cost.** It needs feature level 3. After a recovery, the distance between two offsets is no count of messages: a group's lag is over a billion until it has committed beyond the gap, and `from=-N` over HTTP stops at the gap.
