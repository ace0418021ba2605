# Verdicts on what was seen once, or only read

The README lists some faults that nobody traced. A model went through them for 0.7.0, from the journal, the history and the code. **It repeated none of the runs, and had none of their logs.** So each verdict is by reading, unless it names a test.
An entry left the README only if a test shows its cause and its fix. Two did: J25 and J61.

## K29: no write for 8 s on five nodes

**Cannot be settled.** [The check of 0.5.0](release-0.5.0-check.md) gives no seed, fault or time for it.
That machine had a load of about 150 on 32 cores, and two more of the six records broke a limit on time there. Starved nodes are known to resume [4.5 to 9.2 s late](bugs/n75-unread-input-ends-a-link.md) after a reboot (J48). That fits, but nothing says that there was a reboot.

## K33: a cluster never became ready

**Cannot be settled. It may be K34.** [That benchmark](one-coordinator-runtime.md#measured) ran three nodes on three crowded cores, and kept no logs.
Its build had the thread that preloads classes, and the three classes with a cycle. It lacked ac177baad, which orders them. A node that hangs so never listens, and `init` waits for every seed. Starved nodes have also taken over 30 s to listen (K37), which would look the same.

## K34: a start hung

**A cause that gives this symptom is shown and fixed. That it was this hang's cause is inferred.** Two threads that [initialize a class and its nested subclass](bugs/start-hangs-in-class-initialization.md) hung in 1 try of 15. The node used no CPU, which fits a deadlock and rules out starvation.
No thread dump was taken, and the search for other cycles did not follow virtual calls. `InMemoryClassPathTest` holds only the order. So it stays listed.

## ZS4: a 504 after 0.7 s beside a frozen disk

In the recorder's seed 80817, on five nodes, a publish got 504 through a node whose disk was frozen, just before another node was wiped. The answer is safe, but promise 9 allows no error beside one bad disk. **Narrowed by reading, and not settled.**

The wipe is the easy explanation, and is probably wrong. The recorder notes a fault before it kills the node, and judges this promise only for calls that ended before a second fault was noted.

These are the ways in which a publish's outcome becomes unknown:

| way | could it be this one? |
|---|---|
| It has waited 25 s (`ProduceRouter`). | No: too late. |
| It was forwarded to a former leader, which has not answered in 1.5 s (`giveUpOnFormerLeader`). | Hardly. That time is the router's, so it takes an earlier publish that was stuck too. |
| The link over which it was forwarded ends (`ProduceForwarder`). | Only if a link ended with no fault of the network, as on starved cores. |
| Its leader stops leading, reaches no majority, and knows of no leader 60 ms later (`Shard.giveUpUnlessLed`). | Yes, if both peers stood still. |
| Its leader's log is truncated, or replaced by a snapshot (`onEntriesLost`). | Yes, if the frozen node led, and was deposed without a hand-off. |
| One partition stores its part of a batch, and another refuses its own (`MessagePublication.end`). | Yes, for a batch with several keys, as when a partition has no leader for 0.5 s. That time fits best. |

A single numbered message that was forwarded is sent again instead, so it is unlikely to have been one. To choose among them takes the request and the nodes' logs. The entry is new in the README.

## The others

| id | sighting | verdict |
|---|---|---|
| UF3 | No write for 2 to 2.6 s, in two simulated runs of 0.5.0. | Beside packet loss, it is [traced and fixed](bugs/uf3-sick-leader-beside-a-slow-label.md), with a test. **Beside a frozen disk it is open, and could be settled:** seed 900631 belongs to ed1ee79c, and a simulated run repeats. It has not been replayed. |
| UF4 | No write for 12 s after a reboot beside a dead node. | Probably J48: the same faults, at a load of 150, and none in 17 records at half the load. Cannot be settled. |
| K32 | A demo had 8 producers' errors on starved cores. | Cannot be settled. The journal does not have the errors. |
| K35 | Runs broke limits on time. | At four times the fleet's load it is [traced](fleet-of-0.7.0.md#four-times-the-load-k35) to one stream that is too much for a node (K36), and is not fixed. The runs on one machine [coincide with the host's waits](release-0.6.0-runs.md), and cannot be settled further. |
| K37 | A node took over 30 s to listen. A stopped node had no segment to damage. | Both scripts [passed on freer cores](release-0.6.0-scripts.md), and lost nothing. Starvation fits the first. The second was in the script's set-up, and is not explained. Neither can be settled. |
| K38 | librdkafka reported a truncation with no recovery. A recovery's plan left out a partition. | Cannot be settled. The first was never tried again, and the second [did not repeat](leads.md) in eight runs. The README lacked the second. |
| J25 | librdkafka got a false `MSG_SIZE_TOO_LARGE`. | **[Traced and fixed](bugs/j25-answer-with-only-an-empty-batch.md)** before 0.6.0, and listed by mistake. `EmptyBatchesTest.librdkafkaIsTakenToTheEndByAMarker` shows it. |
| J56 | A group read nothing for 125 s. librdkafka called a live topic unknown. | [Not reproduced](leads.md), and cannot be settled. Four kills of every node fell in that time, and each new coordinator starts the sessions afresh. librdkafka can make up the second error itself. |
| J43 | A group of 100,000 partitions took 94 s to add a member. | Open. [It took 3.0 s in the simulator, and 5.2 s on three real nodes](groups-at-scale.md#twelve-nodes-on-a-quiet-machine). The slow run had twelve nodes, and has not been repeated. |
| K30 | MQTT had a false takeover, and a false will with a lost session. | Probably fixed. The takeover has the pattern of [SC2's third cause](bugs/sc2-false-takeover.md), and the will that of [a grant on a dying lease](bugs/grant-on-a-dying-lease.md). Both have tests, and both sightings were on builds without those fixes. Neither sighting was traced. |
| X7 | Creating streams with very long settings stalled a node for 2 s. | Open, and probably not only starvation: it [showed in four runs](release-0.6.0-scripts.md), one on fairly free cores. Nobody has profiled it. The [freeze that first had this id](bugs/x7-subtract.md) is fixed. |
| ZS1 | A revocation took 25 s behind three grants. | **The cause is known, and not fixed.** With the bucket away each grant [waits 8 s](bugs/j27-restore-undoes-revocation.md), and a connection takes one at a time. The README now has it among the waits. |
| ZS2 | Some takes got 503 after a crowded node's restart. | Cannot be settled: the journal does not have the answers' text. A take may get 503 while its partition has no leader, or while there is no room for its queue. |
| KX2 | Five of 18 kafkajs sends of 18 MB failed at starved nodes of 256m. | Cannot be settled: the journal does not have the errors. When memory is short, a client that takes over 3 s to send a large request may lose its connection, which would fit. |
| J58 | Three damaged compacted replicas may not mend each other. | Only ever read. They did mend in [17 arrangements](leads.md), which is no proof. |
| J59 | Peers' frames are in no budget. | True, and [a part of N30](verdicts-on-0.4.0.md), which has a test and no fix. The README now lists it there. |
| J61 | After a fast clock, a merge drops audit records. | **[Traced and fixed](bugs/j61-merge-overwrites-audit-records.md)** before 0.6.0, and listed by mistake. `HistoryTest.aMergeKeepsBothSidesAuditRecordsThoughAFastClockGaveThemTheSameIds` shows it. |
