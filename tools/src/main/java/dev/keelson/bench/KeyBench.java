package dev.keelson.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.bench.result.LatencyHistogram;
import dev.keelson.bench.result.Numbers;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import dev.keelson.http.network.Problem;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Times reads by key over HTTP, and publishes beside them: the latest value in a compacted stream,
 * and one truck's day in a stream of events and in one ten times as large. The first read of each
 * stream finds no filters, and is timed by itself. Every answer is checked.
 */
public final class KeyBench {
  private static final int TRUCKS = 8_000;
  private static final int EVENT_BYTES = 300;
  private static final int LOOKUP_SECONDS = 10;
  private static final int BASELINE_SECONDS = 10;
  private static final Duration DAY = Duration.ofDays(1);

  /** {@code rate} is the publishes a second that are timed meanwhile. */
  public record Plan(int keys, int valueBytes, int events, int partitions, int rate) {}

  private interface Lookup {
    void run(SplittableRandom random) throws IOException;
  }

  private final LocalCluster cluster;
  private final Plan plan;
  private final Consumer<String> say;
  private final List<ApiClient> nodes = new ArrayList<>();
  private final Instant dayBegan = Instant.now().minus(DAY);

  /** Publishes can be summed up only once the load has stopped. */
  private final List<Supplier<String>> lines = new ArrayList<>();

  public KeyBench(LocalCluster cluster, Plan plan, Consumer<String> say) {
    this.cluster = cluster;
    this.plan = plan;
    this.say = say;
    for (int node = 1; node <= 3; node++) {
      nodes.add(new ApiClient(cluster.node(node).httpUri("/")));
    }
  }

  /**
   * Returns the figures as {@code name=value}. Throws if a publish failed or an answer is wrong.
   */
  public String run() throws IOException, InterruptedException {
    create("parcels", "compact");
    create("live", "delete");
    fill(plan.keys, key -> parcel(key, 1));
    fill(plan.keys / 10, tenth -> parcel(10 * tenth, 2));
    int[] day = fillDay("day", plan.events);
    int[] busyDay = fillDay("busy-day", 10 * plan.events);

    say.accept("Timing publishes alone, and then beside reads...");
    var load =
        new SteadyLoad(
            producer(0), plan.rate, random -> new ProducerRecord<>("live", text("", 1000, random)));
    Thread.sleep(Duration.ofSeconds(2 * BASELINE_SECONDS));
    lines.add(() -> load.figures("publish_alone", BASELINE_SECONDS, 2 * BASELINE_SECONDS));
    time(
        "latest",
        load,
        _ -> checkLatest(-1),
        random -> checkLatest(random.nextInt(-plan.keys / 10, plan.keys)));
    time(
        "day",
        load,
        _ -> checkDay("day", day, 7),
        random -> checkDay("day", day, random.nextInt(TRUCKS)));
    time(
        "busy_day",
        load,
        _ -> checkDay("busy-day", busyDay, 7),
        random -> checkDay("busy-day", busyDay, random.nextInt(TRUCKS)));
    if (load.stop() > 0) {
      throw new IOException("some publishes failed");
    }
    return String.join("\n", lines.stream().map(Supplier::get).toList());
  }

  private void time(String name, SteadyLoad load, Lookup first, Lookup later) throws IOException {
    var random = new SplittableRandom();
    long beganNanos = System.nanoTime();
    first.run(random);
    long warmNanos = System.nanoTime();
    var waits = new LatencyHistogram();
    long nowNanos = warmNanos;
    while (nowNanos - warmNanos < Duration.ofSeconds(LOOKUP_SECONDS).toNanos()) {
      long askedNanos = nowNanos;
      later.run(random);
      nowNanos = System.nanoTime();
      waits.record(nowNanos - askedNanos);
    }
    long warmSecond = load.secondAt(warmNanos) + 1;
    long endSecond = load.secondAt(nowNanos);
    lines.add(
        () ->
            "%1$s_first_ms=%2$s %1$s_p50_ms=%3$s %1$s_p99_ms=%4$s\n  %5$s\n  %6$s"
                .formatted(
                    name,
                    Numbers.plain((warmNanos - beganNanos) / 1e6),
                    Numbers.plain(waits.quantileMillis(0.5)),
                    Numbers.plain(waits.quantileMillis(0.99)),
                    load.figures("publish_first", load.secondAt(beganNanos), warmSecond),
                    load.figures("publish_later", warmSecond, endSecond)));
  }

