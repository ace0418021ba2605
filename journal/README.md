# Journal

One page for each key decision: the problem and how it showed, what was tried, the numbers, and the
wrong guesses. Pages say what was true when they were written; [`docs/`](../docs) says what is true now.
The testers in these pages were models. Figures called *rough* were taken on a machine that was busy with other work. *The referee* is an outside
check that drives real nodes with the stock Java Kafka client and injects faults below the program.

## Read these first

1. [Raft with no heartbeat for each partition](raft-no-heartbeats.md)
2. [The rules that keep it safe](safety-rules.md)
3. [One log for a node](store-design.md)
4. [Threads that never wait for each other](shards.md)
5. [What confirms each answer](confirmed-answers.md)
6. [A witness, in place of a wait](witnesses.md)
7. [The publish path against its floor](publish-path.md)
8. [The floor on separate machines](floor-on-machines.md)
9. [One front door](one-front-door.md)
10. [The bucket is the backup](backup-and-restore.md)

## The baseline

Commit **f1fce15** is the first that was seen to do the main job, and later versions are measured against it.

Under the referee's steady load (6 nodes, 17,500 messages a second), in three alternating runs:

| | p50, ms | p99, ms | messages per CPU-second | peak MB a node |
|---|---|---|---|---|
| the baseline, fsynced on a majority | 4.6; 4.6; 4.6 | 7.0; 7.0; 7.0 | 5,259; 5,413; 5,292 | 575 |
| Kafka, with no fsync | 3.7; 4.0; 3.6 | 17.4; 20.0; 18.2 | 1,173; 1,087; 1,213 | 1,468 |

[The performance page](../docs/performance.md) has the present version beside both.

## Pages

