package dev.keelson.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.eclipse.paho.mqttv5.client.IMqttToken;
import org.eclipse.paho.mqttv5.client.MqttCallback;
import org.eclipse.paho.mqttv5.client.MqttClient;
import org.eclipse.paho.mqttv5.client.MqttConnectionOptions;
import org.eclipse.paho.mqttv5.client.MqttDisconnectResponse;
import org.eclipse.paho.mqttv5.client.persist.MemoryPersistence;
import org.eclipse.paho.mqttv5.common.MqttException;
import org.eclipse.paho.mqttv5.common.MqttMessage;
import org.eclipse.paho.mqttv5.common.packet.MqttProperties;
import org.jspecify.annotations.Nullable;

/**
 * Three lasting MQTT sessions at QoS 1: one publishes numbers, one follows them, and one is away
 * from its subscription to the finish. A client that loses its connection tries the next node.
 */
final class SteadySessions implements AutoCloseable {
  private final LocalCluster cluster;
  private final String topic;
  private final Session publisher = new Session("publisher");
  private final Session follower = new Session("follower");
  private final Session absent = new Session("absent");
  private final Repeater repeater;

  SteadySessions(LocalCluster cluster, String stream) throws Exception {
    this.cluster = cluster;
    topic = stream + "/crane";
    follower.connected().subscribe(stream + "/#", 1);
    absent.connected().subscribe(stream + "/#", 1);
    absent.hangUp();
    repeater = new Repeater(this::publish);
  }

  void awaitProgress() throws Exception {
    repeater.awaitRounds(20);
  }

  /** Checks that both subscribers got every number, in order but for repeats. */
  void finishAndCheck() throws Exception {
    long count = repeater.finish();
    for (Session session : List.of(follower, absent)) {
      while (!session.received.contains(count - 1)) {
        session.connected();
        Thread.sleep(100);
      }
      assertThat(session.received.stream().distinct().toList())
          .as(session.id)
          .isEqualTo(LongStream.range(0, count).boxed().toList());
    }
  }

  @Override
  public void close() {
    repeater.close();
    List.of(publisher, follower, absent).forEach(Session::hangUp);
  }

  private void publish(long number) throws Exception {
    follower.connected();
    while (true) {
      try {
        publisher.connected().publish(topic, Long.toString(number).getBytes(UTF_8), 1, false);
        return;
      } catch (MqttException _) {
        publisher.hangUp();
      }
    }
  }

  private final class Session implements MqttCallback {
    final String id;
    final Queue<Long> received = new ConcurrentLinkedQueue<>();
    private @Nullable MqttClient client;
    private int attempts;
    private boolean hasBegun;

    Session(String id) {
      this.id = id;
    }

    MqttClient connected() throws InterruptedException {
      while (client == null || !client.isConnected()) {
        hangUp();
        var options = new MqttConnectionOptions();
        options.setCleanStart(false);
        options.setSessionExpiryInterval(3_600L);
        String uri = "tcp://" + cluster.node(1 + attempts++ % cluster.nodes().size()).mqtt();
        try {
          client = new MqttClient(uri, id, new MemoryPersistence());
          client.setTimeToWait(10_000);
          client.setCallback(this);
          boolean isPresent = client.connectWithResult(options).getSessionPresent();
          assertThat(isPresent || !hasBegun).as("the session of %s is still there", id).isTrue();
          hasBegun = true;
        } catch (MqttException _) {
          Thread.sleep(100);
        }
      }
      return client;
    }

    void hangUp() {
      if (client != null) {
        try {
          client.disconnectForcibly(0, 100, false);
          client.close(true);
        } catch (MqttException _) {
          // Its connection has ended already.
        }
        client = null;
      }
    }

    @Override
    public void messageArrived(String topic, MqttMessage message) {
      received.add(Long.valueOf(new String(message.getPayload(), UTF_8)));
    }

    @Override
    public void disconnected(MqttDisconnectResponse response) {}

    @Override
    public void mqttErrorOccurred(MqttException failure) {}

    @Override
    public void deliveryComplete(IMqttToken token) {}

    @Override
    public void connectComplete(boolean isReconnect, String uri) {}

    @Override
    public void authPacketArrived(int reasonCode, MqttProperties properties) {}
  }
}
