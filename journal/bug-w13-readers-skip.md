# W13: After a recovery, readers skip saved messages

**Found by** the outside audit.

**How it showed.** Readers were at offset 110, and the survivor ended at 11. Of 150 new messages, HTTP pages, event streams, librdkafka and Java's `commitSync(offsets)` skipped 99, with no error.

**Cause.** The offsets that were given up were used again.

**Fix.** A recovery sets an offset one to two billion ahead, and the leader fills the way there with empty batches before it takes a message. Every reader already passes over those, as it does after compaction.
The amount is random so that rival recoveries land apart, and it is counted from the previous recovery's offset in case the survivor never got there.
Offsets jump even if no loss is known, because a moved folder cannot be told from a backup.

The alternative was a position that carries its history. But a position is often a bare number that Keelson never sees until it is used: in a URL, in `Last-Event-ID`, in an application's own table.
That would have mended groups alone.

**Test.** `LastCopyTest.aReaderThatWasAheadOfTheSurvivorMissesNoNewMessage`.

**Still open.** A survivor that was a cut-off leader may hold unsaved messages at offsets where the lost majority saved others. The recovery keeps them, since it cannot tell them from saved ones, and a reader that had passed those offsets never sees them.
The plan shows the range, from `SAFE BELOW` to `END OFFSET`.

No fix is possible. Let the survivor hold X at offset 1, not known to be committed, and let a reader come back at offset 2. In one world X was saved, and the reader has read it. In the other the lost majority saved Y there, and the reader has read that.
The survivor's disk and the reader's request are the same in both. If X is dropped, the first world loses a saved message. If X is served at 2 or later, the first world's reader gets it twice. If X stays at 1, the second world's reader misses it.
A Kafka reader's leader epoch does not separate the worlds: in both, it may have gone on to read a later leader's message. Nodes that return do, but by then other readers may have read X at offset 1, so it can be neither dropped nor moved.
The third choice is taken, because X was then never acknowledged.
`aReaderThatWasAheadMissesNoMessageThatOnlyTheSurvivorHad` shows it, and is expected to fail.

**Cost.** It needs feature level 3. After a recovery, the distance between two offsets is no count of messages: a group's lag is over a billion until it has committed beyond the gap, and `from=-N` over HTTP stops at the gap.
