# Using a deleted stream's name again

**The problem.** The fifth audit lost an acknowledged message. Two of a stream's three replicas were cut off from the
controller. On the other side the stream was deleted and created again, and both were answered. Fifteen seconds later a
cut-off node acknowledged a publish to that name, into the old stream, and served the deleted messages. After the heal the stream was empty.

Streams go on without the controller on purpose, so nothing told those two to stop. The simulator had not found it because its
administrator never uses a name twice, and its clients know streams by number.

| option | |
|---|---|
| Write it down as a limit | A saved message is lost with no disk at fault. No. |
| Commit a closing entry in the stream, then delete | The strongest, but a stream that has lost its majority could never be deleted, and that is when operators want to. |
| Give streams a lease from the controller | Puts the controller on the data path. |
| Delete at once, and hold the name | Chosen. Only the reuse of a name waits, and only while it is unsafe. |

Only the last was built. Applying a deletion leaves a *remnant* in the metadata: a hash of the name, and the nodes that held each partition.
A node tells the controller when the deletion is on its own disk. Having heard of it is not enough, as a restart would bring the
replica back. The remnant goes when fewer nodes are left than could commit: two with three replicas or more, else one. So one dead or frozen node delays nothing.
Five replicas would seem to allow two, but their voters can be down to three while lost disks are replaced.

A creation waits while the missing nodes are up, which takes under a second in `DeletionTest`, and is refused with the reason if they are down.
Removing a dead node counts as its word.

A remnant first held the name itself. There is one for each set of nodes, so deleting 20 single replicas under a name of 249 letters
took the metadata from 1,001 bytes to 5,444, and the limit on a snapshot's size does not refuse a deletion.
Two names with one hash only wait for each other.

**In the simulator.** Its administrator still uses no name twice. Instead, from the moment that any node's metadata shows a name as free,
the old streams must commit nothing that they append (`FREE_NAME_SAVES_NOTHING`). Remnants are part of what all nodes must
agree on, and none may be left once all is healed. Nine mutants faced the 200 seeds:

| the change | caught by |
|---|---|
| A deletion leaves no remnant | `FREE_NAME_SAVES_NOTHING` |
| It takes three nodes to commit; or always two | `FREE_NAME_SAVES_NOTHING`, both |
| A report counts for deletions after its version | `FREE_NAME_SAVES_NOTHING` |
| Snapshots leave remnants out | `METADATA_AGREES` |
| Nodes never report | `CONVERGENCE` |
| Leaving replicas are not counted; a report is not repeated; removal is not a node's word | no seed; a test each in `DeletionTest` |

**What is left.** A node that is removed while it runs, or whose disk is put back after it has reported, can help the old stream to a
majority again. That was reasoned, not shown, and is [written down as a limit](../docs/guarantees.md); the invariant excuses the first.
Deleting 16,000 topics in one command is one delta. Deciding and applying it took 35 to 110 ms, and the reports 40 to 100 ms more
if they all fell in one delta, with 3 nodes or 1,000 (rough figures, from a shared machine).

A publish that a cut-off majority takes after the deletion, with no new stream of that name, is acknowledged and
then deleted with the rest.
