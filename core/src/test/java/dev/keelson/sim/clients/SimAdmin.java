package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.sim.checks.Invariant.METADATA_AGREES;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.HeldNames;
import dev.keelson.cluster.Unheard;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.sim.Dice;
import dev.keelson.sim.RunSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.GivenSettings;
import dev.keelson.sim.checks.PartitionHistory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Changes topics and nodes at random, and checks that every node's metadata agrees with the
 * controller's answers.
 */
public final class SimAdmin {
  public static final int MAX_NODES = 8;

  private static final long CHORE_GAP_NANOS = millis(900);
  private static final long RETENTION_GAP_NANOS = millis(2_500);
  private static final int MAX_TOPICS = 6;

  private final Simulation simulation;
  private final RunSettings settings;
  private final Dice dice;
  private final LongConsumer onNewPartition;
  private final GivenSettings given = new GivenSettings();
  private final Map<Long, Integer> digestByVersion = new HashMap<>();

  /** Every topic that any node has seen, and the version by which it existed. */
  private final Map<String, Long> createdBy = new LinkedHashMap<>();

  private final Map<Long, String> topicByPartition = new HashMap<>();
  private final Set<String> neverCreated = new HashSet<>();
  private final Set<String> condemned = new HashSet<>();
  private final Set<Long> mayBeRestored = new HashSet<>();
  private final Set<Integer> dismissed = new HashSet<>();

  /** The nodes that the controller may take for dead. Below level 3, a removal says so. */
  private final Set<Integer> declaredDead = new HashSet<>();

  private int names;
  private boolean stopped;

  public SimAdmin(Simulation simulation, RunSettings settings, LongConsumer onNewPartition) {
    this.simulation = simulation;
    this.settings = settings;
    this.dice = new Dice(simulation.scheduler.newRandom());
    this.onNewPartition = onNewPartition;
    simulation.onEachProcess(node -> node.core().cluster().onChange(() -> check(node)));
  }

  public void start() {
    for (int i = 0; i < settings.topics(); i++) {
      createTopic(anyNode());
    }
    doChoreLater();
    changeRetentionLater();
  }

  /** Also changes the defaults, resets settings, and turns uploads off and on. */
  public void startChangingRules() {
    simulation.after(
        dice.gap(RETENTION_GAP_NANOS),
        () -> {
          if (!stopped) {
            SimNode via = anyNode();
            if (via.isRunning() && !via.metadata().topics().isEmpty()) {
              submit(via, someRuleChange(dice.pick(List.copyOf(via.metadata().topics()))), _ -> {});
            }
            startChangingRules();
          }
        });
  }

  private Command someRuleChange(Topic topic) {
    if (dice.chance(0.3)) {
      List<SettingEdit> values =
          settings.compacts() && dice.chance(0.3)
              ? someCompaction()
              : SettingEdit.ofLimits(dice.scaled(500, 10_000), someRetention(), null);
      return new Command.AlterStreamDefaults(
          dice.chance(0.7)
              ? values
              : values.stream().map(edit -> SettingEdit.reset(edit.setting())).toList());
    } else if (simulation.hasArchive() && dice.chance(0.4)) {
      var edit = SettingEdit.set(TopicSetting.REMOTE_LOG_COPY_DISABLE, dice.chance(0.7));
      return new Command.AlterSettings(topic.id(), List.of(edit));
    }
    // As MirrorMaker does with all that it has not set itself.
    return new Command.AlterSettings(
        topic.id(),
        topic.settings().overridden().stream()
            .filter(_ -> dice.chance(0.7))
            .map(SettingEdit::reset)
            .toList());
  }

  public void stop() {
    stopped = true;
    giveUpRemovedNodesLater();
  }

