# N77: Recent noise hides a leader that loses many packets

**Found by** a search of seeds: 100503, just after the fix of [N76](n76-lone-start-finds-no-relay.md).

**How it shows.** Every node loses packets for a while. Soon afterwards the leader alone loses 30%, and publishes wait for over 2 s, though the other replicas are a healthy majority.

**Cause.** A node is sick only if it is [far worse than its peers have lately been](../three-symptoms.md). They remembered a loss of 5%, at which nobody is sick. The leader still committed now and then, so it did not step down either.

**How long.** On six seeds of the test, the longest wait was 2.0 to 4.3 s, and the verdict came after 1.6 to 56 s. With no earlier loss it came within 1.8 s, and no wait reached 2 s.

**A first try.** The memory of noise keeps leaders from going round and round on a network that is bad everywhere. To cap the remembered loss below the hopeless level was tried. Six seconds after the noise, the leader was then found within 3 s on only two seeds of six, against none, so that was not kept.

**Fix.** Heartbeats also carry a node's present loss, in a field that 0.4.0 skips. A node is sick if its loss over 1.5 s exceeds 5% plus three times that of its peers. The short span matters: a lossy leader sends little, so over 5 s its earlier packets hid the loss.

| 36 runs, 3 to 21 s after the noise | found after | runs with a wait of 2 s | longest wait |
|---|---|---|---|
| before | 1.7 to over 30 s | 30 | 6.8 s |
| after | 0.9 to 1.8 s | 3 | 2.6 s |

**Cost.** About ten bytes in each heartbeat.

**Left.** Those three runs were 3 s after the noise, which then still counts as present.

**Tests.** `HealthyMajorityTest.leaderThatLosesManyPacketsIsFoundThoughAllNodesLostSomeJustBefore`. `writesGoOnWhenTheLeaderLosesManyPacketsSoonAfterAllNodesLostSome` is expected to fail in one of its seeds.
