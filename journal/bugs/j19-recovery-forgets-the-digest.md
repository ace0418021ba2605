# J19: A recovery hid that two replicas differ

**Found by** a model, by reading.

**How it showed.** A replica had [other messages under the same index and term](../one-term-twice.md). A recovery cut its log back, and it then passed for a copy of the survivor's.

**Cause.** The cut began the replica's digest anew, so it adopted its leader's unchecked.

**Fix.** The replica reads the entries that it gives up in any case, and now takes them out of its digest. So its whole log is still compared, with no new message.

**Cost.** None.

**What is left.** A digest that began at the upgrade from 0.3.0 is still adopted once. A replica that is sent a snapshot is judged by leader epochs alone, since its leader no longer has the entries to compare.

**Test.** `PartitionStateTest.replicaThatARecoveryCutsBackStillHasItsEarlierBatchesCompared`. The one after it shows what is left.

## Given up: a replica that gets a snapshot

Its leader has dropped the entries, and has only one sum over all of them. Nothing that the leader holds gives the sum at the follower's last index. That would take a sum for every expired index, kept for good.

The first probe after an upgrade from 0.3.0 is not given up. Both replicas could read and sum the entries that they both still hold. That needs a new request and a read of every log, and has not been tried.
