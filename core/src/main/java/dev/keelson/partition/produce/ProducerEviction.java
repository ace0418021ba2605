package dev.keelson.partition.produce;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the producers that all of a node's replicas remember together. A replica must not forget
 * by itself: a producer that one leader has told to start again at 0 would have its new messages
 * taken for duplicates by the next. So the node asks the leaders, which append a {@link
 * Command.ForgetProducers} to the log. It belongs to the control loop.
 */
public final class ProducerEviction {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerEviction.class);

  private static final long BETWEEN_WARNINGS_NANOS = Nanos.seconds(600);

  private static final long BETWEEN_REVIEWS_NANOS = Nanos.millis(200);

  private final Loop loop;
  private final Links links;
  private final List<RememberedProducers> shards;
  private final LongSupplier maxProducers;
  private boolean reviewing;
  private long reviewAfterNanos;
  private long warnAfterNanos;

  public ProducerEviction(
      Loop loop, Links links, List<RememberedProducers> shards, LongSupplier maxProducers) {
    this.loop = loop;
    this.links = links;
    this.shards = shards;
    this.maxProducers = maxProducers;
    links.rpc().receive(Service.EVICT_PRODUCERS, ByteBuffer::getInt, this::proposeEviction);
  }

  public long lastCounted() {
    return shards.stream().mapToLong(RememberedProducers::lastCounted).sum();
  }

  public void tick() {
    if (!reviewing
        && loop.nanos() >= reviewAfterNanos
        && lastCounted() > maxProducers.getAsLong()) {
      reviewing = true;
      loop.loops()
          .<int[]>askShards(
              (shard, reply) -> reply.accept(shards.get(shard.index()).count()),
              counts -> review(counts.stream().flatMapToInt(Arrays::stream).sorted().toArray()));
    }
  }

  /** Asks the leaders to evict some producers, if the replicas' counts add up to too many. */
  private void review(int[] counts) {
    long nowNanos = loop.nanos();
    reviewing = false;
    reviewAfterNanos = nowNanos + BETWEEN_REVIEWS_NANOS;
    long most = maxProducers.getAsLong();
    if (Arrays.stream(counts).asLongStream().sum() <= most) {
      return;
    }
    int kept = fairShare(counts, most);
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
  }

  /** The most that each partition may keep, given that those with fewer keep all of theirs. */
  private static int fairShare(int[] counts, long most) {
    long left = most;
    int small = 0;
    while (counts[small] <= left / (counts.length - small)) {
      left -= counts[small++];
    }
    return (int) (left / (counts.length - small));
  }

  private void proposeEviction(int node, int kept) {
    loop.loops()
        .shards()
        .forEach(shard -> shard.execute(() -> shards.get(shard.index()).evict(node, kept)));
  }
}
