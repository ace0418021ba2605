# Which tests hold each promise

The numbers are those of [the guarantees](../docs/guarantees.md). [Another page](promises.md) says which of them `bin/chaos` checks on real nodes.

Names in capitals are invariants that the simulator checks in every run (`sim/checks/Invariant.java`). `ChaosIT` checks promises 1 to 8 again
from outside, on real processes, except for power cuts and failed fsyncs.

| promise | held by |
|---|---|
| 1 | `COMMITTED_IS_DURABLE_ON_MAJORITY`, `DURABLE_SURVIVES_POWER_CUT`, `SAVED_MEANS_COMMITTED`, `StoreModelTest` |
| 2 | `COMMITTED_NEVER_CHANGES`, `GAP_FREE_PREFIX`, `NOTHING_VANISHES`, `LATEST_VALUE_SURVIVES`, `DELETED_KEY_STAYS_DELETED`, `CONSUMER_SEES_DELETION`, `LEADERS_AGREE_ON_THE_START`, `EXPIRY_GOES_BY_CURRENT_SETTINGS`, `CleanupThroughTheLogTest` |
| 3 | `NO_DUPLICATE`, `PRODUCER_ORDER`, `DUPLICATE_MEANS_STORED`, `RECENT_PRODUCER_IS_KEPT`, `ConfirmedAnswerTest`, `JavaClientIT`, `OvertakingIT`, `CurlIT` |
| 4 | `REFUSED_MEANS_NOT_STORED`, `SEQUENCE_ADVICE_IS_TRUE` |
| 5 | `COMMITTED_IS_DURABLE_ON_MAJORITY` |
| 6 | `CONFIRMED_END_IS_CURRENT`, `ConfirmationByLinkTest`, `FollowerReadTest`, `CommittedOffsetsTest`, `StaleAnswersTest`, `ReadAfterRecoveryTest` |
| 7 | `ROLLBACK_IS_NOTICED`, `LostDiskTest`, `MoveTest`, `RestartWaitTest`, `RestartRuleTest`, `RollbackWithAbsentPeerTest`, `ControllerTest` |
| 8 | `DAMAGE_IS_NEVER_SERVED`, `BadDiskTest`, `LastWriteTest`, `DamageTest`, `StoreTest`, `SetAsideTest` |
| 9 | `SpareTest`, `SpareSpeedTest`, `SparePolicyTest`, `SlowDiskTest`, `SlowDiskDetectorTest`, `LoopTouchesNoFileIT` |
| 10 | `FailoverTest`, `HealthyMajorityTest`, `PROGRESS` |
| 11 | `MEMORY_IS_BOUNDED`, `SlowDiskTest` |
| 12 | `ControllerTest`, `StaleMetadataTest`, `UnconfirmedAnswersTest` |
| 13 | the simulator's clock jumps, `RetentionTest`, `DiskSpaceTest`, `CommittedOffsetsTest` |
| 14 | `OverloadTest`, `NeighboursTest`, `StuckPartitionsTest`, `ProducerRoomTest` |
| 15 | `FullDiskTest`, `FillingDisksTest`, `RoomTest` |
| 16 | `FREE_NAME_SAVES_NOTHING`, `DeletionTest`, `PendingDeletionTest`, `NodeAwayIT` |
| 17 | `SickNodeTest`, `UnfitLeaderTest`, `StalledShardTest` |
| 18 | `UpgradeTest`, `RandomUpgradeTest`, `RollingUpgradeIT`, `FolderFixtureIT` |
| 19 | `LateCommandTest`, `LateGroupRequestTest`, `LateRequestTest`, `LateDeleteRecordsTest`, `StaleNodeOffsetsTest`, `NodeAwayIT` |
| 20 | `WitnessTest`, `SureWitnessesTest` |
| 21 | `FollowerReadTest`, `FollowerReadIT` |
| 22 to 24 | `TRANSACTIONS_ARE_WHOLE`, `NO_ABORTED_READ`, `FENCED_WRITES_NOTHING`, `STEPS_COMMIT_ONCE`, `TransactionsTest`, `ExactlyOnceIT` |
| 25 | `DeviceIT`, `SenderRulesTest` |
| 26 to 28 | `MqttPublishTest`, `MqttSessionTest`, `MqttRetainedAndWillsTest`, `MqttFaultsTest`, `MqttClientsIT` |
| 29 | `TieringTest`, `BadBucketTest`, `bin/simulate --archive`, `ArchiveIT` |
| 30 | `RestoreTest`, `bin/simulate --restores`, `RestoreIT` |
| 31 | `EVERY_JOB_ENDS` in `bin/simulate --queues`, `DeadLettersTest`, `QueueCrossingsTest` |
| 32 | `ACCEPTED_STAYS_ACCEPTED`, `QueueFailoverTest` |
| 33 | `DELIVERIES_ARE_BOUNDED`, `QueuesTest`, `QueueFailoverTest` |
| 34 | `HAND_OFF_COSTS_NO_JOB`, `QueueFailoverTest` |
| a recovery | `RecoveryTest`, `GivenUpMajorityTest`, `LastCopyTest`, `HistoryTest`, `bin/simulate --recoveries`, `RecoverIT` |
| one process for each id | `DuplicateIdTest` |

