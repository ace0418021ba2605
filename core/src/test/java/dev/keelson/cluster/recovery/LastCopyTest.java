package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Operator.partOf;
import static dev.keelson.cluster.Operator.setAsideOn;
import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.DELETE_RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.PublishAssert.assertThat;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.RecoveryPlan.Loss;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.state.Payload;
import dev.keelson.peer.identity.RecoveryFence;
import dev.keelson.peer.transport.Service;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.Publish.Sequence;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.clients.SimConsumer;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that return after a recovery, and may hold the last good copy of saved messages. */
@Tag("long")
class LastCopyTest {
  private static final List<String> SHARED = texts("shared", 100);
  private static final List<String> AHEAD = texts("ahead", 30);
  private static final long PRODUCER = 7;

  private Simulation cluster;
  private Operator operator;
  private SimNode survivor;
  private List<SimNode> others;
  private int sequence;

  LastCopyTest() {
    start(Simulation.ofNodes(3), TopicSettings.DEFAULT);
  }

  @Test
  void replicasThatAreAheadRepairTheSurvivorAndSetTheRestAside() {
    loseTheOthersWhileTheyAreAhead();
    damage(survivor);
    operator.recover(survivor);

    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).isEqualTo(SHARED);
    others.forEach(node -> assertThat(setAsideOn(node)).isEqualTo(AHEAD));
    assertThat(setAsideOn(survivor)).isEmpty();
  }

  @Test
  void replicasThatAreAheadOutliveTheSurvivor() {
    loseTheOthersWhileTheyAreAhead();
    operator.recover(survivor);
    cluster.runFor(seconds(1));

    loseTheSurvivorAsTheOthersReturn();
    assertThat(partOf(operator.recover(others.getFirst()), "scans").loss()).isEqualTo(Loss.UNKNOWN);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).isEqualTo(SHARED);
    others.forEach(node -> assertThat(setAsideOn(node)).isEqualTo(AHEAD));
  }

  @Test
  void replicasThatSparesHaveReplacedRepairTheSurvivorBeforeTheyGo() {
    start(Simulation.ofNodes(5), TopicSettings.DEFAULT);
    loseTheOthersWhileTheyAreAhead();
    damage(survivor);
    operator.recover(survivor);
    cluster.runFor(seconds(5));

    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).isEqualTo(SHARED);
    others.forEach(node -> assertThat(setAsideOn(node)).isEqualTo(AHEAD));
  }

  @Test
  void aReplicaThatReturnsAfterItsReplacementVotesKeepsOnlyWhatWasGivenUp() {
    start(Simulation.ofNodes(5), TopicSettings.DEFAULT);
    loseTheOthersWhileTheyAreAhead();
    operator.recover(survivor);
    cluster.runFor(seconds(10));

    others.forEach(SimNode::start);
    cluster.runFor(seconds(2));

    assertThat(others).allMatch(node -> node.log(cluster.partitionOf("scans")) == null);
    others.forEach(node -> assertThat(setAsideOn(node)).isEqualTo(AHEAD));
  }

  @Test
  void aPowerCutAtAnyMomentOfTheCutLosesNothing() {
    loseTheOthersWhileTheyAreAhead();
    operator.recover(survivor);
    SimNode returning = others.getFirst();
    long partitionId = cluster.partitionOf("scans");
    long oldGeneration = survivor.metadata().lastRecoveryVersion() - 1;

    returning.start();
    for (long nanos = 0;
        requireNonNull(returning.log(partitionId)).generation() <= oldGeneration; ) {
      cluster.runFor(nanos += millis(1));
      returning.cutPower();
      returning.start();
    }

    assertThat(requireNonNull(returning.log(partitionId)).endOffset()).isEqualTo(SHARED.size());
    assertThat(setAsideOn(returning).stream().distinct()).isEqualTo(AHEAD);
  }

  /** Each change of the metadata sends the shards a deletion of the replicas that have no slot. */
  @Test
  void aDeletionThatWaitsInTheShardAsTheCutEndsSparesTheReplica() {
    loseTheOthersWhileTheyAreAhead();
    operator.recover(survivor);
    cluster.runFor(seconds(1));
    SimNode returning = others.getFirst();
    long partitionId = cluster.partitionOf("scans");
    returning.start();
    WatchedLog log = requireNonNull(returning.log(partitionId));
    long oldGeneration = log.generation();
    SimLoop loop = returning.loop();

    cluster.await("the cut", () -> log.endOffset() == SHARED.size());

    while (log.generation() == oldGeneration) {
      assertThat(returning.log(partitionId)).isSameAs(log);
      loop.stall(loop.loops().shardOf(partitionId), millis(20));
      cluster.runFor(millis(19));
      deleteUnassigned(returning);
      cluster.runFor(millis(1));
    }

    assertThat(setAsideOn(returning)).isEqualTo(AHEAD);
  }

  /** A partition remembers only a producer's last 8 batches. */
  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void aReplicaThatWasCutTakesAgainWhatItHadGivenUp(int givenUp) {
    save(SHARED);
    survivor.crash();
    save(AHEAD.subList(0, givenUp));
    loseTheOthers();
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
    survivor.crash();

    sequence = SHARED.size() - 1;
    assertThat(send("a retry"))
        .hasOutcome(new Outcome.Duplicate(givenUp < 8 ? SHARED.size() - 1 : -1));
    assertThat(send("again")).isSavedAt(resumeOffset());
  }

  @Test
  void aReplicaThatWasCutStillKnowsAProducersEarlierEpoch() {
    save(SHARED);
    survivor.crash();
    assertThat(send(new Sequence(PRODUCER, 1, 0), "a new epoch").isSaved()).isTrue();
    operator.save("scans", "which stores that the new epoch is committed");
    cluster.runFor(seconds(2));
    loseTheOthers();
    recoverAndLetTheOthersLead();

    assertThat(send(new Sequence(PRODUCER, 0, 0), "a retry").outcome())
        .isInstanceOf(Outcome.Duplicate.class);
    assertThat(cluster.readAll("scans")).isEqualTo(SHARED);
  }

  @Test
  void aReplicaThatWasCutStillKnowsAProducerWhoseLostMessagesAreDamaged() {
    save(SHARED);
    survivor.crash();
    save(AHEAD);
    cluster.runFor(seconds(10));
    loseTheOthers();
    for (SimNode node : others) {
      node.rot(disk -> Operator.damage(disk, Kind.SEGMENT, AHEAD.getFirst()));
    }
    recoverAndLetTheOthersLead();

    assertThat(send(new Sequence(PRODUCER, 0, 0), "a retry").outcome())
        .isInstanceOf(Outcome.Duplicate.class);
  }

  @Test
  void replicasThatAreSetAsideWholeRepairTheSurvivor() {
    save(SHARED);
    survivor.crash();
    save(AHEAD);
    cluster.trimBefore(cluster.partitionOf("scans"), 1);
    cluster.runFor(seconds(1));
    operator.save("scans", "which stores that the deletion is committed");
    cluster.runFor(seconds(2));
    loseTheOthers();
    damage(survivor);
    operator.recover(survivor);

    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).isEqualTo(SHARED);
    others.forEach(node -> assertThat(setAsideOn(node)).containsAll(SHARED).containsAll(AHEAD));
  }

  /** Beyond the survivor's log, a rival's entry may have the same index and term as a new one. */
  @Test
  void entriesThatWereGivenUpAreNotOfferedForARepair() {
    loseTheOthersWhileTheyAreAhead();
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
    long partitionId = cluster.partitionOf("scans");
    long index = requireNonNull(survivor.log(partitionId)).lastIndex() + 1;

    var request = ByteBuffer.allocate(16).putLong(partitionId).putLong(index).flip();

    assertThat(replyBytes(Service.REPAIR, request)).isLessThan(AHEAD.getFirst().length());
  }

  private int replyBytes(Service service, ByteBuffer question) {
    int roomBytes = 1 << 20;
    var request =
        ByteBuffer.allocate(question.remaining() + Integer.BYTES)
            .put(question)
            .putInt(roomBytes)
            .flip();
    var replies = new ArrayList<@Nullable Integer>();
    survivor
        .core()
        .peers()
        .rpc()
        .call(
            others.getFirst().id(),
            service,
            request,
            seconds(3),
            ByteBuffer::remaining,
            replies::add);
    cluster.await("the reply", () -> !replies.isEmpty());
    return requireNonNull(replies.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderThatWasAheadOfTheSurvivorMissesNoNewMessage(boolean compacts) {
    start(Simulation.ofNodes(3), compacts ? compacted() : TopicSettings.DEFAULT);
    save(keyedTexts(0, 20));
    survivor.crash();
    save(keyedTexts(20, 40));
    loseTheOthers();
    recoverAndLetTheOthersLead();
    keyedTexts(40, 70).forEach(text -> operator.save("scans", text));
    cluster.runFor(seconds(5));

    var read = new ArrayList<String>();
    var reader =
        new SimConsumer(
            cluster, cluster.partitionOf("scans"), batch -> read.addAll(SimBatches.texts(batch)));
    reader.seek(40);
    cluster.await("the end", reader.start()::isAtEnd);

    assertThat(read).isEqualTo(keyedTexts(40, 70));
    var leadership = cluster.leaderOf("scans").leadership(cluster.partitionOf("scans"));
    PartitionReader served = requireNonNull(leadership).reader();
    assertThat(List.of(20L, 21L, 40L, served.endOffset() - 31, served.endOffset() - 30))
        .map(served::isInJump)
        .containsExactly(false, true, true, true, false);
  }

  /** Together the jumps are further than an int can count. */
  @Test
  void compactionGoesOnAcrossTheOffsetsOfSeveralRecoveries() {
    start(Simulation.ofNodes(3), compacted());
    save(keyedTexts(0, 20));
    for (int recovery = 0; recovery < 3; recovery++) {
      others.forEach(SimNode::wipe);
      others.forEach(SimNode::start);
      cluster.runFor(seconds(3));
      operator.recover(survivor);
      operator.awaitWhole();
    }
    keyedTexts(0, 20).forEach(text -> operator.save("scans", text));
    cluster.runFor(seconds(30));

    assertThat(operator.readByOffset("scans").keySet())
        .hasSize(20)
        .allMatch(offset -> offset > Integer.MAX_VALUE);
  }

  @Test
  void replicasThatHaveCompactedBeyondTheRecoveryRepairTheSurvivor() {
    start(Simulation.ofNodes(3), compacted());
    save(keyedTexts(0, 20));
    cluster.runFor(seconds(5));
    survivor.crash();
    save(keyedTexts(20, 40));
    awaitCompactionOnTheOthers();
    loseTheOthers();
    damage(survivor);
    operator.recover(survivor);

    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).isEqualTo(keyedTexts(0, 20));
  }

  /** A lost message has replaced the second, which only the survivor still has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsSoundOnTheSurvivorOutlivesARepairFromCompactedReplicas(boolean survivorHasCompacted) {
    List<String> shared = withTheFourthInBlocksOfItsOwn();
    loseTheOthersAfterTheyCompact(shared, keyedTexts(1, 2), survivorHasCompacted);
    survivor.rot(disk -> Operator.damage(disk, Kind.SEGMENT, shared.get(3)));
    operator.recover(survivor);

    others.forEach(SimNode::start);
    operator.awaitWhole();
    operator.save("scans", keyed(50));

    assertThat(cluster.readAll("scans")).startsWith(shared.toArray(String[]::new)).hasSize(21);
  }

  /** The fifth lies just after the damage, and a lost message has replaced it on the others. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatDamageOnlyHidesOutlivesARepairFromCompactedReplicas(boolean survivorHasCompacted) {
    List<String> shared = withTheFourthInBlocksOfItsOwn();
    loseTheOthersAfterTheyCompact(shared, keyedTexts(4, 5), survivorHasCompacted);
    survivor.rot(disk -> Operator.damage(disk, Kind.SEGMENT, shared.get(3)));
    operator.recover(survivor);

    others.forEach(SimNode::start);
    operator.awaitWhole();
    operator.save("scans", keyed(50));

    assertThat(cluster.readAll("scans")).startsWith(shared.toArray(String[]::new)).hasSize(21);
  }

  /** They missed a recovery that kept the survivor's unsaved message in the place of theirs. */
  @Test
  void compactedDataOfAnEarlierHistoryIsNotOfferedForARepair() {
    start(Simulation.ofNodes(3), compacted());
    save(keyedTexts(0, 1));
    survivor = cluster.leaderOf("scans");
    others = cluster.followersOf("scans");
    survivor.host().isolate();
    cluster.publish(survivor, "scans", keyed("unsaved"));
    cluster.runFor(seconds(3));
    save(keyedTexts(1, 40));
    awaitCompactionOnTheOthers();
    others.forEach(SimNode::cutPower);
    survivor.host().rejoin();
    operator.recover(survivor);
    cluster.runFor(seconds(5));
    survivor.crash();
    survivor.restartOnCopyOf(survivor.disk().backup());
    cluster.runFor(seconds(5));
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
    long partitionId = cluster.partitionOf("scans");
    long version = requireNonNull(survivor.metadata().placement(partitionId)).recovery().version();
    var request = ByteBuffer.allocate(25).putLong(partitionId).putLong(version).putLong(1);

    int replyBytes = replyBytes(Service.RETAINED_DATA, request.put((byte) 1).flip());

    assertThat(setAsideOn(others.getFirst())).containsAll(keyedTexts(1, 40));
    assertThat(replyBytes).isPositive().isLessThan(keyedTexts(1, 2).getFirst().length());
  }

  /** The same history, from end to end: the survivor's own message is damaged. */
  @Test
  void compactedDataOfAnEarlierHistoryRepairsNothing() {
    start(Simulation.ofNodes(3), compacted());
    save(keyedTexts(0, 1));
    survivor = cluster.leaderOf("scans");
    others = cluster.followersOf("scans");
    survivor.host().isolate();
    cluster.publish(survivor, "scans", keyed("unsaved"));
    cluster.runFor(seconds(3));
    save(keyedTexts(1, 40));
    awaitCompactionOnTheOthers();
    others.forEach(SimNode::cutPower);
    survivor.host().rejoin();
    operator.recover(survivor);
    cluster.runFor(seconds(5));
    survivor.cutPower();
    survivor.rot(disk -> Operator.damage(disk, Kind.SEGMENT, "unsaved"));
    survivor.restartOnCopyOf(survivor.disk().backup());
    cluster.runFor(seconds(5));
    operator.recover(survivor);
    others.forEach(SimNode::start);

    assertThat(readForAWhile()).doesNotContainAnyElementsOf(keyedTexts(1, 40));
    others.forEach(node -> assertThat(setAsideOn(node)).containsAll(keyedTexts(1, 40)));
  }

  private List<String> readForAWhile() {
    var read = new ArrayList<String>();
    new SimConsumer(
            cluster, cluster.partitionOf("scans"), batch -> read.addAll(SimBatches.texts(batch)))
        .start();
    cluster.runFor(seconds(30));
    return read;
  }

  /** No disk has the value that the recovery kept for that key, but one has its last value. */
  @Test
  void aDamagedValueThatOnlyALostMessageReplacedIsPassedOverAndThatMessageIsReturned() {
    List<String> shared = damageTheOnlyCopyOfAValue();

    assertThat(cluster.readAll("scans")).isEqualTo(shared);
    assertThat(operator.returnedOf("scans")).containsExactly(keyed(3) + "lost");
  }

  /** The fifth shares a block with the fourth, so one spoilt byte destroys both. */
  @Test
  void aValueInTheSameBlockAsTheDamageIsPassedOverToo() {
    var shared = new ArrayList<>(keyedTexts(0, 20));
    loseTheOthersAfterTheyCompact(shared, List.of(keyed(4) + "lost"), false);
    survivor.rot(disk -> Operator.damage(disk, Kind.SEGMENT, shared.get(3)));
    cluster.history.of(cluster.partitionOf("scans")).compaction.isOnNoDisk(4);
    operator.recover(survivor);

    others.forEach(SimNode::start);
    operator.awaitWhole();

    shared.remove(4);
    assertThat(cluster.readAll("scans")).isEqualTo(shared);
    assertThat(operator.returnedOf("scans")).containsExactly(keyed(4) + "lost");
  }

  @Test
  void aValueBesideAFlippedBitIsKept() {
    List<String> shared = keyedTexts(0, 20);
    loseTheOthersAfterTheyCompact(shared, List.of(keyed(4) + "lost"), false);
    survivor.rot(disk -> Operator.flipABit(disk, Kind.SEGMENT, shared.get(3)));

    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).as("the value beside the damage").contains(shared.get(4));
  }

  @Test
  @KnownBug(id = "J9", failsWith = "a value of that key")
  void aKeyWhoseDamagedValueWasPassedOverStillHasAValue() {
    damageTheOnlyCopyOfAValue();

    assertThat(cluster.readAll("scans"))
        .as("a value of that key")
        .anyMatch(text -> text.startsWith(keyed(3)));
  }

  /** Returns the other values. */
  private List<String> damageTheOnlyCopyOfAValue() {
    var shared = new ArrayList<>(keyedTexts(0, 20));
    loseTheOthersAfterTheyCompact(shared, List.of(keyed(3) + "lost"), false);
    String damaged = shared.remove(3);
    survivor.rot(disk -> Operator.damage(disk, Kind.SEGMENT, damaged));
    cluster.history.of(cluster.partitionOf("scans")).compaction.isOnNoDisk(3);
    operator.recover(survivor);

    others.forEach(SimNode::start);
    operator.awaitWhole();
    return shared;
  }

  @Test
  void aDamagedValueThatASavedMessageReplacedStopsNothing() {
    var shared = new ArrayList<>(keyedTexts(0, 20));
    shared.add(keyed(3) + "newer");
    loseTheOthersAfterTheyCompact(shared, keyedTexts(20, 21), false);
    survivor.rot(disk -> Operator.damage(disk, Kind.SEGMENT, shared.get(3)));
    operator.recover(survivor);

    others.forEach(SimNode::start);
    operator.awaitWhole();

    shared.remove(3);
    assertThat(cluster.readAll("scans")).isEqualTo(shared);
  }

  @Test
  void aPurgedTombstoneDoesNotStopTheRepairOfOlderData() {
    List<String> shared = recoverWithDamageBelowAPurgedTombstone();

    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).startsWith(shared.toArray(String[]::new)).hasSize(21);
  }

  /** The tombstone was at offset 21. */
  @Test
  void filesThatWereNotCompactedAsFarAsThatTombstoneRepairNothing() {
    List<String> shared = recoverWithDamageBelowAPurgedTombstone();
    others.forEach(SimNode::start);
    long version = survivor.metadata().lastRecoveryVersion();
    cluster.await(
        "the news", () -> others.stream().allMatch(node -> node.metadata().version() >= version));
    survivor.crash();
    cluster.runFor(seconds(5));
    for (SimNode node : others) {
      node.crash();
      node.rot(disk -> renameCleanedFiles(disk, 21));
      node.start();
    }
    survivor.start();

    assertThat(readForAWhile()).isSubsetOf(shared.subList(0, 3));
  }

  private static void renameCleanedFiles(SimDisk disk, long cleanedOffset) {
    List<String> names = disk.list().stream().filter(name -> name.contains("-cleaned-")).toList();
    assertThat(names).isNotEmpty();
    for (String name : names) {
      assertThatNoException()
          .isThrownBy(
              () -> disk.rename(name, name.replaceAll("cleaned-\\d+", "cleaned-" + cleanedOffset)));
    }
  }

  private List<String> recoverWithDamageBelowAPurgedTombstone() {
    List<String> shared = keyedTexts(0, 20);
    start(Simulation.ofNodes(3), compacted().with(List.of(set(DELETE_RETENTION_MS, 1_000))));
    save(shared);
    save(List.of(keyed("gone") + "value", keyed("gone"), keyed("last") + "value"));
    cluster.runFor(seconds(60));
    assertThat(cluster.readAll("scans")).as("with the tombstone purged").hasSize(21);
    survivor.crash();
    save(keyedTexts(20, 40));
    cluster.runFor(seconds(30));
    loseTheOthers();
    survivor.rot(disk -> Operator.damage(disk, Kind.SEGMENT, shared.get(3)));
    operator.recover(survivor);
    return shared;
  }

  private static List<String> withTheFourthInBlocksOfItsOwn() {
    var texts = new ArrayList<>(keyedTexts(0, 20));
    texts.set(3, texts.get(3) + " ".repeat(2_100));
    return texts;
  }

  private void loseTheOthersAfterTheyCompact(
      List<String> shared, List<String> lost, boolean survivorHasCompacted) {
    start(
        Simulation.ofNodes(3),
        survivorHasCompacted
            ? compacted()
            : compacted().with(List.of(set(MIN_COMPACTION_LAG_MS, 20_000))));
    save(shared);
    cluster.runFor(seconds(5));
    assertThat(baseOffsetOn(survivor) > 0).isEqualTo(survivorHasCompacted);
    survivor.crash();
    save(lost);
    cluster.runFor(seconds(30));
    assertThat(others).allMatch(node -> baseOffsetOn(node) == shared.size() + lost.size());
    loseTheOthers();
  }

  /** It has only an offset, with no leader epoch. */
  @Test
  @KnownBug(id = "W13", failsWith = "the reader's messages.*unsaved")
  void aReaderThatWasAheadMissesNoMessageThatOnlyTheSurvivorHad() {
    recoverFromALeaderThatWasCutOff();

    var read = new ArrayList<>(List.of(SHARED.getFirst(), AHEAD.getFirst()));
    read.addAll(operator.readByOffset("scans").tailMap(2L).values());

    assertThat(read).as("the reader's messages").containsAll(cluster.readAll("scans"));
  }

  /** So no answer to a bare offset of 2 is right in both cases: see W13's page in the journal. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thePlanNamesTheSameDoubtWhetherOrNotReadersHadTheSurvivorsLastMessage(boolean hadIt) {
    save(SHARED.subList(0, 1));
    survivor = cluster.leaderOf("scans");
    others = cluster.followersOf("scans");
    var followersLog = requireNonNull(others.getFirst().log(cluster.partitionOf("scans")));
    long lastIndex = followersLog.lastIndex();
    cluster.publish(survivor, "scans", "doubtful");
    cluster.await("its arrival", () -> !hadIt || followersLog.lastIndex() > lastIndex);
    survivor.host().isolate();
    cluster.runFor(seconds(3));
    save(AHEAD.subList(0, hadIt ? 0 : 1));
    assertThat(cluster.readAll("scans")).hasSize(2).endsWith(hadIt ? "doubtful" : AHEAD.getFirst());
    others.forEach(SimNode::cutPower);
    survivor.host().rejoin();

    var planned = Operator.partOf(operator.plan(survivor), "scans");

    assertThat(List.of(planned.savedOffset(), planned.endOffset())).containsExactly(1L, 2L);
  }

  @Test
  void aReaderWithALostEpochIsSentBackToTheMessagesThatOnlyTheSurvivorHad() {
    int lostEpoch = recoverFromALeaderThatWasCutOff();
    operator.save("scans", "new");
    assertThat(operator.readByOffset("scans")).containsEntry(1L, "unsaved");

    assertThat(endOfEpoch(lostEpoch)).isEqualTo(1);
    assertThat(endOfEpoch(lostEpoch - 1)).as("the survivor's epoch").isEqualTo(2);

    survivor.crash();
    cluster.runFor(seconds(3));
    assertThat(endOfEpoch(lostEpoch)).as("under the next leader").isEqualTo(1);
  }

  /** It would be out of range there, and by default would go on from the end. */
  @Test
  void aReaderWithALostEpochIsNotSentToBeforeTheStartOfTheLog() {
    int lostEpoch = recoverFromALeaderThatWasCutOff();
    operator.save("scans", "new");
    cluster.trimBefore(cluster.partitionOf("scans"), 2);
    cluster.runFor(seconds(1));

    assertThat(endOfEpoch(lostEpoch)).isEqualTo(2);
  }

  @Test
  void aReaderThatStayedAwayThroughTwoRecoveriesIsSentBackToWhatOnlyTheSurvivorHad() {
    int lostEpoch = recoverFromALeaderThatWasCutOff();
    operator.save("scans", "new");
    recoverAgain();
    assertThat(operator.readByOffset("scans")).containsEntry(1L, "unsaved");

    assertThat(endOfEpoch(lostEpoch)).as("where the reader goes on").isEqualTo(1);
  }

  @Test
  void aReaderWithALostEpochIsSentBackThoughTheSurvivorKnewOfNoSavedMessage() {
    int lostEpoch = recoverFromALeaderThatWasCutOffAfter(List.of());
    operator.save("scans", "new");
    assertThat(operator.readByOffset("scans")).containsEntry(0L, "unsaved");

    assertThat(endOfEpoch(lostEpoch)).as("where the reader goes on").isEqualTo(0);
  }

  @Test
  void aReaderThatHadReadEverythingGoesOnOnceTheJumpIsDeleted() {
    recoverFromALeaderThatWasCutOff();
    operator.save("scans", "new");
    long firstNew = operator.readByOffset("scans").lastKey();
    cluster.trimBefore(cluster.partitionOf("scans"), firstNew);
    cluster.runFor(seconds(1));

    assertThat(readOnFrom(2)).containsExactly("new");
    assertThat(readOnFrom(15)).as("a reader that was ahead").containsExactly("new");
    assertThat(read(1))
        .as("one that has missed a message")
        .isInstanceOf(ReadResult.OutOfRange.class);
  }

  @Test
  void aReaderThatStayedAwayThroughTwoDeletedJumpsGoesOnUnlessAMessageLayBetweenThem() {
    recoverFromALeaderThatWasCutOff();
    recoverAgain();
    operator.save("scans", "between");
    long between = operator.readByOffset("scans").lastKey();
    recoverAgain();
    operator.save("scans", "new");

    cluster.trimBefore(cluster.partitionOf("scans"), between);
    cluster.runFor(seconds(1));
    assertThat(readOnFrom(2)).containsExactly("between", "new");

    cluster.trimBefore(cluster.partitionOf("scans"), leadership().endOffset() - 1);
    cluster.runFor(seconds(1));
    assertThat(read(2)).isInstanceOf(ReadResult.OutOfRange.class);
    assertThat(readOnFrom(between + 1)).containsExactly("new");
  }

  /** The leader loses a message that only the survivor has, and gives its offset to another. */
  @Test
  void aLeaderThatHasLostMessagesDoesNotKeepItsEpoch() {
    save(SHARED.subList(0, 1));
    SimNode leader = cluster.leaderOf("scans");
    survivor = cluster.followersOf("scans").getFirst();
    SimNode third = cluster.followersOf("scans").getLast();
    others = List.of(leader, third);
    cluster.runFor(seconds(1));
    third.host().isolate();
    leader.disk().freeze();
    cluster.publish(leader, "scans", "unsaved");
    cluster.runFor(millis(20));
    survivor.host().isolate();
    leader.crash();
    leader.disk().thaw();
    leader.start();
    cluster.runFor(seconds(1));
    third.host().rejoin();
    save(AHEAD.subList(0, 1));
    assertThat(cluster.leaderOf("scans")).isEqualTo(leader);
    int readersEpoch = leadership().epoch();
    others.forEach(SimNode::cutPower);
    survivor.host().rejoin();
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
    assertThat(operator.readByOffset("scans")).containsEntry(1L, "unsaved");

    assertThat(endOfEpoch(readersEpoch)).as("where the reader goes on").isEqualTo(1);
  }

  private void recoverAgain() {
    cluster.runFor(seconds(2));
    others.forEach(SimNode::cutPower);
    cluster.runFor(seconds(3));
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
  }

  private List<String> readOnFrom(long offset) {
    var texts = new ArrayList<String>();
    for (long next = offset; next < leadership().endOffset(); ) {
      ReadResult result = read(next);
      assertThat(result).as("a read at %d", next).isInstanceOf(ReadResult.Batches.class);
      for (ByteBuffer batch : ((ReadResult.Batches) result).batches()) {
        texts.addAll(SimBatches.texts(batch));
        next = Payload.endOffsetOfBatch(batch);
      }
    }
    return texts;
  }

  private ReadResult read(long offset) {
    var results = new ArrayList<ReadResult>();
    cluster
        .leaderOf("scans")
        .loop()
        .execute(() -> leadership().read(offset, 1 << 20, results::add));
    cluster.await("an answer", () -> !results.isEmpty());
    return results.getFirst();
  }

  private long endOfEpoch(int epoch) {
    var ends = new ArrayList<PartitionReader.@Nullable EpochEnd>();
    cluster
        .leaderOf("scans")
        .loop()
        .execute(() -> leadership().reader().endOfEpoch(epoch, ends::add));
    cluster.await("an answer", () -> !ends.isEmpty());
    return requireNonNull(ends.getFirst()).endOffset();
  }

  private LeaderHandle leadership() {
    return requireNonNull(cluster.leaderOf("scans").leadership(cluster.partitionOf("scans")));
  }

  /** Its unsaved message has the offset of a saved one that is lost. Returns that one's epoch. */
  private int recoverFromALeaderThatWasCutOff() {
    return recoverFromALeaderThatWasCutOffAfter(SHARED.subList(0, 1));
  }

  private int recoverFromALeaderThatWasCutOffAfter(List<String> shared) {
    save(shared);
    survivor = cluster.leaderOf("scans");
    others = cluster.followersOf("scans");
    survivor.host().isolate();
    cluster.publish(survivor, "scans", "unsaved");
    cluster.runFor(seconds(3));
    save(AHEAD.subList(0, 1));
    int lostEpoch = leadership().epoch();
    others.forEach(SimNode::cutPower);
    survivor.host().rejoin();
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
    return lostEpoch;
  }

  /** Groups trim once they have copied their records, and the copies may be given up too. */
  @Test
  void aTrimThatWasGivenUpTakesNothingAway() {
    save(SHARED);
    survivor.crash();
    save(AHEAD);
    cluster.trimBefore(cluster.partitionOf("scans"), 50);
    cluster.runFor(millis(200));
    loseTheOthers();
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
    survivor.crash();

    assertThat(cluster.readAll("scans")).isEqualTo(SHARED);
    others.forEach(node -> assertThat(setAsideOn(node)).containsAll(AHEAD));
  }

  @Test
  void aTrimThatTheSurvivorSharesLetsAReplicaBeCut() {
    save(SHARED);
    cluster.trimBefore(cluster.partitionOf("scans"), 50);
    cluster.runFor(seconds(2));
    survivor.crash();
    save(AHEAD);
    loseTheOthers();
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();

    others.forEach(node -> assertThat(setAsideOn(node)).isEqualTo(AHEAD));
  }

  @Test
  void aStreamWhoseNameTheRecoveredControllerHasGivenAwayIsKeptUnderAnother() {
    survivor.host().isolate();
    cluster.runFor(seconds(3));
    cluster.submit(others.getFirst(), new Command.CreateTopics(List.of(NewTopic.named("lost"))));
    operator.save("lost", "parcel 1");
    cluster.runFor(seconds(2));
    others.forEach(SimNode::cutPower);
    survivor.host().rejoin();
    operator.recover(survivor);
    cluster.submit(
        survivor,
        new Command.CreateTopics(List.of(new NewTopic("lost", 1, 1, TopicSettings.DEFAULT))));

    others.forEach(SimNode::start);
    operator.awaitWhole();
    assertThat(cluster.readAll("lost.displaced")).containsExactly("parcel 1");

    operator.save("scans", "deleted on purpose");
    var id = requireNonNull(cluster.metadata().topic("scans")).id();
    cluster.submit(new Command.DeleteTopics(List.of(id)));
    cluster.runFor(seconds(2));
    others.forEach(node -> assertThat(setAsideOn(node)).isEmpty());
  }

  @Test
  void aReplicaThatHasCompactedBeyondTheRecoveryIsSetAsideWhole() {
    start(Simulation.ofNodes(3), compacted());
    save(keyedTexts(0, 20));
    survivor.crash();
    save(keyedTexts(20, 40));
    awaitCompactionOnTheOthers();
    loseTheOthers();
    operator.recover(survivor);

    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(cluster.readAll("scans")).isEqualTo(keyedTexts(0, 20));
    others.forEach(node -> assertThat(setAsideOn(node)).isEqualTo(keyedTexts(0, 40)));
  }

  @Test
  void oldSegmentsGoOnceTheCompactedDataHasBeenCopied() {
    List<String> old = rebuildTheSurvivorFromASnapshot();
    survivor.restart();
    operator.awaitWhole();
    cluster.runFor(seconds(2));

    assertThat(segmentsOn(survivor)).isNotEmpty().doesNotContainAnyElementsOf(old);
  }

  @Test
  void oldSegmentsAreSetAsideIfTheCompactedDataCanNeverBeCopied() {
    rebuildTheSurvivorFromASnapshot();
    others.forEach(SimNode::wipe);
    cluster.runFor(seconds(2));
    survivor.restart();
    others.forEach(SimNode::start);
    cluster.runFor(seconds(5));

    operator.recover(survivor);
    operator.awaitWhole();

    assertThat(setAsideOn(survivor)).containsAll(keyedTexts(0, 20));
  }

  /** A shard that wakes late still has publishes to take before it hears of the recovery. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 900"})
  void anOldMajorityThatWakesAcknowledgesOnlyWhatTheSurvivorSaves(
      boolean survivorIsFarAway, long shardLateMillis) {
    if (shardLateMillis > 0) {
      start(Simulation.setup(3).shards(8).start(), TopicSettings.DEFAULT);
    }
    save(SHARED.subList(0, 1));
    SimNode leader = cluster.leaderOf("scans");
    survivor = cluster.followersOf("scans").getFirst();
    others = cluster.nodes().stream().filter(node -> !node.equals(survivor)).toList();
    survivor.host().isolate();
    save(AHEAD.subList(0, 1));
    others.forEach(SimNode::pause);
    survivor.host().rejoin();
    long pausedAtNanos = cluster.nanos();
    cluster.runFor(millis(400));
    operator.recover(survivor);
    assertThat(cluster.nanos() - pausedAtNanos)
        .isGreaterThan(2 * RecoveryFence.LONGEST_UNNOTICED_PAUSE_NANOS);
    cluster.runFor(seconds(1));

    survivor.host().setLagNanos(survivorIsFarAway ? millis(60) : 0);
    Publish retry = cluster.publish(leader, "scans", new Sequence(PRODUCER, 0, 1), "a retry");
    Publish next = cluster.publish(leader, "scans", new Sequence(PRODUCER, 0, 2), "the next");
    SimLoop loop = leader.loop();
    loop.stall(loop.loops().shardOf(cluster.partitionOf("scans")), millis(shardLateMillis));
    others.forEach(SimNode::resume);
    operator.awaitWhole();

    // The old leader may pass them on to the survivor, whose answers are true.
    List<String> stream = cluster.readAll("scans");
    for (Publish publish : List.of(retry, next)) {
      if (publish.outcome() instanceof Outcome.Duplicate(long offset, boolean ofItself)) {
        assertThat(ofItself).isTrue();
        assertThat(offset).as("an offset of the new history").isGreaterThan(2);
      } else if (publish.outcome() instanceof Outcome.Saved saved) {
        assertThat(saved.offset()).as("an offset of the new history").isGreaterThan(2);
      }
    }
    assertThat(!retry.isSaved() || stream.contains("a retry")).isTrue();
    assertThat(!next.isSaved() || stream.contains("the next")).isTrue();
  }

  @Test
  void aMajorityThatWakesGoesOnIfTheThirdNodeIsGone() {
    save(SHARED.subList(0, 1));
    survivor.cutPower();
    cluster.runFor(seconds(2));
    others.forEach(SimNode::pause);
    cluster.runFor(seconds(5));
    others.forEach(SimNode::resume);

    assertThat(send("parcel 2").waitNanos()).isLessThan(millis(1_100));
    assertThat(cluster.readAll("scans")).hasSize(2);
  }

  private void start(Simulation empty, TopicSettings settings) {
    cluster = empty.withTopics(List.of(new NewTopic("scans", 1, 3, settings)));
    operator = new Operator(cluster);
    survivor = cluster.replicasOf("scans").getFirst();
    others = cluster.replicasOf("scans").subList(1, 3);
  }

  private void loseTheOthersWhileTheyAreAhead() {
    save(SHARED);
    survivor.crash();
    save(AHEAD);
    loseTheOthers();
  }

  private void loseTheOthers() {
    others.forEach(SimNode::cutPower);
    survivor.start();
    cluster.runFor(seconds(2));
  }

  private void recoverAndLetTheOthersLead() {
    operator.recover(survivor);
    others.forEach(SimNode::start);
    operator.awaitWhole();
    survivor.crash();
  }

  private long resumeOffset() {
    Placement placement = cluster.metadata().placement(cluster.partitionOf("scans"));
    return requireNonNull(placement).recovery().resumeOffset();
  }

  private void loseTheSurvivorAsTheOthersReturn() {
    others.forEach(SimNode::start);
    long version = survivor.metadata().lastRecoveryVersion();
    cluster.await(
        "the news", () -> others.stream().allMatch(node -> node.metadata().version() >= version));
    survivor.wipe();
    survivor.start();
    cluster.runFor(seconds(5));
  }

  /** Returns the segments that it had before. Its copy of the compacted data has only begun. */
  private List<String> rebuildTheSurvivorFromASnapshot() {
    start(Simulation.ofNodes(3), compacted());
    save(keyedTexts(0, 20));
    survivor.crash();
    List<String> old = segmentsOn(survivor);
    save(keyedTexts(20, 40));
    awaitCompactionOnTheOthers();
    survivor.start();
    cluster.await("a snapshot", () -> baseOffsetOn(survivor) == 40);
    return old;
  }

  private void awaitCompactionOnTheOthers() {
    cluster.await("compaction", () -> others.stream().allMatch(node -> baseOffsetOn(node) == 40));
    cluster.runFor(seconds(1));
  }

  private static void deleteUnassigned(SimNode node) {
    Metadata metadata = node.metadata();
    Map<Long, Long> generations =
        metadata.placements().stream()
            .collect(
                toMap(
                    Placement::partitionId,
                    each -> requireNonNull(each.slotOf(node.id())).generation()));
    node.core()
        .replicaManager()
        .deleteUnassigned(
            metadata.version(),
            generations,
            id -> requireNonNull(metadata.placement(id)).recovery(),
            _ -> {});
  }

  private void damage(SimNode node) {
    node.rot(disk -> segmentsOn(node).forEach(file -> disk.spoilByte(file, 50)));
  }

  private List<String> segmentsOn(SimNode node) {
    String prefix = "stream" + cluster.partitionOf("scans") + "-";
    return node.disk().files(Kind.SEGMENT).stream()
        .filter(file -> file.startsWith(prefix))
        .toList();
  }

  private void save(List<String> texts) {
    texts.forEach(text -> assertThat(send(text).isSaved()).isTrue());
    cluster.runFor(seconds(2));
  }

  private Publish send(String text) {
    return send(new Sequence(PRODUCER, 0, sequence++), text);
  }

  private Publish send(Sequence numbered, String text) {
    Publish publish = cluster.publish(cluster.leaderOf("scans"), "scans", numbered, text);
    cluster.await("an answer", publish::isAnswered);
    return publish;
  }

  private long baseOffsetOn(SimNode node) {
    return requireNonNull(node.log(cluster.partitionOf("scans"))).base().offset();
  }

  private static TopicSettings compacted() {
    return TopicSettings.DEFAULT.with(
        List.of(
            set(CLEANUP_POLICY, "compact"),
            set(SEGMENT_MS, 100),
            set(MIN_CLEANABLE_DIRTY_RATIO, 0)));
  }

  private static List<String> texts(String name, int count) {
    return IntStream.range(0, count).mapToObj(i -> name + i + " ".repeat(500)).toList();
  }

  private static List<String> keyedTexts(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> keyed(i) + " ".repeat(200)).toList();
  }
}
