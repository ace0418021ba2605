# UB1: A read got 404 for a stream that was being restored

**Found by** a tester, a model, once in 17 recorded runs on saturated cores. Its script did not repeat it.

**How it showed.** During a restore, an HTTP read waited 30 ms and got `no-such-stream`, about when that stream entered the metadata.

**Cause,** by reading. The control loop put a topic under its name before it put it under its partitions. A shard that waited for the name then found no topic for the partition, and took that for a deletion. The test shows this race, but nothing proves that it was the one seen.

**Fix.** The name comes last.

**Test.** `MetadataRaceTest`, with two threads.
