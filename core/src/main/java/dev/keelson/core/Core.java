package dev.keelson.core;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.MissingBackup;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.ClusterSettings;
import dev.keelson.cluster.archive.BucketWatch;
import dev.keelson.cluster.archive.ConsistentCuts;
import dev.keelson.cluster.archive.CutSteps;
import dev.keelson.cluster.archive.DeletedPartitions;
import dev.keelson.cluster.archive.GraceWatch;
import dev.keelson.cluster.archive.LossChecks;
import dev.keelson.cluster.archive.MetadataBackup;
import dev.keelson.cluster.archive.Restores;
import dev.keelson.cluster.archive.StoredBackup;
import dev.keelson.cluster.member.ClusterMember;
import dev.keelson.cluster.member.ReturningNodes;
import dev.keelson.cluster.member.WrongArchiveMark;
import dev.keelson.cluster.recovery.LostPartitions;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.PeerSettings;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.raft.Raft;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.Store;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node without its Kafka and HTTP listeners. It is given its time, network and disk, so the
 * server and the simulator run the same code.
 */
public final class Core {
  /**
   * What a node is told at start.
   *
   * @param account the heap from which unanswered publishes borrow their memory
   * @param unansweredBytes the memory for publishes that have been taken and not yet answered
   * @param producers how many producers all its replicas together may remember
   * @param restartWaitNanos the longest that a replica waits for absent peers after a start or a
   *     pause
   * @param archive null unless the node has a bucket
   * @param refusal is given a one-line reason if it turns out that the node must not run
   */
  public record Settings(
      int node,
      List<Address> seeds,
      ClusterSettings cluster,
      MemoryAccount account,
      long unansweredBytes,
      ProducerLimits producers,
      long restartWaitNanos,
      @Nullable ArchiveSettings archive,
      Consumer<String> refusal) {}

  private final Links links;
  private final ReplicaHost replicas;
  private final ClusterMember cluster;
  private final @Nullable Archive archive;
  private final SetAsideFiles setAsideFiles;
  private final Restores restores;
  private final CutSteps cutSteps;

  /** Nothing else may have written to the store since it was opened. This may block on the disk. */
  public Core(Loop loop, Network network, Store store, Settings settings) {
    var peerSettings =
        new PeerSettings(
            settings.node,
            settings.cluster.peer(),
            settings.seeds,
            settings.cluster.release(),
            settings.restartWaitNanos,
            settings.refusal);
    links = new Links(loop, network, store, peerSettings);
    archive = settings.archive == null ? null : new Archive(loop, store, settings.archive);
    replicas =
        new ReplicaHost(
            loop,
            store,
            archive,
            links,
            settings.account,
            settings.unansweredBytes,
            settings.producers);
    var member = new ClusterMember(loop, links, replicas, replicas, store, settings.cluster);
    cluster = member;
    setAsideFiles =
        archive == null ? store.setAsideFiles() : archive.withGivenUpObjects(store.setAsideFiles());
    new LostPartitions(loop, cluster, replicas).watch();
    new WrongArchiveMark(loop, cluster, archive);
    cutSteps = new CutSteps(loop, links, cluster, replicas, archive);
    BucketWatch watch = archive == null ? null : new BucketWatch(loop, cluster, archive.client());
    var lossChecks = new LossChecks(loop, links, cluster, watch);
    if (archive != null) {
      lossChecks.start(archive);
      member.setBackup(new StoredBackup(loop, cluster, archive));
      new ReturningNodes(loop, cluster, archive);
      var backup = new MetadataBackup(loop, cluster, replicas, archive, member::merge);
      var folders = new DeletedPartitions(loop, cluster, replicas, archive.client(), backup);
      member.setGraces(new GraceWatch(loop, cluster, archive.client(), backup, folders));
      new ConsistentCuts(loop, cluster, replicas, archive, cutSteps, backup);
    } else {
      member.setBackup(new MissingBackup(() -> WrongArchiveMark.isArchiveInUse(member.metadata())));
    }
    restores = new Restores(loop, links, cluster, replicas, archive);
  }

  public CutSteps cutSteps() {
    return cutSteps;
  }

  public Restores restores() {
    return restores;
  }

  /** All that recoveries have given up, and this node is to return. */
  public SetAsideFiles setAsideFiles() {
    return setAsideFiles;
  }

  public @Nullable Archive archive() {
    return archive;
  }

  public Peers peers() {
    return links;
  }

  /** For one loop's messages and calls to other nodes. */
  public PeerRpc rpcOf(Loop loop) {
    return links.of(loop).rpc();
  }

  public Partitions partitions() {
    return replicas;
  }

  public ReplicaManager replicaManager() {
    return replicas;
  }

  /** The last step of an orderly stop before the store is closed. It may close every link. */
  public void stop(Runnable done) {
    links.stop(done);
  }

  public int replicaCount() {
    return replicas.replicaCount();
  }

  /** See {@link ClusterMember#setRoomForReplicas}. */
  public void setRoomForReplicas(int replicas) {
    cluster.setRoomForReplicas(replicas);
  }

  public Cluster cluster() {
    return cluster;
  }

  /** The consensus state of this node's replica of a partition, for checking invariants. */
  public @Nullable Raft raftOf(long partitionId) {
    return replicas.raftOf(partitionId);
  }

  public boolean isWaitingAfterRestart(long partitionId) {
    return replicas.isWaitingAfterRestart(partitionId);
  }
}
