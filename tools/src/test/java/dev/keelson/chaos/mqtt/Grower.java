package dev.keelson.chaos.mqtt;

import dev.keelson.chaos.ChaosClient;
import java.time.Duration;

/** An operator who doubles the streams' partitions, less and less often, whatever is broken. */
final class Grower extends ChaosClient {
  static final int FIRST_PARTITIONS = 2;
  private static final int MAX_PARTITIONS = 16;
  private static final long WAIT_NANOS_PER_PARTITION = Duration.ofSeconds(15).toNanos();

  private int partitions = FIRST_PARTITIONS;

  Grower(Site site) {
    super("mqtt-grower", site.cluster(), site.history());
  }

  @Override
  protected void step() {
    if (partitions < MAX_PARTITIONS
        && history.nanos() > partitions * WAIT_NANOS_PER_PARTITION
        && grow(Site.SCANS)
        && grow(Site.PRESENCE)) {
      partitions *= 2;
    }
    rest(250);
  }

  private boolean grow(String stream) {
    String path = "/v1/streams/" + stream + "/partitions";
    String body = "{\"partitions\":" + 2 * partitions + "}";
    return cluster.call(cluster.anyMember(), "PUT", path, body).status() / 100 == 2;
  }

  @Override
  protected void finish() {}
}
