package dev.keelson.cluster;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A change to the metadata that any node may ask for. */
public sealed interface Command {
  /** The most topics that one command may name. */
  int MAX_ITEMS = 20_000;

  /** The longest key and the longest value, in bytes. */
  int MAX_VALUE_BYTES = 16 << 10;

  /** How many verdicts the answer has. */
  default int items() {
    return 1;
  }

  /**
   * A topic to create.
   *
   * @param replicas the replication factor that is asked for, or {@link #DEFAULT_REPLICAS}. See
   *     {@link #replicasGiven}.
   * @param placedOn the nodes of each partition, its preferred leader first; or empty for the
   *     controller to choose
   * @param onFirstUse whether it is created only because a client has named it. That is refused,
   *     with {@link Verdict#INVALID_SETTINGS}, if the last request to create the topic was refused,
   *     and with {@link Verdict#NOT_FOUND} if a topic that kept more was deleted, or if a recovery
   *     may have left the topic out.
   */
  record NewTopic(
      String name,
      int partitions,
      int replicas,
      TopicSettings settings,
      List<List<Integer>> placedOn,
      boolean onFirstUse) {
    /** Three, or as many as there are nodes if that is fewer. */
    public static final int DEFAULT_REPLICAS = -1;

    public NewTopic(String name, int partitions, int replicas, TopicSettings settings) {
      this(name, partitions, replicas, settings, List.of());
    }

    public NewTopic(
        String name,
        int partitions,
        int replicas,
        TopicSettings settings,
        List<List<Integer>> placedOn) {
      this(name, partitions, replicas, settings, placedOn, false);
    }

    public static NewTopic onFirstUse(String name, int partitions) {
      return new NewTopic(
          name, partitions, DEFAULT_REPLICAS, TopicSettings.DEFAULT, List.of(), true);
    }

    /**
     * Stands for a request that a listener has refused. The controller refuses it too, since it has
     * no partitions, and so comes to remember the name.
     */
    public static NewTopic refused(String name) {
      return new NewTopic(name, 0, DEFAULT_REPLICAS, TopicSettings.DEFAULT);
    }

    /**
     * The replication factor that the topic gets, in a cluster whose default is the given one. A
     * majority of two replicas is both, so they outlive no failure. Whoever asks for two means to
     * outlive one, as two do in Kafka, and so gets three if there are three nodes. Replicas that
     * are placed by hand are exactly those that were named.
     */
    public int replicasGiven(int defaultReplicas) {
      if (replicas == 2 && placedOn.isEmpty()) {
        return Math.max(replicas, defaultReplicas);
      }
      return replicas == DEFAULT_REPLICAS ? defaultReplicas : replicas;
    }

    /** Names the setting for which the controller has answered {@link Verdict#INVALID_SETTINGS}. */
    public String whyInvalid(int defaultReplicas, Metadata metadata) {
      return Objects.requireNonNullElse(
          StreamDefaults.conflictWith(settings, replicasGiven(defaultReplicas), metadata),
          Verdict.INVALID_SETTINGS.explanation());
    }

    /** One partition, and every default. */
    public static NewTopic named(String name) {
      return new NewTopic(name, 1, DEFAULT_REPLICAS, TopicSettings.DEFAULT);
    }
  }

  /** Each topic succeeds or fails separately. With {@code validateOnly}, none is created. */
  record CreateTopics(List<NewTopic> topics, boolean validateOnly) implements Command {
    public CreateTopics(List<NewTopic> topics) {
      this(topics, false);
    }

    @Override
    public int items() {
      return topics.size();
    }
  }

  /**
   * By id, so that a later topic of the same name is never deleted by mistake.
   *
   * @param erases whether the topics go for good. Otherwise a cluster with an archive hides them.
   */
  record DeleteTopics(List<UUID> topics, boolean erases) implements Command {
    public DeleteTopics(List<UUID> topics) {
      this(topics, false);
    }

    @Override
    public int items() {
      return topics.size();
    }
  }

  /** Gives a hidden topic a name again, if its {@link Topic#hiddenAt} is still this. */
  record RestoreHidden(UUID topic, long hiddenAt, String name) implements Command {}

  /** Erases a hidden topic, if its {@link Topic#hiddenAt} is still this. */
  record EraseHidden(UUID topic, long hiddenAt) implements Command {}

