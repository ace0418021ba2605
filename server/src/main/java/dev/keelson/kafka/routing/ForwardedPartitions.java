package dev.keelson.kafka.routing;

import dev.keelson.kafka.network.Call;
import dev.keelson.loop.Nanos;
import io.netty.util.AttributeKey;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The partitions for which one connection's batches with no producer ID were lately forwarded. Such
 * batches can overtake each other on different ways. So a node may go on forwarding them, but must
 * not draw them away from the leader. Any loop may use it.
 */
public final class ForwardedPartitions {
  private static final AttributeKey<ForwardedPartitions> KEY = AttributeKey.valueOf("forwarded");
  private static final long REMEMBER_NANOS = Nanos.seconds(60);
  private static final int MAX_REMEMBERED = 16;

  private final Map<Long, Long> forwardedAtNanos = new ConcurrentHashMap<>(2);

  public static ForwardedPartitions of(Call call) {
    return call.client().state(KEY, _ -> new ForwardedPartitions());
  }

  public void add(long partitionId, long nowNanos) {
    if (forwardedAtNanos.size() == MAX_REMEMBERED && !forwardedAtNanos.containsKey(partitionId)) {
      forwardedAtNanos.clear();
    }
    forwardedAtNanos.put(partitionId, nowNanos);
  }

  public Set<Long> recent(long nowNanos) {
    forwardedAtNanos.values().removeIf(nanos -> nowNanos - nanos > REMEMBER_NANOS);
    return Set.copyOf(forwardedAtNanos.keySet());
  }
}
