package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.metadata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.kafka.configs.BrokerSettings;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class AutoTopicCreationTest {
  private TestKafkaListener node =
      new TestKafkaListener(48 << 20, new BrokerSettings(true, 6, true));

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
    node = new TestKafkaListener(48 << 20, new BrokerSettings(false, 1, true));

    assertThat(askFor("typo", true)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(node.cluster.commands).isEmpty();
  }

  @Test
  void controllerHearsOfATopicThatIsRefusedHereAndItsFirstUseThenFails() {
    assertThat(create("remote.storage.enable", "true").errorCode())
        .isEqualTo(Errors.INVALID_CONFIG.code());
    assertThat(node.cluster.commands)
        .containsExactly(new Command.CreateTopics(List.of(NewTopic.refused("accounts"))));

    node.cluster.verdict = Verdict.INVALID_SETTINGS;

    assertThat(askFor("accounts", true)).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
    assertThat(
            ((Command.CreateTopics) node.cluster.commands.getLast())
                .topics()
                .getFirst()
                .onFirstUse())
        .isTrue();
  }

  @Test
  void refusalThatTheControllerHasNotNotedIsNotGiven() {
    node.cluster.verdict = Verdict.OVERTAKEN;

    assertThat(create("remote.storage.enable", "true").errorCode())
        .isEqualTo(Errors.NOT_CONTROLLER.code());
  }

  @Test
  void limitsThatAreHigherInKafkaAreLoweredAndNotRefused() {
    assertThat(create("max.message.bytes", "10485760").configs())
        .anyMatch(
            config ->
                config.name().equals("max.message.bytes") && config.value().equals("8388608"));
    assertThat(create("compression.zstd.level", "22").configs())
        .anyMatch(
            config ->
                config.name().equals("compression.zstd.level") && config.value().equals("19"));
  }

  private CreateTopicsResponseData.CreatableTopicResult create(String setting, String value) {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName("accounts")
            .setNumPartitions(4)
            .setReplicationFactor((short) -1);
    topic
        .configs()
        .add(new CreateTopicsRequestData.CreatableTopicConfig().setName(setting).setValue(value));
    var request = new CreateTopicsRequestData();
    request.topics().add(topic);
    TestKafkaListener.Wire client = node.connect();
    client.send(7, request);
    node.runMillis(1_000);
    return client.answer(CreateTopicsResponseData.class).topics().find("accounts");
  }
}
