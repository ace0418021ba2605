# J7: The copy of what a leader lacked was lost

**Found by** a model, by reading.

**How it showed.** After [a rollback with memory](../discarded-messages.md), a saved message's last copy is a `*.discarded-*` file. A node that lost power just after its log was cut had no such file, and a disk that filled deleted it.

**Cause.** The log was cut without waiting for the copy, and a full disk swept every such file.

**Fix.** A follower drops the leader's entries or snapshot until the copy is durable, and then asks for them again. With no room for the copy it stays behind. A full disk keeps the smallest files, up to the size of its reserve.
An uncommitted tail was in memory, and the reserve is more than twice the store's memory, so all the tails of one crash fit.

**Cost.** Such a follower rejoins two syncs later. A full disk frees up to one reserve less by itself.

**What is left.** Copies of whole logs beyond that size still go when the disk fills. Any long absence can leave one, and to keep it would hold the disk full for a week.

**Test.** `RestartRuleTest.lastCopyOfASavedMessageIsKeptOnAFullDisk`, and the one before it. As first written, that test failed only because a full follower is sent no entries, and still had the message in its log.