  /** A node that was removed while it was away never hears of that, and deletions wait for it. */
  private void giveUpRemovedNodesLater() {
    simulation.after(
        millis(2_000),
        () -> {
          SimNode via = anyNode();
          if (via.isRunning()) {
            for (int id : via.metadata().pendingDeletions().formerProcesses(Long.MAX_VALUE)) {
              declaredDead.add(Unheard.idOf(id));
              submit(via, new Command.DeclareDead(Unheard.idOf(id)), _ -> {});
            }
          }
          giveUpRemovedNodesLater();
        });
  }

  /** Whether the topic may have been deleted, or may yet be. */
  public boolean mayBeDeleted(String topic) {
    return condemned.contains(topic);
  }

  /** Whether the partition is gone or hidden, in metadata that is newer than its creation. */
  public boolean isDeleted(long partitionId, Metadata metadata) {
    return metadata.topicOf(partitionId) == null
        && metadata.version()
            >= createdBy.getOrDefault(topicByPartition.get(partitionId), Long.MAX_VALUE);
  }

  /** Whether the node may have been removed, or may yet be. */
  public boolean mayBeRemoved(SimNode node) {
    return dismissed.contains(node.id());
  }

  private void doChoreLater() {
    simulation.after(
        dice.gap(CHORE_GAP_NANOS),
        () -> {
          if (!stopped) {
            SimNode via = anyNode();
            if (via.isRunning()) {
              doChore(via);
            }
            doChoreLater();
          }
        });
  }

  /** Shortens a topic's retention by age, or makes it endless again. */
  private void changeRetentionLater() {
    simulation.after(
        dice.gap(RETENTION_GAP_NANOS),
        () -> {
          if (!stopped) {
            SimNode via = anyNode();
            if (via.isRunning() && !via.metadata().topics().isEmpty()) {
              Topic topic = dice.pick(List.copyOf(via.metadata().topics()));
              boolean shortens = topic.settings().retentionMillis() < 0 && dice.chance(0.5);
              long millis = shortens ? dice.scaled(500, 10_000) : -1;
              submit(via, new Command.AlterSettings(topic.id(), millis, null, null), _ -> {});
            }
            changeRetentionLater();
          }
        });
  }

  private void doChore(SimNode via) {
    List<Topic> topics = List.copyOf(via.metadata().topics());
    if (settings.changesNodes() && dice.chance(0.5)) {
      changeNodes(via);
    } else if (topics.isEmpty() || (topics.size() < MAX_TOPICS && dice.chance(0.3))) {
      createTopic(via);
    } else if (topics.size() > 1 && dice.chance(0.25)) {
      Topic topic = dice.pick(topics);
      condemned.add(topic.name());
      boolean erases = simulation.hasArchive() && dice.chance(0.25);
      submit(via, new Command.DeleteTopics(List.of(topic.id()), erases), _ -> {});
      if (simulation.hasArchive()) {
        simulation.after(dice.scaled(millis(5), millis(3_000)), this::restoreOrEraseAny);
      }
    } else if (settings.changesNodes() && dice.chance(0.5)) {
      placeByHand(via, dice.pick(topics));
    } else if (settings.compacts() && dice.chance(0.15)) {
      List<SettingEdit> edits =
          dice.chance(0.7)
              ? someCompaction()
              : List.of(SettingEdit.set(TopicSetting.CLEANUP_POLICY, "delete"));
      submit(via, new Command.AlterSettings(dice.pick(topics).id(), edits), _ -> {});
    } else if (dice.chance(0.3)) {
      var alter = new Command.AlterSettings(dice.pick(topics).id(), null, someRetention(), null);
      submit(via, alter, _ -> {});
    } else {
      // Large values make the controller compact its log.
      var value = ByteBuffer.wrap(dice.bytes((int) dice.scaled(1, Command.MAX_VALUE_BYTES)));
      for (long count = dice.chance(0.05) ? 40 : 1; count > 0; count--) {
        var put = new Command.PutValue("key", value, false);
        simulation.after(millis(10 * count), () -> submit(via, put, _ -> {}));
      }
    }
  }

