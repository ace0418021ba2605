# Every promise, and what checks it

A model that wrote none of Keelson's code made this list from the first promises, which Keelson was built for, and the guides of 0.6.0. [The list of 0.3.0](release-0.3.0-check.md) has the ids, such as G21, that older pages use.

*The recorder* is `bin/chaos`. It records what clients send and are told while real nodes fail under load, and checks the record. Names in capitals are its checks, and `--plant` shows that they can fail.
Its cluster is not secured, runs one release, and has a folder for its bucket. Its power cut loses no unsynced page, and no clock jumps. It judges answers and not times: only a client that is stuck for two minutes fails it.
Where the recorder's column has a dash, only the named tests hold the promise. They were matched by their names, and most run on simulated nodes. [What nothing checks](#what-nothing-checks) is at the end.

## The first promises

| promise | the recorder | otherwise |
|---|---|---|
| A publish is saved only once a majority has fsynced it. With no healthy majority none is acknowledged. | `NO_MAJORITY_NO_ANSWER`, while all disks but one are frozen | guarantees 1 and 5 |
| A saved message survives any minority of crashes, restarts or partitions. | `SAVED_STAYS` | guarantee 1 |
| A stream has one order, and consumers see a gap-free prefix of saved messages. | `ONE_PREFIX`, `REAL_TIME_ORDER`, `NOTHING_INVENTED` | guarantee 2 |
| A retry with the same producer and number appears once. | `STORED_ONCE` | guarantee 3 |
| With a healthy majority, p99 stays under 20 ms while one fsync takes 2 s. | only that writes go on: `PROGRESS` | guarantee 9 in simulated time; [the benchmarks](../docs/performance.md) |
| A slow disk causes no elections, and its leaders hand off unnoticed and do not flap. | - | `SlowDiskTest`, `SlowDiskDetectorTest` |
| A follower's backlog exhausts no memory, and its catch-up does not hurt live traffic. | `BOUNDED_MEMORY`, at a light load | `CatchUpTest`; open: CM2, SC1b |
| 120 nodes take 350,000 messages a second. | - | only [runs on a fleet](../docs/performance-fleet.md) |

## [The guarantees](../docs/guarantees.md#promises)

Each also has [its tests](tests-of-promises.md).

