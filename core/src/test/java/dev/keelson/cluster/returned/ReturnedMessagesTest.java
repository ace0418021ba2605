package dev.keelson.cluster.returned;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Cover;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.FirstPlace;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.record.RecordBatches;
import dev.keelson.schema.Encoder;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.clients.SimConsumer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A stream is on nodes 1, 4 and 5. The last two get ahead, and a recovery gives them up. */
@Tag("long")
class ReturnedMessagesTest {
  private static final TopicSettings COMPACTED =
      TopicSettings.DEFAULT.with(
          List.of(
              set(CLEANUP_POLICY, "compact"),
              set(SEGMENT_MS, 500),
              set(MIN_CLEANABLE_DIRTY_RATIO, 0)));

  private Simulation cluster = Simulation.ofNodes(5);
  private Operator operator = new Operator(cluster);
  private String stream = "scans";

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("returned.seeds", 4));
  }

  /** The operator's word is wrong, and nothing tells either side. */
  @Test
  void majorityThatIsOnlyCutOffLosesNothingThatItAcknowledgesAfterARecovery() {
    cluster.history.mayHaveRivals = true;
    create(TopicSettings.DEFAULT);
    saveEverywhere("before");
    cluster.cutOff(old());
    recover();
    operator.save(stream, "after");
    saveVia(4, "doomed 1");
    saveVia(5, "doomed 2");

    cluster.network().heal();
    operator.awaitWhole();
    operator.save(stream, "the end");

    assertThat(operator.returnedOf(stream)).containsExactly("doomed 1", "doomed 2");
    assertThat(cluster.readAll(stream)).containsExactly("before", "after", "the end");
    assertThat(cluster.replicasOf("scans.returned")).hasSize(3);
  }

  /** To the majority, a survivor that was recovered beyond a cut looks like a dead one. */
  @Test
  @KnownBug(id = "J3", failsWith = "the stream itself")
  void whatAGivenUpMajorityAcknowledgesIsInItsStream() {
    cluster.history.mayHaveRivals = true;
    create(TopicSettings.DEFAULT);
    saveEverywhere("before");
    cluster.cutOff(old());
    recover();
    operator.save(stream, "after");
    saveVia(4, "acknowledged");

    cluster.network().heal();
    bringBack();
    operator.save(stream, "the end");

    assertThat(cluster.readAll(stream)).as("the stream itself").contains("acknowledged");
  }

  @Test
  void messagesReturnThoughTheirNodesAreCutOffFromTheLeaderThatTakesThem() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveAtOnce(List.of("lost")));
    var settings = TopicSettings.forReturned(new TopicSettings.Origin(origin().id(), stream));
    cluster.withTopics(
        List.of(new NewTopic("scans.returned", 1, 1, settings, List.of(List.of(3)))));
    old().forEach(node -> node.cutFrom(cluster.node(3)));
    old().forEach(SimNode::start);
    cluster.runFor(seconds(60));

    assertThat(cluster.readAll("scans.returned")).containsExactly("lost");
  }

  @Test
  void onlyTheCommittedMessagesOfTransactionsAreReturned() {
    create(TopicSettings.DEFAULT);
    List<String> texts =
        List.of("committed", "aborted", "committed later", "aborted later", "open");
    giveUp(
        () -> {
          for (int serial = 0; serial < texts.size(); serial++) {
            saveInTransaction(
                serial, SimBatches.transactional(16, (short) 0, serial, 0, texts.get(serial)));
          }
          endTransaction(0, true);
          endTransaction(1, false);
          saveAtOnce(List.of("plain"));
        });
    endTransaction(2, true);
    endTransaction(3, false);
    bringBack();

    assertThat(operator.returnedOf(stream))
        .containsExactly("committed", "committed later", "plain");
  }

  @Test
  void committedMessagesThatTheSurvivorHadWithoutTheirMarkerAreReturnedOnceAborted() {
    create(TopicSettings.DEFAULT);
    saveInTransaction(0, SimBatches.transactional(16, (short) 0, 0, 0, "kept"));
    saveInTransaction(1, SimBatches.transactional(16, (short) 0, 1, 0, "committed in both"));
    cluster.runFor(seconds(2));
    giveUp(
        () -> {
          saveInTransaction(0, SimBatches.transactional(16, (short) 0, 2, 0, "lost"));
          endTransaction(0, true);
          endTransaction(1, true);
        });
    endTransaction(0, false);
    endTransaction(1, true);

    bringBack();

    assertThat(operator.returnedOf(stream)).containsExactly("kept", "lost");
  }

  /**
   * The file and the partition both have the batches, in more ranges than a ledger has room for.
   */
  @Test
  void oneDiskReturnsEachMessageOfALongTransactionOnce() {
    cluster = Simulation.setup(5).withoutSpares().start();
    operator = new Operator(cluster);
    create(TopicSettings.DEFAULT);
    List<String> texts = IntStream.range(0, 130).mapToObj(i -> "committed " + i).toList();
    for (int i = 0; i < texts.size(); i++) {
      saveInTransaction(0, SimBatches.transactional(16, (short) 0, i, 0, texts.get(i)));
      saveAtOnce(List.of("between " + i));
    }
    cluster.runFor(seconds(2));
    giveUp(() -> endTransaction(0, true));
    endTransaction(0, false);

    cluster.node(5).start();
    cluster.runFor(seconds(10));

    assertThat(operator.returnedOf(stream)).isEqualTo(texts);
  }

  /** Such a replica has not stored that the marker is committed. The stream's batch is gone. */
  @Test
  void markerAtTheVeryEndOfACrashedLogReturnsItsMessages() {
    cluster = Simulation.setup(5).withoutSpares().start();
    operator = new Operator(cluster);
    create(TopicSettings.DEFAULT);
    saveInTransaction(0, SimBatches.transactional(16, (short) 0, 0, 0, "committed"));
    cluster.runFor(seconds(2));
    giveUp(() -> endTransaction(0, true));
    endTransaction(0, false);
    cluster.trimBefore(origin().partitionId(0), 1);

    cluster.node(5).start();
    cluster.runFor(seconds(10));

    assertThat(operator.returnedOf(stream)).containsExactly("committed");
  }

  @Test
  void markerThatOnlyASpareHasReturnsTheMessagesThatWereAbortedSince() {
    create(TopicSettings.DEFAULT);
    saveInTransaction(0, SimBatches.transactional(16, (short) 0, 0, 0, "committed"));
    saveInTransaction(1, SimBatches.transactional(16, (short) 0, 1, 0, "aborted in both"));
    giveUpBesideASpare(
        List.of("never returns"),
        () -> {
          endTransaction(0, true);
          endTransaction(1, false);
        });
    endTransaction(0, false);
    endTransaction(1, false);

    assertThat(operator.returnedOf(stream)).containsExactly("committed");
  }

  @Test
  void returnedMessagesTellTheirFirstOrderThoughASpareBroughtTheNewerOnesFirst() {
    create(TopicSettings.DEFAULT);
    giveUpBesideASpare(List.of("first", "second"), () -> saveAtOnce(List.of("third", "fourth")));
    assertThat(operator.returnedOf(stream)).containsExactly("third", "fourth");
    bringBack();

    var byFirstOffset = new TreeMap<Long, String>();
    var reader =
        new SimConsumer(
                cluster,
                returned().partitionId(0),
                batch ->
                    byFirstOffset.put(
                        requireNonNull(FirstPlace.of(RecordBatches.view(batch))).offset(),
                        SimBatches.texts(batch).getFirst()))
            .start();
    cluster.await("the reader", reader::isAtEnd);

    assertThat(byFirstOffset.values()).containsExactly("first", "second", "third", "fourth");
  }

  /** The spare's log cannot be joined to the survivor's, since neither has {@code between}. */
  private void giveUpBesideASpare(List<String> between, Runnable getAhead) {
    cluster.runFor(seconds(10));
    cluster.node(1).crash();
    saveAtOnce(between);
    cluster.runFor(seconds(8));
    giveUp(getAhead);
  }

  /** Each recovery of the controller may take a partition's ledger back. */
  @Test
  @KnownBug(id = "J20", failsWith = "what is returned")
  void messagesReturnOnceThoughTheLedgerIsLost() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveVia(4, "lost"));
    List<SimNode> informed = List.of(cluster.node(1), cluster.node(2), cluster.node(4));
    cluster.node(3).crash();
    cluster.node(4).start();
    cluster.runFor(seconds(15));
    var all = new ArrayList<>(operator.returnedOf(stream));
    cluster.submit(new Command.DeleteTopics(List.of(returned().id())));
    informed.forEach(SimNode::wipe);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));
    operator.recover(cluster.node(3));
    bringBack();

    all.addAll(operator.returnedOf(stream));
    assertThat(all).as("what is returned").doesNotHaveDuplicates();
  }

  @Test
  void committedMessageReturnsThoughItsMarkerIsOnlyInAnotherNodesFile() {
    commitBesideASpare(() -> {});

    cluster.node(5).start();
    cluster.runFor(seconds(10));

    assertThat(operator.returnedOf(stream)).as("what is returned").containsExactly("committed");
    assertThat(cluster.readAll(stream)).isEmpty();
  }

  @Test
  void committedMessageReturnsThoughItsMarkerComesAfterIt() {
    var spare = new ArrayList<SimNode>();
    commitBesideASpare(
        () -> {
          spare.add(new Cover(cluster).spareOf(stream));
          spare.forEach(SimNode::crash);
        });

    cluster.node(5).start();
    cluster.runFor(seconds(10));
    spare.forEach(SimNode::start);
    cluster.runFor(seconds(10));

    assertThat(operator.returnedOf(stream)).as("what is returned").containsExactly("committed");
  }

  /** Node 5's file and the partition are just as they would be after an abort. */
  @Test
  @KnownBug(id = "J4", failsWith = "what is returned")
  void committedMessageReturnsThoughEveryMarkerIsLost() {
    var spare = new ArrayList<SimNode>();
    commitBesideASpare(
        () -> {
          spare.add(new Cover(cluster).spareOf(stream));
          spare.forEach(SimNode::crash);
        });

    cluster.node(5).start();
    cluster.runFor(seconds(20));

    assertThat(operator.returnedOf(stream)).as("what is returned").containsExactly("committed");
  }

  /** The open transaction's batches split the others into more ranges than a ledger has lines. */
  @Test
  void messagesBetweenThoseOfAnOpenTransactionReturnOnceFromTwoDisks() {
    cluster = Simulation.setup(5).withoutSpares().start();
    operator = new Operator(cluster);
    create(TopicSettings.DEFAULT);
    List<String> texts = IntStream.range(0, 400).mapToObj(i -> "plain " + i).toList();
    giveUp(
        () -> {
          for (int i = 0; i < texts.size(); i++) {
            saveInTransaction(0, SimBatches.transactional(16, (short) 0, i, 0, "open " + i));
            saveAtOnce(List.of(texts.get(i)));
          }
        });

    cluster.node(4).start();
    cluster.runFor(seconds(10));
    bringBack();

    assertThat(operator.returnedOf(stream)).isEqualTo(texts);
  }

  /** Node 5 has only the message, the spare only its marker, and node 4 both. */
  private void commitBesideASpare(Runnable afterwards) {
    create(TopicSettings.DEFAULT);
    cluster.runFor(seconds(10));
    cluster.node(1).crash();
    saveInTransaction(0, SimBatches.transactional(16, (short) 0, 0, 0, "committed"));
    cluster.runFor(seconds(8));
    cluster.node(5).crash();
    giveUp(
        () -> {
          endTransaction(0, true);
          afterwards.run();
        });
  }

  @Test
  void aScanEndsThoughItsPartitionGrowsAsFastAsItIsRead() {
    create(TopicSettings.DEFAULT);
    String page = "x".repeat(Chunks.MAX_BYTES);
    saveAtOnce(List.of(page, page, page));
    SimNode leader = cluster.leaderOf(stream);
    var ends = new ArrayList<String>();
    var attempt =
        new Attempt(leader.loop(), leader.core().cluster(), leader.core().partitions(), ends::add);
    var steps = new ArrayDeque<Runnable>();
    steps.add(
        () ->
            attempt.scan(
                cluster.partitionOf(stream),
                0,
                Long.MAX_VALUE,
                Isolation.STORED,
                (_, next) -> steps.add(next),
                () -> ends.add("done")));

    for (int i = 0; i < 10 && !steps.isEmpty(); i++) {
      leader.loop().execute(steps.remove());
      cluster.runFor(seconds(1));
      saveAtOnce(List.of(page, page));
    }

    assertThat(ends).containsExactly("done");
  }

  /** With the log's end in its place, a return would pass over a transaction that is in doubt. */
  @Test
  void everyNodeFindsTheStableOffsetAtAnOpenTransaction() {
    create(TopicSettings.DEFAULT);
    saveAtOnce(List.of("before"));
    saveInTransaction(0, SimBatches.transactional(16, (short) 0, 0, 0, "open"));
    saveAtOnce(List.of("after"));
    var found = new ArrayList<Long>();

    for (SimNode node : cluster.nodes()) {
      var attempt =
          new Attempt(node.loop(), node.core().cluster(), node.core().partitions(), _ -> {});
      node.loop().execute(() -> attempt.findStableOffset(cluster.partitionOf(stream), found::add));
    }
    cluster.runFor(seconds(1));

    assertThat(found).hasSize(5).containsOnly(1L);
  }

  private void endTransaction(int serial, boolean commits) {
    saveInTransaction(serial, TransactionalBatches.marker(new Transaction(16, serial), commits, 0));
  }

  private void saveInTransaction(int serial, ByteBuffer batch) {
    var outcomes = new ArrayList<Outcome>();
    cluster
        .leaderOf(stream)
        .<Outcome>request(
            (core, reply) ->
                core.partitions().publish(cluster.partitionOf(stream), serial, batch, reply),
            new Outcome.Unknown(),
            outcomes::add);
    cluster.await("an outcome", () -> !outcomes.isEmpty());
    assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void messagesAppearOnceThoughTheirReplicasReturnAtDifferentTimes() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveAtOnce(List.of("same", "same", "other")));

    cluster.node(4).start();
    cluster.runFor(seconds(10));
    assertThat(operator.returnedOf(stream)).containsExactly("same", "same", "other");
    bringBack();

    assertThat(operator.returnedOf(stream)).containsExactly("same", "same", "other");
  }

  @Test
  void returnedStreamUsesNoOffsetOfItsDeletedNamesake() {
    create(TopicSettings.DEFAULT);
    giveUpBesideASpare(List.of("first", "second"), () -> saveAtOnce(List.of("third")));
    operator.awaitReturns();
    long used = operator.readByOffset("scans.returned").lastKey();
    cluster.submit(new Command.DeleteTopics(List.of(returned().id())));
    cluster.forgetName("scans.returned");

    bringBack();

    assertThat(operator.readByOffset("scans.returned").tailMap(used, false).values())
        .containsExactly("first", "second");
  }

  @Test
  void droppedMessagesDoNotComeBackWithALaterReplica() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveVia(4, "lost"));
    cluster.node(4).start();
    cluster.runFor(seconds(10));

    cluster.submit(new Command.DeleteTopics(List.of(returned().id())));
    bringBack();

    assertThat(ReturnedStreams.allIn(cluster.metadata())).isEmpty();
  }

  @Test
  void messagesThatArriveAsTheirReturnedStreamIsDroppedComeAgain() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveVia(4, "lost"));
    bringBack();
    var ledger = new Ledger(cluster.metadata(), origin().partitionId(0), returned().partitionId(0));

    cluster.submit(new Command.DeleteTopics(List.of(returned().id())));

    assertThat(cluster.submit(ledger.nextRevision()))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.ALREADY_EXISTS)));
  }

  @Test
  void eachPartitionsMessagesReturnToTheSamePartition() {
    create(12, TopicSettings.DEFAULT);
    giveUp(() -> IntStream.range(0, 12).forEach(i -> save(i, 4, "lost in " + i)));

    bringBack();

    for (int i = 0; i < 12; i++) {
      assertThat(operator.readAll(returned().partitionId(i))).containsExactly("lost in " + i);
    }
  }

  @Test
  void returnedStreamTakesAnotherNameIfItsOwnIsTooLongOrTaken() {
    stream = "s".repeat(249);
    create(TopicSettings.DEFAULT);
    String taken = "s".repeat(240) + ".returned";
    cluster.withStream(taken);
    giveUp(() -> saveVia(4, "lost"));

    bringBack();

    assertThat(cluster.readAll("s".repeat(238) + ".returned-2")).containsExactly("lost");
    assertThat(cluster.readAll(taken)).isEmpty();
  }

  @Test
  void batchesWithEqualBytesAreAllReturned() {
    create(TopicSettings.DEFAULT);
    var batch = RecordBatches.build(new SimpleRecord(cluster.wallMillis(), "same".getBytes(UTF_8)));
    int count = 2 * Chunks.MAX_BATCHES + 1;
    giveUp(() -> IntStream.range(0, count).forEach(_ -> saveBatch(Partitions.NO_PRODUCER, batch)));
    bringBack();
    assertThat(operator.returnedOf(stream).size()).isEqualTo(count);
  }

  @Test
  void returnedStreamCannotGetMorePartitionsThanItsOrigin() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveVia(4, "lost"));
    bringBack();

    assertThat(cluster.submit(new Command.AddPartitions(returned().id(), 2)))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.INVALID_PARTITIONS)));
  }

  @Test
  void nothingExpiresInAReturnedStream() {
    create(TopicSettings.DEFAULT.with(List.of(set(RETENTION_MS, 30_000), set(SEGMENT_MS, 500))));
    giveUp(() -> saveVia(4, "lost"));
    bringBack();

    var shorten = new Command.AlterSettings(returned().id(), List.of(set(RETENTION_MS, 1)));
    assertThat(cluster.submit(shorten))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.INVALID_SETTINGS)));
    cluster.runFor(seconds(60));

    assertThat(operator.returnedOf(stream)).containsExactly("lost");
  }

  @Test
  void keelsonsOwnStreamsSuchAsTheGroupsOffsetsAreNotReturned() {
    create(new TopicSettings(-1, -1, 1 << 20, true));
    giveUp(() -> saveVia(4, "an old offset"));

    bringBack();

    assertThat(Operator.setAsideOn(cluster.node(4))).contains("an old offset");
    assertThat(ReturnedStreams.allIn(cluster.metadata())).isEmpty();
  }

  @Test
  void logThatIsSetAsideWholeReturnsNothingThatTheStreamHasDeleted() {
    create(TopicSettings.DEFAULT);
    Stream.of("trimmed by both", "trimmed since", "kept").forEach(this::saveEverywhere);
    giveUp(
        () -> {
          cluster.trimBefore(origin().partitionId(0), 1);
          saveVia(4, "lost");
          cluster.runFor(seconds(2));
        });
    cluster.trimBefore(origin().partitionId(0), 2);

    bringBack();

    assertThat(Operator.setAsideOn(cluster.node(4))).contains("trimmed since", "kept");
    assertThat(operator.returnedOf(stream)).containsExactly("lost");
  }

  @Test
  void compactedStreamReturnsEachKeysLostValueAndKeepsItsNewerOnes() {
    create(COMPACTED);
    saveEverywhere(keyed("a") + "first");
    saveEverywhere(keyed("c") + "first");
    giveUp(
        () -> {
          saveVia(4, keyed("a") + "replaced");
          saveVia(4, keyed("a") + "lost", keyed("b") + "lost");
          long partitionId = origin().partitionId(0);
          cluster.await(
              "compaction",
              () ->
                  old().stream()
                      .allMatch(
                          node -> requireNonNull(node.log(partitionId)).base().offset() == 5));
          cluster.runFor(seconds(5));
        });
    saveVia(1, keyed("b") + "later", keyed("c") + "later");
    cluster.runFor(seconds(10));
    bringBack();
    assertThat(operator.returnedOf(stream)).containsExactly("key:a=lost", "key:b=lost");

    cluster.runFor(seconds(10));

    assertThat(cluster.readAll(stream))
        .containsExactly("key:a=first", "key:b=later", "key:c=later");
    assertThat(operator.returnedOf(stream)).hasSize(2);
  }

  @Test
  void allThatWasLostIsReturnedAndTheStreamKeepsOnlyWhatProducersHaveSentSince() {
    create(TopicSettings.DEFAULT);
    giveUp(
        () -> {
          saveAsProducer(7, 0, "retried", "lost");
          saveAsProducer(8, 0, "lost by another");
        });
    saveAsProducer(7, 0, "retried", "new, under a lost number");

    bringBack();

    assertThat(cluster.readAll(stream)).containsExactly("retried", "new, under a lost number");
    assertThat(operator.returnedOf(stream)).containsExactly("retried", "lost", "lost by another");
  }

  @Test
  void overruledRivalsMessagesAreReturned() {
    cluster.history.mayHaveRivals = true;
    create(TopicSettings.DEFAULT);
    saveEverywhere("before");
    cluster.node(3).crash();
    cluster.node(5).crash();
    cluster.addNode();
    cluster.runFor(seconds(5));
    cluster.cutOff(List.of(cluster.node(2), cluster.node(4)));
    cluster.runFor(seconds(5));
    operator.recover(cluster.node(4));
    cluster.runFor(seconds(5));
    saveVia(4, "the rival's");
    recover();
    saveVia(1, "ours");

    cluster.network().heal();
    cluster.runFor(seconds(20));
    operator.recover(cluster.node(1), new Recoveries.Scope(null, null, true));
    bringBack();

    assertThat(operator.readWithReturned(stream)).containsExactly("before", "ours", "the rival's");
  }

  @Test
  void whatAReturnedStreamLosesInASecondRecoveryReturnsToIt() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveVia(4, "lost"));
    bringBack();
    List<SimNode> replicas = cluster.replicasOf("scans.returned");
    replicas.forEach(SimNode::crash);
    replicas.getFirst().wipe();
    replicas.getFirst().start();
    cluster.runFor(seconds(5));
    operator.recover(replicas.getFirst());
    assertThat(cluster.readAll("scans.returned")).isEmpty();

    bringBack();

    assertThat(cluster.readAll("scans.returned")).containsExactly("lost");
  }

  @Test
  void whatAReturnedStreamGotInSeveralParcelsAllReturnsToItAfterASecondRecovery() {
    create(TopicSettings.DEFAULT);
    List<String> lost =
        IntStream.rangeClosed(0, Chunks.MAX_BATCHES).mapToObj(i -> "lost " + i).toList();
    giveUp(() -> lost.forEach(text -> saveVia(4, text)));
    bringBack();
    List<SimNode> replicas = cluster.replicasOf("scans.returned");
    replicas.forEach(SimNode::crash);
    replicas.getFirst().wipe();
    replicas.getFirst().start();
    cluster.runFor(seconds(5));
    operator.recover(replicas.getFirst());

    bringBack();

    assertThat(cluster.readAll("scans.returned")).isEqualTo(lost);
  }

  @Test
  void setAsideFileIsReturnedAgainIfEveryDiskOfTheReturnedStreamIsLost() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveVia(4, "lost"));
    bringBack();
    var move = new Command.Reassignment(returned().partitionId(0), List.of(2));
    cluster.submit(new Command.Reassign(List.of(move)));
    cluster.runFor(seconds(10));
    cluster.node(2).wipe();
    cluster.node(2).start();
    recover();

    bringBack();

    assertThat(cluster.readAll("scans.returned"))
        .as("what has returned again")
        .containsExactly("lost");
  }

  @Test
  void dropOfARecoveredReturnedStreamSparesWhatThatHadLost() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveVia(4, "lost"));
    bringBack();
    var move = new Command.Reassignment(returned().partitionId(0), List.of(2));
    cluster.submit(new Command.Reassign(List.of(move)));
    cluster.runFor(seconds(10));
    old().forEach(SimNode::crash);
    cluster.node(2).wipe();
    cluster.node(2).start();
    recover();
    assertThat(cluster.readAll("scans.returned")).isEmpty();

    cluster.submit(new Command.DeleteTopics(List.of(returned().id())));
    bringBack();

    assertThat(ReturnedStreams.allIn(cluster.metadata()))
        .flatExtracting(topic -> operator.readAll(topic.partitionId(0)))
        .containsExactly("lost");
  }

  @Test
  void setAsideFileBringsAgainOnlyWhatTheReturnedStreamsSurvivorLacks() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveVia(4, "lost"));
    bringBack();
    List<SimNode> replicas = cluster.replicasOf("scans.returned");
    replicas.subList(1, 3).forEach(SimNode::crash);
    cluster.runFor(seconds(5));
    operator.recover(replicas.getFirst());

    bringBack();

    assertThat(cluster.readAll("scans.returned")).containsExactly("lost");
  }

  @Test
  void moreMessagesWaitUntilAReturnedStreamWhoseAppendIsUnfinishedIsDeleted() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveAtOnce(List.of("lost")));
    var settings = TopicSettings.forReturned(new TopicSettings.Origin(origin().id(), stream));
    cluster.withTopics(List.of(new NewTopic("scans.returned", 1, 1, settings)));
    var ledger = new Encoder().number(1).number(0).number(0).number(0); // It has no copies.
    ledger.number(returned().partitionId(0)).number(9).number(4).number(0).end();
    String key = ValueFamily.LEDGERS.key(origin().partitionId(0));
    cluster.submit(new Command.PutValue(key, ledger.written(), false));
    old().forEach(SimNode::start);
    cluster.runFor(seconds(30));
    assertThat(Ledger.appendedOffsets(returned(), origin(), cluster.metadata()))
        .containsExactly(4L);
    assertThat(cluster.readAll("scans.returned")).isEmpty();

    cluster.submit(new Command.DeleteTopics(List.of(returned().id())));
    cluster.forgetName("scans.returned");
    bringBack();

    assertThat(operator.returnedOf(stream)).containsExactly("lost");
    assertThat(cluster.readAll(stream)).isEmpty();
  }

  @Test
  void deletedStreamLeavesNoLedger() {
    create(TopicSettings.DEFAULT);
    giveUp(() -> saveVia(4, "lost"));
    bringBack();
    assertThat(ValueFamily.LEDGERS.names(cluster.metadata())).hasSize(1);

    cluster.submit(new Command.DeleteTopics(List.of(origin().id())));

    assertThat(ValueFamily.LEDGERS.names(cluster.metadata())).isEmpty();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void copySavesEachMessageOnceAndInOrderThoughNodesKeepFailing(int seed) {
    cluster = Simulation.setup(5).seed(seed).start();
    operator = new Operator(cluster);
    var random = new SplittableRandom(seed);
    create(TopicSettings.DEFAULT);
    List<String> texts =
        IntStream.range(0, 3_000).mapToObj(i -> i + "x".repeat(i == 99 ? 400_000 : 500)).toList();
    giveUp(
        () ->
            IntStream.range(0, 30).forEach(i -> saveAtOnce(texts.subList(100 * i, 100 * i + 100))));

    old().forEach(SimNode::start);
    cluster.await("the stream", () -> cluster.metadata().topic("scans.returned") != null);
    Topic returned = returned();
    int faults =
        failWhileItGrows(
            random, endOf(returned), () -> old().stream().noneMatch(SimNode::isReturningMessages));
    bringBack();
    assertThat(faults).isPositive();
    assertThat(operator.returnedOf(stream).equals(texts)).as("all is returned once").isTrue();
  }

  private record End(long partitionId, LongSupplier offset) {}

  private End endOf(Topic topic) {
    return new End(
        topic.partitionId(0), cluster.history.of(topic.partitionId(0)).answers::endOffset);
  }

  /** Each fault comes as the partition commits, which is before the ledger can have that. */
  private int failWhileItGrows(SplittableRandom random, End end, BooleanSupplier isOver) {
    for (int faults = 0; ; faults++) {
      long before = end.offset.getAsLong();
      assertThat(
              cluster.runUntil(
                  () -> end.offset.getAsLong() > before || isOver.getAsBoolean(), seconds(120)))
          .as("the copy goes on")
          .isTrue();
      if (end.offset.getAsLong() == before) {
        return faults;
      }
      cluster.runFor(random.nextBoolean() ? 0 : random.nextLong(millis(20)));
      SimNode victim =
          random.nextBoolean()
              ? cluster.leaderOf(end.partitionId)
              : cluster.node(1 + random.nextInt(5));
      switch (random.nextInt(4)) {
        case 0 -> victim.crash();
        case 1 -> victim.cutPower();
        case 2 -> victim.pause();
        default -> victim.host().isolate();
      }
      cluster.runUntil(() -> false, millis(random.nextInt(700)));
      cluster.network().heal();
      if (victim.isRunning()) {
        victim.resume();
      } else {
        victim.start();
      }
    }
  }

  private void create(TopicSettings settings) {
    create(1, settings);
  }

  private void create(int partitions, TopicSettings settings) {
    var placedOn = Stream.generate(() -> List.of(4, 5, 1)).limit(partitions).toList();
    cluster.withTopics(List.of(new NewTopic(stream, partitions, 3, settings, placedOn)));
    cluster.runFor(seconds(3));
  }

  private void giveUp(Runnable getAhead) {
    cluster.node(1).crash();
    cluster.runFor(seconds(2));
    getAhead.run();
    old().forEach(SimNode::crash);
    cluster.node(1).start();
    recover();
  }

  private void recover() {
    cluster.runFor(seconds(5));
    operator.recover(cluster.node(1));
    cluster.runFor(seconds(5));
  }

  private void bringBack() {
    cluster.nodes().forEach(SimNode::start);
    operator.awaitWhole();
    operator.awaitReturns();
  }

  private void saveEverywhere(String text) {
    operator.save(stream, text);
    cluster.runFor(seconds(2));
  }

  private void saveAtOnce(List<String> texts) {
    var publishes = new ArrayList<Publish>();
    texts.forEach(text -> publishes.add(cluster.publish(stream, text)));
    cluster.await("the publishes", () -> publishes.stream().allMatch(Publish::isSaved));
  }

  /** Unlike those of a {@link Publish}, equal texts make equal records. */
  private void saveAsProducer(long producer, int sequence, String... texts) {
    var batch =
        RecordBatches.buildIdempotent(
            producer,
            sequence,
            Stream.of(texts)
                .map(text -> new SimpleRecord(cluster.wallMillis(), text.getBytes(UTF_8)))
                .toArray(SimpleRecord[]::new));
    saveBatch(producer, batch);
  }

  private void saveBatch(long producer, ByteBuffer batch) {
    var outcomes = new ArrayList<Outcome>();
    cluster
        .leaderOf(stream)
        .<Outcome>request(
            (core, reply) ->
                core.partitions().publish(origin().partitionId(0), producer, batch, reply),
            new Outcome.Unknown(),
            outcomes::add);
    cluster.await("the publish", () -> !outcomes.isEmpty());
    assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Saved.class);
  }

  private void saveVia(int node, String... texts) {
    save(0, node, texts);
  }

  private void save(int partition, int node, String... texts) {
    var publish = new Publish(cluster, origin().partitionId(partition), null, texts.length);
    publish.send(cluster.node(node), Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList());
    cluster.await("the publish", publish::isSaved);
  }

  private List<SimNode> old() {
    return cluster.nodes().subList(3, 5);
  }

  private Topic origin() {
    return requireNonNull(cluster.metadata().topic(stream));
  }

  private Topic returned() {
    return requireNonNull(cluster.metadata().topic(stream + ".returned"));
  }
}
