package dev.keelson.cluster;

import dev.keelson.archive.BackupView;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.Roster;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one node sees it. Only {@link #submit} needs the controller. It is for the control
 * loop, but the shards may look up {@link #metadata}, leaders and which nodes are up, and call
 * {@link #isSyncedWithController} and {@link #confirmMetadata}.
 */
public interface Cluster {
  /** The controller's own partition, which belongs to no topic. */
  long CONTROLLER_PARTITION = ReplicaManager.CONTROLLER_PARTITION;

  /** This node's id. */
  int self();

  /**
   * This node's copy of the metadata, which may lag behind the controller's. A snapshot replaces
   * the object, so ask again in each cycle of the loop rather than keeping it.
   */
  Metadata metadata();

  /**
   * Whether this node has an empty disk, and has yet to hear of a cluster. The metadata does not
   * tell: it is empty on any node until the start has been recorded on disk.
   */
  boolean isEmptyNode();

  /**
   * Whether the cluster has yet to get all the metadata of a backup. Until then it is not
   * {@linkplain #isSyncedWithController synced}, confirms nothing, and creates no topic.
   */
  default boolean isRestoring() {
    return ValueFamily.RESTORING.has(metadata(), ValueFamily.ONLY);
  }

  /**
   * True once the metadata has this node's current registration, and gossip has told it the
   * partitions' leaders. It also waits for {@link #isSyncedWithController}, but only for a few
   * seconds, because partitions work without a controller.
   */
  boolean isReady();

  /**
   * True once the metadata holds everything that the controller had committed when this process
   * started. Until then, a power cut may have taken the newest changes from this node and all its
   * neighbours. Any loop may ask.
   */
  boolean isSyncedWithController();

  /**
   * True once the metadata holds every revocation that has been answered as done. That needs no
   * controller if the disk cannot have gone back, since each was first saved on it. Any loop may
   * ask.
   */
  boolean hasAllRevocations();

  /**
   * Asks the controller how far the metadata has got. The result turns true once {@link #metadata}
   * holds every change that was committed before this call. Only what is looked up after that shows
   * that something does not exist, or that a list is whole.
   */
  BooleanSupplier confirmMetadata();

  /**
   * Sends the round that is awaited sooner. Rounds are spaced out since any stranger can cause a
   * refusal. This is for a user's request that needs one to succeed. Only for the control loop.
   */
  void hastenConfirmation();

  /**
   * The partition's newest known leader, which may have died since. If none has been announced, the
   * preferred leader at epoch 0. Null if there is no such partition.
   */
  @Nullable LeaderAndEpoch leaderOf(long partitionId);

  /** That leader's last word on the other replicas. */
  Roster rosterOf(long partitionId);

  /** The slots' nodes whose replicas, by that word, have no vote, are out of touch or lag. */
  default List<Integer> replicasBehind(long partitionId) {
    return rosterOf(partitionId).behind();
  }

  /**
   * Whether the node is believed to be running. A death takes a second or two to be believed, and a
   * node that is itself cut off believes its neighbours dead.
   */
  boolean isUp(int node);

  /** What the node last said of itself. Any loop may ask. */
  Fitness fitnessOf(int node);

  /** Tells all nodes that this one has had no room for another client. */
  void noteRefusedClient();

  /** Whether the node has lately had no room for another client. Any loop may ask. */
  boolean refusesClients(int node);

  /**
   * The few nodes that this one gossips with, while their links are up. These links, taken over all
   * nodes, connect the whole cluster.
   */
  List<Integer> neighbours();

  /** The nodes to which this one has a link that is up. */
  List<Integer> linkedNodes();

  /** Runs {@code listener} after each change to the metadata. */
  void onChange(Runnable listener);

  BackupView backup();

  /** Tells {@code listener} of each partition for which a newer leader has been heard of. */
  void onLeaderChange(LongConsumer listener);

  /** A secured node calls this as it starts. */
  void setMergeRules(AccountKeys.MergeRules rules);

  /**
   * Has the controller carry out a command, at most once however often it must be resent. {@code
   * done} is called once, later, within half a minute. What it changes is recorded in the audit log
   * under the name of {@code actor}. It is never carried out over a command that was made after its
   * client gave up, nor once the client has lost the right to it.
   */
  void submit(Actor actor, Requester requester, Command command, Consumer<CommandResult> done);

  /** For a command that no client waits for. */
  default void submit(Actor actor, Command command, Consumer<CommandResult> done) {
    submit(actor, Requester.NONE, command, done);
  }

  AuditLog audit();

  /** For partitions that have lost their majority, the controller's included. */
  Recoveries recoveries();

  /** The nodes that this one keeps apart from, because they were recovered apart from it. */
  List<Integer> rivals();

  /** Whether this node has ever led alone after a rollback, while the cluster went on elsewhere. */
  boolean hasStrayed();
}
