# SX1, SX2, SX4: What the fixes for racks and room broke

**Found by** a model that tested those fixes, before their release. 0.6.0 passed each script.

| | how it showed | cause | fix | test |
|---|---|---|---|---|
| SX1 | With four replicas in two racks, a recovery saved nothing for good, and a move between two and four replicas never ended. | From two voters in two racks, every third gives a rack a majority, so [the rule](../rack-rule.md) refused each step. | A step that brings the number of voters nearer to a placement of two equal halves is allowed. A wiped voter is still swapped, and not removed first. | `SpareRackTest.numberOfReplicasChangesBetweenEvenSplitsOverTwoRacks` |
| SX2 | A rebuild on a spare's node waited for 267 MB, though it lacked one. | The spare asked for room for the leader's whole log. | It subtracts its own. That can be too little for a compacted log, whose copy is then given up before the disk is full. | `SpareTest.spareNeedsRoomOnlyForWhatItLacks` |
| SX4 | In two racks of two nodes, spares were made that could never vote. | The controller counted pairs, and the leader majorities. | The controller asks the leader's rule too. | `SpareRackTest.noSpareIsMadeThatWouldPassTheMajorityToAnotherRack` |

**Cost.** In SX1's moves one rack has a majority until the next voter has caught up. The simulator's check excuses such placements, and only those.
The tester would rather have let SX4's spares vote, since one rack has a majority either way. But an operator who is told that only rack a is critical would then lose messages with rack b.
