package dev.keelson.partition;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.MAX_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One message is saved at 0 s, and another at 30 s. From 45 s to 85 s something happens to every
 * replica. Each limit is 100 s, so it must act on neither by 98 s, and on the first alone by 118 s.
 */
@Tag("long")
class MessageAgeTest {
  private static final String FIRST = keyed("a") + "first";
  private static final String SECOND = keyed("b") + "second";

  enum Event {
    MOVE,
    TWO_MOVES,
    MOVE_AND_POWER_CUT,
    NEW_DISKS,
    POWER_CUTS
  }

  private final Simulation cluster = Simulation.ofNodes(6);

  @ParameterizedTest
  @EnumSource
  void messagesExpireByTheirOwnAge(Event event) {
    create(set(RETENTION_MS, 100_000));
    assertExpiresOnTime(event);
  }

  @ParameterizedTest
  @EnumSource
  void compactedMessagesExpireByTheirOwnAge(Event event) {
    create(
        set(CLEANUP_POLICY, "compact,delete"),
        set(RETENTION_MS, 100_000),
        set(SEGMENT_MS, 100),
        set(MIN_CLEANABLE_DIRTY_RATIO, 0));
    assertExpiresOnTime(event);
  }

  @ParameterizedTest
  @EnumSource
  void shortestCompactionLagCountsFromTheFirstCopy(Event event) {
    create(
        set(CLEANUP_POLICY, "compact"),
        set(MIN_COMPACTION_LAG_MS, 100_000),
        set(SEGMENT_MS, 100),
        set(MIN_CLEANABLE_DIRTY_RATIO, 0));
    save(FIRST, FIRST);
    cluster.runFor(seconds(30));
    save(SECOND, SECOND);

    runTo98Seconds(event);
    assertThat(cluster.readAll("parcels")).hasSize(4);
    cluster.runFor(seconds(20));
    assertThat(cluster.readAll("parcels")).containsExactly(FIRST, SECOND, SECOND);
  }

  @ParameterizedTest
  @EnumSource
  void longestCompactionLagCountsFromTheFirstCopy(Event event) {
    create(set(CLEANUP_POLICY, "compact"), set(MAX_COMPACTION_LAG_MS, 100_000));
    save(FIRST, FIRST);
    cluster.runFor(seconds(30));
    save(SECOND);

    runTo98Seconds(event);
    cluster.runFor(seconds(20));

    assertThat(cluster.readAll("parcels")).containsExactly(FIRST, SECOND);
  }

  private void assertExpiresOnTime(Event event) {
    save(FIRST);
    cluster.runFor(seconds(30));
    save(SECOND);

    runTo98Seconds(event);
    assertThat(cluster.readAll("parcels")).containsExactly(FIRST, SECOND);
    cluster.runFor(seconds(20));
    assertThat(cluster.readAll("parcels")).containsExactly(SECOND);
    cluster.runFor(seconds(10));
    assertThat(cluster.readAll("parcels")).containsExactly(SECOND);
    cluster.runFor(seconds(20));
    assertThat(cluster.readAll("parcels")).isEmpty();
  }

  private void runTo98Seconds(Event event) {
    cluster.runFor(seconds(15));
    switch (event) {
      case MOVE -> moveTo(List.of(1, 2, 3), 40);
      case TWO_MOVES -> {
        moveTo(List.of(1, 2, 3), 20);
        moveTo(List.of(4, 5, 6), 20);
      }
      case MOVE_AND_POWER_CUT -> {
        moveTo(List.of(1, 2, 3), 10);
        restart(cluster.nodes(), _ -> {}, 10);
        restart(cluster.nodes(), _ -> {}, 20);
      }
      case NEW_DISKS -> {
        List.of(4, 5, 6).forEach(id -> restart(List.of(cluster.node(id)), SimNode::wipe, 13));
        cluster.runFor(seconds(1));
      }
      case POWER_CUTS -> {
        restart(cluster.nodes(), _ -> {}, 30);
        restart(cluster.nodes(), _ -> {}, 10);
      }
    }
    cluster.runFor(seconds(13));
  }

  private void moveTo(List<Integer> nodes, int seconds) {
    var move = new Command.Reassignment(cluster.partitionOf("parcels"), nodes);
    cluster.submit(new Command.Reassign(List.of(move)));
    cluster.runFor(seconds(seconds));
    assertThat(cluster.replicasOf("parcels")).map(SimNode::id).hasSameElementsAs(nodes);
  }

  private void restart(List<SimNode> nodes, Consumer<SimNode> meanwhile, int seconds) {
    nodes.forEach(SimNode::cutPower);
    nodes.forEach(meanwhile);
    nodes.forEach(SimNode::start);
    cluster.runFor(seconds(seconds));
  }

  private void create(SettingEdit... edits) {
    var settings = TopicSettings.DEFAULT.with(List.of(edits));
    cluster.withTopics(List.of(new NewTopic("parcels", 1, 3, settings, List.of(List.of(4, 5, 6)))));
  }

  private void save(String... texts) {
    for (String text : texts) {
      cluster.await("the publish", cluster.publish("parcels", text)::isSaved);
    }
  }
}
