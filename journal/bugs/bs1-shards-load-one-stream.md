# BS1: Two shards of the benchmark loaded one stream, and called each other's messages corrupt

**Found by** a model, in [a run on 120 machines](../fleet-of-0.7.0.md).

**How it showed.** 26 of 40 load machines reported `CORRUPT`, up to 1.4 million times each, from a stream's first offset on.

**Cause.** Each machine sorted the streams by their first replica, as the cluster listed it just then, and took its part. Spares were being made as they started, so they saw different lists. 99 streams were loaded twice, and 122 not at all.
Exactly the machines that shared a stream failed. Each one's count is within 1% of the messages that the others offered to its shared streams, and all its examples are of those streams.

**Fix.** Shards go by the streams' ranks alone. Within a machine, streams are still grouped by replica.

**Cost.** A shard's streams now lie on many nodes, so one fetch serves fewer, and nodes get more fetches. That was not measured, and the fleet's figures are from before it.

**Test.** `OfferedLoadTest.machinesThatSeeDifferentReplicasLoadEveryStreamOnce`.