| | promise | the recorder | left to the tests |
|---|---|---|---|
| 1 | A saved message survives. | `SAVED_STAYS`, over all three protocols | the loss of unsynced pages |
| 2 | One order, and no gap. | `ONE_PREFIX`, `NOTHING_INVENTED`; compaction as under [reads by key](#reads-by-key-and-compaction) | one first offset; changes of retention |
| 3 | A retry is stored once, in order. | `STORED_ONCE`, `PRODUCER_ORDER`, `DUPLICATE_IS_TRUE` | across retention; numbered messages whose keys choose among partitions that are added |
| 4 | A refusal stored nothing. | `REFUSED_IS_NOT_STORED` | |
| 5 | No majority, no acknowledgment. | `NO_MAJORITY_NO_ANSWER` | |
| 6 | End offsets and committed offsets are never stale. | `END_OFFSET_IS_TRUE`, `COMMIT_STAYS` | |
| 7 | An empty, old or damaged disk catches up first. | all checks, through wipes, rollbacks and damage | |
| 8 | Damage is never served, and is repaired. | `NOTHING_INVENTED`, `PROGRESS` | failed writes and fsyncs; files that are set aside |
| 9 | A slow disk costs nothing, and gets a spare. | `PROGRESS` | every time and count |
| 10 | A leader is replaced, and a healthy majority writes. | `PROGRESS` | every time |
| 11 | A node stays within its memory. | `BOUNDED_MEMORY` | heavy loads |
| 12 | Partitions need no controller, and lists are confirmed. | `METADATA_STAYS` | a long time with no controller |
| 13 | No promise depends on a clock. | - | all |
| 14 | Overload makes producers wait, and delays no neighbour. | - | all |
| 15 | A full disk hands off, or refuses. | - | all |
| 16 | A deletion or a revocation that is done holds everywhere. | `METADATA_STAYS`, for the list of streams | publishes to a deleted stream; revocations |
| 17 | A sick node gives up its partitions. | `PROGRESS` | every time |
| 18 | A cluster is upgraded while it serves. | - | all |
| 19 | A change that was given up overwrites no later one. | `METADATA_STAYS`, for a stream's retention; `COMMIT_STAYS` | nodes and users |
| 20 | A reboot beside a dead node writes again if it has a witness. | - | all, and `RebootBesideADeadNodeIT` |
| 21 | A follower gives what the leader does. | - | all |
| 22 | A transaction is whole, with its offsets. | `TRANSACTION_IS_WHOLE`, `COPIED_ONCE` | clients other than Java's |
| 23 | Readers see only what is committed, and all of it. | `OPEN_IS_NOT_READ`, `REFUSED_IS_NOT_STORED`, `ONE_PREFIX` | after compaction; at a follower; over MQTT |
| 24 | A fenced producer commits nothing. | `FENCED_COMMITS_NOTHING` | the time for which readers are held back |
| 25 | No device can forge its name, and a revoked one is shut out. | - | all |
| 26 | QoS 1 is stored, and QoS 2 and numbered messages once, in order. | `SAVED_STAYS`, `STORED_ONCE`, `TOPIC_ORDER`, `NO_FALSE_REFUSAL` | |
| 27 | A session resumes with all that it missed. | `SESSION_STAYS`, `NO_GAP`, `DELIVERY_ORDER`, `DELIVERED_ONCE` | |
| 28 | Retained messages are the latest, and wills are published. | `RETAINED_IS_LATEST`, `WILL_PUBLISHED`, `WILL_ORDER`, `NO_FALSE_WILL` | |
| 29 | The bucket has what replicas drop, and nothing waits for it. | `ONE_PREFIX`, for what is read after a restore | a bucket that fails or is damaged; S3 |
| 30 | A restore has all that is over a minute old. | all checks, with `--faults RESTORE` | |
| 31 | A job is delivered until it is accepted or dead, and then has its letter. | `EVERY_JOB_ENDS`, `LETTER_IS_TRUE`, `SAVED_JOB_STAYS` | jobs that expire or are compacted |
| 32 | An accepted job is not given again. | `ENDED_STAYS_ENDED` | a start that is moved back |
| 33 | Deliveries are bounded. | `DELIVERIES_ARE_BOUNDED` | that a Kafka client's delivery goes uncounted only at a change of leader |
| 34 | A slow disk costs an HTTP worker nothing. | `SLOW_DISK_COSTS_NOTHING` | hand-offs and spares that have another cause |

| elsewhere on that page | the recorder | tests |
|---|---|---|
| A name never has an offset twice. | - | `NamesakeTest`, `PositionTest` |
| A second process with a node's id stops. | - | `DuplicateIdTest` |
| A producer is remembered for a day. | - | `ForgottenProducerTest`, `ProducerRoomTest` |

## [Queues](../docs/queues.md)

| promise | the recorder | tests |
|---|---|---|
| A job is locked for one worker until it is released, or its lock or renewal ends. | `LOCK_IS_EXCLUSIVE`, for locks taken over HTTP | `QueuesTest.aRenewedLockLasts` |
| Any node takes any token. A late, wrong or used one gets 409, and changes nothing. | `HELD_TOKEN_WORKS`, `BAD_TOKEN_IS_REFUSED` | `QueueRoutesTest.aWrongLateOrUsedTokenChangesNothing` |
| A `read_committed` group gets no aborted job. A letter has its job's place and value. | `JOB_IS_GENUINE` | `QueueCrossingsTest`, `DeadLettersTest` |
| A group at `latest` gets all later jobs and no earlier one. Added partitions are read from their start. | `LATEST_BEGINS_AT_THE_END`, over HTTP; `EVERY_JOB_ENDS` | `ShareApisTest` |
| The counts of waiting, held, dead and expired jobs are true. | `COUNTS_ARE_TRUE`, at the end | `QueueCrossingsTest.jobsThatExpireAreCountedThoughNoWorkerAsks` |
| A job that hangs holds up no other. A disconnection releases a member's jobs. | `PROGRESS` | `QueuesTest.aHungJobHoldsUpNoOther`, `ShareApisTest.aDisconnectionReleasesJobsAndCountsAsADelivery` |
| Letters wait while their stream is missing or down, and the status says so. | `EVERY_JOB_ENDS`, while it is down | `QueueRoutesTest.deadLettersWaitForTheirStreamAndEveryViewSaysSo` |
| A deletion or a reset is refused while jobs are held. | - | `QueueRoutesTest.aGroupIsDeletedOnlyWhenNothingIsHeldAndThenStartsAgain` |
| Java's client and Kafka's tools work unchanged, and so does the guide's worker. | Java 4.4, with both modes of acknowledgment | `ShareConsumerIT`, `QueueGuideIT` |

## Reads by key and compaction

| promise | the recorder | tests |
|---|---|---|
| [The latest message](../docs/http.md#reading-by-key) is no older than an earlier acknowledgment, if it is `certain`, and always within its partition. | `LATEST_IS_FRESH`, `ANSWER_IS_GENUINE` | `KeyRoutesTest`, `KeyRunTest` |
| A deleted key gets 404. | `TOMBSTONE_COUNTS` | `KeyRoutesTest.aKeyIsSaidToBeDeletedOnlyIfEachPartitionSaysSo` |
| A key in several partitions is ambiguous, and `others` has each partition's last. | `AMBIGUITY_IS_TRUE`, `LATEST_IS_FRESH` | `KeyRoutesTest.aKeyInTwoPartitionsIsAmbiguousAndTheAnswerHasBoth` |
| A history has just the key's messages between two times, follows it, and says whether it is complete. | `HISTORY_IS_EXACT`, `HISTORY_IS_WHOLE`, with each page from another node | `KeyRoutesTest`, also for events and expiry |
| Reads by key respect transactions and rights. | - | `KeyRoutesTest.anOpenTransactionHidesItsOwnMessagesAndNoOthers`, `KeyRoutesTest.aRuleThatNamesKeysAllowsOnlyThoseAndEndsALiveReadWhenItGoes` |
| [Compaction](../docs/compaction.md#what-is-promised) loses no latest value, and brings back no deleted key. | `LATEST_IS_FRESH`, `HISTORY_IS_WHOLE`, `TOMBSTONE_COUNTS` | `CompactedTopicTest`, `CleanerCrashTest` |
| A consumer that finishes within `delete.retention.ms` sees every deletion. | only for histories | the simulator's invariants, under guarantee 2 |

## The other guides

| guide | promise | the recorder | tests |
|---|---|---|---|
| [HTTP](../docs/http.md) | Each answer to a publish means what its table says. | `SAVED_STAYS`, `REFUSED_IS_NOT_STORED`, `DUPLICATE_IS_TRUE` | `ReusedNumberTest`, `KeyedPublishTest`, `ExactBytesTest` |
| | A position or an event's id resumes with nothing missed, and tells of a loss. | `ONE_PREFIX`, for pages | `PositionTest`, `ReadRoutesTest` |
| | A change that deletes must name what its client saw. | - | `ConditionalChangeTest`, `LateRequestTest` |
| | A connection's requests are done in order. It all works through a proxy. | - | `ConnectionTest.pipelinedRequestsAreDoneAndAnsweredInOrder`, `ProxyIT` |
| [Kafka](../docs/compatibility.md) | The listed clients, tools and versions work. | Java's, with `NO_FATAL_ERROR` | `StockClientsIT`, `PythonClientsIT`, `KcatIT`, `KafkaToolsIT`, `StreamsIT`, `ConnectIT`, `EveryVersionTest` |
| | A producer's error says whether the batch may be stored. | `REFUSED_IS_NOT_STORED` | `SequenceErrorsTest`, `ProducersUnderFaultsIT` |
| | Each topic setting is honoured, harmless or refused. New streams get the defaults. | - | `TopicSettingsTest`, `StreamDefaultsTest`, `AutoTopicCreationTest` |
| | A group keeps its generation and offsets, and a partition has one owner. | `COMMIT_STAYS`, in the classic protocol | `MovingCoordinatorTest`, `ConsumerProtocolTest`, `CommittedOffsetsTest` |
| | MirrorMaker [moves](../docs/migrating.md) messages, settings and offsets. | - | `MirrorMakerIT`, `MoveInIT` |
| [MQTT](../docs/mqtt.md) | A subscription, shared or not, gets all from its start, and nothing older. | `NO_GAP`, `NO_REPLAY` | `MqttSubscriptionTest`, `MqttSharesTest` |
| | A message is judged by the rules as it is sent, and an expired one is not sent. | - | `MqttRightsTest`, `RandomRightsTest`, `MqttDeliveryTest` |
| [Recovery](../docs/recovery.md) | All below the safe offset is kept, no offset is used again, and producers and readers are told. | all checks and `LOSS_IS_TOLD`, with `--faults RECOVERY` | `RecoveryTest`, `ReadAfterRecoveryTest`, `RecoverIT` |
| | What a returning disk still has comes back. | `GIVEN_UP_COMES_BACK` | `ReturnedMessagesTest` |
| | A returning node only adds data or takes away rights. Rival histories lose nothing. | - | `MergeIT`, `RandomRivalsTest` |
| | A transaction in doubt waits for the operator. | its operator ends them | `TransactionsTest` |
| [Backup](../docs/backup.md) | A deletion or a cut of retention can be undone for a day. | - | `DeletedStreamTest`, `HiddenStreamTest`, `RestoreTest` |
| [Storage](../docs/storage.md) | Packed messages are read byte for byte. A start tells a tear from damage, and a copy from its original. | `NOTHING_INVENTED` | `PackedSegmentTest`, `DamageTest`, `LastWriteTest`, `CopiedFolderTest`, `ScrubTest` |
| [Operations](../docs/operations.md) | No node exits or logs an error unasked, and the cluster becomes healthy by itself. | `NO_CRASH`, `PROGRESS` | |
| | Adding, draining and removing nodes loses nothing. | all checks, through drains | `MoveTest`, `ReassignmentTest` |
| | Replicas keep to different racks, and load is balanced. | - | `RackTest`, `BalancedClusterTest` |
| | The status, the metrics and `node check` tell the truth. | only that the status becomes healthy | `StatusTest`, `StopCheckTest`, `MonitoringIT`, `ActivityRoutesTest` |
| | A command that deletes asks first. Only `keelson init` founds a cluster. | - | `DeletingCommandsTest`, `FoundingTest` |
| | What is beyond [a limit](../docs/limits.md) is refused, and harms nobody else. | - | `CapacityTest`, `HostileClientsTest`, `BadPacketsTest`, `RequestCostTest` |
| | The data of each release from 0.2.0 opens. | - | `FolderFixtureIT`, `MigrationIT` |
| [Security](../docs/security.md), [devices](../docs/devices.md) | Encryption, sign-in, rules, quotas, the audit log, and the renewal of certificates | - | [their own list](tests-of-promises.md#security) |

## What nothing checks

The guides say so of the first two.

- The manifests and the image have not run under Kubernetes or Docker, and the dashboard has not been opened in Grafana. `bin/check-image` runs the unpacked image.
- Flink, Spring, sarama, Java 4.2 and 4.3, and librdkafka's share consumer were tried by hand, and kafka-go and franz-go not at all.
- No test holds a time on real machines, the sizes in [the table for deploying](../docs/deploying.md#sizing), or the bucket's cost. Benchmarks measure some of them.
- No test on real disks cuts the power. What an fsync keeps is checked on simulated disks.
- No test runs against AWS's own S3.
- Days and weeks, as in how long a producer or an offset is kept, pass only in simulated time.
