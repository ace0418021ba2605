package dev.keelson.partition.produce;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the producers that all of a node's replicas remember together. A replica must not forget
 * by itself: a producer that one leader has told to start again at 0 would have its new messages
 * taken for duplicates by the next. So the node asks the leaders, which append a {@link
 * Command.ForgetProducers} to the log.
 */
public final class ProducerEviction {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerEviction.class);
  private static final int TICKS_PER_COUNT = 8;
  private static final int REPLICAS_PER_COUNT = 5_000;
  private static final long BETWEEN_WARNINGS_NANOS = Nanos.seconds(600);

  private final Loop loop;
  private final Links links;
  private final List<Replica> replicas;
  private final LongSupplier maxProducers;
  private long ticks;
  private boolean mayBeTooMany;
  private long lastCounted;
  private long warnAfterNanos;

  public ProducerEviction(
      Loop loop, Links links, List<Replica> replicas, LongSupplier maxProducers) {
    this.loop = loop;
    this.links = links;
    this.replicas = replicas;
    this.maxProducers = maxProducers;
    links.rpc().receive(Service.EVICT_PRODUCERS, ByteBuffer::getInt, this::proposeEviction);
  }

  public long remembered() {
    return replicas.stream().mapToLong(replica -> replica.state().producerCount()).sum();
  }

  public long lastCounted() {
    return lastCounted;
  }

  /**
   * Counting the producers takes a walk over all replicas, so the more replicas there are, the
   * rarer it is.
   */
  public void tick(boolean anyReplicaIsActive) {
    mayBeTooMany |= anyReplicaIsActive;
    if (++ticks % (TICKS_PER_COUNT * (1L + replicas.size() / REPLICAS_PER_COUNT)) == 0
        && mayBeTooMany) {
      mayBeTooMany = review(loop.nanos());
    }
  }

  /**
   * Counts the producers, and asks the leaders to evict some if the node is over its bound. Returns
   * whether it is.
   */
  private boolean review(long nowNanos) {
    lastCounted = remembered();
    long most = maxProducers.getAsLong();
    if (lastCounted <= most) {
      return false;
    }
    int kept = fairShare(most);
    if (nowNanos >= warnAfterNanos) {
      warnAfterNanos = nowNanos + BETWEEN_WARNINGS_NANOS;
      LOG.warn(
          "this node can remember {} producers, so its partitions now keep only their {} most recent."
              + " Raise --memory if more than that may still retry.",
          most,
          kept);
    }
    proposeEviction(links.self(), kept);
    for (int peer : links.up()) {
      links
          .rpc()
          .send(peer, Service.EVICT_PRODUCERS, ByteBuffer.allocate(Integer.BYTES).putInt(0, kept));
    }
    return true;
  }

  /** The most that each partition may keep, given that those with fewer keep all of theirs. */
  private int fairShare(long most) {
    int[] counts = replicas.stream().mapToInt(r -> r.state().producerCount()).sorted().toArray();
    long left = most;
    int small = 0;
    while (counts[small] <= left / (counts.length - small)) {
      left -= counts[small++];
    }
    return (int) (left / (counts.length - small));
  }

  /**
   * Evicts all but {@code kept} producers from the partitions that this node leads and that have a
   * replica on {@code node}.
   */
  private void proposeEviction(int node, int kept) {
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
