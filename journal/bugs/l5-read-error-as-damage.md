# L5: A file that cannot be read counts as destroyed

**Found by** the outside audit.

**How it showed.** After a slip with permissions, all nodes set their files aside and came up empty. One passing EIO at a start cut a sound log, and renewed the incarnation.

**Cause.** Four readers took any `IOException` for damage: those of checkpoints, of the log, of the segments that a start must replay, and of the files that it sets aside.

**Fix.** Only bytes that were read and are wrong, or a file that is missing, are damage. Any other error stops the start, and names the file. It is not retried, since whatever restarts the node does that.
A start also stops if one checkpoint is unreadable and the other sound: the other may be older, and a start from it deletes what the newer refers to.
A recovery's search for the place to cut a log stops the node likewise.

A running node still treats an unreadable segment as damaged. All that follows from that is another try, and a peer's copy of the same entries, which is how a bad sector is mended.

**Test.** `ReadErrorTest` fails each read of a start in turn.

**Cost.** Availability: a node with a sector of its log or checkpoint that stays unreadable [needs an operator](../../docs/incidents.md#a-dead-node), where it used to catch up by itself. An error late in a start finds done what any start that is cut short has done: it has removed second copies of entries that are in the log.

**Since then** checkpoints have sections. `ReadErrorTest` fails each read of such a start too, and nothing is given up.
