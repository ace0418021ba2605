package dev.keelson.door;

import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.jspecify.annotations.Nullable;

/**
 * Where a message belongs while its stream's keys are spread over so many partitions. A partition
 * knows a producer as a different one for each spread.
 *
 * @param spread 0 if the client has named a partition that counts by itself
 */
public record Home(int spread, int partition) {
  /** The choice of Kafka's default partitioner. A message without a key goes to partition 0. */
  public static Home of(byte @Nullable [] key, int spread) {
    return new Home(
        spread, key == null || spread == 1 ? 0 : BuiltInPartitioner.partitionForKey(key, spread));
  }
}
