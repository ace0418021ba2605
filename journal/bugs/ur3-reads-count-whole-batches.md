# UR3 and CN1: A stream's rate of reads was up to a thousand times too high

Models found both, testing 0.6.0 on real processes.

**Cause.** The rate was what the partition's reader had read: whole batches, a queue's read-ahead, the look-up of its oldest job, and searches.

**Fix.** It is counted where a user's rate is, as an answer goes to its client (`SentCounts`). So it also has reads from followers, and each MQTT delivery. The partition's own count remains, for the balancing of load.

**Tests.** `ActivityRoutesTest.aPageCountsOnlyTheMessagesThatItHas`, `aStreamsRateCountsOnlyTheJobsThatWereHandedOut`. The second replaces a test of the partition's counter, which no rate now uses.

**Cost.** A look-up by name for each partition that a fetch returns, and each MQTT delivery. In the metrics, a stream's reads are at the client's node, and no longer at the leader.
