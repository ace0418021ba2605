# UH1: A deletion during an outage of the bucket is forgotten

**Found by** a tester, which is a model, after 0.4.0.

**How it showed.** While the bucket failed, a stream got a second partition and a longer retention, and was deleted. The bucket returned 190 s later, or after a rolling restart. `stream restore` brought the stream back without that partition's messages, and with the old retention. A stream that was made during the outage was not found.

**Cause.** `DeletedStreams` kept a deletion only in memory, and for 180 s. After that, a restore went by the last snapshot from before the outage.

**Fix, in part.** A node remembers a deletion for half the grace. It cannot be the whole grace: followers do not learn what was recorded, and a record that a new leader wrote after the sweep would bring back an empty stream. Beyond 180 s, a node keeps only the newest 20,000 streams and partitions, counted together.

**Cost.** A new leader of the controller writes those records again, with one PUT each. A node counts from when it hears of a deletion. So, by the code, one that was away for over half the grace can offer an empty stream after the sweep, and now does so for longer than 180 s.

**Open.** The deletion is still forgotten beyond those limits, or if all nodes restart before the bucket returns. Not tried: keep the record in the metadata until the bucket has it. That would also end both costs.

**Test.** `DeletedStreamTest.itHasItsLastPartitionsThoughTheBucketFailedForMinutes`. `itHasItsLastPartitionsThoughAllNodesRestartWhileTheBucketFails` is expected to fail.

**In 0.6.0** this mechanism was [replaced](../hidden-streams.md), which ended the bug.
