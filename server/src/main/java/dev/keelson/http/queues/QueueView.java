package dev.keelson.http.queues;

import dev.keelson.queue.QueueCounts;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A share group and its queues.
 *
 * @param members the Kafka clients. HTTP's workers do not join.
 * @param jobs null if a leader did not answer
 * @param settings all of them, by Kafka's names, but {@code share.auto.offset.reset} only if it is
 *     set
 */
public record QueueView(
    String name,
    int members,
    List<String> streams,
    @Nullable Jobs jobs,
    Map<String, String> settings,
    List<Partition> partitions) {
  /**
   * See {@link QueueCounts}.
   *
   * @param oldestAgeMillis of the unfinished jobs, by their timestamps. It is 0 if there are none.
   */
  public record Jobs(
      long waiting, long held, long dying, long dead, long expired, long oldestAgeMillis) {
    static final Jobs NONE = new Jobs(0, 0, 0, 0, 0, 0);

    static Jobs of(QueueCounts counts, long nowMillis) {
      return new Jobs(
          counts.waiting(),
          counts.held(),
          counts.dying(),
          counts.dead(),
          counts.expired(),
          counts.oldestAgeMillis(nowMillis));
    }

    Jobs plus(Jobs other) {
      return new Jobs(
          waiting + other.waiting,
          held + other.held,
          dying + other.dying,
          dead + other.dead,
          expired + other.expired,
          Math.max(oldestAgeMillis, other.oldestAgeMillis));
    }
  }

  /**
   * {@code startOffset} and {@code jobs} are null if the leader did not answer.
   *
   * @param obstacle why its dead letters wait
   */
  public record Partition(
      String stream,
      int partition,
      @Nullable Long startOffset,
      @Nullable Jobs jobs,
      @Nullable String obstacle) {}

  public record Entry(String name, int members, List<String> streams, @Nullable Jobs jobs) {}

  /** A page of queues, in order of name. It is paged as a {@code GroupList} is. */
  public record Page(List<Entry> queues, int total, @Nullable String next, boolean complete) {}

  Entry asEntry() {
    return new Entry(name, members, streams, jobs);
  }
}
