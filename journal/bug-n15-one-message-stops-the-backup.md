# N15: One message stops the backup of every stream

**Found by** a tester of the clients, on real processes.

**How it showed.** MirrorMaker's task died on a message of just under 1 MiB, and again after each restart. So it did on a message with no key, from before its stream was compacted.

**Cause.** The guide left MirrorMaker's producer at its default limit, which is below a stream's. And a compacted stream keeps such old messages, while its copy refuses them as new ones.

**Fix.** Both guides' settings raise the producer's limit.

**Still open.** The message with no key. Kafka's clients expect a compacted topic to refuse it, and Kafka itself deletes the old ones, which Keelson promises not to do. MirrorMaker can be told to skip what is refused, but the backup would then silently lack messages.

**Test.** `BackupIT.largeMessageIsCopied`. `messageWithNoKeyFromBeforeCompactionIsCopied` is expected to fail.

**Cost.** None.
