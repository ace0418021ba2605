package dev.keelson.sim.clients;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;

/** When each message of one partition was due, and when it was acknowledged and delivered. */
final class Timeline {
  /** What a message waits for. */
  enum Stage {
    ACKNOWLEDGED,
    DELIVERED
  }

  private static final long NOT_YET = Long.MAX_VALUE;

  private final LongArrayList dueNanos = new LongArrayList();
  private final LongArrayList acknowledgedNanos = new LongArrayList();
  private final LongArrayList deliveredNanos = new LongArrayList();

  /** Returns the new message's number. */
  int add(long nowNanos) {
    dueNanos.addLong(nowNanos);
    acknowledgedNanos.addLong(NOT_YET);
    deliveredNanos.addLong(NOT_YET);
    return dueNanos.size() - 1;
  }

  void reached(Stage stage, int message, long nowNanos) {
    timesOf(stage).setLong(message, nowNanos);
  }

  /** The waits of the messages that were due in a span. One that still waits counts until now. */
  LongStream waits(Stage stage, long fromNanos, long toNanos, long nowNanos) {
    return IntStream.range(0, dueNanos.size())
        .filter(i -> dueNanos.getLong(i) >= fromNanos && dueNanos.getLong(i) < toNanos)
        .mapToLong(i -> Math.min(nowNanos, timesOf(stage).getLong(i)) - dueNanos.getLong(i));
  }

  boolean haveAllReached(Stage stage) {
    return !timesOf(stage).containsLong(NOT_YET);
  }

  private LongArrayList timesOf(Stage stage) {
    return stage == Stage.ACKNOWLEDGED ? acknowledgedNanos : deliveredNanos;
  }
}
