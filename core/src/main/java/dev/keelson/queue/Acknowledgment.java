package dev.keelson.queue;

import java.util.List;

/** What a worker says of some jobs that it holds, from the first offset to the last. */
public record Acknowledgment(long firstOffset, long lastOffset, Kind kind) {
  /** The ordinal is sent between nodes. The first five are Kafka's numbers. */
  public enum Kind {
    /** There was no record at this offset. It is finished, like an accepted one. */
    GAP,
    ACCEPT,
    /** It is to be delivered again, unless it has had all its deliveries. */
    RELEASE,
    /** It is a dead letter. */
    REJECT,
    /** The lock's time begins again. */
    RENEW,
    /** No worker has seen it, so this delivery does not count. */
    GIVE_BACK
  }

  /** For the jobs from this offset on, which no worker has seen. */
  public static List<Acknowledgment> givingBack(List<Taken.Locked> locked, long fromOffset) {
    return locked.stream()
        .filter(range -> range.lastOffset() >= fromOffset)
        .map(
            range ->
                new Acknowledgment(
                    Math.max(fromOffset, range.firstOffset()), range.lastOffset(), Kind.GIVE_BACK))
        .toList();
  }
}
