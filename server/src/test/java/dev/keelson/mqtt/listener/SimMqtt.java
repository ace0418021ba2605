package dev.keelson.mqtt.listener;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.core.Core;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.mqtt.MqttBroker;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import dev.keelson.security.SignIn;
import dev.keelson.security.SimSignIn;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** The real MQTT listener, on every node of a simulation. */
final class SimMqtt {
  static final int BUFFER_BYTES = 4 << 20;

  final Simulation cluster;
  private final Map<Integer, MqttListener> listeners = new HashMap<>();
  private final Map<Integer, @Nullable SignIn> signIns = new HashMap<>();

  private @Nullable SimMqttClient publisher;

  /** For the nodes that start from now on. */
  MqttSettings settings;

  SimMqtt(Simulation cluster) {
    this(cluster, MqttSettings.DEFAULT, 16 << 20);
  }

  SimMqtt(Simulation cluster, MqttSettings settings, long stateBytes) {
    this(cluster, settings, stateBytes, false);
  }

  /** Clients must sign in. The user admin has the password secret. */
  static SimMqtt secured(Simulation cluster) {
    return new SimMqtt(cluster, MqttSettings.DEFAULT, 16 << 20, true);
  }

  private SimMqtt(Simulation cluster, MqttSettings settings, long stateBytes, boolean isSecured) {
    this.cluster = cluster;
    this.settings = settings;
    cluster.onEachProcess(
        node -> {
          Core core = node.core();
          SignIn signIn = isSecured ? SimSignIn.on(node) : null;
          signIns.put(node.id(), signIn);
          MemoryAccount memory = MemoryAccount.unlimited();
          var parts =
              new MqttBroker.Parts(
                  node.loop(),
                  core::rpcOf,
                  core.partitions(),
                  core.cluster(),
                  node.door(),
                  signIn == null ? null : signIn.accounts(),
                  node.loop());
          var broker = new MqttBroker(parts, this.settings, memory, BUFFER_BYTES, stateBytes);
          broker.listen();
          node.returned().setKeeper(broker.state()::takeBack);
          listeners.put(
              node.id(), new MqttListener(broker, signIn, memory, BUFFER_BYTES, List.of()));
        });
  }

  MqttListener listenerOf(SimNode node) {
    return requireNonNull(listeners.get(node.id()));
  }

  void pollIssuers(SimNode node) {
    SimSignIn.pollIssuers(requireNonNull(signIns.get(node.id())));
  }

  /** A socket on which nothing has been sent. */
  SimMqttClient open(SimNode node, MqttVersion version) {
    return new SimMqttClient(cluster, node.loop(), listenerOf(node), version);
  }

  /** A client of MQTT 5 with no id. */
  SimMqttClient connect(int node) {
    return connect(node, Packets.connect(MqttVersion.MQTT_5, "").build());
  }

  SimMqttClient connect(int node, MqttConnectMessage connect) {
    SimMqttClient client = attempt(node, connect);
    assertThat(client.connAck().connectReturnCode())
        .isEqualTo(MqttConnectReturnCode.CONNECTION_ACCEPTED);
    return client;
  }

  SimMqttClient attempt(int node, MqttConnectMessage connect) {
    boolean isVersion5 = connect.variableHeader().version() == 5;
    return open(cluster.node(node), isVersion5 ? MqttVersion.MQTT_5 : MqttVersion.MQTT_3_1_1)
        .send(connect);
  }

  /** Publishes at QoS 1 through node 1, and runs until that is acknowledged. */
  void publish(String topic, String text) {
    publisher = publisher == null || !publisher.isOpen() ? connect(1) : publisher;
    assertThat(publisher.send(Packets.publish(topic, text, 1, 1)).next()).isEqualTo("PUBACK 1");
  }

  /** Resumes a lasting session, or begins one. */
  SimMqttClient resume(int node, String clientId, int window) {
    MqttProperties asked = Packets.number(MqttProperties.SESSION_EXPIRY_INTERVAL, 3_600);
    asked.add(new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, window));
    return connect(node, Packets.resume(MqttVersion.MQTT_5, clientId).properties(asked).build());
  }

  /** Publishes a retained message at QoS 2, and runs until that is saved. */
  void retainAtQos2(String topic, String text) {
    assertThat(connect(1).send(Packets.message(topic, text, 2, 1).retained(true).build()).next())
        .isEqualTo("PUBREC 1");
  }

  /** Stores a compressed batch, as a Kafka producer would. */
  void produce(String stream, SimpleRecord... records) {
    produce(cluster.leaderOf(stream), cluster.partitionOf(stream), records);
  }

  void produce(SimNode node, long partitionId, SimpleRecord... records) {
    List<Outcome> outcomes = beginToProduce(node, partitionId, records);
    cluster.await("an outcome", () -> !outcomes.isEmpty());
    assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Saved.class);
  }

  /** Returns the list to which the outcome will be added. */
  List<Outcome> beginToProduce(SimNode node, long partitionId, SimpleRecord... records) {
    ByteBuffer batch = MemoryRecords.withRecords(Compression.gzip().build(), records).buffer();
    var outcomes = new ArrayList<Outcome>();
    node.loop()
        .execute(
            () ->
                node.core()
                    .partitions()
                    .publish(partitionId, Partitions.NO_PRODUCER, batch, outcomes::add));
    return outcomes;
  }

  /** The stream's first partition, as a Kafka consumer would get it. */
  List<SimpleRecord> records(String stream) {
    var records = new ArrayList<SimpleRecord>();
    for (var next = new AtomicLong(); ; ) {
      var ends = new ArrayList<Long>();
      SimNode leader = cluster.leaderOf(stream);
      Consumer<ReadResult> take =
          result -> {
            if (result instanceof ReadResult.Batches read) {
              for (ByteBuffer batch : read.batches()) {
                RecordBatches.view(RecordBatches.copy(batch))
                    .forEach(each -> records.add(new SimpleRecord(each)));
                next.set(RecordBatches.offsetAfter(batch));
              }
            }
            ends.add(result instanceof ReadResult.Batches read ? read.endOffset() : Long.MAX_VALUE);
          };
      long partitionId = cluster.partitionOf(stream);
      leader
          .loop()
          .execute(
              () -> leader.core().partitions().read(partitionId, next.get(), 1 << 20, 0, take));
      cluster.await("a read", () -> !ends.isEmpty());
      if (next.get() >= ends.getFirst()) {
        return records;
      }
    }
  }

  List<String> values(String stream) {
    return records(stream).stream().map(each -> UTF_8.decode(each.value()).toString()).toList();
  }
}
