# TT3: Kafka Streams kept the rows of a deleted stream (and TT5)

**Found by** a model, testing the fix of N68. It was in no release.

**How it showed.** A global table's stream of 100 rows was deleted, made again and given 10. Joins went on finding the other 90.

**Cause.** Streams empties a store only when its offset is out of range. Since N68 every offset of a deleted stream leads to its namesake's start.

**Fix.** A namesake begins one beyond the former end, so every former position is before its start. The two consumers with which Streams fills tables are told that this is out of range. Others are still led across, since they might go to the end and skip messages, and a fetch does not say what its consumer would do.

**Cost.** As in Kafka, a program with a global table ends then, and has the right table at its next start. A program that builds a table with a plain consumer gets no sign.

**TT5.** sarama holds an offset against the earliest one before it fetches, so it refuses to read a namesake from 0. To give 0 as the earliest would make every tool count the gap as messages and as lag. The changelog has the step.

**Test.** `FetchApiTest.streamsIsToldToRebuildATableFromBeforeTheStart`
