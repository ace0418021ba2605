package dev.keelson.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;

/** Shards read the metadata while the control loop changes it, which the simulator cannot show. */
class MetadataRaceTest {
  private static final long PARTITIONS = 100_000;

  @RepeatedTest(5)
  void aTopicThatIsFoundByItsNameIsFoundByItsIdAndItsPartitions() throws InterruptedException {
    var metadata = new Metadata(1, 0, 0);
    List<Long> partitionIds = LongStream.rangeClosed(1, PARTITIONS).boxed().toList();
    var topic = new Topic("scans", new UUID(0, 1), partitionIds, TopicSettings.DEFAULT);

    Thread control =
        Thread.ofPlatform().start(() -> metadata.apply(1, List.of(new Change.TopicPut(topic))));
    while (metadata.topic("scans") == null && control.isAlive()) {
      Thread.onSpinWait();
    }
    boolean isWhole = metadata.topic(topic.id()) != null && metadata.topicOf(PARTITIONS) != null;
    control.join();

    assertThat(isWhole).isTrue();
  }
}
