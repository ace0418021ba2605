package dev.keelson.cluster;

import dev.keelson.archive.BackupView;
import dev.keelson.archive.MissingBackup;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Roster;
import dev.keelson.peer.Address;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.schema.Release;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Three nodes as node 1 sees them, where the test says what happens. Commands are only noted. */
public final class ScriptedCluster implements Cluster {
  public final List<Command> commands = new ArrayList<>();
  public final Set<Integer> down = new HashSet<>();
  public final Set<Integer> full = new HashSet<>();
  public final List<Integer> behind = new ArrayList<>();
  public final List<Integer> votingSpares = new ArrayList<>();
  public final List<List<Integer>> electorates = new ArrayList<>();
  public boolean lacksACopy;
  public final List<AuditRecord.Item> reported = new ArrayList<>();
  public boolean auditHasRoom = true;
  public boolean ready = true;

  /** What the controller says of every item, or null if it never answers. */
  public @Nullable Verdict verdict = Verdict.DONE;

  public long verdictAfterNanos;

  public boolean checked = true;
  public boolean reachesController = true;

  private final Loop loop;
  private final Metadata metadata = new Metadata(7, 1, 0);
  private final Map<Long, LeaderAndEpoch> leaders = new HashMap<>();
  private final List<Runnable> changeListeners = new ArrayList<>();
  private final List<LongConsumer> leaderListeners = new ArrayList<>();

  public ScriptedCluster(Loop loop) {
    this.loop = loop;
    for (int id = 1; id <= 3; id++) {
      var address = new Address("node" + id, 9092);
      apply(
          new Change.NodePut(
              new Node(
                  id,
                  "",
                  0,
                  address,
                  address,
                  address,
                  Integer.MAX_VALUE,
                  Release.ofThisBuild("test"),
                  Node.State.ACTIVE)));
    }
  }

  /** Adds a topic with replicas on all three nodes, and no leader yet. */
  public Topic addTopic(String name, int partitions, TopicSettings settings) {
    var slots = List.of(new ReplicaSlot(1, 0), new ReplicaSlot(2, 0), new ReplicaSlot(3, 0));
    var partitionIds = new ArrayList<Long>();
    for (int partition = 0; partition < partitions; partition++) {
      long partitionId = metadata.nextPartitionId();
      partitionIds.add(partitionId);
      leaders.put(partitionId, new LeaderAndEpoch(1, 0));
      apply(new Change.Placed(new Placement(partitionId, 0, slots, List.of(), List.of())));
    }
    var topic = new Topic(name, new UUID(7, partitionIds.getFirst()), partitionIds, settings);
    apply(new Change.TopicPut(topic));
    return topic;
  }

  public void deleteTopic(String name) {
    apply(new Change.TopicDeleted(Objects.requireNonNull(metadata.topic(name)).id()));
  }

  public void announce(long partitionId, LeaderAndEpoch leader) {
    leaders.put(partitionId, leader);
    leaderListeners.forEach(listener -> listener.accept(partitionId));
  }

  public void apply(Change change) {
    metadata.apply(metadata.version() + 1, List.of(change));
    changeListeners.forEach(Runnable::run);
  }

  @Override
  public int self() {
    return 1;
  }

  @Override
  public Metadata metadata() {
    return metadata;
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public boolean isEmptyNode() {
    return false;
  }

  @Override
  public boolean hasAllRevocations() {
    return isSyncedWithController();
  }

  @Override
  public boolean isSyncedWithController() {
    return checked;
  }

  @Override
  public void hastenConfirmation() {}

  @Override
  public BooleanSupplier confirmMetadata() {
    return () -> checked && reachesController;
  }

  @Override
  public @Nullable LeaderAndEpoch leaderOf(long partitionId) {
    return leaders.get(partitionId);
  }

  @Override
  public Roster rosterOf(long partitionId) {
    return new Roster(behind, List.of(), votingSpares, electorates, lacksACopy);
  }

  @Override
  public boolean isUp(int node) {
    return !down.contains(node);
  }

  @Override
  public List<Integer> neighbours() {
    return List.of(2, 3);
  }

  @Override
  public List<Integer> linkedNodes() {
    return neighbours();
  }

  @Override
  public void onChange(Runnable listener) {
    changeListeners.add(listener);
  }

  @Override
  public void setMergeRules(AccountKeys.MergeRules rules) {}

  @Override
  public void onLeaderChange(LongConsumer listener) {
    leaderListeners.add(listener);
  }

  @Override
  public void submit(
      Actor actor, Requester requester, Command command, Consumer<CommandResult> done) {
    commands.add(command);
    if (verdict != null) {
      var result = new CommandResult.Decided(Collections.nCopies(command.items(), verdict));
      loop.schedule(verdictAfterNanos, () -> done.accept(result));
    }
  }

  @Override
  public AuditLog audit() {
    return new AuditLog() {
      @Override
      public void report(Actor actor, String action, List<AuditRecord.Item> items) {
        reported.addAll(items);
      }

      @Override
      public void reportFirst(
          Actor actor, String action, List<AuditRecord.Item> items, Consumer<Boolean> isRecorded) {
        isRecorded.accept(auditHasRoom);
      }

      @Override
      public void reportAtOnce(AuditRecord record, Consumer<Boolean> isRecorded) {
        isRecorded.accept(auditHasRoom);
      }

      @Override
      public List<AuditRecord> newest(int limit) {
        return List.of();
      }

      @Override
      public void readAfter(long id, int limit, Consumer<@Nullable List<AuditRecord>> done) {
        done.accept(List.of());
      }
    };
  }

  @Override
  public boolean hasStrayed() {
    return false;
  }

  @Override
  public List<Integer> rivals() {
    return List.of();
  }

  @Override
  public Recoveries recoveries() {
    throw new UnsupportedOperationException("a scripted cluster has no logs");
  }

  @Override
  public void noteRefusedClient() {
    full.add(self());
  }

  public final Map<Integer, Fitness> fitness = new HashMap<>();

  @Override
  public Fitness fitnessOf(int node) {
    return fitness.getOrDefault(node, Fitness.FIT);
  }

  @Override
  public boolean refusesClients(int node) {
    return full.contains(node);
  }

  @Override
  public BackupView backup() {
    return new MissingBackup(() -> false);
  }
}
