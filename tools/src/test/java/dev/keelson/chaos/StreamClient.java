package dev.keelson.chaos;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.TopicPartition;

/** A client that uses one stream, and notes what it sees in that stream's record. */
abstract class StreamClient extends ChaosClient {
  final StreamRecord stream;

  StreamClient(String name, ChaosCluster cluster, ClientHistory history, StreamRecord stream) {
    super(name, cluster, history);
    this.stream = stream;
  }

  final TopicPartition anyPartition() {
    return stream.partitions.get(ThreadLocalRandom.current().nextInt(stream.partitions.size()));
  }

  final void expectProgressOnEveryPartition(String activity) {
    stream.partitions.forEach(partition -> progressed(activity, partition.partition(), 0));
  }

  final void progressed(String activity, int partition, long beganNanos) {
    history.progressed(activity + " on " + partition, beganNanos);
  }
}
