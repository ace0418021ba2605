# KE1: An older message was given as the latest, once a later one had been removed elsewhere

A model showed it on simulated nodes, from a tester's reading. No release had it.

**Seen.** A key had a value in its usual partition, and a later value or a tombstone in another. `/latest` called that ambiguous. Once retention or compaction had removed the later one, it gave the older value with no warning.

**Cause.** [The rule for ambiguity](latest-across-partitions.md) took a partition that lacks the key for one that never had it, unless growth had made it the key's home.

**Fix.** The removed message cannot be known, so the answer says what is. It is `certain` only if every partition was searched, and each of the others still has its first offset, has never been allowed to drop a tombstone, and has not been recovered.
Each leader says that of its own partition, after its last read. The promise of never being older now hangs on that field alone.

**The price.** In a stream of several partitions that is past its retention, or has been compacted, no answer is certain. Such an answer still holds for a key that was only ever written to one partition, so `keelson get` says so and exits with 0.

| not chosen | why |
|---|---|
| call all those answers `ambiguous` | `keelson get` would exit with 3 for every key of most streams, and a real conflict could not be told from them. |
| compare the message's time with that of what was removed | Producers choose timestamps, and the log's `Ages` bound an age only from below. |
| have each partition note that it has stored a key which belongs elsewhere | It would make most answers certain again. But publishes would have to unpack and hash every key, and all of librdkafka's would count. |

**Tests.** `KeyRoutesTest.anAnswerIsNotCertainOnceAnotherPartitionHasLostMessagesToRetention` and `anAnswerIsNotCertainOnceAnotherPartitionMayHaveDroppedATombstone`.

**Tried in code.** `/latest` withheld each answer that was not certain. `anOlderMessageIsNotTheLatestThoughAnotherPartitionHasLostTheNewer` then passed. But `aKeyIsFoundWhereAnotherPartitionerHasPutIt` got 404 for a key that has a value, and the two tests above failed.

**The two histories.** The other partition's removed message had this key in one, and another key in the other. All that is stored afterwards is the same, so only "not certain" is true of both. To tell them apart, a partition would have to keep the keys of what retention has removed, without end.
