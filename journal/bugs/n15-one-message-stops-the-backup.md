# N15: One message stops the backup of every stream

**Found by** a tester of the clients, on real processes.

**How it showed.** MirrorMaker's task died on a message of just under 1 MiB, and again after each restart. So it did on a message with no key, from before its stream was compacted.

**Cause.** The guide left MirrorMaker's producer at its default limit, which is below a stream's. And a compacted stream keeps such old messages, while its copy refuses them as new ones.

**Fix.** Both guides' settings raise the producer's limit.
Another tester of the clients found that a message of 2 MB, which fitted its stream only because it was compressed, stopped the task too. So they also have MirrorMaker compress (`messageThatFitsOnlyWhenCompressedIsCopied`).
They no longer copy limits on messages' times, by which the copy refused old ones (`messageThatIsOlderThanItsStreamNowTakesIsCopied`).

**Left open at first.** The message with no key. Kafka's clients expect a compacted topic to refuse it, and Kafka itself deletes the old ones, which Keelson promises not to do. MirrorMaker can be told to skip what is refused, but the backup would then silently lack messages.
By reading, the task also stops at a message that unpacks to over 9 MB.

**Test.** `BackupIT.largeMessageIsCopied`. `messageWithNoKeyFromBeforeCompactionIsCopied` is expected to fail.

**Cost.** Compression adds about 33 bytes to a megabyte that does not compress, so such a message within that much of its stream's limit now stops the task, as a tester of the fix showed (`messageThatCompressionTakesOverTheLimitIsCopied`, expected to fail).
The fix is kept, since without it every compressed message that unpacks beyond the limit does. A node that took such a batch would pass the limit that its readers rely on.

**Closed for backups.** [The bucket is the backup](../backup-and-restore.md) now, so the recipe with MirrorMaker has gone, and `BackupIT` with it. It stayed open for migrations.

## Fixed for migrations

MirrorMaker names its producers itself, so a node can tell a copy from a new message, as it tells Kafka Streams' consumers. Other clients are refused as before.

- A copy may lack a key in a compacted stream. It then stays, as such messages from before a stream was compacted always have.
- A copy that is up to 16 KiB over the stream's limit is unpacked, and stored uncompressed if it then fits. So no stored batch passes the limit.

Any client can take that name. It gains nothing that it could not do with keys of its own, or with no compression.

**Tests.** `MirrorMakerIT.messageWithNoKeyFromBeforeCompactionIsCopied`, `RecordRulesTest.onlyMirrorMakerMayPutAMessageWithNoKeyInACompactedTopic` and the one after it.

**Cost.** A comparison of the client's ID for each request. A MirrorMaker inside a Connect cluster is known only if its connector is named `MirrorSourceConnector`. A message beyond Keelson's own limits still stops the task.
