# L13: After a recovery, a message is saved on one disk of three

**How it showed.** With no spare node, the survivor acknowledged messages alone, and they were lost with its disk.

**Cause.** The plan lowered the number of copies to the number of nodes that were there.

**Fix.** It is always a majority of the partition's replicas. A leader that has no assignment takes no message either, since a crash may have kept its recovered log and lost the metadata that holds that number.

**Test.** `RecoveryTest.noMessageIsSavedOnTheSurvivorAloneWhenNoOtherNodeIsLeft`.

**Cost.** A lone survivor can be read, but takes no publishes and no commits of offsets until a second replica has caught up, or the operator gives the stream one replica.
The controller still works on one node, because that is how nodes are replaced and replicas moved.
