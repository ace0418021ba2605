package dev.keelson.bench.job;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A stream to load, as it stood before the run.
 *
 * @param index its rank by rate in the whole workload
 * @param startOffset the offset that the run's first message will get
 * @param keptMillis the age before which the stream's retention takes no message: 0 if it has a
 *     limit in bytes
 */
public record Target(
    int index,
    String topic,
    String topicId,
    List<Integer> replicas,
    KnownLeader leader,
    long startOffset,
    long keptMillis,
    double rate,
    int producers) {

  public Target withLog(long offset, long kept) {
    return new Target(index, topic, topicId, replicas, leader, offset, kept, rate, producers);
  }

  /**
   * Cuts streams into parts of about equal rate. Streams with the same first replica stay together,
   * so that one fetch serves many; they are not grouped by leader, because two machines that each
   * run a shard might see different leaders.
   */
  public static List<List<Target>> split(List<Target> targets, int count) {
    var parts = new ArrayList<List<Target>>();
    for (int i = 0; i < count; i++) {
      parts.add(new ArrayList<>());
    }
    var ordered = new ArrayList<>(targets);
    ordered.sort(
        Comparator.comparingInt((Target target) -> target.replicas().getFirst())
            .thenComparingInt(Target::index));
    double total = ordered.stream().mapToDouble(Target::rate).sum();
    double before = 0;
    for (Target target : ordered) {
      parts.get((int) ((before + target.rate() / 2) / total * count)).add(target);
      before += target.rate();
    }
    return parts;
  }
}
