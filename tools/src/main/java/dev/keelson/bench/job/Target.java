package dev.keelson.bench.job;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A stream to load, as it stood before the run.
 *
 * @param index its rank by rate in the whole workload
 * @param startOffset the offset that the run's first message will get
 * @param keptMillis the age before which the stream's limit in time takes no message
 * @param keptBytes how much of the newest messages its limit in bytes leaves; -1 if it has none
 */
public record Target(
    int index,
    String topic,
    String topicId,
    List<Integer> replicas,
    KnownLeader leader,
    long startOffset,
    long keptMillis,
    long keptBytes,
    double rate,
    int producers) {

  public Target withLog(long offset, long millis, long bytes) {
    return new Target(
        index, topic, topicId, replicas, leader, offset, millis, bytes, rate, producers);
  }

  /**
   * Cuts one machine's streams into parts of about equal rate. Streams with the same first replica
   * stay together, so that one fetch serves many.
   */
  public static List<List<Target>> split(List<Target> targets, int count) {
    return cut(targets, count, Comparator.comparingInt(target -> target.replicas().getFirst()));
  }

  /**
   * Cuts all streams into shards of about equal rate. It goes by nothing that the cluster says,
   * since two machines can see different replicas, and would then load the same stream.
   */
  public static List<List<Target>> shards(List<Target> targets, int count) {
    return cut(targets, count, Comparator.comparingInt(Target::index));
  }

  private static List<List<Target>> cut(List<Target> targets, int count, Comparator<Target> order) {
    var parts = new ArrayList<List<Target>>();
    for (int i = 0; i < count; i++) {
      parts.add(new ArrayList<>());
    }
    var ordered = targets.stream().sorted(order).toList();
    double total = ordered.stream().mapToDouble(Target::rate).sum();
    double before = 0;
    for (Target target : ordered) {
      parts.get((int) ((before + target.rate() / 2) / total * count)).add(target);
      before += target.rate();
    }
    return parts;
  }
}
