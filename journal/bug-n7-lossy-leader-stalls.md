# N7: A leader that loses packets stalls a healthy majority for over 2 s (open)

**How it showed.** In the simulator, a leader began to lose 30% of its packets a second after the cluster had formed. In one run of 30, a follower's clients had nothing saved for 2.2 s, against promise 10.
With 20%, or in a cluster that had run for 16 s, the longest wait in 30 runs each was 1.7 s.

**Cause.** In five traced runs the leader's two links went down and came back by turns, so it kept a quorum, and it had committed the entry within a fifth of a second.
What was lost or late was its answer to the node that had forwarded the publish. That node sends nothing by a new path until all that went by the old one is answered.
The detector would end this, but it excuses a node for 5 s after it gains peers. It is a relative of [F17](bug-f17-lucky-seeds.md).

**Fix.** None yet. With 20 or 30% loss from the start of three nodes, 12 of 600 runs had a wait of over 2 s. With links not excused, none had.
That change was not kept: a seed that is swamped while a large cluster forms [is then found sick](simulator-bugs.md), and it has not been tried on real processes that start cold.
An excuse that grows with the number of new peers may serve both. To depose a leader that commits nothing would not help, since this one commits.

**Test.** `UnfitLeaderTest.newLeaderThatLosesPacketsDoesNotStallAHealthyMajority` goes through seeds until one shows it, and is expected to fail.

**Cost.** None so far.
