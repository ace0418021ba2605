package dev.keelson.stream;

import static dev.keelson.stream.Assignment.Seat.nodeOf;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.Links;
import dev.keelson.peer.Peers.Service;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the producers that all of a node's replicas remember together. A replica must not forget
 * by itself: a producer that one leader has told to start again at 0 would have its new messages
 * taken for duplicates by the next. So the node asks the leaders, who put the order in the log.
 */
final class Forgetting {
  private static final Logger LOG = LoggerFactory.getLogger(Forgetting.class);
  private static final long BETWEEN_WARNINGS_NANOS = Nanos.seconds(600);

  private final Links links;
  private final List<Replica> replicas;
  private final LongSupplier maxProducers;
  private long lastCounted;
  private long warnAfterNanos;

  Forgetting(Links links, List<Replica> replicas, LongSupplier maxProducers) {
    this.links = links;
    this.replicas = replicas;
    this.maxProducers = maxProducers;
    links.post().receive(Service.FORGET, ByteBuffer::getInt, this::relieve);
  }

  long remembered() {
    return replicas.stream().mapToLong(replica -> replica.ledger.producerCount()).sum();
  }

  long lastCounted() {
    return lastCounted;
  }

  /** Asks again each time, for as long as the node is over its bound. Returns whether it is. */
  boolean review(long nowNanos) {
    lastCounted = remembered();
    long most = maxProducers.getAsLong();
    if (lastCounted <= most) {
      return false;
    }
    int kept = fairShare(most);
    if (nowNanos >= warnAfterNanos) {
      warnAfterNanos = nowNanos + BETWEEN_WARNINGS_NANOS;
      LOG.warn(
          "this node can remember {} producers, so its streams now keep only their {} most recent."
              + " Raise --memory if more than that may still retry.",
          most,
          kept);
    }
    relieve(links.self(), kept);
    for (int peer : links.up()) {
      links.post().send(peer, Service.FORGET, ByteBuffer.allocate(Integer.BYTES).putInt(0, kept));
    }
    return true;
  }

  /** The most that each stream may keep, given that those with fewer keep all of theirs. */
  private int fairShare(long most) {
    int[] counts = replicas.stream().mapToInt(r -> r.ledger.producerCount()).sorted().toArray();
    long left = most;
    int small = 0;
    while (counts[small] <= left / (counts.length - small)) {
      left -= counts[small++];
    }
    return (int) (left / (counts.length - small));
  }

  /** Cuts down the streams that this node leads and that have a replica on {@code node}. */
  private void relieve(int node, int kept) {
    for (Replica replica : replicas) {
      if (replica.ledger.producerCount() > kept
          && replica.raft.isAccepting()
          && !replica.ledger.isForgetting()
          && replica.raft.membership().members().stream().anyMatch(m -> nodeOf(m) == node)) {
        var payload = ByteBuffer.allocate(Integer.BYTES).putInt(0, kept);
        replica.raft.propose(Entry.Kind.FORGET, 0, 0, payload);
      }
    }
  }
}
