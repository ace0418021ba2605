# J22: A half-stored batch keeps only each key's order if partitions are added

**Found by** a model, by reading.

**How it showed.** Part of a batch is stored, the stream grows, and the rest is retried. In one partition, a message whose key has moved there follows a later message of another key.

**Cause.** The rest goes to its keys' present partitions.

**Fix.** None is built. The rest could go to its former partitions, if each number below the highest of the former spread belonged there. But every node would have to decide alike, however the retry is cut, or it would be stored twice. So each device's first publish through a node would need every former partition, for good, and one that is down would stop them all. Each key's order holds, and each message is stored once.

A second design needs only one more partition: a message goes back if its new partition has a later number from the former spread. It fails on paper. That message raises its former partition's number, so the retry of a lower one, which was rightly stored there under the new spread, would go back too and be stored twice.

**Test.** `KeyedPublishTest.aBatchThatIsSavedInPartKeepsItsOrderThoughPartitionsAreAdded` is expected to fail.
