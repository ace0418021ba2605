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

Only the last was built. Applying a deletion leaves a *remnant* in the metadata: the name, and the nodes that held each partition.
A node tells the controller when the deletion is on its own disk. Having heard of it is not enough, as a restart would bring the
replica back. The remnant goes when fewer nodes are left than could commit: two with three replicas or more, else one. So one dead or frozen node delays nothing.
Five replicas would seem to allow two, but their voters can be down to three while lost disks are replaced.

A creation waits while the missing nodes are up, which takes under a second in `DeletionTest`, and is refused with the reason if they are down.
Removing a dead node counts as its word.

**What is left.** A publish that a cut-off majority takes after the deletion, with no new stream of that name, is acknowledged and
then deleted with the rest.
