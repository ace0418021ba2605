package dev.keelson.status.history;

import dev.keelson.status.history.NodeHistory.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The cluster's last minutes: the body of {@code GET /v1/status/history}. Each node remembers only
 * its own figures, so those of a node that is down or has restarted are missing.
 *
 * @param seconds the newest first
 */
public record ClusterHistory(List<Second> seconds) {
  /** The most that all nodes' answers may add up to. A very large cluster gives fewer seconds. */
  private static final int MAX_ANSWER_BYTES = 1 << 20;

  /**
   * One second, over all nodes.
   *
   * @param slowDisk whether any node counted its disk as slow
   * @param worstP99Millis the highest of the nodes' own 99th percentiles; 0 with no publishes
   * @param medianP99Millis their median, over the nodes that had publishes
   */
  public record Second(
      int ageSeconds,
      double slowestDiskMillis,
      double medianDiskMillis,
      boolean slowDisk,
      double worstP99Millis,
      double medianP99Millis,
      long messagesPerSecond) {}

  public static int secondsFor(int nodes) {
    int affordable = MAX_ANSWER_BYTES / NodeHistory.SAMPLE_BYTES / Math.max(1, nodes);
    return Math.min(NodeHistory.MAX_SECONDS, affordable);
  }

  public static ClusterHistory of(List<List<Sample>> byNode) {
    var seconds = new ArrayList<Second>();
    while (true) {
      int index = seconds.size();
      List<Sample> samples =
          byNode.stream().filter(node -> index < node.size()).map(node -> node.get(index)).toList();
      if (samples.isEmpty()) {
        return new ClusterHistory(seconds);
      }
      List<Double> disks = descending(samples, Sample::diskMillis);
      List<Double> p99s = descending(samples, Sample::p99Millis);
      seconds.add(
          new Second(
              index + 1,
              disks.getFirst(),
              disks.get(disks.size() / 2),
              samples.stream().anyMatch(Sample::slow),
              p99s.getFirst(),
              p99s.get(p99s.size() / 2),
              samples.stream().mapToLong(Sample::messagesPerSecond).sum()));
    }
  }

  /** The figures that are above 0, or else a single 0. */
  private static List<Double> descending(List<Sample> samples, ToDoubleFunction<Sample> figure) {
    List<Double> figures =
        samples.stream().mapToDouble(figure).filter(each -> each > 0).sorted().boxed().toList();
    return figures.isEmpty() ? List.of(0.0) : figures.reversed();
  }
}
