# A partition that grows gave one node two votes

**Found by** the simulator (`--archive`, seed 19), before 0.6.0.

**How it showed.** A partition had no leader for good, after one of its nodes was wiped twice. Nothing was lost, but it needed a recovery.

**Cause.** It had spares, and was growing from three replicas to four. With too few voters, `Lineup` gave the wiped node's new replica a vote of its own, beside the old one's, which was lost. The second wipe then took two votes of four.

**Fix.** A lost voter is replaced before any vote is added, as it is without spares.

**Test.** That seed in `ArchiveRunTest`, and `SpareTest.wipedNodeTakesOverItsLostVoteWhileThePartitionGrows`. The second shows the rule's other fault: where `keepsHistory` refused the fourth vote, the lost voter was never replaced.
