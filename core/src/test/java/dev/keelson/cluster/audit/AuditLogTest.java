package dev.keelson.cluster.audit;

import static dev.keelson.cluster.Stories.controllerOf;
import static dev.keelson.cluster.Stories.createTopic;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.AuditRecord.Item;
import dev.keelson.cluster.AuditRecord.Result;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.SimDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class AuditLogTest {
  private static final Actor ANN = new Actor("ann", "10.0.0.7", "kafka", 1);
  private static final List<Item> DENIED = List.of(new Item("payroll", "", Result.DENIED));

  private static final List<Item> STARTED = List.of(new Item("payroll", "", Result.STARTED));

  private Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private SimNode via = cluster.node(1);

  @Test
  void whatACommandChangedIsRecordedByNameAndWithNoSecret() {
    var scans = requireNonNull(cluster.metadata().topic("scans")).id();
    submit(new Command.CreateTopics(List.of(NewTopic.named("orders"), NewTopic.named("scans"))));
    submit(new Command.CreateTopics(List.of(NewTopic.named("trial")), true));
    submit(new Command.AddPartitions(scans, 3));
    submit(new Command.PutValue("u/bob/1", UTF_8.encode("hunter2"), false));
    submit(new Command.DeleteTopics(List.of(scans)));

    List<AuditRecord> log = readAll(cluster.node(1));
    assertThat(log).allMatch(record -> record.actor().equals(ANN));
    assertThat(lines(log))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("CreateTopics orders partitions=1 "),
            line -> assertThat(line).isEqualTo("AddPartitions scans total=3"),
            line -> assertThat(line).isEqualTo("PutValue u/bob/1 value=(hidden)"),
            line -> assertThat(line).isEqualTo("DeleteTopics scans"));
  }

  /** The keys are long, so that records move to the topic all through the faults. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyChangeIsRecordedExactlyOnceWhicheverNodesDie(long seed) {
    var random = new Random(seed);
    int sent = 0;
    for (int round = 0; round < 12; round++) {
      for (int i = 0; i < 100; i++) {
        submitAndCarryOn(cluster.node(1 + random.nextInt(3)), put(sent++));
        cluster.runFor(random.nextLong(millis(1)));
      }
      cluster.runFor(random.nextLong(millis(10)));
      SimNode victim =
          random.nextBoolean() ? controllerOf(cluster) : cluster.node(1 + random.nextInt(3));
      victim.cutPower();
      cluster.runFor(random.nextLong(seconds(2)));
      victim.start();
      cluster.awaitReady();
    }
    cluster.runFor(seconds(30));

    assertThat(cluster.metadata().topic(AuditLog.TOPIC)).isNotNull();
    for (SimNode node : cluster.nodes()) {
      assertThat(targets(readAll(node)))
          .containsExactlyInAnyOrderElementsOf(node.metadata().values("key/").keySet());
    }
  }

  @Test
  void aBurstWaitsForTheTopicAndLosesNothing() {
    var results = new ArrayList<List<CommandResult>>();
    IntStream.range(0, 5_000)
        .forEach(i -> results.add(submitAndCarryOn(cluster.node(1), put(i % 100))));
    cluster.await("every answer", () -> results.stream().noneMatch(List::isEmpty));
    cluster.runFor(seconds(1));

    assertThat(results).allMatch(List.of(Stories.DONE)::equals);
    List<AuditRecord> log = readAll(cluster.node(2));
    assertThat(log).hasSize(5_000).doesNotHaveDuplicates();
    assertThat(recentBytes()).isLessThanOrEqualTo(128 << 10);
    for (int at : new int[] {0, 1_234, 4_990}) {
      assertThat(readAfter(cluster.node(3), log.get(at).id()).getFirst())
          .isEqualTo(log.get(at + 1));
    }
  }

  @Test
  void whatWasArchivedWhileARecoverysSurvivorWasAwayIsRead() {
    submit(put(0));
    cluster.runFor(seconds(2));
    cluster.node(3).crash();
    cluster.runFor(seconds(2));
    IntStream.range(1, 1_000).forEach(i -> submit(put(i)));
    cluster.runFor(seconds(2));
    List<String> before = targets(readAll(via));
    cluster.node(1).crash();
    cluster.node(2).crash();
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recover(cluster.node(3));
    cluster.node(1).start();
    cluster.node(2).start();
    operator.awaitWhole();

    var missing = new HashSet<>(before);
    targets(readAll(via)).forEach(missing::remove);
    assertThat(missing.size()).as("records that are not read").isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatASurvivorRecordedWhileTheOthersWentOnIsRead(boolean topicIsOlder) {
    SimNode survivor = topicIsOlder ? nodeWithNoReplicaOfTheTopic() : cluster.node(3);
    cluster.history.mayHaveRivals = true;
    cluster.cutOff(List.of(survivor));
    cluster.runFor(seconds(5));
    var operator = new Operator(cluster);
    operator.recover(survivor);
    submitAndCarryOn(survivor, new Command.PutValue("since", ByteBuffer.allocate(0), false));
    cluster.runFor(seconds(2));
    IntStream.range(0, 1_000).forEach(i -> submit(put(i)));
    cluster.runFor(seconds(2));
    cluster.network().heal();
    operator.awaitWhole();

    assertThat(targets(readAll(survivor)).contains("since")).isTrue();
  }

  @Test
  void everyChangeKeepsItsRecordWhileTheTopicIsDown() {
    SimNode holder = loseTheTopic();
    for (int i = 0; i < 2_000; i++) {
      assertThat(submit(put(i))).isEqualTo(Stories.DONE);
    }
    holder.start();
    cluster.runFor(seconds(35));

    var unrecorded = new HashSet<>(via.metadata().values("key/").keySet());
    targets(readAll(holder)).forEach(unrecorded::remove);
    assertThat(unrecorded.size()).as("changes with no record").isZero();
    assertThat(recentBytes()).isLessThanOrEqualTo(128 << 10);
  }

  @Test
  void usersWaitForTheTopicAndLeaveRoomForItsRepair() {
    var bob = new Actor("bob", "10.0.0.8", "kafka", 1, true);
    SimNode holder = loseTheTopic();
    int made = 0;
    while (made < 2_000 && submit(bob, put(made)).equals(Stories.DONE)) {
      made++;
    }

    assertThat(made).isBetween(1_000, 1_999);
    assertThat(recentBytes()).isLessThan(600 << 10);
    assertThat(submit(createTopic("orders"))).isNotInstanceOf(CommandResult.Decided.class);
    assertThat(via.metadata().topic("orders")).isNull();
    via.loop().execute(() -> auditOf(via).report(bob, "X", DENIED));
    var scans = requireNonNull(via.metadata().topic("scans")).id();
    assertThat(submit(new Command.DeleteTopics(List.of(scans))))
        .isInstanceOf(CommandResult.Decided.class);
    assertThat(via.metadata().topic("scans")).isNull();

    holder.start();
    cluster.runFor(seconds(35));
    assertThat(submit(bob, put(made))).isEqualTo(Stories.DONE);
    assertThat(readAll(via)).filteredOn(record -> record.actor().equals(bob)).hasSize(made + 2);
  }

  @Test
  void anAdministratorsRecordsNeverOutgrowASnapshot() {
    loseTheTopic();
    var keys = List.of(put(0), new Command.DeleteValue("key/0" + "x".repeat(300)));
    int made = 0;
    while (made < 30_000 && submit(keys.get(made % 2)).equals(Stories.DONE)) {
      made++;
    }

    assertThat(via.metadata().sizeBytes()).isBetween(6L << 20, 7L << 20);
  }

  /** With one replica, the topic can be lost while the controller keeps its majority. */
  private SimNode loseTheTopic() {
    // A checkpoint of the metadata, with the records that wait, must fit in the store's memory.
    cluster = Simulation.setup(3).store(node -> SimDisk.settings(node, 16 << 20)).start();
    cluster.withStream("scans");
    var single = new NewTopic(AuditLog.TOPIC, 1, 1, AuditArchiver.TOPIC.settings());
    SimNode holder = cluster.withTopics(List.of(single)).leaderOf(AuditLog.TOPIC);
    via = cluster.node(holder.id() % 3 + 1);
    holder.crash();
    return holder;
  }

  @Test
  void aDeletionKeepsItsRecordIfItsNodeDiesWhileThereIsNoController() {
    loseTheController();
    List<Boolean> mayDelete = reportFirst(ANN);
    cluster.runFor(seconds(10));
    assertThat(mayDelete).containsExactly(true);

    for (int restarts = 0; restarts < 2; restarts++) {
      via.crash();
      cluster.nodes().stream().filter(node -> !node.isRunning()).forEach(SimNode::start);
      cluster.runFor(seconds(10));

      assertThat(targets(readAll(via))).containsExactly("payroll");
    }
  }

  @Test
  void aDeletionWhoseRecordNobodyCanSaveIsRefused() {
    loseTheController();
    via.disk().freeze();
    List<Boolean> mayDelete = reportFirst(ANN);
    cluster.runFor(seconds(6));

    assertThat(mayDelete).containsExactly(false);
  }

  @Test
  void aChangeThatCannotWaitForAControllerKeepsItsRecordIfItsNodeDiesAtOnce() {
    loseTheController();
    var answers = new ArrayList<Boolean>();
    for (String target : List.of("1", "2")) {
      var record =
          new AuditRecord(0, 0, ANN, "Fault", List.of(new Item(target, "", Result.STARTED)));
      via.loop().execute(() -> auditOf(via).reportAtOnce(record, answers::add));
    }
    cluster.runFor(millis(100));
    assertThat(answers).containsExactly(true, true);

    via.crash();
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));

    assertThat(targets(readAll(via))).containsExactly("1", "2");
  }

  private void loseTheController() {
    via = cluster.node(controllerOf(cluster).id() % 3 + 1);
    cluster.nodes().stream().filter(node -> !node.equals(via)).forEach(SimNode::crash);
  }

  private List<Boolean> reportFirst(Actor actor) {
    var answers = new ArrayList<Boolean>();
    via.loop().execute(() -> auditOf(via).reportFirst(actor, "Trim", STARTED, answers::add));
    return answers;
  }

  @Test
  void aFrozenDiskOnTheControllerHoldsUpNoRecord() {
    controllerOf(cluster).disk().freeze();

    List<CommandResult> result = submitAndCarryOn(cluster.node(1), put(0));
    cluster.runFor(millis(20));

    assertThat(result).containsExactly(Stories.DONE);
    assertThat(cluster.node(1).core().cluster().audit().newest(10)).hasSize(1);
  }

  @Test
  void aRecoveryOfTheControllerKeepsTheLogAndIsInIt() {
    submit(createTopic("orders"));
    cluster.runFor(seconds(1));
    for (SimNode lost : List.of(cluster.node(1), cluster.node(2))) {
      lost.wipe();
    }
    cluster.node(1).start();
    cluster.node(2).start();
    cluster.runFor(seconds(5));

    new Operator(cluster).recover(cluster.node(1));

    List<AuditRecord> log = readAll(cluster.node(1));
    assertThat(targets(log)).containsExactly("orders", "(controller)", "scans/0", "orders/0");
    assertThat(log.subList(1, log.size()))
        .allMatch(r -> r.action().equals("Recover") && r.actor().equals(Operator.ACTOR));
  }

  @Test
  void aReportWaitsForAControllerButItsChangeDoesNotWaitForLong() {
    cluster.node(2).crash();
    cluster.node(3).crash();
    List<Boolean> ran = reportFirst(ANN);
    cluster.runFor(seconds(4));
    assertThat(ran).isEmpty();
    cluster.runFor(seconds(60));
    assertThat(ran).containsExactly(true);

    cluster.node(2).start();
    cluster.runFor(seconds(40));
    assertThat(targets(readAll(cluster.node(2)))).contains("payroll");
    assertThat(ran).hasSize(1);
  }

  @Test
  void aFloodOfRefusalsIsCountedAndHidesNobodyElses() {
    SimNode node = cluster.node(1);
    var mallory = new Actor("mallory", "10.0.0.66", "http", 1);
    node.loop()
        .execute(
            () -> {
              IntStream.range(0, 10_000).forEach(_ -> auditOf(node).report(mallory, "X", DENIED));
              auditOf(node).report(ANN, "X", DENIED);
            });
    cluster.runFor(seconds(61));

    List<AuditRecord> log = readAll(node);
    int recorded = log.size() - 2;
    assertThat(recorded).isBetween(100, 200);
    assertThat(log.get(recorded).actor()).isEqualTo(ANN);
    assertThat(log.getLast().actor()).isEqualTo(mallory);
    assertThat(log.getLast().items().getFirst().details()).startsWith(10_000 - recorded + " more");
  }

  @Test
  void aCommandNeedsNoCodeOfItsOwnToBeDescribed() {
    var describer = new CommandDescriber(new MetadataDelta(cluster.metadata(), 0));

    assertThat(describer.describe(new Command.SetFeatureLevel(2), 0, 100).target()).isEqualTo("2");
  }

  @Test
  void aNameCannotForgeALine() {
    assertThat(new Item("a\n\u001b[2Jb", "", Result.REFUSED).target()).isEqualTo("a??[2Jb");
  }

  private SimNode nodeWithNoReplicaOfTheTopic() {
    cluster = Simulation.ofNodes(5);
    via = cluster.node(1);
    IntStream.range(1_000, 1_600).forEach(i -> submit(put(i)));
    cluster.runFor(seconds(5));
    List<Integer> replicas =
        requireNonNull(cluster.metadata().placement(cluster.partitionOf(AuditLog.TOPIC)))
            .replicas();
    via = cluster.node(replicas.getFirst());
    return cluster.nodes().stream().filter(n -> !replicas.contains(n.id())).toList().getLast();
  }

  private static Command put(int number) {
    return new Command.PutValue("key/" + number + "x".repeat(300), ByteBuffer.allocate(0), false);
  }

  private CommandResult submit(Command command) {
    return submit(ANN, command);
  }

  private CommandResult submit(Actor actor, Command command) {
    List<CommandResult> results = submitAndCarryOn(via, actor, command);
    cluster.await("an answer", () -> !results.isEmpty());
    return results.getFirst();
  }

  private static List<CommandResult> submitAndCarryOn(SimNode via, Command command) {
    return submitAndCarryOn(via, ANN, command);
  }

  private static List<CommandResult> submitAndCarryOn(SimNode via, Actor actor, Command command) {
    var results = new ArrayList<CommandResult>();
    via.<CommandResult>request(
        (core, reply) -> core.cluster().submit(actor, command, reply),
        new CommandResult.Unknown(),
        results::add);
    return results;
  }

  private List<AuditRecord> readAll(SimNode via) {
    var all = new ArrayList<AuditRecord>();
    for (var page = readAfter(via, 0); !page.isEmpty(); page = readAfter(via, all.getLast().id())) {
      all.addAll(page);
    }
    return all;
  }

  private List<AuditRecord> readAfter(SimNode via, long id) {
    var pages = new ArrayList<Optional<List<AuditRecord>>>();
    via.<Optional<List<AuditRecord>>>request(
        (_, reply) -> auditOf(via).readAfter(id, 70, p -> reply.accept(Optional.ofNullable(p))),
        Optional.empty(),
        pages::add);
    cluster.await("a page", () -> !pages.isEmpty());
    return pages.getFirst().orElseThrow();
  }

  private long recentBytes() {
    var recent = RecentRecords.all(cluster.metadata());
    return recent.values().stream().mapToLong(ByteBuffer::remaining).sum();
  }

  private static AuditLog auditOf(SimNode node) {
    return node.core().cluster().audit();
  }

  private static List<String> targets(List<AuditRecord> log) {
    return log.stream().flatMap(record -> record.items().stream()).map(Item::target).toList();
  }

  private static List<String> lines(List<AuditRecord> log) {
    return log.stream()
        .flatMap(
            record ->
                record.items().stream()
                    .map(item -> String.join(" ", record.action(), item.target(), item.details())))
        .map(String::strip)
        .toList();
  }

  @Test
  void aFloodOfChangesLeavesRoomForAnotherUsersRecord() {
    SimNode node = cluster.node(1);
    var mallory = new Actor("mallory", "10.0.0.66", "kafka", 1);
    var done = List.of(new Item("x".repeat(250), "", Result.DONE));
    var ran = new HashMap<Actor, Boolean>();
    node.loop()
        .execute(
            () -> {
              IntStream.range(0, 10_000).forEach(_ -> auditOf(node).report(mallory, "X", done));
              auditOf(node).reportFirst(mallory, "Trim", STARTED, may -> ran.put(mallory, may));
              auditOf(node).reportFirst(ANN, "Trim", STARTED, may -> ran.put(ANN, may));
            });
    cluster.runFor(seconds(20));

    assertThat(ran).isEqualTo(Map.of(mallory, false, ANN, true));
    assertThat(readAll(node).getLast().actor()).isEqualTo(ANN);
  }

  @Test
  void aRestoreHasTheRecordsThatMovedToATopicWhoseBackupIsBehind() {
    cluster = Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start();
    via = cluster.node(1);
    IntStream.range(0, 50).forEach(i -> submit(put(i)));
    cluster.runFor(seconds(2));
    List<String> old = targets(readAll(via));
    cluster.bucket().loses = key -> key.contains("/partitions/") && key.contains("/point-f");
    IntStream.range(50, 1_000).forEach(i -> submit(put(i)));
    cluster.runFor(seconds(2));

    cluster = Simulation.setup(3).startInPlaceOf(cluster);
    assertThat(cluster.restore()).isInstanceOf(RestoreResult.Done.class);
    cluster.runFor(seconds(2));

    assertThat(targets(readAll(cluster.node(1)))).containsAll(old);
  }

  @Test
  void aRefusedAttemptIsRecordedThoughItsNodeRestartsWhileTheControllerIsDown() {
    loseTheController();
    via.loop().execute(() -> auditOf(via).report(ANN, "Trim", DENIED));
    cluster.runFor(seconds(5));

    via.restart();
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));

    assertThat(targets(readAll(via))).contains("payroll");
  }

  @Test
  @KnownBug(id = "J33", failsWith = "the refused attempt")
  void aRefusedAttemptIsRecordedThoughItsNodeDiesJustAfterItsAnswer() {
    loseTheController();
    via.loop().execute(() -> auditOf(via).report(ANN, "Trim", DENIED));
    cluster.runFor(seconds(1) / 2);

    via.restart();
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));

    assertThat(targets(readAll(via))).as("the refused attempt").contains("payroll");
  }
}
