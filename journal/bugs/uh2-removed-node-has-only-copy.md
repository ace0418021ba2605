# UH2: A node is removed while a leaving replica has the only copy

**Found by** a tester, which is a model, after 0.4.0.

**How it showed.** A stream of one replica was deleted while the bucket failed. `node drain` said that its node held nothing, and `node remove` succeeded. `stream restore` then lacked the last messages.
A live stream lost a message in the same way, when the bucket had lost its object and the drained node could not reach the bucket.

**Cause.** The drain and the removal count only placements, and not the replicas that `Tiering.mayBeDeleted` holds back.

**Open.** Not tried: nodes report their unfinished `FinalPoint`s to the controller. The drain waits for those, and `node remove` is refused while the node is up and has one.

**Test.** `LeavingReplicaTest.aNodeIsNotRemovedWithTheOnlyCopyOfADeletedStream` is expected to fail. The case of the live stream has no test.

**In 0.6.0** this mechanism was [replaced](../hidden-streams.md), which ended the bug.
