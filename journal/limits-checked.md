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

## The waits

[Each wait's two histories](bugs/j35-open-stalls.md#the-two-histories-of-each-wait), and [K18's](bugs/k18-doubt-has-no-timeout.md), were tried in the same way by a model that had written none of them. It only read: no rule below was built or modelled.
The question was whether the nodes that are up really see the same in both, and whether some rule, kept beforehand, would make them differ.

| id | verdict |
|---|---|
| J35 | Stands, with another history. |
| J36 | The histories hold, but no promise needs the wait. |
| J39, J46 | Stand. |
| J37, and J38's expiry | Refuted: the wait can be moved to whoever changes the setting. |
| J38's users | Stands for a node that reaches no peer. After a power cut beside a running peer, no argument covers it. |
| J41 | Refuted for some producers. For consumers there was no argument. |
| K18 | Stands, unless another part has committed in a partition that survives. |

**J35.** The history as written fails. A "kept talking to B" while it heard C, so B's messages differ from those of the innocent history, in which A says for 10 s that C is down. A could promise B to ignore C, as it does when the controller has called C out.
This one holds. C is down for both, and A has promised. Then B is cut off, C returns, and A and C save a message. C dies, A goes back, and B's link returns. B has seen only a dead C, and an A that fell silent and rebooted.
To rule it out, A and C must not serve without B's word. Then C's return after B's death would wait, though no node has rebooted. So one of the two must wait, and the present choice keeps the one that every Raft serves.

**J36.** The three nodes do see the same. But the other history clones A and takes B back, and [the guarantees](../docs/guarantees.md#rollbacks-that-go-unnoticed) allow a loss when two nodes of a partition are restored or cloned.
If A simply goes back with B, the message is lost in spite of the wait. So the wait is a choice, which saves one of the cases that are not promised. To drop it would trade a wait for a loss, so it stays.

**J39.** Tried: a recovery that the three could always notice. They were off throughout, so only the two absent nodes have any record. To forbid a recovery on nodes with no replica of the controller would refuse the disaster that it is for.

**J46.** Tried: a mark that only the same machine can fetch, and one that is left only before a reboot. A volume may rightly move to another machine, where it looks like a clone. And an operator stops the service first, and reboots afterwards.

**J37, and J38's expiry.** The histories differ once a change is answered as done, and shown, only when every partition of the stream has committed it. A partition's majority then knows each change that is done, and can refuse or expire alone.
The arguments' page admits that, and calls it a cost. But revocations are already [pending](../docs/incidents.md#a-pending-deletion) in this way, and the answer to a change of retention already waits for a partition that was deleting.
It suits J37: only the operator's answer would wait, and not every producer. For expiry it is safe by the promises, but a cut-off partition would go on deleting while a longer retention is pending, so the wait there is the better choice.

**J38's users.** The histories are about a node that reaches no peer. But a node that has lost power also waits beside a peer that kept running, and that peer has every revocation that is done. The node could copy them, as it does after a restart of its process.
One race needs a rule. The node acknowledges a revocation, goes back, copies from a peer that lacks it yet, and is cut off. So the peer's acknowledgment must name the starts that it has vouched for, and void those nodes' earlier ones.

**J41.** The nodes that are up do not see the same: in the other history the leader has that producer's connection, and in the innocent one it refuses to take any. So a node could stand in whenever the leader has no connection with that `client.id`.
That would not help producers that share one id, as librdkafka's do by default. Addresses cannot tell those apart, since a client may reach each node from another.

**K18.** If the commit's other parts are lost too, the survivors do have the same bytes, and nothing can decide.
If one has its marker in a partition that survives, they differ, and the guide tells the operator to commit "if readers have seen another part of it". The cluster could look for that marker itself. It does so only in disks that return.
To abort when no partition has a marker would need more: a commit is acknowledged before its markers are written, and to wait for them would let one partition that is down hold up the answer.
