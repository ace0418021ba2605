# N68: An HTTP reader skips messages of a stream that was made again

**Found by** one tester by reading, and shown by another on real processes.

**How it showed.** A reader had read 100 messages. The stream was deleted and made again, and got 150. Both `from=100` and `Last-Event-ID: 99` then gave the last 50, with no error.

**Cause.** A position was a bare offset, and a new stream begins at 0.

**Fixed** by [positions](../reader-positions.md), which name their stream. Every page and event gives one. A reader that keeps only the offset needed more.

## A bare offset cannot be decided

Two readers each send `from=100`, on a new connection. A got that number from the old stream. B has read the new stream's first 100 messages, or was told offset 100 by a publish.
Both can exist in one run, so the cluster's state is the same for both, and so are the bytes of their requests. They therefore get the same answer:

| the answer | A | B |
|---|---|---|
| the messages from 100 on | misses 100 | is right |
| the messages from 0 on | is right | gets 100 twice, and for ever, since it comes to 100 again |
| an error | is told | can never read on |

## So a name never has an offset twice (also J17)

Each node's report of a deletion says how far its replicas had got, and `NameEnds` keeps the highest. For a node that cannot tell, and for streams that a recovery or a restore may have lost, it guesses two billion.
A namesake's leader fills its log up to there with empty batches, and trims those, so that they count neither as messages nor as lag. A read from before that start is led across.
Merely to start higher was worse than the bug: clients were out of range, went to the end, and got nothing.

**Cost.** Feature level 6, up to 270 KB of metadata, and programs can no longer expect offset 0. A reader that builds a table is no longer out of range in a namesake, as it sometimes was, unless it is Kafka Streams ([TT3](tt3-streams-keeps-deleted-rows.md)).

The answer to a bare offset above 0 says `mayBeOtherStream` if the name may have been used before. A deletion marks one of 1,024 hashes of names, as in 0.3.0, so the metadata does not grow.
A recovered controller may have lost any stream, so all its names count as used. The mark is thus never missing, and is often needless: B gets it too. A reader with a position never does.

A group's committed offset names its partition's id, and does not count for a namesake.

**Tests.** `NamesakeTest`, and `PositionTest.bareOffsetFromADeletedStreamSkipsNothingInItsNamesake`.