  private void restoreOrEraseAny() {
    SimNode via = anyNode();
    if (stopped || !via.isRunning() || via.metadata().hiddenTopics().isEmpty()) {
      return;
    }
    Topic topic = dice.pick(List.copyOf(via.metadata().hiddenTopics()));
    if (dice.chance(0.2)) {
      submit(via, new Command.EraseHidden(topic.id(), topic.hiddenAt()), _ -> {});
      return;
    }
    for (long partitionId : topic.partitionIds()) {
      mayBeRestored.add(partitionId);
      simulation.history.of(partitionId).isSealed = false;
    }
    submit(via, new Command.RestoreHidden(topic.id(), topic.hiddenAt(), topic.name()), _ -> {});
  }

  private void createTopic(SimNode via) {
    String name = "topic" + names++;
    int replicas =
        settings.nodes() >= 5 && dice.chance(0.2)
            ? 5
            : !settings.disksLie() && dice.chance(0.1) ? 1 : 3;
    long retentionMillis = dice.chance(0.1) ? dice.scaled(200, 5_000) : -1;
    var settings =
        new TopicSettings(retentionMillis, dice.chance(0.3) ? someRetention() : -1, 1 << 20, false)
            .with(this.settings.compacts() && dice.chance(0.8) ? someCompaction() : List.of());
    submit(
        via,
        new Command.CreateTopics(List.of(new NewTopic(name, 1, replicas, settings))),
        result -> checkCreation(via, name, result));
  }

  /** Moves a partition to any nodes, however many; or cancels its move; or unpins it. */
  private void placeByHand(SimNode via, Topic topic) {
    var nodes = new ArrayList<Integer>();
    int fewest = settings.disksLie() ? 3 : 1;
    int wanted =
        dice.chance(0.2) ? 0 : dice.chance(0.5) ? 3 : dice.pick(List.of(fewest, fewest + 1, 4, 5));
    while (nodes.size() < Math.min(wanted, simulation.nodes().size())) {
      int id = anyNode().id();
      if (!nodes.contains(id)) {
        nodes.add(id);
      }
    }
    var move = new Command.Reassignment(topic.partitionId(0), nodes);
    submit(
        via,
        dice.chance(0.15) ? new Command.Unpin(topic.id()) : new Command.Reassign(List.of(move)),
        _ -> {});
  }

  private List<SettingEdit> someCompaction() {
    return List.of(
        SettingEdit.set(
            TopicSetting.CLEANUP_POLICY, dice.chance(0.7) ? "compact" : "compact,delete"),
        SettingEdit.set(
            TopicSetting.DELETE_RETENTION_MS, dice.chance(0.5) ? 0 : dice.scaled(100, 5_000)),
        SettingEdit.set(
            TopicSetting.MIN_COMPACTION_LAG_MS, dice.chance(0.8) ? 0 : dice.scaled(100, 3_000)),
        SettingEdit.set(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO, dice.pick(List.of(0.0, 0.1, 0.5))),
        SettingEdit.set(TopicSetting.SEGMENT_MS, dice.scaled(50, 5_000)));
  }

  private long someRetention() {
    return dice.scaled(500, 100_000);
  }

  private void changeNodes(SimNode via) {
    int id = anyNode().id();
    Node node = via.metadata().node(id);
    if (node != null && node.state() == Node.State.DRAINING) {
      if (dice.chance(0.5)) {
        submit(via, new Command.ResumeNode(id), _ -> {});
      } else {
        dismissed.add(id);
        submit(via, new Command.RemoveNode(id), _ -> {});
      }
    } else if (simulation.nodes().size() < MAX_NODES && dice.chance(0.3)) {
      simulation.addNode();
    } else {
      submit(via, new Command.DrainNode(id), _ -> {});
    }
  }

  private void submit(SimNode via, Command command, Consumer<CommandResult> done) {
    via.trace(() -> "is asked for " + command);
    given.onSent(command);
    via.<CommandResult>request(
        (core, reply) -> core.cluster().submit(Actor.KEELSON, command, reply),
        new CommandResult.Unknown(),
        result -> {
          via.trace(() -> "answers " + command + " with " + result);
          done.accept(result);
        });
  }

