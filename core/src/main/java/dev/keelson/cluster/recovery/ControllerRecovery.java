package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Cluster.CONTROLLER_PARTITION;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.History;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.RecoveryOrder;
import dev.keelson.cluster.audit.AuditRecorder;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Loop;
import dev.keelson.partition.ReplicaRecovery;
import dev.keelson.schema.Feature;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the controller, on the node that has the best of its logs.
 *
 * <p>With no controller to decide it, this node makes the next version of the metadata itself: the
 * newest copy that any node within reach has, plus whatever follows that copy in the log, plus new
 * slots for the controller. Gossip spreads it like any other version. The new slots start with
 * empty logs, since the metadata holds all that the old logs said.
 *
 * <p>This starts a new {@link History}. Nodes out of reach may have later versions of the old one.
 * So the version, from which slot generations are taken, and the next partition id both jump ahead:
 * further than any old controller can have got, and by a random amount, so that no rival recovery
 * lands near. The jump includes the wall clock's milliseconds for earlier releases, which take the
 * higher of two versions.
 */
public record ControllerRecovery(Loop loop, MetadataCache cache, ReplicaRecovery replicaRecovery) {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerRecovery.class);

  /** Enough even if the clock has never been set. */
  private static final long MIN_JUMP = 1L << 30;

  private static final long MAX_RANDOM_JUMP = 1L << 40;

  /**
   * What the new history starts from.
   *
   * @param plannedVersion of the metadata from which the plan was made
   * @param certainOffset below this offset the log is vouched for: see {@link ControllerTail}
   * @param present the nodes that answered
   * @param overruled the rival histories that the new one succeeds
   * @param aboveVersion of the highest recovery that those nodes have heard of, or that is
   *     overruled. They would take a lower version for an older recovery, and go on waiting.
   * @param unknownLogs those nodes' logs of partitions that are newer than the metadata
   */
  record Start(
      long plannedVersion,
      long certainOffset,
      List<Integer> present,
      List<Long> overruled,
      long aboveVersion,
      List<Long> unknownLogs,
      boolean pausesCleanup) {
    /** See {@link StrayHistory}. No node was asked, and the new history succeeds none. */
    static Start ofStray(long version) {
      return new Start(version, 0, List.of(), List.of(), 0, List.of(), true);
    }
  }

  /**
   * Does nothing, and answers false, unless this node's metadata is at the planned version and
   * stays there while the log is read. A change shows that a controller or another recovery is at
   * work.
   */
  void carryOut(Actor actor, Start start, RecoveryOrder order, Consumer<Boolean> done) {
    long plannedVersion = start.plannedVersion;
    if (cache.version() != plannedVersion
        || cache.metadata().placement(CONTROLLER_PARTITION) == null) {
      done.accept(false);
      return;
    }
    ControllerTail.read(
        loop,
        replicaRecovery,
        cache.metadata(),
        new ControllerTail.Evidence(start.certainOffset, start.present, start.unknownLogs),
        newest -> {
          boolean unchanged = cache.version() == plannedVersion;
          if (unchanged) {
            cache.replace(audited(recovered(newest, start, order), actor, order));
            LOG.warn(
                "Recovered the controller from version {} of the metadata, as version {}",
                newest.version(),
                cache.version());
          }
          done.accept(unchanged);
        });
  }

  /** The version that recovers the controller also says who asked for that. */
  private Metadata audited(Metadata metadata, Actor actor, RecoveryOrder order) {
    var delta = new MetadataDelta(metadata, metadata.version());
    new AuditRecorder(delta, loop.wallMillis())
        .carriedOut(actor, new Command.Recover(List.of(order)), List.of(Verdict.DONE));
    metadata.apply(metadata.version(), delta.changes());
    return metadata;
  }

  private Metadata recovered(Metadata newest, Start start, RecoveryOrder order) {
    long jump = Math.max(MIN_JUMP, loop.wallMillis()) + loop.random().nextLong(MAX_RANDOM_JUMP);
    long version = Math.max(newest.version(), start.aboveVersion) + jump;
    var metadata =
        new Metadata(
            newest.clusterId(),
            Math.max(newest.nextPartitionId() + jump, version),
            newest.receiptsForgottenUpTo());
    metadata.apply(version, newest.asChanges());
    metadata.apply(
        version,
        start.present.isEmpty()
            ? History.beginApart(version, newest)
            : History.begin(version, newest, start.present, start.overruled));

    if (start.pausesCleanup || PausedCleanup.isUnrecorded(newest)) {
      metadata.apply(version, PausedCleanup.below(metadata.nextPartitionId(), metadata));
    }
    metadata.apply(version, List.of(PausedCleanup.recordedFor(version)));

    Change.FeatureLevel level = newest.featureLevel();
    int target = Math.max(level.target(), Feature.BASE_LEVEL); // A migration gathers no longer.
    if (target > level.current()) {
      // The raise may have been called off in a version that is lost, so the nodes prepare again.
      metadata.apply(version, List.of(new Change.FeatureLevel(level.current(), target, version)));
    }
    // A leader ignores an assignment that is older than its membership, and a membership may have
    // followed an assignment that is now lost.
    for (Placement old : newest.placements()) {
      Placement next =
          old.partitionId() == CONTROLLER_PARTITION
              ? order.placementAt(version, version)
              : old.withVersion(version);
      metadata.apply(version, List.of(new Change.Placed(next)));
    }
    metadata.apply(version, List.of(newest.cleanupGrantedToAll(version)));
    return metadata;
  }
}
