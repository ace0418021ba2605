package dev.keelson.chaos;

import java.time.Duration;

/** An operator who adds a partition to a stream after half a minute, and then ever more seldom. */
public final class PartitionAdder extends ChaosClient {
  /** No stream grows by more. */
  private static final int MOST_ADDED = 5;

  private final String stream;
  private final int firstCount;
  private long dueNanos;
  private long gapNanos = Duration.ofSeconds(30).toNanos();
  private int added;
  private volatile int asked;

  public PartitionAdder(
      String stream, int firstCount, ChaosCluster cluster, ClientHistory history) {
    super(stream + "-adder", cluster, history);
    this.stream = stream;
    this.firstCount = firstCount;
    dueNanos = history.nanos() + gapNanos;
  }

  /** The stream has no more partitions than this. */
  public int mostPartitions() {
    return firstCount + asked;
  }

  @Override
  protected void step() {
    if (added < MOST_ADDED && history.nanos() > dueNanos) {
      asked = added + 1;
      String path = "/v1/streams/" + stream + "/partitions";
      String body = "{\"partitions\":" + mostPartitions() + "}";
      if (cluster.call(cluster.anyMember(), "PUT", path, body).status() / 100 == 2) {
        added++;
        gapNanos *= 2;
        dueNanos = history.nanos() + gapNanos;
      }
    }
    rest(200);
  }

  @Override
  protected void finish() {}
}