  private void checkCreation(SimNode via, String name, CommandResult result) {
    boolean truthful =
        switch (result) {
          case CommandResult.Decided decided when decided.verdict() == Verdict.DONE ->
              via.metadata().topic(name) != null || condemned.contains(name);
          case CommandResult.Decided _, CommandResult.Unavailable _ ->
              neverCreated.add(name) && !createdBy.containsKey(name);
          case CommandResult.Unknown _ -> true;
        };
    if (!truthful) {
      throw METADATA_AGREES.broken("%s answered %s for %s".formatted(via, result, name));
    }
  }

  private void check(SimNode node) {
    Metadata metadata = node.metadata();
    node.trace(() -> "has metadata " + metadata.version() + ": " + describe(metadata));
    int digest =
        Objects.hash(
            metadata.clusterId(),
            metadata.featureLevel(),
            List.copyOf(metadata.nodes()),
            metadata.allTopics(),
            metadata.placements(),
            HeldNames.all(metadata),
            metadata.values(""));
    if (digestByVersion.computeIfAbsent(metadata.version(), _ -> digest) != digest) {
      throw METADATA_AGREES.broken(node + " differs at version " + metadata.version());
    }
    given.check(metadata);
    for (Topic topic : metadata.allTopics()) {
      if (neverCreated.contains(topic.name())) {
        throw METADATA_AGREES.broken(topic.name() + " was refused, but exists");
      }
      for (long partitionId : topic.partitionIds()) {
        simulation
            .history
            .of(partitionId)
            .settings
            .seen(metadata.version(), topic.settings().cleanupPolicy(), simulation.nanos());
      }
      if (topic.isHidden() && !createdBy.containsKey(topic.name())) {
        condemned.add(
            topic.name()); // It was deleted in the cluster from which this one was restored.
      }
      if (createdBy.putIfAbsent(topic.name(), metadata.version()) == null) {
        topic
            .partitionIds()
            .forEach(partitionId -> topicByPartition.put(partitionId, topic.name()));
        simulation.after(0, () -> topic.partitionIds().forEach(onNewPartition::accept));
      }
    }
    createdBy.forEach(
        (name, version) -> {
          if (version <= metadata.version()
              && metadata.topic(name) == null
              && !mayBeDeleted(name)) {
            throw METADATA_AGREES.broken(name + " has vanished on " + node);
          }
        });
    topicByPartition.forEach(
        (partitionId, name) -> {
          if (isDeleted(partitionId, metadata) && !HeldNames.include(name, metadata)) {
            PartitionHistory history = simulation.history.of(partitionId);
            if (metadata.placement(partitionId) == null) {
              // A hidden stream goes without waiting for its replicas, which may still elect and
              // upload.
              history.nameIsFree |= !simulation.hasArchive() && !hasRemovedVoter(history, metadata);
            }
            history.isSealed |=
                !hasRemovedVoter(history, metadata) && !mayBeRestored.contains(partitionId);
          }
        });
  }

  /** The operator has said that the node is gone for good, but here it goes on running. */
  private boolean hasRemovedVoter(PartitionHistory history, Metadata metadata) {
    return history.votersInPlay().stream()
        .flatMap(List::stream)
        .map(ReplicaSlot::nodeOf)
        .anyMatch(id -> declaredDead.contains(id) && metadata.node(id) == null);
  }

  private static String describe(Metadata metadata) {
    var text = new StringBuilder();
    metadata.nodes().forEach(node -> text.append("n%d %s, ".formatted(node.id(), node.state())));
    for (var placement : metadata.placements()) {
      text.append("s%d on %s".formatted(placement.partitionId(), placement.replicas()));
      text.append(placement.isMoving() ? " moving, " : ", ");
    }
    return text.toString();
  }

  private SimNode anyNode() {
    return dice.pick(simulation.nodes());
  }
}
