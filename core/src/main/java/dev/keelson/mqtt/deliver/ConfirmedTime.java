package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.partition.Partitions;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/**
 * A time before which no change was made that this node's metadata lacks. While it is in use, it
 * asks the controller once a second. Any loop may call.
 */
public final class ConfirmedTime {
  private static final long GAP_MILLIS = 1_000;

  private record Round(long earlierMillis, long askedMillis, BooleanSupplier isConfirmed) {}

  private final Cluster cluster;
  private final Partitions partitions;
  private final AtomicReference<Round> latest = new AtomicReference<>(new Round(0, 0, () -> true));

  public ConfirmedTime(Cluster cluster, Partitions partitions) {
    this.cluster = cluster;
    this.partitions = partitions;
  }

  long millis() {
    Round round = requireNonNull(latest.get());
    if (!round.isConfirmed.getAsBoolean()) {
      return round.earlierMillis;
    }
    long nowMillis = partitions.clock().earliestMillis();
    if (Math.abs(nowMillis - round.askedMillis) >= GAP_MILLIS) {
      latest.compareAndSet(
          round, new Round(round.askedMillis, nowMillis, cluster.confirmMetadata()));
    }
    return round.askedMillis;
  }
}
