# L13: A majority that was given up restarts

**How it showed.** Two of a stream's three nodes were stopped, as the guide demands, and it was recovered without them. They started again while the other three nodes were paused, and acknowledged
20 messages, all of which were lost.

**Cause.** A node waited a second for peers that might know of a recovery, and then went on. It also forgot a recovery that a peer had told it of, if the link went down before the metadata came.

**Fix.** After a reboot, [L2's rule](bug-l2-old-disk-votes.md) makes such replicas wait for the third. For a clean start or a pause, `RecoveryFence` has a node wait until it is *informed*: until it has heard
a peer that is, or all of the cluster's nodes but one. Its own neighbours would not do: a node in the middle of a part that was given up hears all of those. So heartbeats pass on who has been heard.
A node does not wait if it misses only nodes that it has given up, or that have been replaced. If it misses another too, they all count, since they may have joined that one in a recovery. Meanwhile the controller, and the partitions that it shares with the missing nodes, neither vote nor commit. What a peer has told is kept
until its metadata comes, or another recovery does. `keelson recover` and `--restart-wait` end both waits.

**Test.** `GivenUpMajorityTest`.

**Cost.** If every running node restarts or is paused while two or more others are away, the controller and the partitions that they share with those wait for them. Heartbeats have one more field, sent only meanwhile.

**Still open.** If the survivor is the *only* node that the old majority misses, and their machines have not rebooted, they still acknowledge. Two nodes of three that crash while the third is dead
see exactly the same, and must serve at once. So it is if the only survivors are nodes that the old majority had itself replaced or given up. `GivenUpMajorityTest` has the expected failures.