  /** A negative key was never published, which takes a search of everything to tell. */
  private void checkLatest(int key) throws IOException {
    String value;
    try {
      String path = "/v1/streams/parcels/latest?key=parcel-" + key;
      value = search(path, key).getLast().at("/message/value").asText();
    } catch (ApiException e) {
      if (key < 0 && e.is(Problem.Kind.NO_SUCH_KEY)) {
        return;
      }
      throw e;
    }
    int version = key % 10 == 0 && key / 10 < plan.keys / 10 ? 2 : 1;
    if (!value.startsWith(key + "/" + version + " ")) {
      throw new IOException("parcel-" + key + " has the wrong value: " + value);
    }
  }

  private void checkDay(String stream, int[] events, int truck) throws IOException {
    String path =
        "/v1/streams/%s/history?key=truck-%d&from=%s&to=%s"
            .formatted(stream, truck, dayBegan, dayBegan.plus(DAY));
    int seen = 0;
    for (JsonNode page : search(path, truck)) {
      for (JsonNode message : page.path("messages")) {
        if (!message.path("value").asText().startsWith(truck + "/" + seen++ + " ")) {
          throw new IOException("truck-" + truck + " has the wrong event: " + message);
        }
      }
    }
    if (seen != events[truck]) {
      throw new IOException("truck-%d has %d events of %d".formatted(truck, seen, events[truck]));
    }
  }

  private List<JsonNode> search(String path, int turn) throws IOException {
    ApiClient node = nodes.get(Math.floorMod(turn, nodes.size()));
    var answers = new ArrayList<>(List.of(node.get(path)));
    while (!answers.getLast().path("complete").asBoolean()) {
      answers.add(node.get(path + "&cursor=" + answers.getLast().path("cursor").asText()));
    }
    return answers;
  }

  private void create(String stream, String policy) throws IOException {
    var settings = Map.of("cleanup.policy", policy);
    nodes
        .getFirst()
        .send(
            "PUT",
            ApiClient.streamPath(stream),
            Map.of("partitions", plan.partitions, "settings", settings));
  }

  private ProducerRecord<byte[], byte[]> parcel(int key, int version) {
    byte[] value = text(key + "/" + version + " ", plan.valueBytes, new SplittableRandom(key));
    return new ProducerRecord<>("parcels", ("parcel-" + key).getBytes(UTF_8), value);
  }

  /** Returns how many events each truck has. The first trucks are far busier than the last. */
  private int[] fillDay(String stream, int events) throws IOException {
    create(stream, "delete");
    var random = new SplittableRandom();
    int[] counts = new int[TRUCKS];
    fill(
        events,
        event -> {
          int truck = (int) (TRUCKS * Math.pow(random.nextDouble(), 2));
          long timeMillis = dayBegan.toEpochMilli() + DAY.toMillis() * event / events;
          byte[] value = text(truck + "/" + counts[truck]++ + " ", EVENT_BYTES, random);
          return new ProducerRecord<>(
              stream, null, timeMillis, ("truck-" + truck).getBytes(UTF_8), value);
        });
    return counts;
  }

  private void fill(int count, IntFunction<ProducerRecord<byte[], byte[]>> records)
      throws IOException {
    say.accept("Writing %s messages...".formatted(Numbers.count(count)));
    var failures = new AtomicLong();
    try (var producer = producer(5)) {
      for (int i = 0; i < count; i++) {
        producer.send(records.apply(i), (_, error) -> failures.addAndGet(error == null ? 0 : 1));
      }
    }
    if (failures.get() > 0) {
      throw new IOException(failures.get() + " publishes failed");
    }
  }

  private static byte[] text(String start, int bytes, SplittableRandom random) {
    byte[] noise = new byte[Math.max(0, bytes - start.length()) / 2];
    random.nextBytes(noise);
    return (start + HexFormat.of().formatHex(noise)).getBytes(UTF_8);
  }

  private KafkaProducer<byte[], byte[]> producer(int lingerMillis) {
    var bytes = new ByteArraySerializer();
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", cluster.bootstrapServers(), "linger.ms", lingerMillis),
        bytes,
        bytes);
  }
}
