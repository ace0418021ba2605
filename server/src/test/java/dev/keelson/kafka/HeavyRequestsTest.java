package dev.keelson.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;

/** Who may send a long request, and how often. */
class HeavyRequestsTest {
  private final TestKafkaListener node = new TestKafkaListener();

  @Test
  void aLongRequestNeedsPermissionOnEnoughPartitions() {
    node.lead("scans", 1_000);

    node.allowOnly();
    assertThat(isAnswered(9_000)).isTrue();
    assertThat(isAnswered(11_000)).isFalse();

    node.allowOnly(AclOperation.DESCRIBE);
    assertThat(isAnswered(25_000)).isTrue();
    assertThat(isAnswered(27_000)).isFalse();

    node.allowOnly(AclOperation.CREATE);
    assertThat(isAnswered(27_000)).isTrue();
  }

  @Test
  void aLongNameCountsAsManyFields() {
    node.allowOnly();
    TestKafkaListener.Wire client = node.connect();

    client.send(1, metadata("x".repeat(30_000), 30));

    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void aUsersHeavyRequestsAreSpacedOutWhileShortOnesPass() {
    node.lead("scans");
    List<TestKafkaListener.Wire> crowd = Stream.generate(node::connect).limit(20).toList();
    crowd.forEach(client -> client.send(1, metadata("scans", 9_000)));
    TestKafkaListener.Wire modest = node.connect();
    modest.send(1, metadata("scans", 1));

    node.runMillis(10);
    assertThat(modest.hasAnswer()).isTrue();
    assertThat(crowd).filteredOn(TestKafkaListener.Wire::hasAnswer).hasSizeBetween(1, 3);

    node.runMillis(2_000);
    assertThat(crowd).allMatch(TestKafkaListener.Wire::hasAnswer);
  }

  @Test
  void aHeavyRequestThatIsRefusedIsCharged() {
    node.allowOnly();
    List<TestKafkaListener.Wire> crowd = Stream.generate(node::connect).limit(20).toList();

    crowd.forEach(client -> client.send(1, metadata("scans", 11_000)));
    node.runMillis(10);

    assertThat(crowd).filteredOn(client -> !client.isOpen()).hasSizeBetween(1, 3);
  }

  private boolean isAnswered(int fields) {
    TestKafkaListener.Wire client = node.connect();
    client.send(1, metadata("scans", fields));
    node.runMillis(1_000);
    node.runBackground();
    return client.hasAnswer();
  }

  private static ApiMessage metadata(String topic, int times) {
    return KafkaRequests.metadata(Stream.generate(() -> topic).limit(times).toArray(String[]::new));
  }
}
