package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.metadata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.kafka.configs.BrokerSettings;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class AutoTopicCreationTest {
  private TestKafkaListener node = new TestKafkaListener(48 << 20, new BrokerSettings(true, 6));

  private Errors askFor(String name, boolean allowCreation) {
    TestKafkaListener.Wire client = node.connect();
    client.send(12, metadata(name).setAllowAutoTopicCreation(allowCreation));
    node.runMillis(300);
    return Errors.forCode(
        client.answer(MetadataResponseData.class).topics().find(name).errorCode());
  }

  @Test
  void firstAnswerAlreadyHasTheNewTopic() {
    TestKafkaListener.Wire client = node.connect();

    client.send(12, metadata("scans"));
    node.runMillis(10);
    var asked = ((Command.CreateTopics) node.cluster.commands.getFirst()).topics().getFirst();
    node.lead(asked.name(), asked.partitions());
    node.runMillis(2);

    assertThat(client.answer(MetadataResponseData.class).topics().find("scans").partitions())
        .hasSize(6);
  }

  @Test
  void silentControllerIsAskedOnceAndHoldsUpNoClient() {
    node.cluster.verdict = null;

    assertThat(askFor("scans", true)).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    assertThat(askFor("scans", true)).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    assertThat(node.cluster.commands).hasSize(1);
  }

  @Test
  void refusalReachesTheClientAndIsTriedAgainLater() {
    node.cluster.verdict = Verdict.NO_CAPACITY;

    assertThat(askFor("scans", true)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(askFor("scans", true)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(node.cluster.commands).hasSize(1);

    node.runMillis(5_000);
    askFor("scans", true);
    assertThat(node.cluster.commands).hasSize(2);
  }

  @Test
  void nothingIsCreatedUnlessTheClientAsksAndTheNameIsOneThatItCouldCreate() {
    assertThat(askFor("typo", false)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(askFor("no spaces", true)).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
    assertThat(askFor("__consumer_offsets", true)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(node.cluster.commands).isEmpty();
  }

  @Test
  void nothingIsCreatedWithoutPermission() {
    node.allowOnly(AclOperation.DESCRIBE, AclOperation.WRITE);

    assertThat(askFor("scans", true)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(node.cluster.commands).isEmpty();
  }

  @Test
  void nothingIsCreatedWhenItIsTurnedOff() {
    node = new TestKafkaListener(48 << 20, new BrokerSettings(false, 1));

    assertThat(askFor("typo", true)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(node.cluster.commands).isEmpty();
  }
}
