package dev.keelson.chaos;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** All that clients sent and were told. Times are from the start of the run, on one clock. */
public final class ClientHistory {
  static final long NO_OFFSET = -1;

  enum Answer {
    SAVED,
    REFUSED,
    UNKNOWN
  }

  /**
   * One message, with all its retries.
   *
   * @param message these rise in the order in which a producer sends them
   * @param orderedBy the producer, if it is one whose order is promised; else empty
   */
  record Publish(
      long message,
      int stream,
      String orderedBy,
      long sentNanos,
      long answeredNanos,
      Answer answer,
      long offset) {}

  /** {@code position} is the offset that the reader was due next. */
  record Read(String reader, int stream, long position, long offset, long message, long atNanos) {}

  /** The answer to a question about an end offset or a committed offset. */
  record Query(int stream, long askedNanos, long answeredNanos, long offset) {}

  record Commit(int stream, long sentNanos, long answeredNanos, boolean confirmed, long offset) {}

  /** A time throughout which at most one disk worked. */
  record Freeze(long fromNanos, long untilNanos) {}

  /** A time between two faults, throughout which the cluster was whole. */
  public record Calm(long fromNanos, long untilNanos) {}

  final Queue<Publish> publishes = new ConcurrentLinkedQueue<>();
  final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  final Queue<Query> endOffsets = new ConcurrentLinkedQueue<>();
  final Queue<Commit> commits = new ConcurrentLinkedQueue<>();
  final Queue<Query> committedOffsets = new ConcurrentLinkedQueue<>();
  final Queue<Freeze> freezes = new ConcurrentLinkedQueue<>();

  /**
   * Broken promises that a client or the nemesis saw directly, with no need of the {@link Checker}.
   */
  final Queue<Promise.Breach> breaches = new ConcurrentLinkedQueue<>();

  /** For each thing that some client keeps doing, when it began its latest success. */
  final Map<String, Long> progressNanos = new ConcurrentHashMap<>();

  /** The recoveries and restores so far. */
  public final List<Loss> losses = new CopyOnWriteArrayList<>();

  public final Queue<Calm> calms = new ConcurrentLinkedQueue<>();

  private final long startNanos = System.nanoTime();
  private final AtomicLong messages = new AtomicLong();

  public long nanos() {
    return System.nanoTime() - startNanos;
  }

  public long newMessage() {
    return messages.incrementAndGet();
  }

  /** Notes a success of something that a client keeps doing. Announce it first with time 0. */
  public void progressed(String activity, long beganNanos) {
    progressNanos.merge(activity, beganNanos, Math::max);
  }

  /** Fails the run, and ends its faults. */
  public void breach(Promise promise, String evidence) {
    breaches.add(new Promise.Breach(promise, "at %.3f s, %s".formatted(nanos() / 1e9, evidence)));
  }
}