| | |
|---|---|
| **Bugs** | [those that an outside audit found, and what the fixes cost](bugs/README.md) · [the cost of those after 0.4.0](what-the-fixes-cost.md) · [its other suspicions](leads.md) · [those about 0.4.0](verdicts-on-0.4.0.md) · [what was seen once](verdicts-on-sightings.md) · [each promise, and what checks it](promises.md) · [the tests of each](tests-of-promises.md) · [the outside check of 0.3.0](release-0.3.0-check.md) · [that of 0.4.0](release-0.4.0-check.md) · [that of 0.5.0](release-0.5.0-check.md) · [that of 0.6.0, with the aims that it misses](release-0.6.0-check.md) · [the record of 0.6.0](record-of-0.6.0.md) · [scripts of earlier bugs, on 0.6.0](release-0.6.0-scripts.md) · [what confirms each answer](confirmed-answers.md) · [tests that failed now and then](tests-that-failed-now-and-then.md) |
| **Refuse, wait or remove** | [hidden streams](hidden-streams.md) · [nothing is merged](nothing-is-merged.md) · [MQTT's rights at delivery](mqtt-rights-at-delivery.md) · [one base level](one-base-level.md) · [late writes](late-writes.md) · [`If-Match`](if-match-required.md) · [numbers in doubt](numbers-in-doubt.md) · [a partition's state in sections](state-sections.md) · [one leader for kafkajs](one-leader-for-kafkajs.md) · [limits that no node could remove](limits-checked.md) · [what all that cost](what-refusing-cost.md) |
| **A second fault, and volumes** | [spares](spares.md) · [the model of spares](spares-model.md) · [when and where spares are made](spares-policy.md) · [starved machines](starved-machines.md) · [paced hand-offs](hand-offs-paced.md) · [the time to hide a fault](time-to-hide.md) · [no shared fate](no-shared-fate.md) · [one runtime for three coordinators](one-coordinator-runtime.md) · [shares of a saturated volume](store-shares-of-a-volume.md) · [a compressed log](store-packed-log.md) · [a start after a crash](store-start-after-a-crash.md) |
| **Nothing dropped in silence** | [a number that is used again](bugs/g1-reused-number.md) · [idle producers](producers-in-the-log.md) · [returned streams](returned-streams.md) · [a first node that strays](bugs/l2-first-node.md) · [one rule for a merge](one-rule-for-a-merge.md) · [late requests](late-requests-dated.md) · [readers' positions](reader-positions.md) · [deleting unasked](bugs/g2-script-deletes-unasked.md) · [idle offsets](bugs/g3-idle-offsets-expire.md) · [what a leader makes a replica discard](discarded-messages.md) |
| **Ordinary use** | [fetches](fetch-confirmed-or-nothing.md) · [the status](status-from-waits.md) · [settings, IPv6 and rollouts](settings-read-once.md) · [drained nodes](bugs/g7-drained-nodes-hold-a-restart.md) · [retention after a move](bugs/g8-move-restarts-retention.md) · [proxies](http-behind-a-proxy.md) |
| **Speed** | [where the guides' figures come from](sources-of-figures.md) · [each run behind the page on performance](release-0.6.0-runs.md) · [the work on speed, beside 0.6.0](speed-after-0.6.0.md) · [what the fixes after 0.6.0 cost](cost-of-the-fixes-after-0.6.0.md) · [and the later ones](cost-of-the-later-fixes.md) · [those of 0.4.0](runs-of-0.4.0.md) · [what a byte costs in CPU](cpu-of-a-byte.md) · [the bottlenecks, in order](node-bottlenecks.md) · [the first hand-off](node-first-hand-off.md) · [one bad second](node-bad-second.md) · [a rolling restart](node-rolling-restart.md) · [one fsync or several](store-overlapping-syncs.md) · [one loop or several](node-one-loop-or-several.md) · [lanes that run freely](lanes-free-running.md) · [G1 or ZGC](node-collector.md) · [cycles on a real network](fleet-cycle-spacing.md) · [catch-up on a real network](fleet-catch-up.md) · [epoll or io_uring](sockets-epoll-or-io-uring.md) · [the load generator](bench-generator.md) · [lost, or only unread](bench-lost-or-unread.md) · [the publish path against its floor](publish-path.md) · [the fewest threads, and gathering](fewest-threads.md) · [confirmation by link](confirmation-by-link.md) · [HTTP](http-speed.md) · [a crowd of readers](many-readers.md) · [a flatter publish path](flat-path.md) · [what Raft costs a message](raft-at-the-peak.md) · [the other doors](other-doors.md) · [what light load costs](light-load.md) · [collections at the peak](collections-at-the-peak.md) |
| **Slow disks** | [what each mechanism is worth](stream-what-each-mechanism-is-worth.md) · [syncing segments gently](store-gentle-syncs.md) · [the detector](peer-slow-disk-detector.md) · [sick nodes, and quicker failover](peer-sick-nodes.md) · [one rule for sick nodes](peer-one-rule.md) · [failover within 300 ms](failover.md) · [two round trips, not three](moving-producers.md) · [links that stall](peer-link-progress.md) · [no file on the loop](node-no-file-on-the-loop.md) · [starting sooner](node-quick-start.md) · [no heartbeats, no stored votes](raft-no-heartbeats.md) |
| **Safety** | [breaking each rule](safety-rules.md) · [what the simulator found](simulator-bugs.md) · [the first long search on shards](search-on-shards.md) · [the audit](audit.md) · [lost memory](stream-lost-memory.md) · [an absent witness](peer-absent-witness.md) · [trusted or new](peer-restart-rule.md) · [recovering a lost majority](recover.md) · [the last copy, after a recovery](recover-last-copy.md) · [nothing goes early](store-nothing-goes-early.md) · [damage or a tear, and copied folders](store-damage-or-tear.md) · [two processes with one id](peer-duplicate-ids.md) · [fuzzing the peer port](peer-fuzzing.md) · [bad input or a bug](peer-bad-input-or-bug.md) · [progress during faults](simulator-liveness.md) · [faults of a sick machine](sick-machine-faults.md) · [no rack gains a majority](rack-rule.md) · [witnesses for a reboot](witnesses.md) · [clones](clones.md) · [one term twice](one-term-twice.md) |
| **Limits** | [overload](stream-overload.md) · [quotas](quotas.md) · [floods](floods.md) · [room for administrators](cluster-room.md) · [full disks](stream-full-disk.md) · [forgetting producers](stream-forgetting.md) · [fifty thousand partitions](stream-many-partitions.md) · [what clients can cost](kafka-bounds.md) · [what a request may cost](request-cost.md) · [one bounded decoder](batch-decoder.md) · [Kafka clients and memory](kafka-memory.md) · [what a connection can hold](node-connection-memory.md) · [all budgets at once](node-heap-account.md) · [one account for state](one-account-for-state.md) · [overload with full rooms](overload-with-full-rooms.md) · [large metadata](large-metadata.md) · [millions of offsets](groups-at-scale.md) |
| **Upgrades** | [formats that can change](formats-and-levels.md) · [shedding the old releases](shedding-old-releases.md) · [rolling only from 0.6.0](rolling-from-0.6.0.md) |
| **Kafka's features** | [topic settings](kafka-topic-settings.md) · [their defaults](stream-defaults.md) · [replicas placed by hand, and the other admin calls](kafka-admin-calls.md) · [reads from followers](follower-reads.md) · [transactions](transactions.md) |
| **Cores** | [shards and a control loop](shards.md) · [what a turn costs](turns.md) · [an hour on noisy machines](an-hour-on-noisy-machines.md) · [lanes in rounds](lanes.md) · [TLS in lanes](tls-in-lanes.md) · [the peak on three nodes](peak-bottlenecks.md) · [runs before lanes](earlier-runs.md) · [runs with shards](runs-with-shards.md) · [the peak outside Raft](outside-raft.md) · [the tail at the peak](tail-at-the-peak.md) |
| **Storage** | [one log, sweeps and checkpoints](store-design.md) · [segments or a sorted log](store-segment-layout.md) · [the store at full speed](store-throughput.md) · [what flushing costs](store-flush-cost.md) · [packed segments](store-packing.md) · [large batches, once or twice](store-once-or-twice.md) · [volumes with caps](store-capped-volumes.md) · [compaction](store-compaction.md) · [deleting through the log](cleanup-through-the-log.md) · [repairs paced by publishes](store-paced-by-publishes.md) · [the log as the store](store-log-as-the-store.md) · [history in a bucket](archive-tiering.md) · [backup and restore](backup-and-restore.md) · [checkpoints of changes](store-checkpoints-of-changes.md) · [near the cap](store-near-the-cap.md) · [an hour of retention](an-hour-of-retention.md) |
| **Cluster** | [the controller](cluster-controller.md) · [its five replicas](controller-five-replicas.md) · [how many moves at once](moves-at-once.md) · [using a name again](cluster-name-reuse.md) · [gossip](cluster-gossip.md) · [a thousand machines](fleet-formation.md) · [copysets or random placement](cluster-placement.md) · [racks before load](cluster-racks.md) · [two replicas](cluster-two-replicas.md) · [balancing by traffic](cluster-balance.md) · [many failures at once](cluster-storms.md) · [three symptoms](three-symptoms.md) · [returning on trial](return-on-trial.md) · [needed nodes](needed-nodes.md) · [standing by](standing-by.md) · [true health, and safe to stop](true-health.md) · [the drill for a zone](zone-drill.md) |
| **Real machines** | [the fleet of 0.7.0](fleet-of-0.7.0.md) · [the fleet of 0.6.0](fleet-of-0.6.0.md) · [where the time goes](where-the-time-goes.md) · [packing on real volumes](capped-machines.md) · [why the first runs missed](fleet-first-runs.md) · [chosen machines, power cuts and a thousand nodes](fleet-chosen-machines.md) · [machines as they come](fleet-as-they-come.md) · [at full load](fleet-at-full-load.md) · [a catch-up that showed](fleet-catch-up.md) · [spacing the cycles](fleet-cycle-spacing.md) · [forming a thousand nodes](fleet-formation.md) · [where a publish waits](stages-on-machines.md) · [the floor](floor-on-machines.md) · [8,300 a second for each node](harder-load-on-machines.md) |
| **Listeners** | [errors](kafka-errors.md) · [a false gap](kafka-false-gap.md) · [fetches](kafka-fetch.md) · [what a fetch costs](speed-fetch.md) · [a stuck consumer](kafka-stuck-consumer.md) · [consumer groups](groups-coordinator.md) · [the consumer protocol](groups-consumer-protocol.md) · [queues](queues.md) · [the doors of queues](queues-doors.md) · [lag and resets](groups-for-operators.md) · [HTTP](http-door.md) · [HTTP on the shards](http-on-shards.md) · [status](http-status.md) · [signing in](security-sign-in.md) · [an operator's trial](operator-trial.md) |
| **Devices** | [identity](device-identity.md) · [a crowd over TLS](tls-crowd.md) · [crowds through faults](crowds-that-sign-in.md) · [keys and numbers](keyed-numbering.md) · [growth as a barrier](growth-barrier.md) · [publishing over MQTT](mqtt-publishing.md) · [commands back to devices](mqtt-subscriptions.md) · [the history of topic rules](mqtt-rule-history.md) · [retained messages](mqtt-retained.md) · [30,000 over TLS](devices-speed.md) · [links that only forward](forwarding-links.md) · [other brokers' MQTT](mqtt-peers.md) |
| **Operating** | [reads by key](reads-by-key.md) · [rates and clients](rates-and-clients.md) · [`tail` reads ahead](tail-reads-ahead.md) · [the console](console.md) · [the audit log](ops-audit-log.md) · [reloading certificates](ops-certificates.md) · [the container image](ops-containers.md) · [following the guides](guides-trial.md) |
| **The code** | [the restructure](restructure.md) · [one front door](one-front-door.md) · [stale metadata](one-rule-for-stale-metadata.md) · [direct memory](one-account-for-direct-memory.md) · [a reader of partitions](partition-reader.md) · [a replica's standing](replica-standing.md) · [what the seams and fixes cost](cost-of-the-seams.md) · [the time of the whole check](time-of-the-check.md) |

## Old and new names

The pages keep the words of their time. [The glossary](../docs/glossary.md) has today's.

| in the journal | now |
|---|---|
| stream (one Raft group); the package `stream` | partition; `partition`. A stream is now always a topic. |
| door; stranger; lobby | the Kafka or HTTP listener; unauthenticated connection; `UnauthenticatedConnections` |
| seat; plan; level; tenure; canvass | replica slot; assignment; caught up; leadership; pre-vote |
| witness; `Witness` | a peer that can detect a rollback; `RollbackDetector` |
| formation; greeting; `Visits` | bootstrap; handshake; `BootstrapRpc` |
| sweep; seal; `Recovery` (of the store) | segment flush; folder fingerprint; `StoreRecovery` |
| `Ledger`; `Producers` | `PartitionState`, or for groups `GroupStateLog`; `ProducerStates` |
| `Feeder`; `Pace`; `Window`; `Receipts` | `Replicator`; and the three in the next row |
| `CatchUpThrottle`; `CatchUpWindow`; `CatchUpAcks` | `CatchUpFlow` and `Headroom` |
| `Intake`; `Writer`; `Laggards`; `Rota` | `ProduceRouter`; `LeaderAppender`; part of `ProduceBudget`; `ActiveReplicas` |
| `Replicas`; `Post`; `Holdings`; `LocalCopy` | `ReplicaHost` and `Shard`; `PeerRpc`; `ReplicaReconciler`; `MetadataCache` |
| confirm; take over; founders (of a partition); receipt | ReadIndex; TimeoutNow; initial voters; catch-up acknowledgment |
| the threads disk-spill and disk-upkeep | `disk-flush0` to `disk-flush3`, and `disk-maintenance` |
| `Leadership`; `Reading`; `Replays` | `LocalLeader`; `FetchRouter`; `ColdReadThrottle` |
| `Succession`; `Reseating`; `Ramp` | `LeaderBalancer`; `Reconfiguration`; `HandBackThrottle` |
| `Takeovers`; `Introductions` | `IdClaims`; `RegistrationForwarder` |
| `Couriers`; `Turns`; `LongAnswers` | gone, since lanes write the responses; `RequestThrottle`; `SlowResponses` |
| the simulator's `Majority`; `TENURE_LEAVES_NO_GAP` | `HealthyMajority`; `LEADERSHIP_LEAVES_NO_GAP` |
| `CrowdTest` (of the cluster) | `MassStartTest` |
| `FormationTest`; `WitnessTest`; `AbsentWitnessTest` | `BootstrapTest`; `RollbackDetectorTest`; `RollbackWithAbsentPeerTest` |
| `RegivenSeatTest`; `StuckStreamsTest`; `ReadingTest` (of partitions) | `RegivenSlotTest`; `StuckPartitionsTest`; `ForwardedFetchTest` |
| `MovingTest`; `ReseatingTest`; `ProbationTest`; `OffsetsTest` | `ReassignmentTest`; `ReconfigurationTest`; `RestartWaitTest`, rewritten for [a new rule](bugs/l2-old-disk-votes.md); `CommittedOffsetsTest` |
| `FetchTest`; `ReplaysTest`; `ReadingTest` (of HTTP) | `FetchApiTest`; `ColdReadThrottleTest`; `ReadRoutesTest` |
| `CrowdedStoreTest`; `PaceTest`; `OrderAcrossLanesTest` | `FullStoreTest`; `HeadroomTest`; `OrderAcrossShardsTest` |
