package dev.keelson.cluster.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusedTopicsTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");

  private Verdict create(int via, NewTopic topic) {
    var command = new Command.CreateTopics(List.of(topic));
    return ((CommandResult.Decided) cluster.submit(cluster.node(via), command)).verdict();
  }

  private List<Verdict> submit(List<NewTopic> topics) {
    var command = new Command.CreateTopics(topics);
    return ((CommandResult.Decided) cluster.submit(cluster.node(1), command)).verdicts();
  }

  @Test
  void topicThatWasRefusedIsNotCreatedOnFirstUseUntilItIsAskedForAgain() {
    assertThat(create(1, new NewTopic("accounts", 4, 5, TopicSettings.DEFAULT)))
        .isEqualTo(Verdict.NOT_ENOUGH_NODES);
    cluster.nodes().forEach(SimNode::restart);
    cluster.awaitReady();

    assertThat(create(2, NewTopic.onFirstUse("accounts", 1))).isEqualTo(Verdict.INVALID_SETTINGS);
    assertThat(create(2, NewTopic.onFirstUse("orders", 1))).isEqualTo(Verdict.DONE);
    assertThat(create(3, NewTopic.named("accounts"))).isEqualTo(Verdict.DONE);

    cluster.submit(
        new Command.DeleteTopics(
            List.of(requireNonNull(cluster.node(3).metadata().topic("accounts")).id())));
    assertThat(create(2, NewTopic.onFirstUse("accounts", 1))).isEqualTo(Verdict.DONE);
  }

  @Test
  void deletedTopicThatKeptMoreThanTheDefaultsIsNotCreatedOnFirstUse() {
    var endless = new TopicSettings(-1, -1, 1 << 20, false);
    create(1, new NewTopic("ledger", 1, 3, endless));
    delete("ledger");
    delete("scans");

    assertThat(create(2, NewTopic.onFirstUse("ledger", 1))).isEqualTo(Verdict.NOT_FOUND);
    assertThat(create(2, NewTopic.onFirstUse("scans", 1))).isEqualTo(Verdict.DONE);

    assertThat(create(1, NewTopic.named("ledger"))).isEqualTo(Verdict.DONE);
    delete("ledger");
    assertThat(create(2, NewTopic.onFirstUse("ledger", 1))).isEqualTo(Verdict.DONE);
  }

  private void delete(String name) {
    var id = requireNonNull(cluster.node(1).metadata().topic(name)).id();
    cluster.submit(cluster.node(1), new Command.DeleteTopics(List.of(id)));
  }

  @Test
  void floodOfRefusalsTakesLittleRoomAndNoNameIsForgotten() {
    create(1, NewTopic.refused("accounts"));
    create(1, NewTopic.refused("payments"));

    var random = new Random(1);
    List<String> flood =
        random
            .ints(9_000, 0, Integer.MAX_VALUE)
            .mapToObj(number -> "own-" + Integer.toString(number >> (number % 24), 36))
            .distinct()
            .toList();
    submit(flood.stream().map(NewTopic::refused).toList());

    var keys = cluster.node(1).metadata().values("refused-topic/").keySet();
    assertThat(keys).anyMatch(key -> key.endsWith("*"));
    assertThat(String.join("", keys)).hasSizeLessThanOrEqualTo(RefusedTopics.MAX_KEY_CHARS);
    assertThat(submit(flood.stream().map(name -> NewTopic.onFirstUse(name, 1)).toList()))
        .containsOnly(Verdict.INVALID_SETTINGS);
    assertThat(create(2, NewTopic.named(flood.getFirst()))).isEqualTo(Verdict.DONE);
    assertThat(create(2, NewTopic.onFirstUse("accounts-2", 1))).isEqualTo(Verdict.DONE);
    assertThat(create(2, NewTopic.onFirstUse("orders", 1))).isEqualTo(Verdict.DONE);
    assertThat(create(2, NewTopic.onFirstUse("accounts", 1))).isEqualTo(Verdict.INVALID_SETTINGS);
    assertThat(create(2, NewTopic.onFirstUse("payments", 1))).isEqualTo(Verdict.INVALID_SETTINGS);
  }

  /** These names are long, so that few fill the room, and have as little in common as they can. */
  @Test
  void floodUnderOneUsersPrefixWidensNoOtherUsersRefusals() {
    submit(List.of(NewTopic.refused("team-a-orders"), NewTopic.refused("team-b-orders")));

    submit(
        IntStream.range(0, 36 * 36)
            .mapToObj(i -> "own-" + Character.forDigit(i % 36, 36) + Integer.toString(i / 36, 36))
            .map(start -> NewTopic.refused(start + "x".repeat(240)))
            .toList());

    assertThat(create(2, NewTopic.onFirstUse("team-c-scans", 1))).isEqualTo(Verdict.DONE);
    assertThat(create(2, NewTopic.onFirstUse("team-a-orders", 1)))
        .isEqualTo(Verdict.INVALID_SETTINGS);
  }
}
