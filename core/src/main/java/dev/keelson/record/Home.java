package dev.keelson.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.partition.Partitions;
import dev.keelson.schema.Digests;
import java.nio.ByteBuffer;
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

  /**
   * The key under which this home knows a self-named producer. It must never change.
   *
   * @param firstKey its key in the first spread
   * @param isLinked which of two derivations the stream was made with
   */
  public long producerKey(long firstKey, boolean isLinked) {
    if (spread <= 1 || firstKey == Partitions.NO_PRODUCER) {
      return firstKey;
    }
    return isLinked ? firstKey ^ mask() : keyNamed("spread " + spread + " " + firstKey);
  }

  private long mask() {
    return spread <= 1 ? 0 : spread * 0x9e3779b97f4a7c15L;
  }

  /** A producer's key that no client can choose. */
  public static long keyNamed(String name) {
    long key = ByteBuffer.wrap(Digests.sha256().digest(name.getBytes(UTF_8))).getLong();
    return key == Partitions.NO_PRODUCER ? key - 1 : key;
  }

  /**
   * The first key of a producer that a node has made up for MQTT's messages at QoS 2. It must never
   * change.
   */
  public static long keyOfNodesProducer(long producer) {
    return keyNamed("http 0 mqtt/" + Long.toHexString(producer));
  }

  /**
   * The producer that takes such a message as its number 0, if a partition has refused its number.
   */
  public static long successorOf(long firstKey, int sequence) {
    return keyNamed("after " + (firstKey & Long.MAX_VALUE) + " " + sequence);
  }
}
