# Bugs that were said to have no fix, checked by trying to refute that

**The problem.** Fourteen known issues rested on an argument that no node could do better. Most of those arguments were written when a fix had to serve every innocent request. The rule now is that a clear refusal, or a wait, is a right answer where the alternative is a guess.
So a model that had written none of them tried each again, by reading, and asked: is there a refusal or a wait that is true in both of the argument's two runs, and that plain use can bear?

**Two fell, and half of another.** The rest are now stated once, as limits, and keep their `@KnownBug` tests.

## Refuted, and still open

**N49.** The argument lists three answers to a renumbered batch: store it, call it a duplicate, or refuse it as not stored. There is a fourth, "unknown", which is true in both runs.
In librdkafka's `rd_kafka_handle_Produce_error`, `OUT_OF_ORDER_SEQUENCE_NUMBER` is final and marks its messages as possibly persisted.
So a leader could compare the first record of a new epoch with the producer's last batches, and give that error if they are equal. It would probably end the producer, as `enable.gapless.guarantee` does, and it would also strike one that sends equal messages with equal timestamps just after a refusal.
It has since been [built, with another error](bugs/n49-librdkafka-renumbers.md#fixed-in-060-by-answering-unknown).

**J1.** To refuse each commit once, with a retriable error, should make Java's client see its unfinished batches before it retries. That is by its code as remembered, and was not run.
Every commit would then wait out a back-off of 100 ms, five times its whole p99, for a race that `flush()` avoids. I first listed this as standing, and a second reader pointed out that a price is no proof. [A trial](bugs/j1-java-commits-ahead-of-its-messages.md) has since shown both the cure and the price, and the cure is now on by default.

**J19, after an upgrade from 0.3.0.** Two replicas whose digests began at different indexes could read and compare the entries that both still hold. Its own page says so. It takes a machine that went back with its memory under that release.

## Standing

| id | what was tried against it | why it stands | stated in | test |
|---|---|---|---|---|
| N34 | Refuse such names, or show MirrorMaker another. | The names are the source cluster's, and are changed or dropped inside MirrorMaker before Keelson is asked. The renamed copy is whole. | migrating | `MirrorMakerIT.topicNamedLikeHeartbeatsKeepsItsName` |
| J3 | A majority waits until it has heard from the third replica or the controller. | One dead node beside a controller that is down would then stop writes, against promises 10 and 12. It takes an operator's false word that those nodes are gone. | guarantees | `ReturnedMessagesTest.whatAGivenUpMajorityAcknowledgesIsInItsStream` |
| J10 | A lease from the controller. | The same. The deletion is not answered as done meanwhile. With an archive those messages now precede the seal, so a restore has them. | guarantees | `DeletionTest.cutOffNodeAcknowledgesNothingOnceItsStreamsDeletionIsPending` |
| J8 | A cluster of one waits for an operator after each reboot, or may never grow. | The first makes one ordinary fault an outage. The second breaks programs, and helps no cluster that has grown. Both sides' messages are kept. | guarantees | `StrayFirstNodeTest.whatTheFirstNodeAcknowledgesAstrayStaysInItsStream` |
| L2, with memory | Treat every pause as a reboot. | The machine's clocks can go back with it, so it need not see any pause. | guarantees | `RestartRuleTest.savedMessageStaysReadableThoughAMachineGoesBackWithItsMemory` |
| L2, two disks | Wait whenever two nodes have rebooted. | All three answer, and agree. That is also any power cut of the whole cluster, and no wait brings new facts. | guarantees | `RestartRuleTest.offsetIsNotGivenOutAgainThoughBothDisksThatSavedItGoBack` |
| J19, by a snapshot | Set the follower's log aside whenever it cannot be compared. | Every replica that was away past its retention would keep a copy of expired data, which [has filled disks](bugs/l18-hole-from-old-release.md). It only hides a case of L2. | guarantees | `PartitionStateTest.leaderWithOtherBatchesIsFoundOutThoughItsDigestBeganElsewhere` has the other half |
| J9 | Refuse reads of the partition. | The bytes are on no disk, so the wait would never end. It takes a lost majority, whose loss the operator has accepted. | recovery | `LastCopyTest.aKeyWhoseDamagedValueWasPassedOverStillHasAValue` |
| W13 | Refuse a reader with no epoch in the doubtful range. | It cannot be told from one that read on after the recovery, and Kafka's only final refusal makes clients skip to the end. The plan tells the operator. | recovery | `LastCopyTest.aReaderThatWasAheadMissesNoMessageThatOnlyTheSurvivorHad` |
| J18 | Date the attempt by its connection, as late commands are. | That narrows it, but a first request has no date. And no promise is broken: a refusal speaks of its own attempt, and the message is stored once. | guarantees | `SavedRetryTest.attemptThatIsDelayedUntilTheLimitIsRaisedStaysOutAfterARefusal` |
| TA1 | Hold such messages back until the clocks agree. | They do agree. To deliver is wrong if the hour has passed, and to hold for ever is the same as to expire. The message stays in its stream. | guarantees | `MqttDeliveryTest.aJumpOfMostClocksExpiresNothing` |
| L18 | Have the migration refuse a partition with a wiped disk. | No wait brings that disk back, and to leave the messages out could lose saved ones. | upgrading | `MigrationTest.whatMostReplicasHadExpiredLeavesTheStreamThoughOneOfThemIsWiped` |
