package dev.keelson.activity;

import dev.keelson.door.Rates;
import java.util.List;

/**
 * The busiest or the largest streams, and the busiest users.
 *
 * @param complete false if a node did not answer, or had more to tell than an answer holds. Figures
 *     may then be too low.
 */
public record TrafficView(List<Entry> streams, List<Entry> users, boolean complete) {
  /** {@code sizeBytes} counts the bucket. It is 0 for a user. */
  public record Entry(String name, Rates perSecond, long sizeBytes) {
    Entry plus(Entry other) {
      return new Entry(name, perSecond.plus(other.perSecond), sizeBytes + other.sizeBytes);
    }
  }
}
