# N7: A leader that loses packets stalls a healthy majority for over 2 s (open)

**How it showed.** In the simulator, a leader began to lose 30% of its packets a second after the cluster had formed. In one run of 30, a follower's clients had nothing saved for 2.2 s, against promise 10.
With 20%, or in a cluster that had run for 16 s, the longest wait in 30 runs each was 1.7 s.

**Cause.** Not traced. Enough heartbeats arrive to hold off an election, and promise 17 gives the detector longer on a node that has just started. It is a relative of [F17](bug-f17-lucky-seeds.md).

**Fix.** Not yet tried. Followers could depose a leader that has work and commits nothing for a second.

**Test.** `UnfitLeaderTest.newLeaderThatLosesPacketsDoesNotStallAHealthyMajority` goes through seeds until one shows it, and is expected to fail.

**Cost.** None so far.
