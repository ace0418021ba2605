package dev.keelson.partition.produce;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.raft.Entry;
import java.util.Arrays;
import java.util.Collection;

/** The producers that one shard's replicas remember, for the node's {@link ProducerEviction}. */
public final class RememberedProducers {
  private static final int TICKS_PER_COUNT = 8;
  private static final int REPLICAS_PER_COUNT = 1_000;

  private final Collection<Replica> replicas;
  private long ticks;
  private boolean mayHaveChanged = true;
  private volatile long lastCounted;

  /** {@code replicas} is a live view. */
  public RememberedProducers(Collection<Replica> replicas) {
    this.replicas = replicas;
  }

  /** Any loop may ask. */
  long lastCounted() {
    return lastCounted;
  }

  /** Counting takes a walk over the replicas, so the more there are, the rarer it is. */
  public void tick(boolean anyReplicaIsActive) {
    mayHaveChanged |= anyReplicaIsActive;
    if (++ticks % (TICKS_PER_COUNT * (1L + replicas.size() / REPLICAS_PER_COUNT)) == 0
        && mayHaveChanged) {
      count();
    }
  }

  /** How many each replica remembers. */
  int[] count() {
    int[] counts = replicas.stream().mapToInt(replica -> replica.state().producerCount()).toArray();
    mayHaveChanged = false;
    lastCounted = Arrays.stream(counts).asLongStream().sum();
    return counts;
  }

  /**
   * Evicts all but {@code kept} producers from the partitions that this shard leads and that have a
   * replica on {@code node}.
   */
  void evict(int node, int kept) {
    for (Replica replica : replicas) {
      if (replica.state().producerCount() > kept
          && replica.raft().isAccepting()
          && !replica.state().isForgetting()
          && replica.raft().membership().members().stream().anyMatch(m -> nodeOf(m) == node)) {
        replica
            .raft()
            .propose(Entry.Kind.COMMAND, 0, 0, new PartitionCommand.ForgetProducers(kept).encode());
      }
    }
  }
}
