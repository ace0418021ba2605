# N34: Streams with some names are not backed up, or are renamed

**Found by** a tester of the clients and a tester of the operator's tools, each on real processes.

**How it showed.** `scans.replica` and `.x` were never copied, and `truck-heartbeats` became `main.truck-heartbeats`.

**Cause.** MirrorMaker's default list of exclusions, and two rules in its naming policy.

**Fix.** Both guides' settings replace that list.

**Still open.** The policy's rules: it renames what ends in `heartbeats`, and takes what begins with `.` for one of its own topics. A tester tried an empty `replication.policy.separator` and `source.cluster.alias`. Those kept such names, but a stream called just `heartbeats` then hung the whole task with no error, unless it was left out, and other names were left out too.
They also change the key of every saved position, so that by reading a running backup would copy everything twice. That is worse than a complete copy under another name, so it was not kept. Nothing was found for the dot.
The rest would take a policy class of our own on MirrorMaker's class path, and no change to a node can help. The guides name both. The renamed copy is complete.

**Test.** `BackupIT.streamNamedLikeAReplicaIsCopied`. `streamNamedLikeHeartbeatsKeepsItsName` is expected to fail.

**Cost.** None.

**Closed for backups.** [The bucket is the backup](../backup-and-restore.md) now, so the recipe with MirrorMaker has gone, and `BackupIT` with it. It stays open for migrations, where `MirrorMakerIT.topicNamedLikeHeartbeatsKeepsItsName` is expected to fail.
