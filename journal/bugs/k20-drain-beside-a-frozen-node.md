# K20: A drain waits while a spare stands in for a frozen disk

**Found by** a model, by reading.

**How it showed.** A sound node was drained while a neighbour's disk was frozen. It kept their shared replicas for as long as that lasted.

**Cause.** No log is deleted while a replica that stays lacks what a voting spare lacks. A frozen or dead one never gets that.

**Fix.** After 10 s of such a wait, the leader has the spare copy its history (`SpareFiller`). The spare is then the third copy, and the move ends by the old rule.

**Test.** `SparesAndMovesTest.soundNodeIsDrainedWhileAnotherStaysFrozen`. `noWholeLogIsDeletedWhileASlotMayLackWhatTheSpareLacks` now looks at every step until the spare is whole, where it looked once after 30 s.

**Cost.** The partition's history is copied twice: to the new replica, and to the spare. If the spare's disk has no room for it, the move waits as before.