## Security

| that | test |
|---|---|
| every advertised Kafka call, in every version, and every documented route refuses an unauthenticated client, a wrong password and a missing permission | `EveryCallIsGuardedIT` |
| no port speaks in the clear; the peer port refuses a missing, foreign, client or stolen certificate; changes take effect; no secret is logged | `SecureClusterIT` |
| devices sign in with stock clients; expired, forged, revoked and misaddressed credentials are refused; none passes for another, or for a node | `DeviceIT`, `TokenSignInTest`, `DeviceRulesTest`, `SenderRulesTest` |
| a changed record, a renegotiation or a flood of key updates ends a connection | `TlsRecordsTest` |
| a node that dials refuses a forged listener; a node does not start with a certificate that clients or peers would refuse | `TlsTest` |
| each change is in the audit log exactly once, whichever nodes lose power; refusals are in it, and secrets are not | `AuditLogTest`, `AuditIT` |
| new certificates are used on every port without a restart; bad or half-written ones are refused; an authority can be replaced | `CertificateWatcherTest`, `CertificateRotationIT` |
| no request to any Kafka API takes more than linear work, and one without permission takes little; long requests need permission, and are spaced out | `RequestCostTest`, `HeavyRequestsTest` |
| tiny records, tiny chunks and pipelined requests take turns | `MeteredTlsTest`, `TlsRecordsTest`, `ConnectionTest` |
| large publishes and long answers are spaced out while others publish, and only then | `FairnessTest`, `LargePublishPacerTest` |
| each user is held to their own quotas, over Kafka and HTTP | `QuotaTest`, `QuotaRoutesTest`, `QuotaIT` |
| unauthenticated connections are limited in time, number and memory | `AcceptThrottleTest`, `UnauthenticatedConnectionsTest`, `ConnectionBudgetTest`, `MeteredTlsTest`, `SecureClusterIT` |

## The store

    mvn test -Dtest=StoreModelTest -Dstore.seeds=10000    # random work, crashes and damage, against a model
    bin/fuzz store.engine.RecoveryFuzzTest                # arbitrary bytes in every file
    java --enable-native-access=ALL-UNNAMED -cp "$(bin/build-tests)" \
        dev.keelson.store.engine.StoreBenchmark EMPTY_FOLDER 150 9000 15 2    # logs, entries/s, seconds, ms a sync

## Compaction

    mvn test -Dtest='Cleaner*Test'       # the store alone, with a crash or a power cut after every step
    mvn test -Dtest=CompactedTopicTest   # rebuilds, moves and repairs, in the simulator
    mvn test -Dtest=CleanupThroughTheLogTest   # replicas that are away, leave or are put back
    mvn verify -Dtest=None -Dit.test='CompactedTopicIT,StreamsIT,ConnectIT,MirrorMakerIT'
    bin/simulate --seeds 10000           # LATEST_VALUE_SURVIVES, DELETED_KEY_STAYS_DELETED and CONSUMER_SEES_DELETION, under all faults