  /**
   * Raises a topic's number of partitions to {@code total}.
   *
   * @param placedOn the nodes of each new partition; or empty for the controller to choose
   * @param usedCounts counts over which keys were spread, though the metadata may have lost that
   */
  record AddPartitions(
      UUID topic,
      int total,
      List<List<Integer>> placedOn,
      boolean validateOnly,
      List<Integer> usedCounts)
      implements Command {
    /** Makes up for the growths that a partition's log tells of. The counts ascend. */
    public static AddPartitions through(UUID topic, List<Integer> counts) {
      return new AddPartitions(topic, counts.getLast(), List.of(), false, counts);
    }

    public AddPartitions(
        UUID topic, int total, List<List<Integer>> placedOn, boolean validateOnly) {
      this(topic, total, placedOn, validateOnly, List.of());
    }

    public AddPartitions(UUID topic, int total) {
      this(topic, total, List.of(), false);
    }
  }

  /** Makes all the edits, or none. */
  record AlterSettings(UUID topic, List<SettingEdit> edits) implements Command {
    /** A limit that is null stays as it is. */
    public AlterSettings(
        UUID topic,
        @Nullable Long retentionMillis,
        @Nullable Long retentionBytes,
        @Nullable Integer maxMessageBytes) {
      this(topic, SettingEdit.ofLimits(retentionMillis, retentionBytes, maxMessageBytes));
    }
  }

  /**
   * Where a partition should be.
   *
   * @param nodes the preferred leader first; or empty, to cancel a move that was asked for by hand
   */
  record Reassignment(long partitionId, List<Integer> nodes) {}

  /** Moves and pins partitions. Each succeeds or fails separately. */
  record Reassign(List<Reassignment> partitions) implements Command {
    @Override
    public int items() {
      return partitions.size();
    }
  }

  /** Lets the controller place all of a topic's partitions again. */
  record Unpin(UUID topic) implements Command {}

  /**
   * Starts to move a node's replicas elsewhere. {@link Metadata#partitionsOn} shows the progress.
   */
  record DrainNode(int node) implements Command {}

  /** Undoes a drain: the node takes its share again. */
  record ResumeNode(int node) implements Command {}

  /** Forgets a node that has been drained. */
  record RemoveNode(int node) implements Command {}

  /**
   * Gives the operator's word that a node which is down or removed, or a process that was replaced
   * under that id, will not run again from its data folder. Deletions stop waiting for it.
   */
  record DeclareDead(int node) implements Command {}

  /** Stores a small value in the metadata, and so on every node. */
  record PutValue(String key, ByteBuffer value, boolean onlyIfAbsent) implements Command {}

  record DeleteValue(String key) implements Command {}

  /** Sets some of a user's quotas and removes others. The user need not exist. */
  record AlterQuotas(String user, Map<Quota, Double> limits, List<Quota> removed)
      implements Command {}

  /** Sets some of a share group's settings, and removes others. The group need not exist. */
  record AlterQueueSettings(String group, Map<String, String> settings, List<String> removed)
      implements Command {}

  /** Changes the settings that new streams get. Makes all the edits, or none. */
  record AlterStreamDefaults(List<SettingEdit> edits) implements Command {}

  /** Adds to the audit log what a node has seen. Submitted only by {@link AuditLog}. */
  record Report(List<AuditRecord> records) implements Command {}

  /**
   * Begins to raise the feature level, or with the present level calls off a raise that is under
   * way. {@link Metadata#featureLevel} shows the progress.
   */
  record SetFeatureLevel(int level) implements Command {}

  /**
   * Submitted only by {@link Recoveries}. An order is refused as not found if its partition's
   * placement has changed since the plan was made.
   */
  record Recover(List<RecoveryOrder> orders) implements Command {
    @Override
    public int items() {
      return orders.size();
    }
  }

  /**
   * A part of a backup. It is refused as not found unless the cluster {@link Cluster#isRestoring}.
   */
  record RestoreBackup(Map<String, ByteBuffer> values, List<RestoredTopic> topics)
      implements Command {}

  /** Brings back from the bucket a stream that was deleted, and had this name. */
  record RestoreTopic(String name, RestoredTopic as) implements Command {}
}
