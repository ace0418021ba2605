package dev.keelson.status;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.NodeEvent.Kind;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * A node's latest events. Events of one kind that come close together are merged, so fifty
 * partitions that move in one second take one entry.
 */
public final class Timeline {
  private static final int MAX_EVENTS = 24;
  private static final long BURST_GAP_NANOS = Nanos.seconds(3);

  private static final class Burst {
    final Kind kind;
    final long firstNanos;
    long lastNanos;
    int other;
    int count;

    Burst(Kind kind, int other, long nowNanos) {
      this.kind = kind;
      this.other = other;
      this.firstNanos = nowNanos;
      this.lastNanos = nowNanos;
    }
  }

  private final int node;
  private final ArrayDeque<Burst> newestFirst = new ArrayDeque<>();
  private final Map<Kind, Long> totals = new EnumMap<>(Kind.class);

  Timeline(int node) {
    this.node = node;
  }

  void add(Kind kind, int other, long nowNanos) {
    totals.merge(kind, 1L, Long::sum);
    Burst burst = burstFor(kind, other, nowNanos);
    burst.count++;
    burst.lastNanos = Math.max(burst.lastNanos, nowNanos);
    burst.other = burst.other == other ? other : -1;
  }

  private Burst burstFor(Kind kind, int other, long nowNanos) {
    for (Burst burst : newestFirst) {
      if (burst.kind == kind && nowNanos - burst.lastNanos <= BURST_GAP_NANOS) {
        return burst;
      }
    }
    if (newestFirst.size() == MAX_EVENTS) {
      newestFirst.removeLast();
    }
    newestFirst.addFirst(new Burst(kind, other, nowNanos));
    return newestFirst.getFirst();
  }

  public long total(Kind kind) {
    return totals.getOrDefault(kind, 0L);
  }

  /** Newest first. */
  List<Event> events(long nowNanos) {
    return newestFirst.stream()
        .map(
            burst ->
                new Event(
                    Event.nameOf(burst.kind),
                    node,
                    burst.other,
                    burst.count,
                    Nanos.toMillis(nowNanos - burst.firstNanos),
                    Nanos.toMillis(burst.lastNanos - burst.firstNanos)))
        .toList();
  }
}
