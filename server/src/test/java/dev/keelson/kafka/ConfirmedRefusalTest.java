package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.listOffsets;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The controller's confirmation may bring the very change that undoes a refusal. */
class ConfirmedRefusalTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final TestKafkaListener.Wire client = node.connect();

  @BeforeEach
  void allowNothingAndLoseTheController() {
    node.lead("scans");
    node.allowOnly();
    node.cluster.reachesController = false;
  }

  @Test
  void publishIsDeniedOnceTheControllerHasConfirmed() {
    askAndThenConfirm(produce("scans", batch("a")));

    assertThat(errorOf(client.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
  }

  @Test
  void publishIsToldToTryAgainIfItsGrantComesWithTheConfirmation() {
    askAndThenConfirm(produce("scans", batch("a")), AclOperation.WRITE);

    assertThat(errorOf(client.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(node.memoryPartitions.publishes).isEmpty();
  }

  @Test
  void otherRequestIsNotDeniedIfItsGrantComesWithTheConfirmation() {
    askAndThenConfirm(listOffsets("scans", -1), AclOperation.DESCRIBE);

    assertThat(client.hasAnswer()).isFalse();
    assertThat(client.isOpen()).isFalse();
  }

  private void askAndThenConfirm(ApiMessage request, AclOperation... granted) {
    client.send(7, request);
    node.runMillis(500);
    assertThat(client.hasAnswer()).isFalse();
    node.allowOnly(granted);
    node.cluster.reachesController = true;
    node.runMillis(100);
  }
}
