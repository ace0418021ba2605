package dev.keelson.mqtt.listener;

import static dev.keelson.mqtt.listener.SimUsers.PASSWORD;
import static dev.keelson.mqtt.listener.SimUsers.as;
import static dev.keelson.mqtt.listener.SimUsers.denying;
import static dev.keelson.mqtt.listener.SimUsers.reading;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.mqtt.position.SharePosition;
import dev.keelson.mqtt.position.ShareProgress;
import dev.keelson.mqtt.state.MqttState;
import dev.keelson.mqtt.state.SessionHold;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.state.SessionTerms;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.mqtt.topic.TopicRule;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.partition.milestone.Milestone;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.raft.Entry;
import dev.keelson.schema.Encoder;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.status.NodeStatus.Notice;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What subscriptions bring when rules change, and what becomes of those that 0.5.0 has saved. */
class MqttGrantTest {
  private Simulation cluster;
  private SimMqtt mqtt;

  @BeforeEach
  void start() {
    cluster =
        Simulation.setup(3)
            .archive(bucket -> bucket.graceNanos = Nanos.seconds(600))
            .archive(true)
            .start()
            .withStream("orders")
            .withStream("payroll");
    mqtt = SimMqtt.secured(cluster);
    change(StoredAccounts.put("seven", PASSWORD));
    change(StoredAccounts.put(reading("orders/7")));
  }

  private void change(Command command) {
    cluster.submit(command);
    cluster.runFor(Nanos.millis(500));
  }

  private void produce(String stream, String text, long aheadMillis) {
    long millis = cluster.node(1).loop().wallMillis() + aheadMillis;
    mqtt.produce(stream, new SimpleRecord(millis, "7".getBytes(UTF_8), text.getBytes(UTF_8)));
  }

  private SimMqttClient truck(int node) {
    return mqtt.connect(node, as("seven").build());
  }

  private SimMqttClient cleanClient(int node) {
    return mqtt.connect(
        node,
        as("seven")
            .clientId("")
            .cleanSession(true)
            .properties(MqttProperties.NO_PROPERTIES)
            .build());
  }

  private static String answer(SimMqttClient client, String... filters) {
    return client.send(Packets.subscribe(1, filters)).next();
  }

  @Test
  void aLastingOrSharedSubscriptionIsRefusedIfItCouldMatchAStreamThatIsClosedToItsUser() {
    assertThat(
            answer(
                truck(2), "+/7", "#", "payroll/7", "$share/g/+/7", "orders/#", "$share/g/orders/+"))
        .isEqualTo("SUBACK 87 87 87 87 1 1");
    assertThat(answer(cleanClient(2), "+/7", "$share/g/+/7")).isEqualTo("SUBACK 1 87");
  }

  @Test
  void aRuleThatNamesKeysInEveryStreamAllowsAWildcardUnlessAStreamIsDenied() {
    change(StoredAccounts.put(reading("*/7")));
    SimMqttClient truck = truck(2).subscribe(1, "#");
    mqtt.produce("payroll", new SimpleRecord("8".getBytes(UTF_8), new byte[1]));
    produce("payroll", "own", 0);
    assertThat(truck.takeAll()).containsExactly("PUBLISH payroll/7 own");

    change(StoredAccounts.put(denying("yet-to-come")));

    assertThat(answer(truck, "+/7", "#")).isEqualTo("SUBACK 87 1");
  }

  /** Subscribes while every stream is open, and then loses that rule. */
  private SimMqttClient subscribeWidely(String filter) {
    change(StoredAccounts.put(reading("*/7")));
    SimMqttClient truck = truck(2).subscribe(1, filter);
    change(StoredAccounts.delete(reading("*/7")));
    return truck;
  }

