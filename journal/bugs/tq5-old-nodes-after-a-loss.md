# TQ5: Beside nodes of 0.4.0, a device is not told of its loss

**Found by** a tester, a model, on real processes.

**How it showed.** Two of five nodes ran 0.4.0. After a recovery of 24 streams, 12 devices were not told of holes, 2 true resends got `sequence-reused`, and the append doubled messages of 22, though only new nodes took the requests.

**Cause.** These are N71, RE10 and OP5 in the nodes that still have them. An old leader keeps no count of messages, does not tell a missing number from a reused one, and makes the append itself. With five old nodes the same run gave 34, 4 and 57.

**Fix.** None but the upgrade, after which the run is clean at level 5 too. A new node could turn an old leader's `sequence-reused` into `sequence-used`, but the device would then drop the lost message, where now it stores it under a new number.

**Test.** None, since the faulty code is in the earlier release.
