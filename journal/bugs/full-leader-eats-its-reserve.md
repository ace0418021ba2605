# A full leader used up its reserve

**Found by** `FillingDisksTest` (seed 1, at 1e36eb234), before 0.6.0, and traced by two models. 0.5.0 has the same rule. It was not tried on real nodes.

**How it showed.** A node that was already full, with 1.9 MB free of a reserve of 2.2, stored 1.5 MB of messages in 100 ms. With 5 KB left no checkpoint fitted, so the expired segments never went. Nothing was lost.

**A wrong guess.** We first blamed `Replicator.peerHasRoomFor`, which judges each partition by itself against one report. A trace of all that was sent to the node showed nothing at all in those 100 ms.
Scripted with 20 to 200 partitions that all begin to wait for a full follower at once, that rule left 0.94 to 1.30 MB in twelve runs. It passes the line for messages, at 1.67 MB, but keeps the room to delete, so it stays.

**Cause.** The node was the leader. A publish was refused only if no majority had room, and the leader's own disk counted as one vote among three, though a leader stores all that it takes.
A second follower came back, the producer sent what it had saved up, and nothing limited that until the hand-off. Hand-offs are spread over 1.5 s with the busiest partition last, so a steady load on a leader of many partitions does the same.

**Fix.** Once a full leader has used the quarter of the reserve that is for messages, its publishes wait, if the other voters have room (`QuorumHealth.needsLeaderWithRoom`). They are not refused, since one full disk must cause no error.
The node then hands off at once. With the pace for a node that is short of memory, the test's longest wait was 367 ms; it is now under 300.

A review found that the first version could wait for ever: followers whose syncs took half a second were no successors. Such a leader now hands off to any slow follower (`leaderWithNoRoomLeftHandsOff...`).

**Cost.** Publishes wait for the hand-off, where they used to be taken.

**Test.** `FullDiskTest.fullLeaderOfManyPartitions...` and `fullLeaderKeepsItsReserveWhen...` ended with 0 and 8 KB free before the fix. `fullFollowerCanStillDelete...` covers the wrong guess.

## FL1: all disks full

Groups and MQTT's state still went by the majority's room, and no hand-off goes to a full node. In the simulator, a leader with 700 KB less than its followers went from 1.4 MB free to 9 KB, or 190 KB past its line for compacted state.

**Fix.** A leader that cannot hand off refuses state for which it has no room itself (`QuorumHealth.isOutOfSpace`). It then keeps 215 KB.

**Cost.** While all disks are full, state stops as soon as its leader is at its line, though a majority has some of its reserve left.

**Test.** `FullDiskTest.stateLeavesRoomOnALeaderThatHasLessThanItsFollowers`.
