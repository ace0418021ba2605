package dev.keelson.kafka.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.kafka.clients.TwoBrokerProxy.Broker;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Kafka's Java producer, when its batches and their answers arrive in the worst order. */
@Timeout(120)
class OvertakingIT {
  private static final String TOPIC = "scans";

  private final LocalCluster cluster = LocalCluster.ofNodes(1).start();
  private final TwoBrokerProxy proxy;
  private final KafkaProducer<String, String> producer;

  OvertakingIT() throws IOException {
    proxy = new TwoBrokerProxy(cluster.node(1).kafka());
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", proxy.first.address(), "metadata.max.age.ms", 100),
            new StringSerializer(),
            new StringSerializer());
  }

  /**
   * Leaves the client connected to both brokers, with the first as leader, and two messages saved.
   */
  @BeforeEach
  void connect() throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers()))) {
      var topic = new NewTopic(TOPIC, 1, (short) 1).configs(Map.of("max.message.bytes", "1000"));
      admin.createTopics(List.of(topic)).all().get();
    }
    for (Broker broker : List.of(proxy.second, proxy.first)) {
      handOffTo(broker);
      send("earlier").get();
    }
  }

  @AfterEach
  void stop() throws IOException {
    producer.close(Duration.ZERO);
    proxy.close();
    cluster.close();
  }

  @Test
  void gapThatIsFilledBeforeTheClientHearsOfItCostsNothing() throws Exception {
    Broker old = proxy.first;
    Broker successor = proxy.second;
    old.requests.hold();
    var first = send("first");
    old.requests.awaitHeld(1);
    handOffTo(successor);

    successor.answers.hold();
    var second = send("second");
    successor.answers.awaitHeld(1);
    successor.requests.hold();
    var third = send("third");
    successor.requests.awaitHeld(1);
    old.requests.release();
    assertThat(first.get().offset()).isEqualTo(2);
    successor.answers.release();
    successor.requests.awaitHeld(2);
    successor.requests.release();

    assertThat(second.get().offset()).isEqualTo(3);
    assertThat(third.get().offset()).isEqualTo(4);
    assertThat(send("last").get().offset()).isEqualTo(5);
    assertThat(proxy.epochs).containsExactly((short) 0);
  }

  @Test
  void batchThatIsOnItsWayWhenTheClientRaisesItsEpochIsSavedOnce() throws Exception {
    Broker leader = proxy.first;
    leader.answers.hold();
    var tooLong = send("x".repeat(2_000));
    leader.answers.awaitHeld(1);
    var second = send("second");
    leader.answers.awaitHeld(2);

    leader.requests.hold();
    var third = send("third");
    leader.requests.awaitHeld(1);
    leader.answers.release();
    leader.requests.awaitHeld(2);
    leader.requests.release();

    assertThatThrownBy(tooLong::get).hasCauseInstanceOf(RecordTooLargeException.class);
    assertThat(second.get().offset()).isEqualTo(2);
    assertThat(third.get().offset()).isEqualTo(3);
    assertThat(send("last").get().offset()).isEqualTo(4);
  }

  private void handOffTo(Broker broker) throws InterruptedException {
    proxy.nameAsLeader(broker);
    while (producer.partitionsFor(TOPIC).getFirst().leader().id() != broker.id) {
      Thread.sleep(10);
    }
  }

  private Future<RecordMetadata> send(String text) {
    return producer.send(new ProducerRecord<>(TOPIC, text));
  }
}
