package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.Site.PRESENCE;
import static dev.keelson.chaos.mqtt.Site.SCANS;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_3_1_1;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;

import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.Workload;
import dev.keelson.chaos.mqtt.MqttRecord.Mode;
import dev.keelson.chaos.mqtt.Subscriber.Kind;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Devices that publish, subscribe, retain messages and leave wills, in MQTT 3.1.1 and 5. */
public final class MqttWorkload implements Workload {
  private static final Duration WILL_DELAY = Duration.ofSeconds(4);

  /** How long the last wills and deliveries may take on a cluster that has been mended. */
  private static final Duration SETTLING = Duration.ofMinutes(1);

  private final Site site;
  private final List<ChaosClient> senders;
  private final List<ChaosClient> subscribers;

  /** Empty until the streams have been read. */
  private MqttRecord whole = new MqttRecord();

  public MqttWorkload(ChaosCluster cluster, ClientHistory history) {
    try {
      var packets = Files.newBufferedWriter(cluster.directory().resolve("mqtt-packets.log"));
      site =
          new Site(
              cluster,
              history,
              new MqttRecord(),
              new ConcurrentHashMap<>(),
              new PrintWriter(packets));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    senders =
        List.of(
            new Publisher("qos0", MQTT_5, Mode.AT_MOST_ONCE, SCANS, 2, site),
            new Publisher("qos1-v3", MQTT_3_1_1, Mode.AT_LEAST_ONCE, SCANS, 2, site),
            new Publisher("numbered", MQTT_5, Mode.NUMBERED, SCANS, 1, site),
            new Publisher("numbered-keys", MQTT_5, Mode.NUMBERED, SCANS, 5, site),
            new Publisher("qos2", MQTT_5, Mode.EXACTLY_ONCE, SCANS, 3, site),
            new Publisher("qos2-v3", MQTT_3_1_1, Mode.EXACTLY_ONCE, SCANS, 1, site),
            new Publisher("qos2-retained", MQTT_5, Mode.EXACTLY_ONCE, PRESENCE, 2, site),
            new Beacon("beacon", MQTT_5, false, Duration.ZERO, site),
            new Beacon("beacon-lasting", MQTT_5, true, Duration.ZERO, site),
            new Beacon("beacon-v3", MQTT_3_1_1, false, Duration.ZERO, site),
            new Beacon("beacon-delayed", MQTT_5, true, WILL_DELAY, site),
            new Onlooker("onlooker", site),
            new Grower(site));
    subscribers =
        List.of(
            new Subscriber("reader-qos1", MQTT_5, Kind.LASTING, SCANS, 1, site),
            new Subscriber("reader-qos2", MQTT_5, Kind.LASTING, SCANS, 2, site),
            new Subscriber("reader-qos2-v3", MQTT_3_1_1, Kind.LASTING, SCANS, 2, site),
            new Subscriber("reader-slow", MQTT_5, Kind.LASTING, SCANS, 2, site).slow(),
            new Subscriber("reader-brief", MQTT_5, Kind.BRIEF, SCANS, 2, site),
            new Subscriber("watcher", MQTT_5, Kind.LASTING, PRESENCE, 2, site),
            new Subscriber("worker-1", MQTT_5, Kind.SHARED, SCANS, 1, site),
            new Subscriber("worker-2", MQTT_5, Kind.SHARED, SCANS, 1, site),
            new Subscriber("worker-3", MQTT_3_1_1, Kind.SHARED, SCANS, 1, site));
  }

  @Override
  public void start() {
    for (String stream : List.of(SCANS, PRESENCE)) {
      site.cluster().createStream(stream, "{\"partitions\":" + Grower.FIRST_PARTITIONS + "}");
    }
    subscribers.forEach(ChaosClient::start);
    senders.forEach(ChaosClient::start);
  }

  @Override
  public void stop() {
    senders.forEach(ChaosClient::stop);
  }

  /** Nothing says when the last will is out, so this waits for as long as the record lacks any. */
  @Override
  public void drain() throws InterruptedException {
    for (ChaosClient sender : senders) {
      sender.join();
    }
    Thread.sleep(WILL_DELAY);
    long deadlineNanos = site.history().nanos() + SETTLING.toNanos();
    var reader = new StreamReader(site);
    try {
      do {
        whole = takeStock(reader);
      } while (!check().breaches().isEmpty() && site.history().nanos() < deadlineNanos);
    } finally {
      reader.finish();
      subscribers.forEach(ChaosClient::stop);
      for (ChaosClient subscriber : subscribers) {
        subscriber.join();
      }
      site.packets().close();
    }
  }

  private MqttRecord takeStock(StreamReader reader) {
    var retained = new Onlooker("last-onlooker", site).lookOnce();
    MqttRecord stock = site.record().copy();
    stock.retainedInTheEnd.addAll(retained);
    stock.storedInTheEnd.addAll(reader.readToTheEnd());
    stock.losses.addAll(site.history().losses);
    stock.calms.addAll(site.history().calms);
    stock.freezes.addAll(site.history().freezes);
    return stock;
  }

  @Override
  public Verdict check() {
    return Judge.check(whole);
  }

  @Override
  public Map<String, Supplier<Verdict>> plants() {
    var plants = new LinkedHashMap<String, Supplier<Verdict>>();
    for (Wrong wrong : Wrong.values()) {
      plants.put(wrong.name(), () -> Judge.check(wrong.plantedIn(whole)));
    }
    return plants;
  }
}
