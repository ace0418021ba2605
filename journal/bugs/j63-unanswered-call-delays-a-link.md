# J63: An unanswered call keeps a rebooted node from its link

**Found by** the simulator, in seed 66 of a build between releases.

**How it showed.** A partition on five nodes had no leader for over 2 s, though four were connected.

**Cause.** Nodes 1 and 4 had lost power. Node 1 had called node 4 while that was off, and refused its calls meanwhile, so their link took 0.9 s. In that time node 6, the leader, was cut off from all but node 4. Its report to node 1 was older than that link, and so no longer counted. Node 4 had seen its longer log, and would vote for no other.

**Fix.** A node answers a call even while its own is unanswered. If the cut comes before any link could, the wait remains, and prevents a loss as in [J35](j35-open-stalls.md).

**Test.** `SwampedStartTest.rebootedNodeIsLinkedAtOnceThoughACallToItsDeadMachineIsStillUnanswered`.