  private void recoverOnNode3() {
    cluster.nodes().subList(0, 2).forEach(SimNode::crash);
    cluster.runFor(Nanos.seconds(10));
    new Operator(cluster).recover(cluster.node(3));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(Nanos.seconds(30));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000, 86_400_000})
  void aGrantReplaysNoOldCommandsHoweverTheyAreDated(long aheadMillis) {
    produce("payroll", "before the subscription", aheadMillis);
    SimMqttClient truck = subscribeWidely("+/7");
    produce("payroll", "while it was closed", aheadMillis);
    cluster.runFor(Nanos.seconds(1));

    change(StoredAccounts.put(reading("payroll")));
    produce("payroll", "new", 0);

    assertThat(truck.takeAll()).containsExactly("PUBLISH payroll/7 new");
  }

  @Test
  void aSlowClocksMessageFollowsAGrantThoughTheRulesHaveChangedManyTimesSince() {
    produce("payroll", "old", 8_000);
    subscribeWidely("+/7").leave();

    change(StoredAccounts.put(reading("payroll")));
    var expected = new ArrayList<String>();
    for (int i = 0; i < 20; i++) {
      produce("payroll", "new " + i, -60_000);
      expected.add("PUBLISH payroll/7 new " + i);
      change(StoredAccounts.put(reading("other-" + i)));
    }
    cluster.nodes().forEach(SimNode::restart);
    cluster.runFor(Nanos.seconds(10));

    assertThat(truck(3).takeAll()).isEqualTo(expected);
  }

  @Test
  void aSessionGetsWhatALeaderStoredBeforeItHeardOfTheGrant() {
    SimNode lone = cluster.addNode();
    cluster.runFor(Nanos.seconds(5));
    cluster.withTopics(
        List.of(
            new Command.NewTopic("pay", 1, 1, TopicSettings.DEFAULT, List.of(List.of(lone.id())))));
    subscribeWidely("+/7").leave();

    cluster.cutOff(List.of(lone));
    change(StoredAccounts.put(reading("pay")));
    produce("pay", "after", -60_000);
    cluster.network().heal();
    cluster.runFor(Nanos.seconds(10));

    assertThat(truck(3).takeAll()).containsExactly("PUBLISH pay/7 after");
  }

  private void movePayroll(List<Integer> nodes) {
    cluster.submit(
        new Command.Reassign(
            List.of(new Command.Reassignment(cluster.partitionOf("payroll"), nodes))));
    cluster.runFor(Nanos.seconds(10));
  }

  @Test
  void aGrantBringsNothingOldAfterARecoveryAndAMoveThoughTheNodesHaveRestarted() {
    movePayroll(List.of(3));
    recoverOnNode3();
    produce("payroll", "old", 0);
    subscribeWidely("+/7").leave();

    movePayroll(List.of(1, 2, 3));
    change(StoredAccounts.put(reading("payroll")));
    produce("payroll", "new", 0);
    cluster.nodes().forEach(SimNode::restart);
    cluster.runFor(Nanos.seconds(10));

    assertThat(truck(2).takeAll()).containsExactly("PUBLISH payroll/7 new");
  }

  @Test
  void aSessionGetsWhatFollowedAGrantThoughTheStreamHasBeenRecoveredSince() {
    produce("payroll", "before", 0);
    subscribeWidely("+/7").leave();
    change(StoredAccounts.put(reading("payroll")));
    produce("payroll", "after", 0);
    cluster.runFor(Nanos.seconds(2));

    recoverOnNode3();

    assertThat(truck(3).takeAll()).containsExactly("PUBLISH payroll/7 after");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatJoinsAfterAGrantGetsOnlyTheJobsThatFollowedIt(boolean isRecovered) {
    SimMqttClient worker = subscribeWidely("$share/g/+/7");
    cluster.withStream("jobs");
    produce("jobs", "old", 0);
    cluster.runFor(Nanos.seconds(10));
    worker.leave();
    change(StoredAccounts.put(reading("*/7")));
    produce("jobs", "new", 0);
    cluster.runFor(Nanos.seconds(2));
    if (isRecovered) {
      recoverOnNode3();
    }

    SimMqttClient van = mqtt.connect(2, as("seven").clientId("van").build());

    assertThat(van.subscribe(1, "$share/g/+/7").takeAll()).containsExactly("PUBLISH jobs/7 new");
  }

  /** The two are kept in different partitions, whose clocks may differ. */
  @Test
  void aSessionThatOutlivesItsShareGoesOnWhereItWas() {
    produce("orders", "before the subscription", 0);
    SimMqttClient worker = truck(2).subscribe(1, "$share/g/orders/#");
    produce("orders", "unacknowledged", 0);
    assertThat(worker.soon()).hasSize(1);
    worker.leave();
    SimNode node = cluster.node(1);
    var share = new SessionName("seven", "$share/g/orders/#");
    long member = new SessionName("seven", "truck").hash();
    node.loop()
        .execute(
            () ->
                mqtt.listenerOf(node)
                    .broker
                    .state()
                    .report(share, member, false, 0, ShareProgress.NONE, node.loop(), _ -> {}));
    cluster.runFor(Nanos.seconds(1));
    produce("orders", "later", 0);

    assertThat(truck(3).takeAll())
        .containsExactly("PUBLISH orders/7 unacknowledged", "PUBLISH orders/7 later");
  }

  @Test
  void aCleanSessionIsClosedWhenAStreamIsOpenedToItsWildcard() {
    produce("payroll", "old", 0);
    SimMqttClient wide = cleanClient(2).subscribe(1, "+/7");
    SimMqttClient named = cleanClient(2).subscribe(1, "orders/7");
    change(StoredAccounts.put(reading("later")));
    cluster.withStream("later");
    produce("later", "first", 0);
    assertThat(wide.takeAll()).containsExactly("PUBLISH later/7 first");

    change(StoredAccounts.put(reading("payroll")));

    assertThat(wide.untilClosed()).isEmpty();
    assertThat(named.isOpen()).isTrue();
  }

  @Test
  void aSubscribeThatCrossesAGrantBringsNothingOld() {
    produce("payroll", "old", 0);
    int other = cluster.leaderOf("orders").id() % 3 + 1;

    // The grant arrives while the node asks for the end of the other stream.
    for (int micros = 0; micros < 4_000; micros += 100) {
      SimMqttClient client = cleanClient(other);
      cluster.after(Nanos.micros(micros), () -> client.send(Packets.subscribe(0, "+/7")));
      change(StoredAccounts.put(reading("payroll")));
      assertThat(client.received()).containsOnly("SUBACK 0");
      client.hangUp();
      change(StoredAccounts.delete(reading("payroll")));
    }
  }

  /** Stores a session in the format of 0.5.0. It has read nothing of {@code orders} yet. */
  private void saveAsOldRelease(String filter) {
    truck(1).subscribe(1, "orders/7").leave();
    var out = new Encoder().number(0); // No message of its own is unreleased.
    out.tagged(
        1,
        filter,
        null,
        _ -> {
          out.number(cluster.metadata().nextPartitionId()).number(cluster.metadata().version());
          out.number(1).text(filter).number(1).flag(false).flag(false).number(0).number(0).end();
          out.number(0); // No retained message is owed.
          out.list(
              filter.startsWith("$share") ? List.<String>of() : List.of("orders"),
              stream ->
                  out.number(cluster.partitionOf(stream))
                      .text(stream)
                      .number(0)
                      .number(0)
                      .number(0));
          out.number(0).number(0); // Nothing is unacknowledged.
          out.ignorable(5, cluster.wallMillis(), 0L, out::number);
          out.ignorable(7, cluster.metadata().version(), 0L, out::number).end();
        });
    ByteBuffer contents = out.end().written();
    SimNode node = cluster.node(1);
    var terms = new SessionTerms(false, 3_600, null);
    node.loop()
        .execute(
            () -> {
              MqttState state = mqtt.listenerOf(node).broker.state();
              var name = new SessionName("seven", "truck");
              if (filter.startsWith("$share")) {
                var place = new SharePosition(cluster.partitionOf("orders"), 0, true, false);
                var progress = new ShareProgress(List.of(place), false);
                var share = new SessionName("seven", filter);
                state.report(share, name.hash(), true, 3_600, progress, node.loop(), _ -> {});
              }
              SessionHold hold = state.hold(name, node.loop());
              hold.claim(terms, () -> false, _ -> hold.leave(terms, contents, false, () -> {}));
            });
    cluster.runFor(Nanos.seconds(1));
  }

  /** A leader of 0.5.0 notes in its log where it has heard of new rules. */
  private void grantAsOldRelease(String stream) {
    change(StoredAccounts.put(reading(stream)));
    SimNode leader = cluster.leaderOf(stream);
    long id = cluster.partitionOf(stream);
    var replica = requireNonNull(((ReplicaHost) leader.core().replicaManager()).replica(id));
    var passed = new PartitionCommand.Passed(new Milestone(cluster.metadata().version(), 0));
    leader
        .loop()
        .loops()
        .shardOf(id)
        .execute(() -> replica.raft().propose(Entry.Kind.COMMAND, 0, 0, passed.encode()));
    cluster.runFor(Nanos.millis(100));
  }

  private List<String> notices() {
    cluster.runFor(Nanos.seconds(7));
    return cluster.nodes().stream()
        .flatMap(
            node -> Notice.of(node.id(), mqtt.listenerOf(node).broker.state().narrowed()).stream())
        .map(Notice::text)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"+/7", "$share/g/+/7"})
  void aSavedSubscriptionIsNarrowedToWhatItsUserMayReadAndSkipsNothingThere(String filter) {
    cluster.withStream("granted");
    Stream.of("payroll", "granted").forEach(each -> produce(each, "old", 0));
    change(StoredAccounts.put(reading("created")));
    change(StoredAccounts.put(reading("created-later")));
    saveAsOldRelease(filter);
    grantAsOldRelease("granted");
    cluster.withStream("created");
    Stream.of("orders", "granted", "created").forEach(each -> produce(each, "m", -60_000));
    assertThat(notices())
        .singleElement()
        .asString()
        .contains("seven's 'truck' on '" + filter + "'");

    SimMqttClient truck = truck(2);
    assertThat(truck.takeAll())
        .containsExactlyInAnyOrder(
            "PUBLISH orders/7 m", "PUBLISH granted/7 m", "PUBLISH created/7 m");
    truck.leave();
    change(StoredAccounts.put(reading("payroll")));
    cluster.withStream("created-later");
    Stream.of("granted", "created", "created-later", "payroll")
        .forEach(each -> produce(each, "n", 0));

    assertThat(truck(3).takeAll())
        .containsExactlyInAnyOrder(
            "PUBLISH granted/7 n", "PUBLISH created/7 n", "PUBLISH created-later/7 n");
    assertThat(notices()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"+/7", "$share/g/+/7"})
  void aNarrowedSubscriptionThatIsRepeatedBeginsInTheStreamsThatHaveBeenOpened(String filter) {
    produce("payroll", "old", 0);
    saveAsOldRelease(filter);
    SimMqttClient truck = truck(2).subscribe(1, filter);
    change(StoredAccounts.put(reading("*/7")));

    truck.subscribe(1, filter);
    produce("payroll", "new", 0);

    assertThat(truck.takeAll()).containsExactly("PUBLISH payroll/7 new");
    assertThat(notices()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"+/7,payroll,1", "+/7,*/7,0", "$share/g/+/7,payroll,1", "$share/g/+/7,*/7,0"})
  void aStreamThatIsGrantedWhileASavedSessionIsAwayBringsWhatFollowedAndNothingOld(
      String filter, String granted, int narrowed) {
    produce("payroll", "old", 0);
    saveAsOldRelease(filter);
    change(StoredAccounts.put(reading(granted)));
    Stream.of("orders", "payroll").forEach(each -> produce(each, "owed", 0));
    cluster.runFor(Nanos.seconds(7));

    SimMqttClient truck = truck(2);
    assertThat(truck.takeAll())
        .containsExactlyInAnyOrder("PUBLISH orders/7 owed", "PUBLISH payroll/7 owed");
    produce("payroll", "new", 0);
    assertThat(truck.takeAll()).containsExactly("PUBLISH payroll/7 new");
    assertThat(notices()).hasSize(narrowed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"+/7", "$share/g/+/7"})
  void aGrantedStreamThatIsDownWhenTheSessionFirstReturnsIsNotSkipped(String filter) {
    movePayroll(List.of(3));
    produce("payroll", "old", 0);
    saveAsOldRelease(filter);
    grantAsOldRelease("payroll");
    Stream.of("orders", "payroll").forEach(each -> produce(each, "owed", -60_000));
    cluster.node(3).crash();
    cluster.runFor(Nanos.seconds(12));
    SimMqttClient first = truck(2);
    assertThat(first.takeAll()).containsExactly("PUBLISH orders/7 owed");
    first.leave();

    cluster.node(3).start();
    cluster.runFor(Nanos.seconds(12));

    assertThat(truck(1).takeAll()).containsExactly("PUBLISH payroll/7 owed");
  }

  @Test
  void aSavedShareWaitsForAPartitionThatIsDownAndSkipsNothingThere() {
    cluster.submit(
        new Command.Reassign(
            List.of(new Command.Reassignment(cluster.partitionOf("orders"), List.of(3)))));
    cluster.runFor(Nanos.seconds(10));
    saveAsOldRelease("$share/g/orders/7");
    produce("orders", "owed", 0);
    cluster.node(3).crash();
    cluster.runFor(Nanos.seconds(10));
    SimMqttClient worker = truck(2);
    cluster.runFor(Nanos.seconds(3));
    worker.leave();

    cluster.node(3).start();
    cluster.runFor(Nanos.seconds(10));

    assertThat(truck(1).takeAll()).containsExactly("PUBLISH orders/7 owed");
    assertThat(notices()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatJoinsANarrowedShareAfterAGrantGetsNoOldJobs(boolean isRecovered) {
    joinANarrowedShare(isRecovered);
  }

  @Test
  void aWorkerThatJoinsANarrowedShareThatIsNewerThanARecoveryGetsNoOldJobs() {
    recoverOnNode3();
    joinANarrowedShare(false);
  }

  private void joinANarrowedShare(boolean isRecovered) {
    produce("payroll", "old", 0);
    saveAsOldRelease("$share/g/+/7");
    produce("orders", "owed", 0);
    cluster.runFor(Nanos.seconds(12));
    change(StoredAccounts.put(reading("*/7")));
    if (isRecovered) {
      recoverOnNode3();
    }

    SimMqttClient van =
        mqtt.connect(2, as("seven").clientId("van").build()).subscribe(1, "$share/g/+/7");
    produce("payroll", "new", 0);

    assertThat(van.takeAll())
        .containsExactlyInAnyOrder("PUBLISH orders/7 owed", "PUBLISH payroll/7 new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"+/7", "$share/g/+/7"})
  void aNarrowedSubscriptionGetsAStreamThatCameAndWentWhileItWasAway(String filter) {
    change(StoredAccounts.put(reading("jobs")));
    saveAsOldRelease(filter);
    cluster.withStream("jobs");
    produce("jobs", "owed", 0);
    change(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("jobs")).id())));
    cluster.runFor(Nanos.seconds(12));
    SimMqttClient visit = truck(2);
    assertThat(visit.takeAll()).isEmpty();
    visit.leave();

    cluster.restore(
        (restores, reply) -> restores.restoreDeleted(Actor.KEELSON, "jobs", "jobs", reply));
    cluster.runFor(Nanos.seconds(3));

    assertThat(truck(3).takeAll()).containsExactly("PUBLISH jobs/7 owed");
  }

  @Test
  void aNewTopicRuleReplaysNoOldCommands() {
    change(StoredAccounts.put(reading("*")));
    produce("orders", "old command", 0);
    truck(2).subscribe(1, "fleet/7/orders").leave();

    mapOrders();
    produce("orders", "new", 0);

    assertThat(truck(3).takeAll()).containsExactly("PUBLISH fleet/7/orders new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fleet/7/orders", "$share/g/fleet/7/orders"})
  void aNewTopicRuleSkipsNoCommandThatIsDatedInThePast(String filter) {
    change(StoredAccounts.put(reading("*")));
    produce("orders", "old", 0);
    truck(2).subscribe(1, filter).leave();

    mapOrders();
    produce("orders", "owed", -60_000);

    assertThat(truck(3).takeAll()).containsExactly("PUBLISH fleet/7/orders owed");
  }

  @Test
  void aNewTopicRuleReplaysNoCommandThatIsDatedAhead() {
    change(StoredAccounts.put(reading("*")));
    produce("orders", "old", 60_000);
    truck(2).subscribe(1, "fleet/7/orders").leave();

    mapOrders();

    assertThat(truck(3).takeAll()).as("what the session gets").isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"+/7,false", "+/7,true", "$share/g/+/7,false", "$share/g/+/7,true"})
  void aGrantAroundTheMigrationSkipsNoCommandThatIsDatedInThePast(String filter, boolean isBefore) {
    produce("payroll", "old", 0);
    saveAsOldRelease(filter);
    if (isBefore) {
      change(StoredAccounts.put(reading("*/7")));
    }
    Stories.commitUnchecked(cluster, version -> List.of(new Change.FeatureLevel(6, 6, version)));
    cluster.await("the migration", () -> !cluster.metadata().isMigrating());
    if (!isBefore) {
      change(StoredAccounts.put(reading("*/7")));
    }

    produce("payroll", "owed", -60_000);
    cluster.runFor(Nanos.seconds(7));

    assertThat(truck(2).takeAll()).containsExactly("PUBLISH payroll/7 owed");
  }

  @Test
  void nodesWithDifferentTopicRulesAnnounceThemOnlyOnce() {
    for (int id = 1; id <= 2; id++) {
      var rule = TopicRule.parse("fleet" + id + "/{key}/orders=orders");
      mqtt.settings = new MqttSettings(new TopicMap(List.of(rule)), 1);
      cluster.node(id).restart();
    }
    cluster.runFor(Nanos.seconds(10));
    long version = cluster.metadata().version();

    cluster.runFor(Nanos.seconds(10));

    assertThat(cluster.metadata().version()).isEqualTo(version);
  }

  private void mapOrders() {
    var rules = new TopicMap(List.of(TopicRule.parse("fleet/{key}/orders=orders")));
    mqtt.settings = new MqttSettings(rules, 1);
    cluster.nodes().forEach(SimNode::restart);
    cluster.runFor(Nanos.seconds(12));
  }

  @Test
  void aNewWorkerGetsTheJobsThatANewTopicRuleHasBroughtItsShare() {
    change(StoredAccounts.put(reading("*")));
    produce("orders", "old", 0);
    truck(2).subscribe(1, "$share/g/fleet/7/orders").leave();
    mapOrders();
    produce("orders", "owed", 0);

    SimMqttClient van = mqtt.connect(2, as("seven").clientId("van").build());

    assertThat(van.subscribe(1, "$share/g/fleet/7/orders").takeAll())
        .containsExactly("PUBLISH fleet/7/orders owed");
  }

  @Test
  void aGrantThatAnswersTheStatusReplaysNothingAndEndsTheNotice() {
    produce("payroll", "old", 0);
    saveAsOldRelease("+/7");
    assertThat(notices()).hasSize(1);

    change(StoredAccounts.put(reading("*")));
    produce("orders", "m", 0);

    assertThat(truck(2).takeAll()).containsExactly("PUBLISH orders/7 m");
    assertThat(notices()).isEmpty();
  }

  @Test
  void aStreamThatANarrowedSubscriptionStillReadsBringsItsNewPartitions() {
    saveAsOldRelease("+/7");
    change(StoredAccounts.delete(reading("orders/7")));
    SimMqttClient first = truck(2);
    assertThat(first.soon()).isEmpty();
    first.leave();
    change(StoredAccounts.put(reading("orders/7")));

    change(new Command.AddPartitions(requireNonNull(cluster.metadata().topic("orders")).id(), 2));
    long added = requireNonNull(cluster.metadata().topic("orders")).partitionId(1);
    mqtt.produce(
        cluster.node(1), added, new SimpleRecord("7".getBytes(UTF_8), "m".getBytes(UTF_8)));

    assertThat(truck(3).takeAll()).containsExactly("PUBLISH orders/7 m");
  }

  @Test
  void aSavedSubscriptionThatIsAllowedStaysWhole() {
    saveAsOldRelease("orders/#");
    assertThat(notices()).isEmpty();
    truck(2).leave();

    change(StoredAccounts.delete(reading("orders/7")));
    assertThat(notices()).isEmpty();
    produce("orders", "m", 0);
    change(StoredAccounts.put(reading("orders/7")));

    assertThat(truck(3).takeAll()).containsExactly("PUBLISH orders/7 m");
  }
}
