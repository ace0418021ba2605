# ST2: With no healthy majority, the sound node ran out of heap

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With one node dead and one disk frozen, clients sent 540 KB to 900 partitions in turn. The sound node ran out of heap, and again at each start.

**Cause.** An entry that cannot commit moves to the heap. Each partition was bounded, but not their sum. A checkpoint saved them all, and a start loaded them all.

**Fix.** Once what waits in the store, on the heap or for a disk that has been frozen for 5 s, passes an eighth of its memory, a leader appends only if a majority have working disks and are caught up. Counting what is not durable lets a frozen leader spare its sound follower too. A first version counted it for any slow disk, and `OverloadTest` showed that producers then timed out when all disks took 1.5 s. A start keeps uncommitted entries of 2 KiB or more in direct memory, so a folder that 0.4.0 left overfull opens. That memory is taken from what clients' direct buffers may borrow, until the entries have gone.

**Cost.** Each append reads two more positions. Partitions with two stalled disks have less in flight.

**What is left.** The bound is each leader's. A follower of many nodes that all lack a majority can hold an eighth of each one's store.

**Test.** `LongOutageTest.whatCannotCommitIsBoundedHoweverManyPartitionsAreTried` and `LargeStateTest.startKeepsLargeEntriesThatAreNotCommittedOffTheHeap`.

On real nodes, 0.4.0 with `--memory 768m` was driven to a checkpoint of 185 MB. With the default memory and no client it then ran out of heap 2 s into its start. The fixed build started on that folder with the same memory, kept the saved messages, and became healthy. On three cores, folders made at the default memory reached 157 MB, and 0.4.0 could still start on those.
