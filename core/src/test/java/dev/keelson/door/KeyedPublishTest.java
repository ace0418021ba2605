package dev.keelson.door;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.door.KeyedStream.Client;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Outcome.Duplicate;
import dev.keelson.partition.Outcome.OutOfSequence;
import dev.keelson.partition.Outcome.Reused;
import dev.keelson.partition.Outcome.Saved;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.ForgottenBelow;
import dev.keelson.partition.state.ProducerCommand;
import dev.keelson.raft.Entry;
import dev.keelson.record.Home;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.Refusal;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that has one counter, and whose keys choose the partitions. */
class KeyedPublishTest {
  private static final String[] SCANS =
      IntStream.range(0, 40).mapToObj(i -> "parcel-" + i % 20 + "=" + i).toArray(String[]::new);
  private static final List<SettingEdit> EAGER_COMPACTION =
      List.of(
          SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact"),
          SettingEdit.set(TopicSetting.SEGMENT_MS, 100),
          SettingEdit.set(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO, 0));

  private final String[] sentBeforeRestore = SCANS.clone();
  private KeyedStream stream = new KeyedStream(1, 3, 6, true);

  @Test
  void aKeyGoesWhereKafkasJavaProducerPutsIt() {
    stream.connect(1).publish(0, "parcel-7=left");

    assertThat(stream.read(5)).containsExactly("parcel-7=left");
  }

  @Test
  void numbersRunAcrossKeysOnOneConnectionOrMany() {
    Client steady = stream.connect(1);
    for (int i = 0; i < SCANS.length; i++) {
      Client client = i % 5 < 3 ? steady : stream.connect(1 + i % 3);
      assertThat(client.publish(i, SCANS[i])).isInstanceOf(Saved.class);
    }

    assertEachIsADuplicate();
  }

  @Test
  void aSkippedNumberIsRefusedWithTheStreamsNext() {
    stream.connect(1).publish(0, SCANS);

    assertThat(stream.connect(2).publish(41, "parcel-7=early")).isEqualTo(new OutOfSequence(40));
    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
  }

