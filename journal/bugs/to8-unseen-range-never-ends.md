# TO8: A grant replays a stream that a session had once missed

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** A stream was restored, moved and then granted, and the device got 50 old commands.

**Cause.** Its partitions still counted as unseen, though the session had seen them closed to it.

**Fix.** A review takes live partitions out of those ranges, unless a range has over 256 ids.

A partition's placement also has one version for a move and for a return. So in a cluster that had ever been recovered, every move during a session's absence looked like a merge.
Each node now notes the last version in which it saw a merge, a recovery or a restore (`SettledMetadata`), and no partition counts as returned unless that is after the session's denial.

**Cost.** A recovered cluster's nodes compare the `history/` values at each change of the metadata.

**What is left.** That version is for all partitions, and a node that starts or gets a snapshot has to take the present one. To be exact, the placement would have to store the version of its return, in a new format. That was not tried.

**Test.** `MqttRightsTest.aGrantBringsNothingOldFromAStreamWhoseDeletionAndRestoreTheSessionOnceMissed` and `aGrantBringsNothingOldFromAStreamThatIsMovedLongAfterARecovery`. `…ThoughTheNodesHaveRestarted` is expected to fail.
