# K13: A spare is shown as a voter before its swap has ended

**Found by** a model, while it recorded 0.6.0.

**How it showed.** `stream describe` called a spare a follower, and a second fault then stopped its partition.

**Cause.** The status went by the newest membership, in which the spare shares the vote of the replica that it replaces.

**Fix.** It goes by the committed membership, and a successor counts only once it votes alone.

**Test.** `EarlyStatusTest.aSpareThatIsShownAsAVoterHidesASecondFault`.

**Cost.** A new voter is `joining` for one or two commits longer. Kafka's Metadata still names it from the swap's beginning, before it carries a commit.

## A second fault during the swap

The chaos run had waited a second after a spare was shown, to step round this. It no longer does.
`SpareTest.secondFaultAtAnyMomentOfTheSwapStopsNothing` cuts the power of each other replica after each of the swap's three entries, beside a slow disk. All 18 cases passed at once.