  @Test
  void aReusedNumberIsRefusedWithTheStreamsNextAndNothingOfItsBatchIsStored() {
    Client client = stream.connect(1);
    client.publish(0, SCANS);

    assertThat(client.publish(7, "parcel-7=other")).isEqualTo(new Reused(7, 40));
    assertThat(client.publish(8, "parcel-7=7")).isEqualTo(new Reused(8, 40));
    assertThat(client.publish(39, "parcel-19=other", "a=1", "b=2", "c=3"))
        .isEqualTo(new Reused(39, 40));
    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"parcel-7=left parcel-7=arrived", "parcel-7=left parcel-8=left parcel-7=arrived"})
  void aRetryIsADuplicateThoughItsOriginalHasExpired(String scans) {
    String[] batch = scans.split(" ", -1);
    stream.connect(1).publish(0, batch);
    stream.cluster.trimBefore(stream.topic().partitionId(5), 2);
    stream.cluster.runFor(seconds(60));

    assertThat(stream.connect(2).publish(0, batch)).isInstanceOf(Duplicate.class);
    batch[0] = "parcel-7=other";
    assertThat(stream.connect(2).publish(0, batch)).isEqualTo(new Outcome.Used(batch.length));
  }

  @Test
  void aRetryOfAnExpiredBatchIsADuplicateThoughEveryNodeHasRestarted() {
    stream.connect(1).publish(0, "parcel-7=left");
    stream.cluster.trimBefore(stream.topic().partitionId(5), 1);
    stream.cluster.runFor(seconds(60));
    stream.cluster.nodes().forEach(SimNode::restart);
    stream.cluster.awaitReady().runFor(seconds(5));

    assertThat(stream.connect(2).publish(0, "parcel-7=left")).isInstanceOf(Duplicate.class);
    assertThat(stream.connect(2).publish(0, "parcel-7=other")).isEqualTo(new Outcome.Used(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void aRetryOfAnExpiredBatchIsADuplicateAmongTheLastEightAndIsRefusedBeyond(int laterBatches) {
    String[] batch = {"parcel-7=left", "parcel-7=arrived"};
    int next = 2 + laterBatches;
    stream.connect(1).publish(0, batch);
    IntStream.range(2, next).forEach(i -> stream.connect(1).publish(i, "parcel-7=" + i));
    stream.cluster.trimBefore(stream.topic().partitionId(5), 2);
    stream.cluster.runFor(seconds(60));

    assertThat(stream.connect(2).publish(0, batch))
        .as("the answer to a true retry")
        .isEqualTo(laterBatches < 8 ? new Duplicate(0) : new Outcome.Used(next));
    assertThat(stream.connect(2).publish(next, "parcel-7=next")).isEqualTo(new Saved(next));
  }

  @Test
  void aReusedNumberIsRefusedWhateverItsKeyByANodeThatSeesALaterOne() {
    IntStream.range(0, 3).forEach(i -> stream.connect(1).publish(i, "parcel-7=" + i));

    assertThat(stream.connect(1).publish(0, "parcel-8=other")).isEqualTo(new Reused(0, 3));
    assertThat(stream.connect(2).publish(1, "parcel-8=other")).isEqualTo(new Reused(1, 3));
    assertThat(stream.readAll()).hasSize(3);
  }

  @Test
  void aDeviceWithOneKeyDoesNotWaitForAnotherKeysPartition() {
    var apart =
        new Command.NewTopic("scans", 2, 1, TopicSettings.DEFAULT, List.of(List.of(1), List.of(3)));
    stream = new KeyedStream(Simulation.ofNodes(3).withTopics(List.of(apart)));
    String scan =
        Stream.of(SCANS)
            .filter(each -> Home.of(KeyedStream.keyOf(each).getBytes(UTF_8), 2).partition() == 0)
            .findFirst()
            .orElseThrow();
    stream.cluster.node(3).crash();
    stream.cluster.runFor(seconds(5));
    long startNanos = stream.cluster.nanos();

    assertThat(stream.connect(1).publish(0, scan)).isInstanceOf(Saved.class);
    assertThat(stream.connect(2).publish(1, scan)).isInstanceOf(Saved.class);

    assertThat(stream.cluster.nanos() - startNanos).isLessThan(millis(100));
  }

  @Test
  void aNumberThatIsReusedWithAKeyOfAnotherPartitionIsRefused() {
    stream.connect(1).publish(0, "parcel-7=monday");

    assertThat(stream.connect(2).publish(0, "parcel-8=tuesday"))
        .as("the answer to another message")
        .isInstanceOf(Reused.class);
  }

  @Test
  @KnownBug(id = "J14", failsWith = "the answer to another message")
  void aReusedNumberIsRefusedThoughItFollowsOnInItsOwnPartition() {
    stream.connect(1).publish(0, "parcel-8=monday");
    stream.connect(1).publish(1, "parcel-7=monday");

    assertThat(stream.connect(2).publish(1, "parcel-8=tuesday"))
        .as("the answer to another message")
        .isInstanceOf(Reused.class);
  }

  @Test
  void aBatchThatIsSavedInPartKeepsItsOrderIfThePartitionsAreMultiplied() {
    savePartOfTheScans();
    stream.growTo(12);
    stream.connect(2).publish(0, SCANS);

    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
    for (int partition = 0; partition < 12; partition++) {
      assertThat(stream.read(partition).stream().map(List.of(SCANS)::indexOf)).isSorted();
    }
  }

  @Test
  void aStreamWithABatchThatIsSavedInPartGrowsOnlyToAMultiple() {
    savePartOfTheScans();

    assertThat(stream.checkGrowthTo(7).orElseThrow().message()).contains("12, 18");
    assertThat(stream.checkGrowthTo(12)).isEmpty();
  }

  @Test
  void aStreamOfSingleMessagesGrowsToAnyNumber() {
    IntStream.range(0, 40).forEach(i -> stream.connect(1).publish(i, SCANS[i]));

    assertThat(stream.checkGrowthTo(7)).isEmpty();
  }

  @Test
  void aStreamWithNoDevicesGrowsThoughItsPartitionsAreDown() {
    stream.cluster.producer("scans").send("from Kafka");
    stream.cluster.runFor(seconds(1));
    stream.cluster.node(1).crash();
    stream.cluster.node(3).crash();

    assertThat(stream.checkGrowthTo(7)).isEmpty();
  }

  @Test
  void messagesWithNoNumbersGoOnWhileLostPartitionsMayYetReturn() {
    loseAnAddedPartitionInARecoveryOfTheController(3, false);
    var answers = new ArrayList<>();

    for (int attempt = 1; attempt <= 2; attempt++) {
      stream.connect(3).send(Numbering.NONE, List.of(SCANS[0]), answers::add);
      stream.cluster.runFor(seconds(1));
    }

    assertThat(answers.getFirst()).isEqualTo(new Outcome.Refused(Outcome.Reason.FENCED));
    assertThat(answers.getLast()).isInstanceOf(Saved.class);
  }

  @Test
  @KnownBug(id = "J22", failsWith = "a partition's numbers")
  void aFirstBatchThatIsSavedInPartJustAsPartitionsAreAddedKeepsItsOrder() {
    assertThat(stream.checkGrowthTo(7)).isEmpty();
    savePartOfTheScans();
    stream.growTo(7);
    stream.connect(2).publish(0, SCANS);

    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
    for (int partition = 0; partition < 7; partition++) {
      assertThat(stream.read(partition).stream().map(List.of(SCANS)::indexOf).toList())
          .as("a partition's numbers")
          .isSorted();
    }
  }

  @ParameterizedTest(name = "partition {0} is lost")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aBatchThatWasFinishedAfterAGrowthIsStoredOnceThoughItIsSentAgainAfterARestore(int lost) {
    startWithABucket(6);
    stream.cluster.runFor(seconds(2));
    Set<String> early = Set.copyOf(stream.cluster.bucket().objects.keySet());
    savePartOfTheScans();
    stream.cluster.node(1).start();
    stream.cluster.awaitReady();
    stream.growTo(7);
    assertThat(stream.connect(2).publish(0, SCANS)).isInstanceOf(Saved.class);
    stream.cluster.runFor(seconds(10));
    restoreWithOnly(early, lost);

    IntStream.range(0, 40).forEach(i -> stream.connect(2).publish(i, SCANS[i]));

    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
  }

  @Test
  void aLostMessageOfAMovedKeyGoesBackToItsOldPartition() {
    assertOrderOfAMovedKeyAfterARestore(() -> {});
  }

  @Test
  void aLostMessageThatIsSentAgainPrecedesTheLaterOnesOfItsMovedKey() {
    assertOrderOfAMovedKeyAfterARestore(() -> stream.growTo(12));
  }

  /**
   * The device goes back, but its 2 is delayed until 4 is stored. Only a newer home is then open.
   */
  @Test
  @KnownBug(id = "RO1", failsWith = "the order of the key's messages")
  void aLostMessageThatIsSentAgainPrecedesALaterOneInItsOwnPartition() {
    startWithABucket(3);
    String key =
        IntStream.range(0, 100)
            .mapToObj(i -> "crate-" + i)
            .filter(each -> Home.of(each.getBytes(UTF_8), 6).partition() == 0)
            .findFirst()
            .orElseThrow();
    String other = keyIn(1, 0);
    String[] scans = {key + "=0", other + "=1", key + "=2", other + "=3", key + "=4"};
    stream.connect(1).publish(0, scans[0], scans[1]);
    stream.cluster.runFor(seconds(2));
    Set<String> early = Set.copyOf(stream.cluster.bucket().objects.keySet());
    stream.connect(1).publish(2, scans[2], scans[3]);
    stream.cluster.runFor(seconds(10));
    restoreWithOnly(early, 0);
    assertThat(stream.connect(1).publish(4, scans[4])).isEqualTo(new OutOfSequence(2));
    assertThat(stream.connect(1).publish(1, scans[1])).isInstanceOf(Duplicate.class);
    assertThat(stream.connect(1).publish(4, scans[4])).isInstanceOf(Saved.class);
    assertThat(stream.read(0)).containsExactly(scans[0], scans[4]);
    stream.growTo(6);

    assertThat(stream.connect(2).publish(2, scans[2])).isInstanceOf(Saved.class);

    assertThat(stream.readAll())
        .containsExactlyInAnyOrder(scans)
        .as("the order of the key's messages")
        .containsSubsequence(scans[0], scans[2], scans[4]);
  }

  /** The key's old partition loses the second message, and its new one keeps the third. */
  private void assertOrderOfAMovedKeyAfterARestore(Runnable beforeTheResend) {
    startWithABucket(3);
    String key =
        IntStream.range(0, 100)
            .mapToObj(i -> "crate-" + i)
            .filter(each -> Home.of(each.getBytes(UTF_8), 6).partition() == 3)
            .findFirst()
            .orElseThrow();
    String[] scans = {key + "=0", key + "=1", key + "=2"};
    stream.connect(1).publish(0, scans[0]);
    stream.cluster.runFor(seconds(2));
    Set<String> early = Set.copyOf(stream.cluster.bucket().objects.keySet());
    stream.connect(1).publish(1, scans[1]);
    stream.growTo(6);
    stream.connect(1).publish(2, scans[2]);
    stream.cluster.runFor(seconds(10));
    restoreWithOnly(early, 0);
    assertThat(stream.readAll()).containsExactly(scans[0], scans[2]);
    beforeTheResend.run();

    IntStream.range(0, 3).forEach(i -> stream.connect(2).publish(i, scans[i]));

    assertThat(stream.readAll()).containsExactlyInAnyOrder(scans);
    assertThat(stream.readAll()).as("the key's messages").containsExactly(scans);
  }

  @Test
  void lostMessagesOfAGrownStreamAreTakenAgainThoughTheOtherPartitionsHaveExpiredTheirs() {
    startWithABucket(6);
    stream.growTo(7);
    stream.cluster.runFor(seconds(10));
    Set<String> early = Set.copyOf(stream.cluster.bucket().objects.keySet());
    IntStream.range(0, 40).forEach(i -> stream.connect(2).publish(i, SCANS[i]));
    List<String> lost = stream.read(6);
    stream.cluster.runFor(seconds(10));
    restoreWithOnly(early, 6);
    for (int partition = 0; partition < 6; partition++) {
      stream.cluster.trimBefore(
          stream.topic().partitionId(partition), stream.read(partition).size());
    }

    lost.forEach(scan -> stream.connect(2).publish(List.of(SCANS).indexOf(scan), scan));

    assertThat(stream.read(6)).isNotEmpty().isEqualTo(lost);
  }

  @Test
  void aRetryIsToldTheOffsetOfItsOriginalWithinABatch() {
    stream.connect(1).publish(0, SCANS);

    assertThat(stream.connect(2).publish(27, SCANS[27]))
        .isEqualTo(new Duplicate(stream.read(5).indexOf(SCANS[27])));
  }

  @Test
  void aRetryAfterPartitionsWereAddedTwiceIsStoredOnce() {
    Client client = stream.connect(1);
    client.publish(0, List.of(SCANS).subList(0, 15).toArray(String[]::new));
    stream.growTo(7);
    client.publish(0, List.of(SCANS).subList(0, 30).toArray(String[]::new));
    stream.growTo(11);

    assertThat(client.publish(0, SCANS)).isInstanceOf(Saved.class);
    assertEachIsADuplicate();
  }

  @Test
  void aDeviceGoesOnCountingWhenItsKeysAreFirstSpread() {
    stream = new KeyedStream(1, 3, 1, true);
    Client client = stream.connect(1);
    client.publish(0, SCANS);
    assertThat(stream.read(0)).containsExactly(SCANS);

    stream.growTo(6);
    stream.cluster.runFor(seconds(3));

    assertEachIsADuplicate();
    assertThat(client.publish(40, "parcel-7=new")).isEqualTo(new Saved(0));
    assertThat(stream.read(5)).containsExactly("parcel-7=new");
  }

  @Test
  void anAttemptThatReachesItsOldPartitionAfterItsRetryIsRefusedEvenAfterRestarts() {
    stream.connect(1).publish(0, "parcel-7=left");
    stream.cluster.runFor(seconds(120));
    stream.cluster.nodes().forEach(SimNode::restart);
    stream.cluster.awaitReady();

    long key = Numbering.keyOf("user", "truck");
    var late =
        RecordBatches.buildIdempotent(
            key & Long.MAX_VALUE, 0, new SimpleRecord("parcel-7=left".getBytes(UTF_8)));
    long first = stream.topic().partitionId(0);
    var answers = new ArrayList<Outcome>();
    stream
        .cluster
        .leaderOf(first)
        .<Outcome>request(
            (core, reply) ->
                core.partitions().publish(first, key, new BatchSender(0, false, 1, 0), late, reply),
            new Outcome.Unknown(),
            answers::add);
    stream.cluster.runFor(seconds(1));

    assertThat(answers).containsExactly(new Outcome.Refused(Outcome.Reason.FENCED));
  }

  @Test
  void aBatchThatIsSavedInPartIsNeverSaidToBeSavedUpToItsHighestNumber() {
    savePartOfTheScans();

    assertThat(stream.connect(2).publish(40, "parcel-7=next")).isInstanceOf(Refusal.class);
    for (int i = 0; i < SCANS.length; i += 2) {
      assertThat(stream.connect(2).publish(i, SCANS[i], SCANS[i + 1]))
          .isInstanceOfAny(Saved.class, Duplicate.class);
    }
    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
  }

  private void savePartOfTheScans() {
    SimNode entrance = stream.cluster.node(1);
    stream.connect(1).send(Numbering.of("user", "truck", 0), List.of(SCANS), _ -> {});
    long id =
        stream.topic().partitionIds().stream()
            .filter(each -> stream.cluster.leaderOf(each).id() != 1)
            .findFirst()
            .orElseThrow();
    var log = requireNonNull(stream.cluster.leaderOf(id).log(id));
    stream.cluster.await("a part to be appended", () -> log.endOffset() > 0);
    entrance.crash();
    stream.cluster.runFor(millis(1_500));
    assertThat(stream.readAll()).hasSizeBetween(1, 39);
  }

  private void startWithABucket(int partitions) {
    var scans = new Command.NewTopic("scans", partitions, 3, TopicSettings.DEFAULT);
    stream =
        new KeyedStream(
            Simulation.setup(3)
                .archive(bucket -> bucket.graceNanos = seconds(60))
                .start()
                .withTopics(List.of(scans)));
  }

  /** Of the 40 scans, the partition loses those from number 20 on. */
  private void restoreWithOnePartitionBehind(int partition) {
    restoreWithOnePartitionBehind(partition, () -> {});
  }

  private void restoreWithOnePartitionBehind(int partition, Runnable beforeTheScans) {
    startWithABucket(3);
    beforeTheScans.run();
    Client client = stream.connect(1);
    IntStream.range(0, 20).forEach(i -> client.publish(i, sentBeforeRestore[i]));
    stream.cluster.runFor(seconds(2));
    Set<String> early = Set.copyOf(stream.cluster.bucket().objects.keySet());
    IntStream.range(20, 40).forEach(i -> client.publish(i, sentBeforeRestore[i]));
    stream.cluster.runFor(seconds(2));
    restoreWithOnly(early, partition);
  }

  /** Restores the cluster from a bucket in which the partition has only its early objects. */
  private void restoreWithOnly(Set<String> early, int partition) {
    String behind = "/" + stream.topic().partitionId(partition) + "/";
    stream
        .cluster
        .bucket()
        .objects
        .keySet()
        .removeIf(key -> key.contains(behind) && !early.contains(key));
    stream = new KeyedStream(Simulation.setup(3).startInPlaceOf(stream.cluster));
    stream.cluster.restore();
    stream.cluster.runFor(seconds(2));
  }

  @Test
  void aDeviceWhoseLastMessageWasRestoredIsToldOfEarlierOnesThatWereNot() {
    int homeOfLast = Home.of("parcel-19".getBytes(UTF_8), 3).partition();
    restoreWithOnePartitionBehind((homeOfLast + 1) % 3);
    assertThat(stream.readAll()).contains(SCANS[39]).hasSizeLessThan(40);

    assertThat(stream.connect(2).publish(40, "parcel-7=next"))
        .as("the answer to the next number")
        .isInstanceOf(OutOfSequence.class);
  }

  @Test
  void aDevicesFirstMessagesAreTakenAgainThoughTheyWereLostWithTheOnlyPartitionOfTheirTime() {
    startWithABucket(1);
    stream.cluster.runFor(seconds(10));
    Set<String> early = Set.copyOf(stream.cluster.bucket().objects.keySet());
    List<String> texts = IntStream.range(0, 6).mapToObj(i -> keyIn(1, 0) + "=" + i).toList();
    IntStream.range(0, 4).forEach(i -> stream.connect(1).publish(i, texts.get(i)));
    stream.growTo(3);
    stream.connect(1).publish(4, texts.get(4));
    stream.cluster.runFor(seconds(10));
    restoreWithOnly(early, 0);
    Client device = stream.connect(2);
    assertThat(device.publish(5, texts.get(5))).isEqualTo(new OutOfSequence(0));

    IntStream.range(0, 6).forEach(i -> device.publish(i, texts.get(i)));

    assertThat(stream.readAll()).isEqualTo(texts);
  }

  /** The device has one key or two, and so no message in most partitions. */
  @ParameterizedTest(name = "{0} keys, and the last is {1}")
  @CsvSource({"1, 39", "2, 38", "2, 39"})
  void aDeviceIsSentBackOnlyToItsFirstLostMessage(int keys, int last) {
    startWithABucket(3);
    IntFunction<String> text = i -> keyIn(1 + i % keys, 0) + "=" + i;
    IntStream.range(0, 25).forEach(i -> stream.connect(1).publish(i, text.apply(i)));
    stream.cluster.runFor(seconds(10));
    Set<String> early = Set.copyOf(stream.cluster.bucket().objects.keySet());
    IntStream.rangeClosed(25, last).forEach(i -> stream.connect(1).publish(i, text.apply(i)));
    stream.cluster.runFor(seconds(10));
    restoreWithOnly(early, 1);
    int firstLost = keys == 1 ? 25 : 26;

    assertThat(stream.connect(2).publish(last + 1, text.apply(last + 1)))
        .isEqualTo(new OutOfSequence(firstLost));
    IntStream.rangeClosed(firstLost, last + 1)
        .forEach(i -> stream.connect(1 + i % 3).publish(i, text.apply(i)));
    assertThat(stream.readAll())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(0, last + 1).mapToObj(text).toList());
  }

  @Test
  void aResendOfAnExpiredMessageDoesNotSendItsDevicePastLostOnes() {
    int homeOfFirst = Home.of("parcel-0".getBytes(UTF_8), 3).partition();
    restoreWithOnePartitionBehind((homeOfFirst + 1) % 3);
    List<String> kept = stream.readAll();
    int firstLost =
        IntStream.range(0, 40).filter(i -> !kept.contains(SCANS[i])).findFirst().orElseThrow();
    stream.cluster.trimBefore(stream.topic().partitionId(homeOfFirst), 1);

    var used = (Outcome.Used) stream.connect(2).publish(0, SCANS[0]);

    assertThat(used.next()).as("where the device is to go on").isLessThanOrEqualTo(firstLost);
  }

  @Test
  void aResentBatchThatBeginsWithALostMessageGetsPastAnExpiredOne() {
    int homeOfLast = Home.of("parcel-19".getBytes(UTF_8), 3).partition();
    restoreWithOnePartitionBehind((homeOfLast + 1) % 3);
    var lost = new ArrayList<>(List.of(SCANS));
    lost.removeAll(stream.readAll());
    stream.cluster.trimBefore(
        stream.topic().partitionId(homeOfLast), stream.read(homeOfLast).size());
    int first = List.of(SCANS).indexOf(lost.getFirst());
    String[] batch = List.of(SCANS).subList(first, 40).toArray(String[]::new);

    assertThat(stream.connect(2).publish(first, batch)).isEqualTo(new Outcome.Unknown());
    assertThat(stream.connect(2).publish(first, batch)).isEqualTo(new Outcome.Used(40));
    assertThat(stream.read((homeOfLast + 1) % 3)).containsAll(lost).doesNotHaveDuplicates();
  }

  @Test
  void aDeviceIsToldOfLostMessagesThoughOthersHadLeftMemory() {
    int homeOfLast = Home.of("parcel-19".getBytes(UTF_8), 3).partition();
    restoreWithOnePartitionBehind((homeOfLast + 1) % 3, this::dropADeviceFromMemory);

    assertThat(stream.connect(2).publish(40, "parcel-7=next"))
        .as("the answer to the next number")
        .isInstanceOf(OutOfSequence.class);
  }

  @ParameterizedTest(name = "partition {0} is behind")
  @ValueSource(ints = {-1, 0, 1, 2})
  void aDeviceThatIsToldToResendForLackOfExactCountsGetsOnThroughAnyNodes(int behind) {
    restoreWithOnePartitionBehind(behind, this::dropADeviceFromMemory);
    String[] all = Stream.concat(Stream.of(SCANS), Stream.of("parcel-7=40")).toArray(String[]::new);

    for (int next = 40, requests = 0; next < all.length; requests++) {
      Object answer = stream.connect(1 + requests % 3).publish(next, all[next]);
      next = answer instanceof OutOfSequence(int expected) ? expected : next + 1;
      assertThat(answer).isInstanceOfAny(Saved.class, Duplicate.class, OutOfSequence.class);
      assertThat(requests).isLessThan(200);
    }

    var read = new ArrayList<>(stream.readAll());
    Stream.of(SCANS).forEach(read::remove); // The van's.
    assertThat(read).containsExactlyInAnyOrder(all);
  }

  @Test
  void aDeviceWithOneKeyOrANewOneIsNotToldToResendThoughOthersHadLeftMemory() {
    Arrays.setAll(sentBeforeRestore, i -> "parcel-0=" + i);
    restoreWithOnePartitionBehind(-1, this::dropADeviceFromMemory);

    assertThat(stream.connect(2).publish(40, "parcel-7=next")).isInstanceOf(Saved.class);
    var answers = new ArrayList<>();
    for (int i = 0; i < SCANS.length; i++) {
      stream
          .connect(1 + i % 3)
          .send(Numbering.of("user", "bike", i), List.of(SCANS[i]), answers::add);
      stream.cluster.runFor(millis(200));
    }
    assertThat(answers).hasSize(SCANS.length).allMatch(Saved.class::isInstance);
  }

  @Test
  void aDeviceThatResendsOnlySomeLostMessagesToACompactedStreamIsSentFurtherBack() {
    var placed = List.of(List.of(1, 2, 3), List.of(4, 5, 3), List.of(1, 2, 3));
    var settings = TopicSettings.DEFAULT.with(EAGER_COMPACTION);
    var scans = new Command.NewTopic("scans", 3, 3, settings, placed);
    Simulation cluster = Simulation.ofNodes(5).withTopics(List.of(scans));
    stream = new KeyedStream(cluster);
    String kept = keyIn(0, 0) + "=";
    List<String> texts =
        List.of(kept + 0, keyIn(1, 0) + "=1", keyIn(1, 1) + "=2", kept + 3, kept + 4, kept + 5);
    cluster.runFor(seconds(2));
    cluster.node(3).crash();
    cluster.runFor(seconds(2));
    IntStream.range(0, 6).forEach(i -> stream.connect(1).publish(i, texts.get(i)));
    List.of(4, 5).forEach(id -> cluster.node(id).crash());
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.runFor(seconds(15));
    assertThat(stream.readAll()).containsExactly(kept + 5);

    assertThat(stream.connect(2).publish(2, texts.get(2))).isEqualTo(new OutOfSequence(0));
    assertThat(stream.connect(2).publish(1, texts.get(1))).isInstanceOf(Saved.class);
    assertThat(stream.connect(2).publish(2, texts.get(2))).isInstanceOf(Saved.class);
  }

  @Test
  void aForgottenRetryWaitsWhileThePartitionWithItsLaterMessagesIsDown() {
    var apart = List.of(List.of(1), List.of(2), List.of(3));
    var scans = new Command.NewTopic("scans", 3, 1, TopicSettings.DEFAULT, apart);
    stream = new KeyedStream(Simulation.ofNodes(3).withTopics(List.of(scans)));
    stream.connect(1).publish(0, keyIn(0, 0) + "=a", keyIn(2, 0) + "=b");
    stream.cluster.trimBefore(stream.topic().partitionId(0), 1);
    dropADeviceFromMemory();
    stream.cluster.node(3).crash();
    stream.cluster.runFor(seconds(3));

    assertThat(stream.connect(2).publish(0, keyIn(0, 0) + "=a")).isInstanceOf(Refusal.class);

    stream.cluster.node(3).start();
    stream.cluster.runFor(seconds(10));
    assertThat(stream.connect(2).publish(0, keyIn(0, 0) + "=a")).isEqualTo(new Outcome.Used(2));
  }

  @ParameterizedTest(name = "its next key is of partition {0}")
  @ValueSource(ints = {0, 1, 2})
  void aDeviceGetsOnThoughThePartitionWithTheEndOfItsLastBatchHasForgottenIt(int partition) {
    var scans = new Command.NewTopic("scans", 3, 3, TopicSettings.DEFAULT);
    stream = new KeyedStream(Simulation.ofNodes(3).withTopics(List.of(scans)));
    stream.connect(1).publish(0, keyIn(1, 0) + "=kept", keyIn(0, 0) + "=expired");
    stream.cluster.trimBefore(stream.topic().partitionId(0), 1);
    dropAllFromMemoryIn(0);
    String text = keyIn(partition, 0) + "=next";

    assertThat(stream.connect(2).publish(2, text)).isEqualTo(new OutOfSequence(0));
    Object answer = stream.connect(3).publish(0, text);
    if (answer instanceof Reused reused) {
      answer = stream.connect(2).publish(reused.next(), text);
    }

    assertThat(answer).isInstanceOf(Saved.class);
  }

  @Test
  void aForgottenDeviceThatIsSentBackAfterALossFindsItsNextNumberInAFewRequests() {
    String[] texts =
        IntStream.range(0, 40).mapToObj(i -> keyIn(2, 0) + "=" + i).toArray(String[]::new);
    var scans = new Command.NewTopic("scans", 3, 3, TopicSettings.DEFAULT);
    stream = new KeyedStream(Simulation.ofNodes(3).withTopics(List.of(scans)));
    stream.connect(1).publish(0, keyIn(0, 0) + "=expired");
    stream.connect(1).publish(1, texts);
    stream.cluster.trimBefore(stream.topic().partitionId(0), 1);
    dropAllFromMemoryIn(0);
    recoverFromNodeThree();

    assertThat(requestsForANewMessageFrom(41)).as("the requests").isLessThan(10);
  }

  @Test
  void aForgottenDeviceThatIsSentBackAfterALossSkipsTheNumbersThatHaveExpiredEverywhere() {
    var scans = new Command.NewTopic("scans", 3, 3, TopicSettings.DEFAULT);
    stream = new KeyedStream(Simulation.ofNodes(3).withTopics(List.of(scans)));
    IntStream.range(0, 60).forEach(i -> stream.connect(1).publish(i, keyIn(i % 3, 0) + "=" + i));
    stream.cluster.trimBefore(stream.topic().partitionId(0), 20);
    stream.cluster.trimBefore(stream.topic().partitionId(1), 19);
    stream.cluster.trimBefore(stream.topic().partitionId(2), 19);
    dropAllFromMemoryIn(0);
    recoverFromNodeThree();

    assertThat(requestsForANewMessageFrom(60)).as("the requests").isLessThan(10);
  }

  /** The device has kept none of its saved messages, and follows each answer. */
  private int requestsForANewMessageFrom(int number) {
    int requests = 1;
    for (int next = number; requests < 200; requests++) {
      Object answer = stream.connect(2).publish(next, keyIn(0, 0) + "=new");
      if (answer instanceof OutOfSequence(int expected)) {
        next = expected;
      } else if (answer instanceof Outcome.Used(int unused)) {
        next = unused;
      } else if (answer instanceof Reused reused) {
        next = reused.next();
      } else {
        assertThat(answer).isInstanceOf(Saved.class);
        break;
      }
    }
    return requests;
  }

  @Test
  @KnownBug(id = "VS1", failsWith = "the answer to the retry")
  void aLastMessageThatOnlyItsPartitionHasForgottenIsNotStoredAgain() {
    startWithProducersKeptForTwoMinutes();
    forgetOnlyTheSecondOfTwoMessages();

    assertThat(stream.connect(2).publish(1, keyIn(0, 0) + "=expired"))
        .as("the answer to the retry")
        .isNotInstanceOf(Saved.class);
  }

  private void forgetOnlyTheSecondOfTwoMessages() {
    stream.connect(1).publish(0, keyIn(1, 0) + "=kept");
    var second = (Saved) stream.connect(1).publish(1, keyIn(0, 0) + "=expired");
    stream.cluster.trimBefore(stream.topic().partitionId(0), second.offset() + 1);
    stream.cluster.runFor(seconds(130));
    dropAllFromMemoryIn(0);
  }

  /** A device may take a retry that gets {@code sequence-used} for saved, and drop it. */
  @Test
  void anIdleDevicesNewMessageIsStoredByAPartitionThatHasForgottenOthers() {
    startWithProducersKeptForTwoMinutes();
    stream.connect(1).send(Numbering.of("user", "van", 0), List.of(keyIn(0, 0) + "=old"), _ -> {});
    stream.cluster.runFor(seconds(70));
    stream.connect(1).publish(0, keyIn(1, 0) + "=evening");
    stream.cluster.runFor(seconds(70));
    stream.cluster.trimBefore(stream.topic().partitionId(0), 1);
    dropAllFromMemoryIn(0);

    assertThat(stream.connect(2).publish(1, keyIn(0, 0) + "=morning")).isEqualTo(new Saved(1));
  }

  @Test
  void aDeviceThatIsNewOrHasWrittenLatelyIsNotRefusedByAPartitionThatHasForgottenOthers() {
    startWithProducersKeptForTwoMinutes();
    stream.connect(1).send(Numbering.of("user", "van", 0), List.of(SCANS), _ -> {});
    stream.cluster.runFor(seconds(130));
    for (int partition = 0; partition < 3; partition++) {
      stream.cluster.trimBefore(
          stream.topic().partitionId(partition), stream.read(partition).size());
      dropAllFromMemoryIn(partition);
    }

    for (int i = 0; i < 3; i++) {
      assertThat(stream.connect(1 + i).publish(i, keyIn(i, 0) + "=new")).isInstanceOf(Saved.class);
      stream.cluster.runFor(seconds(50));
    }
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("keyed.seeds", 2));
  }

  /** It retries only what has not expired, since the rest can be stored again (VS1). */
  @ParameterizedTest
  @MethodSource("seeds")
  void aDeviceThatPartitionsKeepForgettingAlwaysGetsOn(int seed) {
    var random = new SplittableRandom(seed);
    startWithProducersKeptForTwoMinutes();
    var stored = new ArrayList<String>();
    int next = 0;
    for (int round = 0; round < 12; round++) {
      String prefix = "=" + round + "/";
      String[] texts =
          IntStream.range(0, 1 + random.nextInt(3))
              .mapToObj(i -> keyIn(random.nextInt(3), 0) + prefix + i)
              .toArray(String[]::new);
      int first = saveFrom(next, texts, random);
      next = first + texts.length;
      stream.cluster.runFor(seconds(130));
      for (int partition = 0; partition < 3; partition++) {
        if (random.nextInt(3) == 0) {
          stored.addAll(stream.read(partition));
          long id = stream.topic().partitionId(partition);
          stream.cluster.trimBefore(
              id, requireNonNull(stream.cluster.leaderOf(id).log(id)).endOffset());
          dropIdleIn(partition);
        }
      }
      if (first > 0 && random.nextBoolean() && Arrays.stream(texts).noneMatch(stored::contains)) {
        stream.connect(1 + random.nextInt(3)).publish(first, texts);
      }
    }

    stored.addAll(stream.readAll());
    assertThat(stored).doesNotHaveDuplicates();
  }

  /** Follows the answers to new messages, and returns the number under which the first is saved. */
  private int saveFrom(int number, String[] texts, SplittableRandom random) {
    int next = number;
    for (int requests = 0; requests < 6; requests++) {
      switch (stream.connect(1 + random.nextInt(3)).publish(next, texts)) {
        case Saved _ -> {
          return next;
        }
        case OutOfSequence(int expected) -> next = expected;
        case Outcome.Used(int unused) -> next = unused;
        case Reused reused -> next = reused.next();
        case Object other -> throw new AssertionError("the device was told " + other);
      }
    }
    throw new AssertionError("the device does not get on from " + number);
  }

  private void startWithProducersKeptForTwoMinutes() {
    var scans = new Command.NewTopic("scans", 3, 3, TopicSettings.DEFAULT);
    stream =
        new KeyedStream(
            Simulation.setup(3)
                .keepProducersNanos(seconds(120))
                .start()
                .withTopics(List.of(scans)));
  }

  @Test
  void aRetainedMessageIsNotStoredAgainThoughCompactionHasRemovedALaterOne() {
    compactAwayTheSecondOfAPartitionAndDropItsDevice();

    assertThat(stream.connect(2).publish(1, keyIn(1, 0) + "=kept")).isInstanceOf(Duplicate.class);
    assertThat(stream.read(1)).doesNotHaveDuplicates();
  }

  @Test
  void aMessageThatWasCompactedAwayIsNotStoredAgainOnceItsDeviceHasLeftMemory() {
    compactAwayTheSecondOfAPartitionAndDropItsDevice();

    Object answer = stream.connect(2).publish(2, keyIn(1, 1) + "=old");

    assertThat(stream.read(1)).doesNotContain(keyIn(1, 1) + "=old");
    assertThat(answer).isEqualTo(new Outcome.Used(4));
  }

  @Test
  void aRetryIsNotCalledReusedThoughOneOfItsPartitionsHasForgottenItsDevice() {
    compactAwayTheSecondOfAPartitionAndDropItsDevice();
    stream.cluster.trimBefore(stream.topic().partitionId(1), 2);
    stream.cluster.runFor(seconds(2));

    assertThat(stream.connect(2).publish(2, keyIn(1, 1) + "=old", keyIn(2, 1) + "=b"))
        .isEqualTo(new Outcome.Used(4));
  }

  @Test
  void aForgottenRetryIsNotStoredAgainWhileAnUnrelatedPartitionIsDown() {
    var apart = List.of(List.of(1), List.of(2), List.of(3));
    var scans = new Command.NewTopic("scans", 3, 1, TopicSettings.DEFAULT, apart);
    stream = new KeyedStream(Simulation.ofNodes(3).withTopics(List.of(scans)));
    String[] batch = {keyIn(0, 0) + "=a", keyIn(1, 0) + "=b"};
    stream.connect(1).publish(0, batch);
    stream.cluster.trimBefore(stream.topic().partitionId(0), 1);
    dropADeviceFromMemory();
    stream.cluster.node(3).crash();
    stream.cluster.runFor(seconds(3));
    var first = requireNonNull(stream.cluster.node(1).leadership(stream.topic().partitionId(0)));
    long endBefore = first.endOffset();

    stream.connect(2).publish(0, batch);

    assertThat(first.endOffset()).isEqualTo(endBefore);
  }

  @Test
  void aResendInOrderIsNotStoredAgainWhereItsDeviceIsWhollyForgotten() {
    compactAwayTheSecondOfAPartitionAndDropItsDevice();
    stream.cluster.trimBefore(stream.topic().partitionId(1), 2);
    stream.cluster.runFor(seconds(2));
    Client device = stream.connect(2);

    assertThat(device.publish(0, keyIn(2, 0) + "=a")).isInstanceOf(Duplicate.class);
    assertThat(device.publish(1, keyIn(1, 0) + "=kept")).isEqualTo(new Outcome.Used(4));
  }

  @Test
  void aMessageThatWasCompactedAwayIsNotStoredAgainInAStreamThatWasRecovered() {
    compactAwayTheSecondOfAPartitionAndDropItsDevice();
    recoverFromNodeThree();

    stream.connect(2).publish(2, keyIn(1, 1) + "=old");

    assertThat(stream.read(1))
        .as("the partition after the retry")
        .doesNotContain(keyIn(1, 1) + "=old");
    assertThat(stream.connect(2).publish(2, keyIn(1, 1) + "=old")).isEqualTo(new Outcome.Used(3));
    // A partition that has forgotten the device cannot show that the recovery took nothing.
    assertThat(stream.connect(2).publish(4, keyIn(1, 1) + "=next")).isEqualTo(new OutOfSequence(0));
    assertThat(stream.connect(2).publish(0, keyIn(2, 0) + "=a")).isInstanceOf(Duplicate.class);
    assertThat(stream.connect(2).publish(4, keyIn(1, 1) + "=next")).isInstanceOf(Saved.class);
  }

  @Test
  @KnownBug(id = "K9", failsWith = "the next number.*OutOfSequence")
  void aDeviceThatHasLostNothingInARecoveryIsToldOfNoGap() {
    compactAwayTheSecondOfAPartitionAndDropItsDevice();
    recoverFromNodeThree();

    assertThat(stream.connect(2).publish(4, keyIn(1, 1) + "=next"))
        .as("the next number")
        .isInstanceOf(Saved.class);
  }

  @Test
  void aDeviceThatAnOldCompactedStreamCannotJudgeHasItsRetriesRecognizedUntilItBeginsAgain() {
    compactAtLevelFiveAndDropTheDevice(1, "kept=0", "replaced=1");
    assertThat(stream.connect(2).publish(0, "kept=0")).isInstanceOf(Duplicate.class);
    assertThat(stream.connect(2).publish(2, "next=2")).isEqualTo(new OutOfSequence(0));

    stream.cluster.nodes().forEach(SimNode::restart);
    stream.cluster.awaitReady().runFor(seconds(5));

    assertThat(stream.connect(3).publish(0, "next=2")).isEqualTo(new Saved(3));
    assertThat(stream.connect(1).publish(0, "next=2")).isEqualTo(new Duplicate(3));
    assertThat(stream.connect(1).publish(1, "last=3")).isEqualTo(new Saved(4));
  }

  @Test
  void aKeyedRetryIsNotStoredAgainThoughItsOriginalWasCompactedAwayAtLevelFive() {
    compactAtLevelFiveAndDropTheDevice(
        3, keyIn(0, 0) + "=kept", keyIn(0, 1) + "=old", keyIn(2, 0) + "=later");

    assertThat(stream.connect(2).publish(1, keyIn(0, 1) + "=old")).isEqualTo(new Outcome.Used(3));
  }

  /** Another device replaces the second message, which is in partition 0. */
  private void compactAtLevelFiveAndDropTheDevice(int partitions, String... texts) {
    var settings = TopicSettings.DEFAULT.with(EAGER_COMPACTION);
    var scans = new Command.NewTopic("scans", partitions, 3, settings);
    Simulation cluster = Simulation.ofNodes(3).withTopics(List.of(scans));
    stream = new KeyedStream(cluster);
    Stories.unlinkProducerKeys(cluster, "scans");
    cluster.runFor(seconds(1));
    long partitionId = stream.topic().partitionId(0);
    cluster.nodes().forEach(node -> requireNonNull(node.log(partitionId)).compactAsAtLevelFive());
    IntStream.range(0, texts.length).forEach(i -> stream.connect(1).publish(i, texts[i]));
    String newer = KeyedStream.keyOf(texts[1]) + "=new";
    stream.connect(1).send(Numbering.of("user", "van", 0), List.of(newer), _ -> {});
    cluster.runFor(seconds(15));
    assertThat(stream.read(0)).containsExactly(texts[0], newer);
    dropAllFromMemoryIn(0);
  }

  private void compactAwayTheSecondOfAPartitionAndDropItsDevice() {
    var scans = new Command.NewTopic("scans", 3, 3, TopicSettings.DEFAULT.with(EAGER_COMPACTION));
    Simulation cluster = Simulation.ofNodes(3).withTopics(List.of(scans));
    stream = new KeyedStream(cluster);
    List<String> texts =
        List.of(
            keyIn(2, 0) + "=a", keyIn(1, 0) + "=kept", keyIn(1, 1) + "=old", keyIn(2, 1) + "=b");
    IntStream.range(0, 4).forEach(i -> stream.connect(1).publish(i, texts.get(i)));
    stream.connect(1).send(Numbering.of("user", "van", 0), List.of(keyIn(1, 1) + "=new"), _ -> {});
    cluster.runFor(seconds(15));
    assertThat(stream.read(1)).hasSize(2);

    dropAllFromMemoryIn(1);
  }

  private void recoverFromNodeThree() {
    Simulation cluster = stream.cluster;
    List.of(cluster.node(1), cluster.node(2)).forEach(SimNode::wipe);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recover(cluster.node(3));
    operator.awaitWhole();
  }

  private void dropAllFromMemoryIn(int partition) {
    assertThat(dropIdleIn(partition)).isZero();
  }

  /** Returns how many stay. A producer that has skipped numbers at the log's end does. */
  private int dropIdleIn(int partition) {
    Simulation cluster = stream.cluster;
    long partitionId = stream.topic().partitionId(partition);
    SimNode leader = requireNonNull(cluster.currentLeaderOf(partitionId));
    var replica =
        requireNonNull(((ReplicaHost) leader.core().replicaManager()).replica(partitionId));
    var drop = new ProducerCommand.ForgetIdle(ForgottenBelow.both(replica.log().endOffset()));
    leader
        .loop()
        .loops()
        .shardOf(partitionId)
        .execute(() -> replica.raft().propose(Entry.Kind.COMMAND, 0, 0, drop.encode()));
    cluster.runFor(seconds(2));
    return replica.state().producers().count();
  }

  private static String keyIn(int partition, int which) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "crate-" + i)
        .filter(key -> Home.of(key.getBytes(UTF_8), 3).partition() == partition)
        .toList()
        .get(which);
  }

  private void dropADeviceFromMemory() {
    stream.connect(1).send(Numbering.of("user", "van", 0), List.of(SCANS), _ -> {});
    stream.cluster.runFor(seconds(1));
    for (long id : stream.topic().partitionIds()) {
      SimNode leader = stream.cluster.leaderOf(id);
      Replica replica = requireNonNull(((ReplicaHost) leader.core().replicaManager()).replica(id));
      var drop = new ProducerCommand.ForgetIdle(ForgottenBelow.both(replica.log().endOffset()));
      leader
          .loop()
          .loops()
          .shardOf(id)
          .execute(() -> replica.raft().propose(Entry.Kind.COMMAND, 0, 0, drop.encode()));
    }
    stream.cluster.runFor(seconds(1));
  }

  @Test
  void aDeviceThatResendsFromWithinItsLostNumbersIsSentFurtherBack() {
    restoreWithOnePartitionBehind((Home.of("parcel-19".getBytes(UTF_8), 3).partition() + 1) % 3);
    List<String> kept = stream.readAll();
    int[] lost = IntStream.range(0, 40).filter(i -> !kept.contains(SCANS[i])).toArray();

    assertThat(stream.connect(2).publish(lost[1], SCANS[lost[1]]))
        .isInstanceOf(OutOfSequence.class);
    assertThat(stream.connect(3).publish(lost[0], SCANS[lost[0]])).isInstanceOf(Saved.class);
  }

  @Test
  void aResendAfterALossIsSavedThoughItsNumbersHadNoGap() {
    IntStream.range(0, 20).forEach(i -> sentBeforeRestore[i] = "parcel-0=" + i);
    restoreWithOnePartitionBehind(Home.of("parcel-0".getBytes(UTF_8), 3).partition());

    assertThat(stream.connect(2).publish(15, Arrays.copyOfRange(sentBeforeRestore, 15, 24)))
        .isInstanceOf(Saved.class);
    assertThat(stream.readAll()).doesNotHaveDuplicates().contains(sentBeforeRestore[20]);
  }

  @Test
  void aDeviceIsToldOfALossThoughItHasWrittenSinceAnEarlierRecovery() {
    var apart =
        new Command.NewTopic(
            "scans", 2, 3, TopicSettings.DEFAULT, List.of(List.of(6, 7, 2), List.of(4, 5, 3)));
    Simulation cluster = Simulation.ofNodes(7).withTopics(List.of(apart));
    stream = new KeyedStream(cluster);
    cluster.runFor(seconds(2));
    List.of(6, 7).forEach(id -> cluster.node(id).crash());
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.nodes().forEach(SimNode::start);
    new Operator(cluster).awaitWhole();
    var back = new Command.Reassignment(stream.topic().partitionId(0), List.of(6, 7, 2));
    cluster.submit(new Command.Reassign(List.of(back)));
    cluster.runFor(seconds(10));
    cluster.node(3).crash();
    int next = 0;
    while (next < 20 || !stream.read(0).contains(SCANS[next - 1])) {
      stream.connect(1).publish(next, SCANS[next]);
      next++;
    }
    List.of(4, 5).forEach(id -> cluster.node(id).crash());
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.runFor(seconds(5));

    assertThat(stream.connect(2).publish(next, SCANS[next])).isInstanceOf(OutOfSequence.class);
  }

  @Test
  void aDeviceThatLostNothingInARestoreGoesOn() {
    restoreWithOnePartitionBehind(-1);

    assertThat(stream.connect(2).publish(40, "parcel-7=next")).isInstanceOf(Saved.class);
  }

  @Test
  void aDeviceThatNoLongerHasItsLostMessagesGetsOnByFollowingTheAnswers() {
    restoreWithOnePartitionBehind((Home.of("parcel-19".getBytes(UTF_8), 3).partition() + 1) % 3);
    Client client = stream.connect(2);

    var gap = (OutOfSequence) client.publish(40, "parcel-19=next");
    Object answer = client.publish(gap.expected(), "parcel-19=next");
    while (answer instanceof Outcome.Used(int next)) {
      answer = client.publish(next, "parcel-19=next");
    }

    assertThat(client.publish(((Reused) answer).next(), "parcel-19=next"))
        .isInstanceOf(Saved.class);
    assertThat(stream.read(Home.of("parcel-19".getBytes(UTF_8), 3).partition()))
        .endsWith("parcel-19=next");
  }

  @Test
  void afterARestoreADeviceMaySendItsLastMessagesAgainUnasked() {
    restoreWithOnePartitionBehind(1);

    IntStream.range(10, 40).forEach(i -> stream.connect(2).publish(i, SCANS[i]));

    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
  }

  @Test
  void afterARestoreAGapBeginsNoLaterThanTheFirstLostNumber() {
    restoreWithOnePartitionBehind(1);

    var gap = (OutOfSequence) stream.connect(2).publish(41, "parcel-7=early");

    assertThat(gap.expected()).isBetween(1, 20);
    for (int i = gap.expected(); i < SCANS.length; i++) {
      assertThat(stream.connect(2).publish(i, SCANS[i]))
          .isInstanceOfAny(Saved.class, Duplicate.class);
    }
    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
    stream.connect(2).publish(40, SCANS);
    assertThat(stream.connect(3).publish(81, "parcel-7=early")).isEqualTo(new OutOfSequence(80));
  }

  @Test
  void afterOnePartitionsRecoveryAGapBeginsNoLaterThanTheFirstNumberThatItLost() {
    var apart =
        new Command.NewTopic(
            "scans", 2, 3, TopicSettings.DEFAULT, List.of(List.of(1, 2, 3), List.of(4, 5, 3)));
    Simulation cluster = Simulation.ofNodes(5).withTopics(List.of(apart));
    stream = new KeyedStream(cluster);
    IntStream.range(0, 20).forEach(i -> stream.connect(1).publish(i, SCANS[i]));
    cluster.runFor(seconds(1));
    cluster.node(3).crash();
    IntStream.range(20, 40).forEach(i -> stream.connect(1).publish(i, SCANS[i]));
    cluster.node(4).crash();
    cluster.node(5).crash();
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.runFor(seconds(5));

    var gap = (OutOfSequence) stream.connect(2).publish(41, "parcel-7=early");

    List<String> kept = stream.readAll();
    assertThat(gap.expected())
        .isEqualTo(
            IntStream.range(0, 40).filter(i -> !kept.contains(SCANS[i])).min().orElseThrow());
  }

  @Test
  void replicaThatReturnsAfterARecoveryBelievesInNoLostNumber() {
    Simulation cluster = stream.cluster;
    stream.connect(1).publish(0, List.of(SCANS).subList(0, 10).toArray(String[]::new));
    cluster.runFor(seconds(2));
    cluster.node(3).crash();
    cluster.runFor(seconds(2));
    String[] lost = List.of(SCANS).subList(10, 40).toArray(String[]::new);
    stream.connect(1).publish(10, lost);
    cluster.runFor(seconds(3));
    List.of(1, 2).forEach(id -> cluster.node(id).host().isolate());
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(3));
    // Two nodes that met before either had heard of the recovery would go on with the old history.
    cluster.node(1).host().rejoin();
    cluster.runFor(seconds(3));
    cluster.network().heal();
    new Operator(cluster).awaitWhole();
    cluster.node(3).crash();
    cluster.runFor(seconds(3));

    assertThat(stream.connect(2).publish(10, lost)).isInstanceOf(Saved.class);
    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
  }

  /** The survivor's partitions hear of each further one, but its metadata does not. */
  private void loseAnAddedPartitionInARecoveryOfTheController(int total, boolean resumes) {
    var scans = new Command.NewTopic("scans", 2, 3, TopicSettings.DEFAULT);
    Simulation cluster = Simulation.setup(3).shards(4).start().withTopics(List.of(scans));
    stream = new KeyedStream(cluster);
    cluster.runFor(seconds(2));
    SimNode survivor = cluster.node(3);
    SimLoop loop = survivor.loop();
    loop.stall(loop, seconds(60));
    loop.stall(loop.loops().shardOf(Cluster.CONTROLLER_PARTITION), seconds(60));
    for (int count = 3; count <= total; count++) {
      cluster.submit(cluster.node(1), new Command.AddPartitions(stream.topic().id(), count));
      List<String> texts =
          count < total ? List.of(movedByTheSecondGrowth()) : List.of(SCANS).subList(0, 20);
      String device = count < total ? "van" : "truck";
      stream.connect(1).send(Numbering.of("user", device, 0), texts, _ -> {});
      cluster.runFor(millis(count < total ? 20 : 50));
    }
    cluster.nodes().forEach(SimNode::crash);
    cluster.node(1).wipe();
    cluster.node(2).wipe();
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(5));
    if (resumes) {
      new Operator(cluster).recover(survivor);
    } else {
      new Operator(cluster).recoverWithoutResuming(survivor, Recoveries.Scope.ALL);
    }
    cluster.runFor(seconds(10));
    assertThat(stream.topic().partitions()).isEqualTo(resumes ? total : 2);
  }

  @Test
  void numberedPublishesGoOnAfterARecoveryHasLostAddedPartitions() {
    loseAnAddedPartitionInARecoveryOfTheController(3, true);

    assertThat(stream.connect(3).publish(0, SCANS)).isInstanceOf(Saved.class);
    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
  }

  @Test
  void numberedPublishesWaitAndSayWhyWhileLostPartitionsMayYetReturn() {
    loseAnAddedPartitionInARecoveryOfTheController(3, false);

    assertThat(stream.connect(3).publish(0, SCANS[0]))
        .isInstanceOf(Refusal.class)
        .asString()
        .contains("--resume-cleanup");
  }

  @Test
  @KnownBug(id = "N72", failsWith = "--resume-cleanup")
  void numberedPublishesGoOnWhileLostPartitionsMayYetReturn() {
    loseAnAddedPartitionInARecoveryOfTheController(3, false);

    assertThat(stream.connect(3).publish(0, SCANS[0])).isInstanceOf(Outcome.class);
  }

  @ParameterizedTest(name = "cleanup resumes: {0}")
  @ValueSource(booleans = {true, false})
  void aRetryFromBetweenTwoLostGrowthsIsStoredOnce(boolean resumes) {
    loseAnAddedPartitionInARecoveryOfTheController(4, resumes);
    stream.growTo(4);

    stream
        .connect(3)
        .send(Numbering.of("user", "van", 0), List.of(movedByTheSecondGrowth()), _ -> {});
    stream.cluster.runFor(seconds(2));

    assertThat(stream.readAll()).as("each message once").doesNotHaveDuplicates();
  }

  private static String movedByTheSecondGrowth() {
    return IntStream.range(0, 1_000)
        .mapToObj(i -> "crate-" + i)
        .filter(key -> Home.of(key.getBytes(UTF_8), 3).partition() == 0)
        .filter(key -> Home.of(key.getBytes(UTF_8), 4).partition() == 3)
        .map(key -> key + "=moved")
        .findFirst()
        .orElseThrow();
  }

  @Test
  void numberedPublishesGoOnOnceLostPartitionsAreAddedAgain() {
    loseAnAddedPartitionInARecoveryOfTheController(3, false);

    stream.growTo(3);

    IntStream.range(0, 40).forEach(i -> stream.connect(3).publish(i, SCANS[i]));
    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
  }

  @Test
  void oneMessageThatIsTooLongKeepsItsWholeBatchOut() {
    Object answer = stream.connect(1).publish(0, "a=1", "b=2", "c=" + "x".repeat(2 << 20), "d=4");

    assertThat(answer).isInstanceOf(Refusal.class);
    assertThat(stream.readAll()).isEmpty();
  }

  private void assertEachIsADuplicate() {
    for (int i = 0; i < SCANS.length; i++) {
      assertThat(stream.connect(1 + i % 3).publish(i, SCANS[i])).isInstanceOf(Duplicate.class);
    }
    assertThat(stream.connect(1).publish(0, SCANS)).isInstanceOf(Duplicate.class);
    assertThat(stream.readAll()).containsExactlyInAnyOrder(SCANS);
  }
}
