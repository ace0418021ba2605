package dev.keelson.sim.checks;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.sim.Moment;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The true history of a whole run, gathered from every node and kept beyond their crashes. */
public final class RunHistory {
  /** The size of all the publishes that have been sent, and not yet answered. */
  public long unansweredBytes;

  /**
   * Whether an operator has recovered two sides of the cluster apart. What is committed is then the
   * branch that committed last.
   */
  public boolean mayHaveRivals;

  /** A node that has gone back to when it was alone, or -1. What it leads is a rival branch too. */
  public int strayNode = -1;

  /** Whether an operator has asked for a recovery to be carried out. */
  public boolean hasBegunARecovery;

  private final Map<Long, PartitionHistory> partitions = new TreeMap<>();
  private final Map<Long, Publish> publishes = new HashMap<>();
  private final Map<Integer, Long> ceilings = new HashMap<>();
  private final List<Moment.Listener> listeners = new ArrayList<>();
  private Collection<SimNode> nodes;

  /** {@code nodes} is a live view. */
  public RunHistory(Collection<SimNode> nodes) {
    this.nodes = nodes;
  }

  /** Goes on in a new cluster, into which a backup of this one is to be restored. */
  public RunHistory movedTo(Collection<SimNode> newNodes) {
    nodes = newNodes;
    partitions.remove(Cluster.CONTROLLER_PARTITION);
    ceilings.clear();
    listeners.clear();
    unansweredBytes = 0;
    return this;
  }

  public PartitionHistory of(long partitionId) {
    PartitionHistory known = partitions.get(partitionId);
    if (known == null) {
      known = new PartitionHistory(partitionId, this);
      partitions.put(partitionId, known);
    }
    return known;
  }

  public Collection<PartitionHistory> partitions() {
    return partitions.values();
  }

  /** Gives a publish the number that its batch carries. */
  public long register(Publish publish) {
    long id = SimBatches.FIRST_ID + publishes.size();
    publishes.put(id, publish);
    return id;
  }

  /** Null for a batch that no simulated client made, such as the controller's. */
  @Nullable Publish publishIn(ByteBuffer batch) {
    return publishes.get(SimBatches.idOf(batch));
  }

  /** Empty if no running node knows of the partition. */
  List<Long> initialVotersOf(long partitionId) {
    for (SimNode node : nodes) {
      Placement placement = node.isRunning() ? node.metadata().placement(partitionId) : null;
      if (placement != null) {
        return placement.initialVoters();
      }
    }
    return List.of();
  }

  /** The highest term ceiling that was ever durable on a node. */
  long ceilingOf(int node) {
    return ceilings.getOrDefault(node, 0L);
  }

  void ceilingFsynced(int node, long ceiling) {
    ceilings.merge(node, ceiling, Math::max);
  }

  public void onMoment(Moment.Listener listener) {
    listeners.add(listener);
  }

  public void reached(Moment moment, SimNode node, long partitionId) {
    for (Moment.Listener listener : listeners) {
      listener.reached(moment, node, partitionId);
    }
  }
}
