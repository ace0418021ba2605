# J7: The copy of what a leader lacked was lost

**Found by** a model, by reading.

**How it showed.** After [a rollback with memory](../discarded-messages.md), a saved message's last copy is a `*.discarded-*` file. A node that lost power just after its log was cut had no such file, and a disk that filled deleted it.

**Cause.** The log was cut without waiting for the copy, and a full disk swept every such file.

**Fix.** A follower drops the leader's entries or snapshot until the copy is durable, and then asks for them again. With no room for the copy it stays behind. A file goes only when it expires. A full disk that has any says so in the log.
At first a full disk kept only the smallest files, up to the size of its reserve. But a large file can be a last copy too, so that rule is gone.

**Cost.** Such a follower rejoins two syncs later. An absence over many changes of leader can [leave a copy of a whole log](ue3-absence-leaves-a-node-full.md). If that fills the disk, the node stays full for up to a week, or until an operator deletes the file.

**Test.** `RestartRuleTest.lastCopyOfASavedMessageIsKeptOnAFullDisk`, the one before it, and `lastCopyOfASavedMessageIsKeptOnAFullDiskThoughItsFileIsLarge`. As first written, the first of those failed only because a full follower is sent no entries, and still had the message in its log.
