package dev.keelson.cluster.controller;

import static dev.keelson.cluster.metadata.Verdict.ALREADY_EXISTS;
import static dev.keelson.cluster.metadata.Verdict.DONE;
import static dev.keelson.cluster.metadata.Verdict.NOT_DRAINED;
import static dev.keelson.cluster.metadata.Verdict.NOT_ENOUGH_NODES;
import static dev.keelson.cluster.metadata.Verdict.NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.placement.PlacementModel;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ControllerLogicTest {
  private final ControllerRig rig = new ControllerRig(4);

  @Test
  void eachTopicOfACommandIsJudgedByItself() {
    var usual = TopicSettings.DEFAULT;
    var command =
        new Command.CreateTopics(
            List.of(
                NewTopic.named("scans"),
                NewTopic.named("scans"),
                NewTopic.named("no spaces"),
                new NewTopic("empty", 0, 3, usual),
                new NewTopic("none", 1, 0, usual),
                new NewTopic("wide", 1, 5, usual),
                new NewTopic("odd", 1, 3, new TopicSettings(-2, -1, 1, false)),
                new NewTopic("huge", Integer.MAX_VALUE, 3, usual)));

    assertThat(rig.submit(command))
        .containsExactly(
            DONE,
            ALREADY_EXISTS,
            Verdict.INVALID_NAME,
            Verdict.INVALID_PARTITIONS,
            Verdict.INVALID_REPLICAS,
            NOT_ENOUGH_NODES,
            Verdict.INVALID_SETTINGS,
            Verdict.TOO_LARGE);
    assertThat(rig.metadata().topics()).extracting(Topic::name).containsExactly("scans");
  }

  @Test
  void validatingCreatesNothing() {
    long version = rig.cache.version();

    assertThat(rig.submit(new Command.CreateTopics(List.of(NewTopic.named("scans")), true)))
        .containsExactly(DONE);
    assertThat(rig.cache.version()).isEqualTo(version);
  }

  @Test
  void aRepeatedCreateIsDoneOnceEvenIfTheTopicHasSinceBeenDeleted() {
    var first = rig.firstSending(create("scans"));
    List<ControllerReply> answer = rig.decide(first);

    assertThat(rig.decide(repeat(first))).isEqualTo(answer);
    rig.submit(new Command.DeleteTopics(List.of(topic("scans").id())));
    assertThat(rig.decide(repeat(first))).isEqualTo(answer);
    assertThat(rig.metadata().topics()).isEmpty();
  }

  @Test
  void aSendingThatArrivesAfterItsRepeatWasRefusedIsRefusedToo() {
    rig.submit(create("scans"));
    var delayed = rig.firstSending(create("scans"));
    List<ControllerReply> refusal = rig.decide(repeat(delayed));
    rig.submit(new Command.DeleteTopics(List.of(topic("scans").id())));

    assertThat(rig.decide(delayed)).isEqualTo(refusal);
  }

  @Test
  void aRepeatWhoseReceiptIsGoneIsNotGuessedAt() {
    var first = rig.firstSending(create("scans"));
    rig.decide(first);
    for (int i = 0; i < 10_000; i++) {
      rig.submit(put("counter", "" + i, false));
    }

    assertThat(rig.decide(repeat(first))).containsExactly(new ControllerReply.Forgotten());
  }

  @Test
  void aPartitionIdIsNotUsedAgainEvenAfterASnapshot() {
    rig.submit(create("scans"));
    long old = topic("scans").partitionId(0);
    rig.submit(new Command.DeleteTopics(List.of(topic("scans").id())));
    rig.cache.replace(
        ((MetadataUpdate.Snapshot) MetadataUpdate.decode(rig.snapshot())).toMetadata());
    rig.submit(create("parcels"));

    assertThat(topic("parcels").partitionId(0)).isGreaterThan(old);
    assertThat(rig.metadata().placement(old)).isNull();
  }

  @Test
  void requestsInOneDeltaSeeEachOther() {
    rig.submit(create("scans"));
    var old = topic("scans").id();

    List<ControllerReply> replies =
        rig.decide(
            rig.firstSending(new Command.AddPartitions(old, 3)),
            rig.firstSending(new Command.DeleteTopics(List.of(old))),
            rig.firstSending(new Command.AddPartitions(old, 5)),
            rig.firstSending(create("scans")));

    assertThat(replies.subList(0, 3))
        .extracting(reply -> ((ControllerReply.Decided) reply).verdicts().getFirst())
        .containsExactly(DONE, DONE, NOT_FOUND);
    assertThat(replies.getLast())
        .as("the name is not free yet")
        .isEqualTo(new ControllerReply.NotNow());
    assertThat(rig.metadata().placements()).hasSize(1);
  }

  @Test
  void alteringOneSettingLeavesTheOthers() {
    rig.submit(create("scans"));
    rig.submit(new Command.AlterSettings(topic("scans").id(), 1000L, null, null));
    rig.submit(new Command.AlterSettings(topic("scans").id(), null, null, 99));

    assertThat(topic("scans").settings()).isEqualTo(new TopicSettings(1000, -1, 99, false));
  }

  @Test
  void theFirstTopicWaitsForTheFoundersRatherThanGetFewerReplicas() {
    var young = new ControllerRig(2);

    assertThat(young.decide(young.firstSending(create("scans"))))
        .containsExactly(new ControllerReply.NotNow());
  }

  @Test
  void aNodeIsRemovedOnlyOnceDrainedAndThenStaysOutUntilItsDiskIsEmptied() {
    assertThat(rig.submit(new Command.RemoveNode(4))).containsExactly(NOT_DRAINED);
    assertThat(rig.submit(new Command.DrainNode(4))).containsExactly(DONE);
    assertThat(rig.submit(new Command.DrainNode(3))).containsExactly(NOT_ENOUGH_NODES);
    assertThat(rig.submit(new Command.RemoveNode(4))).containsExactly(DONE);

    Node old = PlacementModel.node(4, "");
    rig.decide(new ControllerRequest.Register(List.of(old)));
    assertThat(rig.metadata().node(4)).isNull();

    var emptied =
        new Node(
            4,
            "",
            99,
            old.kafka(),
            old.http(),
            old.peer(),
            old.maxReplicas(),
            old.release(),
            old.state());
    rig.decide(new ControllerRequest.Register(List.of(emptied)));
    assertThat(rig.metadata().node(4)).isEqualTo(emptied);
  }

  @Test
  void onlyTheLatestRemovalsAreRememberedAndASnapshotKeepsTheirOrder() {
    var metadata = new Metadata(7, 0, 0);
    for (int id = Metadata.MAX_REMOVED_NODES + 1; id > 1; id--) {
      metadata.apply(
          1,
          List.of(new Change.NodePut(PlacementModel.node(id, "").withState(Node.State.REMOVED))));
    }
    Metadata restored = MetadataUpdate.Snapshot.of(metadata).toMetadata();

    restored.apply(
        2, List.of(new Change.NodePut(PlacementModel.node(1, "").withState(Node.State.REMOVED))));

    assertThat(restored.removedNode(Metadata.MAX_REMOVED_NODES + 1)).isNull();
    assertThat(restored.asChanges())
        .filteredOn(Change.NodePut.class::isInstance)
        .hasSize(Metadata.MAX_REMOVED_NODES);
  }

  @Test
  void aDrainAndATopicThatNeedsEveryNodeAreNotBothAcceptedInOneDelta() {
    var wide = new Command.CreateTopics(List.of(new NewTopic("all", 1, 4, TopicSettings.DEFAULT)));
    var drain = new Command.DrainNode(4);

    for (var order : List.<List<Command>>of(List.of(wide, drain), List.of(drain, wide))) {
      var fresh = new ControllerRig(4);

      assertThat(fresh.decide(fresh.firstSending(order.get(0)), fresh.firstSending(order.get(1))))
          .extracting(reply -> ((ControllerReply.Decided) reply).verdicts().getFirst())
          .containsExactly(DONE, NOT_ENOUGH_NODES);
    }
  }

  @Test
  void valuesAreListedByPrefix() {
    rig.submit(put("user/ann", "1", true));
    rig.submit(put("user/bob", "2", true));
    rig.submit(put("users", "3", true));

    assertThat(rig.submit(put("user/ann", "4", true))).containsExactly(ALREADY_EXISTS);
    assertThat(rig.submit(new Command.DeleteValue("user/bob"))).containsExactly(DONE);
    assertThat(rig.submit(new Command.DeleteValue("user/bob"))).containsExactly(NOT_FOUND);
    assertThat(rig.metadata().values("user/"))
        .containsOnlyKeys("user/ann")
        .containsValue(UTF_8.encode("1"));
  }

  @Test
  void ordinaryUserLeavesRoomForAnAdministratorWhoLeavesRoomForUsersAndGroups() {
    rig.register(9, 9, 1); // The smallest node sets the ceiling.
    var tenant = new Actor("tenant", "10.0.0.7", "kafka", 1, true);
    fillMetadata(tenant);
    var longSetting =
        SettingEdit.set(TopicSetting.LEADER_REPLICATION_THROTTLED_REPLICAS, "1".repeat(999));
    var first = rig.metadata().topics().iterator().next().id();

    assertThat(rig.submit(tenant, new Command.AddPartitions(first, 9)))
        .containsExactly(Verdict.TOO_LARGE);
    assertThat(rig.submit(tenant, new Command.AlterSettings(first, List.of(longSetting))))
        .containsExactly(Verdict.TOO_LARGE);
    assertThat(rig.submit(create("scans"))).containsExactly(DONE);

    fillMetadata(Actor.KEELSON);
    assertThat(
            rig.submit(
                new Command.AlterQuotas(
                    "tenant", Map.of(Quota.REQUEST_PERCENTAGE, 1.0), List.of())))
        .containsExactly(DONE);
    int users = 0;
    while (rig.submit(put("user/" + users, "x".repeat(200), true)).contains(DONE)) {
      users++;
    }
    assertThat(users).isGreaterThan(1000);
    var own = new NewTopic("__own", 8, 3, new TopicSettings(-1, -1, 1_000, true));
    assertThat(rig.submit(new Command.CreateTopics(List.of(own)))).containsExactly(DONE);
  }

  /** Creates topics until not even one with a short name fits. */
  private void fillMetadata(Actor actor) {
    for (int nameChars : new int[] {240, 0}) {
      List<Verdict> verdicts = List.of();
      while (!verdicts.contains(Verdict.TOO_LARGE)) {
        String prefix = "x".repeat(nameChars) + rig.cache.version() + "-";
        verdicts =
            rig.submit(
                actor,
                create(IntStream.range(0, 500).mapToObj(i -> prefix + i).toArray(String[]::new)));
        // The archiver would move these out of the metadata.
        rig.metadata().values("").keySet().forEach(key -> rig.submit(new Command.DeleteValue(key)));
      }
    }
  }

  private Topic topic(String name) {
    return requireNonNull(rig.metadata().topic(name));
  }

  private static Command create(String... names) {
    return new Command.CreateTopics(Stream.of(names).map(NewTopic::named).toList());
  }

  private static Command put(String key, String value, boolean onlyIfAbsent) {
    return new Command.PutValue(key, UTF_8.encode(value), onlyIfAbsent);
  }

  private static ControllerRequest repeat(ControllerRequest.Submit first) {
    return new ControllerRequest.Submit(
        first.id(), first.sinceVersion(), true, first.command(), first.actor(), null);
  }
}
