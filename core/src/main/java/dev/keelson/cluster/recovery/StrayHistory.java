package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Cluster.CONTROLLER_PARTITION;
import static dev.keelson.cluster.metadata.ValueFamily.LONE_RUNS;
import static dev.keelson.cluster.metadata.ValueFamily.ONLY;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.RecoveryOrder;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.peer.identity.LoneRuns;
import dev.keelson.peer.node.Peers;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node that has {@linkplain LoneRuns strayed} a history of its own. It is then a rival of
 * the other nodes, as after two recoveries: each side keeps what it has, the status of each says
 * so, and the side that the operator overrules returns its streams and messages to the other.
 */
public final class StrayHistory implements LoneRuns.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(StrayHistory.class);

  private final Peers peers;
  private final MetadataCache cache;
  private final ControllerRecovery recovery;
  private boolean underWay;

  public StrayHistory(Peers peers, MetadataCache cache, ControllerRecovery recovery) {
    this.peers = peers;
    this.cache = cache;
    this.recovery = recovery;
    peers.loneRuns().setListener(this);
  }

  /** Call this before the controller answers or writes anything. It causes no write of its own. */
  public void contribute(MetadataDelta delta) {
    if (isControllersOnlyReplica()) {
      List<Long> runs = peers.loneRuns().onLeadingAlone();
      if (!delta.changes().isEmpty() && !runs.equals(recordedRuns())) {
        delta.add(LONE_RUNS.put(ONLY, runs));
      }
    }
  }

  @Override
  public List<Long> recordedRuns() {
    return requireNonNullElse(LONE_RUNS.get(cache.metadata(), ONLY), List.of());
  }

  @Override
  public long controllerVersion() {
    Placement controller = cache.metadata().placement(CONTROLLER_PARTITION);
    return controller == null ? 0 : controller.version();
  }

  @Override
  public boolean isControllersOnlyReplica() {
    Placement controller = cache.metadata().placement(CONTROLLER_PARTITION);
    return controller != null && controller.replicas().equals(List.of(peers.self()));
  }

  @Override
  public void onStrayed() {
    Placement controller = cache.metadata().placement(CONTROLLER_PARTITION);
    if (underWay || controller == null) {
      return;
    }
    LOG.error(
        "This node's disk has gone back to when it ran the controller alone, and it has served"
            + " apart from the cluster since. To rejoin with all that it has saved, run 'keelson"
            + " recover --overrule' at one of the other nodes.");
    long term = controller.recovery().term() + RecoveryPoint.TERM_GAP;
    int epoch = controller.recovery().epoch() + RecoveryPoint.EPOCH_GAP;
    var order =
        new RecoveryOrder(
            CONTROLLER_PARTITION,
            controller.allSlots(),
            List.of(peers.self()),
            List.of(new ReplicaSlot(peers.self(), 0).member(peers.incarnation())),
            new RecoveryPoint(0, 0, 0, 0, 0, term, epoch, 1, 0, List.of(), 0, List.of(), 0));
    underWay = true;
    recovery.carryOut(
        Actor.KEELSON,
        ControllerRecovery.Start.ofStray(cache.version()),
        order,
        _ -> underWay = false);
  }
}
