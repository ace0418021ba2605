# RA1: A stall during an orderly stop left no witness

**Found by** a tester, a model, on 0.5.0.

**How it showed.** One node of three was dead, and a second was stopped and rebooted. The third stood still for 1.2 s during that stop. No partition took a write afterwards.

**Cause.** Each step of `OrderlyStop` had one try, and failed in silence: the search for a holder, the last sync (3 s), and the call.

**Fix.** The steps share 14 s. The search waits up to 5 s for a peer that went silent in the last 10 s without saying that it was stopping. The sync may take all but the last 3 s.
The call is repeated until its holder answers. A peer that dies during the stop now counts as away. If no mark is left, the log says not to reboot.

The call never moves to a second holder. The first may have the mark though its answer was lost, and two holders could vouch for a node and for its clone.

**Cost.** A stop can take 23 s and not 18 s, but only while a peer is away. The last node of a cluster that is stopped in order waits for nobody.

**Test.** `WitnessTest.stallOfTheOnlyOtherNodeDuringAStopStillLeavesAWitness`, `slowLastSyncStillLeavesAWitness` and `lastNodeToBeStoppedWaitsForNoWitness`.
