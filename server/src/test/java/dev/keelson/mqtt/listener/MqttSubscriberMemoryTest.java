package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.mqtt.listener.Packets.reply;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.mqtt.deliver.Sources;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessageType;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Subscribers fill each budget in its dearest way, and the live heap stays within the charge. */
@Tag("long")
class MqttSubscriberMemoryTest {
  /** The simulation's own records and disks grow meanwhile, and so do the test's clients. */
  private static final long SLACK_BYTES = 6 << 20;

  private final Simulation cluster = Simulation.ofNodes(3).withStream("orders");
  private final SimMqtt mqtt = new SimMqtt(cluster);

  private Sources sources() {
    return mqtt.listenerOf(cluster.node(2)).broker.sources();
  }

  private void create(String stream, int partitions) {
    cluster.withTopics(List.of(new Command.NewTopic(stream, partitions, 3, TopicSettings.DEFAULT)));
  }

  private static String[] filters(int count, IntFunction<String> each) {
    return IntStream.range(0, count).mapToObj(each).toArray(String[]::new);
  }

  /** Of the whole simulation. The collector's padding does not count. */
  private static long liveBytes() {
    try {
      var histogram =
          (String)
              ManagementFactory.getPlatformMBeanServer()
                  .invoke(
                      new ObjectName("com.sun.management:type=DiagnosticCommand"),
                      "gcClassHistogram",
                      new Object[] {new String[0]},
                      new String[] {String[].class.getName()});
      return Pattern.compile("\\d+: +\\d+ +(\\d+) +(\\S+)")
          .matcher(histogram)
          .results()
          .filter(row -> !row.group(2).contains("Filler"))
          .mapToLong(row -> Long.parseLong(row.group(1)))
          .sum();
    } catch (JMException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void assertWithin(MemoryAccount.Share budget, long liveBeforeBytes) {
    assertThat(budget.usedBytes()).as("the charge").isLessThanOrEqualTo(budget.ceilingBytes());
    assertThat(liveBytes() - liveBeforeBytes)
        .as("the heap's growth")
        .isLessThan(budget.usedBytes() + SLACK_BYTES);
  }

  @Test
  void aSessionWhoseFiltersHaveComeToCoverTooMuchIsRefused() {
    mqtt.resume(1, "office", 5).subscribe(1, filters(250, i -> "+/truck-" + i + "/scan/#")).leave();
    create("depots", 100);
    long beforeBytes = liveBytes();

    List<String> answers = mqtt.attempt(2, Packets.resume(MQTT_5, "office").build()).soon();

    assertWithin(sources().memory(), beforeBytes);
    assertThat(answers).containsExactly("CONNACK 0x97");
  }

  /** A shard does nothing else meanwhile. Its garbage stands for its time. */
  @Test
  void weighingAReturningSessionSearchesNoRulesForEachFilterAndStream() {
    mqtt.resume(1, "office", 5).subscribe(1, filters(250, i -> "+/truck-" + i + "/scan/#")).leave();
    cluster.withTopics(
        IntStream.range(0, 200)
            .mapToObj(i -> new Command.NewTopic("depot-" + i, 1, 3, TopicSettings.DEFAULT))
            .toList());
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();

    List<String> answers = mqtt.attempt(2, Packets.resume(MQTT_5, "office").build()).soon();

    assertThat(answers).containsExactly("CONNACK 0x97");
    assertThat((threads.getCurrentThreadAllocatedBytes() - beforeBytes) / (250 * 200))
        .as("bytes for each filter and stream")
        .isLessThan(1_000);
  }

  @Test
  void sessionsThatWereMadeOneAtATimeAreResumedOnlyWhileTheyFit() {
    create("depots", 10);
    for (int i = 0; i < 12; i++) {
      String start = "depots/" + i + ".";
      mqtt.resume(2, "s" + i, 5)
          .subscribe(1, filters(16, j -> start + j + "/x".repeat(30)))
          .leave();
    }
    long beforeBytes = liveBytes();

    var answers = new ArrayList<String>();
    for (int i = 0; i < 12; i++) {
      answers.addAll(mqtt.attempt(2, Packets.resume(MQTT_5, "s" + i).build()).soon());
    }

    assertWithin(sources().memory(), beforeBytes);
    assertThat(answers).containsOnly("CONNACK", "CONNACK 0x97");
    mqtt.connect(2).subscribe(1, "orders/7");
  }

  @Test
  void longFiltersOnManyPartitionsThatAreBehindCountWithAllThatIsSavedOfThem() {
    create("depots", 100);
    SimMqttClient client = mqtt.resume(2, "office", 1).subscribe(1, "depots/#");
    IntStream.range(0, 500).forEach(key -> mqtt.publish("depots/" + key, "m"));
    client.soon();
    long beforeBytes = liveBytes();
    cluster.nodes().forEach(node -> node.disk().freeze());

    client.send(Packets.subscribe(1, filters(21, i -> "depots/" + i + "\u4e00".repeat(1_000))));
    cluster.runFor(millis(200));
    client.hangUp();
    cluster.runFor(millis(200));

    assertWithin(sources().memory(), beforeBytes);
    cluster.nodes().forEach(node -> node.disk().thaw());
    cluster.await("the memory to come back", () -> sources().memory().usedBytes() == 0);
  }

  @Test
  void aLargeSessionGivesItsMemoryBackAsSoonAsItIsSaved() {
    create("depots", 150);

    mqtt.resume(2, "office", 1).subscribe(1, "depots/#").leave();

    assertThat(sources().memory().usedBytes()).isZero();
  }

  @Test
  void aCrowdThatAsksForOneLargeRetainedMessageGetsItInTurn() {
    mqtt.retainAtQos2("orders/first", "fills the window");
    mqtt.retainAtQos2("orders/routes", "x".repeat(900_000));
    List<SimMqttClient> crowd =
        IntStream.range(0, 40).mapToObj(i -> mqtt.resume(2, "truck-" + i, 1)).toList();
    cluster.runFor(
        seconds(90)); // The simulated disks, which are on the heap too, get their copies.
    long beforeBytes = liveBytes();

    crowd.forEach(each -> each.send(Packets.subscribe(1, "orders/first", "orders/routes")));
    cluster.runFor(millis(200));

    MemoryAccount.Share inboxes = sources().feeds().memory();
    assertWithin(inboxes, beforeBytes);
    crowd.forEach(each -> assertThat(each.received()).hasSize(2));
    crowd.forEach(each -> each.send(reply(MqttMessageType.PUBACK, 1)));
    assertThat(cluster.runUntil(() -> inboxes.usedBytes() > 900_000, seconds(1))).isTrue();
    assertWithin(inboxes, beforeBytes);
    assertThat(cluster.runUntil(inboxes::isFull, seconds(5))).isFalse();
    crowd.forEach(each -> assertThat(each.received()).hasSize(1));
    assertThat(inboxes.usedBytes()).isZero();
  }
}
