# CO3: A power cut during a rebuild left partitions waiting for the dead node

**Found by** a tester, a model, on 0.4.0.

**How it showed.** One node of five was dead and being rebuilt, and another lost power. Up to 4 of 300 partitions then took no publish, though they had a witness.

**Cause.** They were in a swap, in which the new replica shares the dead one's vote. Every voter that answered had to be a witness, and one that got its slot during the absence cannot be.

**Fix.** The successor of a silent voter must report, and must not be in doubt, but need be no witness. The other voters that answer are a majority without it. Whatever the shared vote has saved is in its log, which counts for the floor.

**Cost.** None.

**Test.** `WitnessTest.powerCutInTheMiddleOfARebuildStopsNothing`. `RestartModel` has the swap in its scope `MOVES`, and loses a message if the successor need not report. `bin/search-restart-model` searches it with two faults.
