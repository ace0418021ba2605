package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import io.netty.handler.codec.mqtt.MqttMessageType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keyed batches over HTTP, messages at QoS 2 and transactions share a stream that grows and loses
 * messages. Every answer to a device must be true, and each of its messages must end up there once.
 * Any other acknowledged message must be there once, or in the returned stream.
 */
final class LossRun {
  private static final List<Integer> DOOMED = List.of(4, 5, 3);
  private static final List<Integer> SAFE = List.of(1, 2, 3);

  private final List<Device> devices = new ArrayList<>();

  /** What has been acknowledged to the clients that never send it again. */
  private final List<String> acknowledged = new ArrayList<>();

  private final SplittableRandom random;
  private Simulation cluster;
  private SimHttp http;
  private SimMqtt mqtt;
  private int sentOnce;
  private int transactions;
  private int openTransactions;

  LossRun(int seed, boolean hasArchive) {
    random = new SplittableRandom(seed);
    var placed = new ArrayList<>(List.of(DOOMED));
    for (int more = random.nextInt(3); more > 0; more--) {
      placed.add(random.nextInt(placed.size() + 1), anyReplicas());
    }
    var scans = new Command.NewTopic("scans", placed.size(), 3, TopicSettings.DEFAULT, placed);
    use(Simulation.setup(5).seed(seed).archive(hasArchive).start().withTopics(List.of(scans)));
    IntStream.range(0, 5).forEach(i -> devices.add(new Device("truck" + i)));
  }

  void recoverOnceOrTwice() {
    for (int round = random.nextInt(2); round < 2; round++) {
      loseAndRecover();
      mayGrow();
      devices.forEach(Device::resume);
      assertThat(readAll())
          .as("after the resends")
          .containsAll(ofDevices())
          .doesNotHaveDuplicates();
      takeWhatReturns();
      write();

      var all = new ArrayList<>(acknowledged);
      all.addAll(ofDevices());
      assertThat(readAll()).as("after the return").containsExactlyInAnyOrderElementsOf(all);
    }
  }

  void restore() {
    write();
    mayGrow();
    cluster.runFor(3 * cluster.bucket().intervalNanos);
    beginTransaction();
    for (int left = random.nextInt(1, 8); left > 0; left--) {
      write();
    }

    use(Simulation.setup(5).seed(random.nextLong()).startInPlaceOf(cluster));
    cluster.restore();
    openTransactions = 0; // The restore aborts it.
    cluster.runFor(seconds(5));
    mayGrow();
    devices.forEach(Device::resume);

    var read = new ArrayList<>(readAll());
    acknowledged.forEach(read::remove);
    assertThat(read).containsExactlyInAnyOrderElementsOf(ofDevices());
  }

  private void use(Simulation nodes) {
    cluster = nodes;
    http = new SimHttp(nodes);
    mqtt = new SimMqtt(nodes);
  }

  private List<Integer> anyReplicas() {
    return random.nextBoolean() ? SAFE : DOOMED;
  }

  private Topic scans() {
    return requireNonNull(cluster.metadata().topic("scans"));
  }

  private void mayGrow() {
    if (random.nextInt(3) == 0) {
      List<Integer> replicas = cluster.node(4).isRunning() ? anyReplicas() : SAFE;
      cluster.submit(
          new Command.AddPartitions(
              scans().id(), scans().partitions() + 1, List.of(replicas), false, List.of()));
      cluster.runFor(seconds(2));
    }
  }

  private void write() {
    devices.forEach(Device::goOn);
    String text = "once-" + sentOnce++;
    SimMqttClient van = mqtt.connect(1, Packets.resume(MQTT_5, "van").build());
    van.send(Packets.publish("scans/" + random.nextInt(3), text, 2, 1));
    assertThat(van.next()).isEqualTo("PUBREC 1");
    assertThat(van.send(Packets.reply(MqttMessageType.PUBREL, 1)).next()).isEqualTo("PUBCOMP 1");
    van.leave();
    acknowledged.add(text);
  }

  /** One transaction commits among what is lost, one afterwards, and one is aborted then. */
  private void loseAndRecover() {
    write();
    mayGrow();
    OpenTransaction early = beginTransaction();
    write();
    cluster.runFor(seconds(2));
    cluster.node(3).crash();
    cluster.runFor(seconds(3));
    write();
    early.end(true);
    List<OpenTransaction> open = List.of(beginTransaction(), beginTransaction());
    mayGrow();
    write();
    cluster.node(4).crash();
    cluster.node(5).crash();
    cluster.node(3).start();
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(cluster.node(1));
    cluster.runFor(seconds(5));
    early.mark(false); // As its coordinator does if the marker was lost, having forgotten it.
    open.getFirst().end(true);
    open.getLast().end(false);
  }

