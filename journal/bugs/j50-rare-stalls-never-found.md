# J50: Stalls that are over 5 s apart are never found

**Found by** a model, in the list of faults that are found late or never.

**How it showed.** A leader that stood still for 80 ms every 7 s kept its partitions.

**Cause.** Symptoms are measured over 5 s, less the worst stall.

**Fix.** Sixteen stalls of 50 ms or more count as a symptom if they are at most 20 s apart and take two thirds of a percent of the time (`LongStalls`). They count for so little that one recent stall of a peer hides them.
Four were tried first, but `SickNodeTest` holds that a dozen stalls, 7 s apart, make nobody sick.

**Left.** Rarer stalls, since peers that stall alike have by then forgotten theirs. No fix was tried for the [other faults in that list](../../docs/incidents.md#what-is-found-late-or-never).

**Test.** `StallsTest.nodeThatStallsEverySevenSecondsIsFound`, `nodesThatAllStallInTurnAreNotFoundSick`. `nodeThatStallsTwiceAMinuteIsFound` is expected to fail.
