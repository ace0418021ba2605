package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.fetch;
import static dev.keelson.kafka.KafkaRequests.metadata;
import static dev.keelson.kafka.KafkaRequests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.kafka.TestKafkaListener.Wire;
import dev.keelson.quota.Quotas;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class QuotaTest {
  private final TestKafkaListener node = new TestKafkaListener();
  private final MemoryPartitions.Led scans = node.lead("scans");
  private final Wire client = node.connect();

  @Test
  void aProducerOverItsQuotaIsServedToldHowLongToWaitAndMuted() {
    set(Quotas.ANONYMOUS, Quota.PRODUCER_BYTE_RATE, 10_000);

    assertThat(publish(client, 5_000).throttleTimeMs()).isZero();
    assertThat(publish(client, 25_000).throttleTimeMs()).isBetween(2_000, 2_050);
    client.send(12, produce("scans", batch("too soon")));
    node.runMillis(1_990);
    assertThat(client.hasAnswer()).isFalse();
    assertThat(client.channel.config().isAutoRead()).isFalse();

    node.runMillis(100);
    assertThat(client.hasAnswer()).isTrue();
    assertThat(node.door.quotas().throttledRequests().get("producer_byte_rate")).isPositive();
  }

  @Test
  void aUsersConnectionsShareTheQuotaEvenly() {
    set(Quota.DEFAULT_USER, Quota.PRODUCER_BYTE_RATE, 100_000);
    List<Wire> wires = Stream.generate(node::connect).limit(10).toList();
    int[] saved = new int[wires.size()];
    wires.forEach(wire -> wire.send(12, produce("scans", batch("x".repeat(900)))));

    for (int millis = 0; millis < 20_000; millis++) {
      for (int i = 0; i < saved.length; i++) {
        if (wires.get(i).hasAnswer()) {
          wires.get(i).answer(ProduceResponseData.class);
          wires.get(i).send(12, produce("scans", batch("x".repeat(900))));
          saved[i]++;
        }
      }
      node.runMillis(1);
    }

    // Each request has about 1,000 bytes, and one second's worth had been saved up.
    assertThat(node.memoryPartitions.publishes).hasSizeBetween(2_050, 2_150);
    assertThat(Arrays.stream(saved)).allMatch(count -> count > 200 && count < 220);
  }

  @Test
  void connectingAgainClearsNoDebtAndLeavesOtherRequestsAlone() {
    set(Quotas.ANONYMOUS, Quota.PRODUCER_BYTE_RATE, 10_000);
    publish(client, 100_000);
    client.hangUp();
    Wire again = node.connect();

    assertThat(again.ask(12, metadata("scans"), MetadataResponseData.class).throttleTimeMs())
        .isZero();
    again.send(12, produce("scans", batch("a")));
    node.runMillis(8_900);
    assertThat(again.hasAnswer()).isFalse();
    node.runMillis(200);
    assertThat(again.hasAnswer()).isTrue();
  }

  @Test
  void aMutedConnectionNoticesThatTheQuotaIsGone() {
    set(Quotas.ANONYMOUS, Quota.PRODUCER_BYTE_RATE, 10);
    assertThat(publish(client, 100_000).throttleTimeMs()).isEqualTo(30_000);
    client.send(12, produce("scans", batch("a")));

    node.cluster.apply(new Change.ValueDeleted(Quota.PRODUCER_BYTE_RATE.key(Quotas.ANONYMOUS)));
    node.runMillis(1_000);

    assertThat(client.answer(ProduceResponseData.class).throttleTimeMs()).isZero();
  }

  @Test
  void aUsersOwnLimitOutranksTheDefaultAndAnothersDoesNotApply() {
    set("somebody", Quota.PRODUCER_BYTE_RATE, 10);
    assertThat(publish(client, 50_000).throttleTimeMs()).isZero();

    set(Quota.DEFAULT_USER, Quota.PRODUCER_BYTE_RATE, 10);
    set(Quotas.ANONYMOUS, Quota.PRODUCER_BYTE_RATE, 1e6);
    assertThat(publish(client, 50_000).throttleTimeMs()).isZero();
  }

  @Test
  void aConsumerPaysForWhatItIsSent() {
    scans.save(batch("x".repeat(30_000)));
    set(Quotas.ANONYMOUS, Quota.CONSUMER_BYTE_RATE, 10_000);

    assertThat(client.ask(12, fetch("scans", 0), FetchResponseData.class).throttleTimeMs())
        .isBetween(2_000, 2_050);
    client.send(12, fetch("scans", 0));
    node.runMillis(1_990);
    assertThat(client.hasAnswer()).isFalse();
    assertThat(publish(node.connect(), 50_000).throttleTimeMs()).isZero();
  }

  @Test
  void aFloodOfRequestsIsHeldToItsShareOfTimeInVersionsWithNoThrottleTime() {
    set(Quotas.ANONYMOUS, Quota.REQUEST_PERCENTAGE, 0.1);
    int answers = 0;
    client.send(1, metadata("scans"));

    for (int millis = 0; millis < 10_000; millis++) {
      if (client.hasAnswer()) {
        client.answer(MetadataResponseData.class);
        client.send(1, metadata("scans"));
        answers++;
      }
      node.runMillis(1);
    }

    assertThat(answers).isBetween(300, 550);
    node.runMillis(100);
    client.answer(MetadataResponseData.class);
    set(Quotas.ANONYMOUS, Quota.REQUEST_PERCENTAGE, 0.001);
    assertThat(client.ask(12, metadata("scans"), MetadataResponseData.class).throttleTimeMs())
        .isPositive();
  }

  @Test
  void onlyValidQuotasForUsersAreSet() {
    assertThat(alter("client-id", "producer_byte_rate", 5)).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(alter("user", "controller_mutation_rate", 5)).isEqualTo(Errors.INVALID_REQUEST);
    for (double invalid : new double[] {0, -1, 1.5, Double.NaN, Double.POSITIVE_INFINITY}) {
      assertThat(alter("user", "producer_byte_rate", invalid)).isEqualTo(Errors.INVALID_REQUEST);
    }
    assertThat(node.cluster.commands).isEmpty();

    assertThat(alter("user", "request_percentage", 1.5)).isEqualTo(Errors.NONE);
    assertThat(node.cluster.commands)
        .containsExactly(
            new Command.AlterQuotas("*", Map.of(Quota.REQUEST_PERCENTAGE, 1.5), List.of()));
  }

  /** Sets a default. */
  private Errors alter(String entityType, String key, double value) {
    var entry = new AlterClientQuotasRequestData.EntryData();
    entry
        .entity()
        .add(
            new AlterClientQuotasRequestData.EntityData()
                .setEntityType(entityType)
                .setEntityName(null));
    entry.ops().add(new AlterClientQuotasRequestData.OpData().setKey(key).setValue(value));
    var request = new AlterClientQuotasRequestData().setEntries(List.of(entry));
    var response = client.ask(1, request, AlterClientQuotasResponseData.class);
    return Errors.forCode(response.entries().getFirst().errorCode());
  }

  private void set(String user, Quota quota, double limit) {
    node.cluster.apply(quota.set(user, limit));
  }

  private ProduceResponseData publish(Wire wire, int bytes) {
    wire.send(12, produce("scans", batch("x".repeat(bytes))));
    node.runBackground();
    return wire.answer(ProduceResponseData.class);
  }
}