  private void takeWhatReturns() {
    cluster.nodes().forEach(SimNode::start);
    var operator = new Operator(cluster);
    operator.awaitWhole();
    operator.awaitReturns();
    for (Topic returned : ReturnedStreams.allIn(cluster.metadata())) {
      var lost = new ArrayList<>(readAll(returned));
      assertThat(lost).as("what has returned").doesNotHaveDuplicates();
      lost.removeAll(ofDevices());
      assertThat(acknowledged).containsAll(lost);
      acknowledged.removeAll(lost); // So the stream must have all the others, and none of these.
      cluster.submit(new Command.DeleteTopics(List.of(returned.id())));
    }
    cluster.submit(
        new Command.Reassign(
            scans().partitionIds().stream()
                .map(id -> new Command.Reassignment(id, anyReplicas()))
                .toList()));
    operator.awaitWhole();
  }

  private OpenTransaction beginTransaction() {
    var begun = new OpenTransaction();
    begun.store(
        SimBatches.transactional(begun.producerId, (short) 0, 0, cluster.wallMillis(), begun.text));
    openTransactions++;
    return begun;
  }

  private final class OpenTransaction {
    final long producerId = 16L * ++transactions;
    final String text = "transaction-" + transactions;
    final long partitionId = scans().partitionId(random.nextInt(scans().partitions()));

    void mark(boolean commits) {
      store(
          TransactionalBatches.marker(
              new Transaction(producerId, 0), commits, cluster.wallMillis()));
    }

    void end(boolean commits) {
      mark(commits);
      openTransactions--;
      if (commits) {
        acknowledged.add(text);
      }
    }

    void store(ByteBuffer batch) {
      var outcomes = new ArrayList<Outcome>();
      cluster
          .node(1)
          .<Outcome>request(
              (core, reply) -> core.partitions().publish(partitionId, 0, batch, reply),
              new Outcome.Unknown(),
              outcomes::add);
      cluster.await("an outcome", () -> !outcomes.isEmpty());
      assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Saved.class);
    }
  }

  private record Scan(int key, String text) {}

  /** Keeps all its messages, and does as its answers say. */
  private final class Device {
    final String name;
    final int keys = 1 << random.nextInt(4);
    final int firstKey = random.nextInt(100);
    final List<Scan> scans = new ArrayList<>();

    Device(String name) {
      this.name = name;
    }

    List<String> texts() {
      return scans.stream().map(Scan::text).toList();
    }

    void goOn() {
      sendFrom(scans.size());
    }

    /** It may send some of its last messages again unasked. */
    void resume() {
      sendFrom(random.nextBoolean() ? scans.size() : random.nextInt(scans.size()));
    }

    private void sendFrom(int first) {
      for (int more = random.nextInt(1, 8); more > 0; more--) {
        scans.add(new Scan(firstKey + random.nextInt(keys), name + "-" + scans.size()));
      }
      for (int next = first, requests = 0; next < scans.size(); requests++) {
        int end = Math.min(scans.size(), next + (1 << random.nextInt(5)));
        ReceivedResponse answer = send(next, end);
        String what = "%s from %d to %d: %s".formatted(name, next, end, answer.body());
        assertThat(requests).as(what).isLessThan(200);
        if (answer.status() == 200) {
          assertSaved(next, end, what);
          next = end;
        } else if (answer.status() == 409) {
          assertThat(answer.text("/type")).as(what).endsWith("sequence-gap");
          next = Integer.parseInt(answer.text("/expected"));
          assertSaved(0, next, what);
        } else {
          assertThat(answer.status()).as(what).isIn(503, 504);
          cluster.runFor(millis(100));
        }
      }
    }

    /** An open transaction hides what follows it. None is open between a loss and its resends. */
    private void assertSaved(int first, int end, String answer) {
      if (openTransactions == 0) {
        assertThat(texts().subList(first, end)).as(answer).isSubsetOf(readAll());
      }
    }

    private ReceivedResponse send(int first, int end) {
      return call(
          "POST /v1/streams/scans/batches",
          scans.subList(first, end).stream()
              .map(scan -> "{\"key\":\"%d\",\"value\":\"%s\"}".formatted(scan.key, scan.text))
              .collect(Collectors.joining(",", "{\"messages\":[", "]}")),
          "Producer-Id: " + name,
          "Sequence: " + first);
    }
  }

  private ReceivedResponse call(String line, String body, String... headers) {
    SimHttpClient client = http.connect(cluster.node(random.nextInt(1, 3)));
    ReceivedResponse answer = client.call(line, body, headers);
    client.hangUp();
    return answer;
  }

  private List<String> ofDevices() {
    return devices.stream().flatMap(device -> device.texts().stream()).toList();
  }

  private List<String> readAll() {
    return readAll(scans());
  }

  private List<String> readAll(Topic stream) {
    var texts = new ArrayList<String>();
    for (int partition = 0; partition < stream.partitions(); partition++) {
      String from = "start";
      ReceivedResponse page;
      do {
        page =
            call(
                "GET /v1/streams/%s/messages?wait=0&partition=%d&from=%s"
                    .formatted(stream.name(), partition, from),
                "");
        assertThat(page.status()).as(page.body()).isEqualTo(200);
        texts.addAll(page.values());
        from = page.text("/position");
      } while (!page.text("/next").equals(page.text("/endOffset")));
    }
    return texts;
  }
}
