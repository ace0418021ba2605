package dev.keelson.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.loop.Nanos;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;

/** Real nodes, a real MinIO and stock clients. */
@Timeout(180)
class ArchiveIT {
  private static final String URL = "s3://" + Minio.BUCKET + "/fleet";
  private static final List<String> SCANS = lines("scan", 3_000);

  private static final String HOLDS_NOTHING = "keelson_buffer_used_bytes{buffer=\"archive\"} 0.0";

  @TempDir static Path scratch;
  private static Minio minio;
  private static String clusterFolder;
  private static LocalCluster cluster;

  /** One node, and another cluster, with the same {@code --archive}. */
  private static LocalCluster neighbour;

  @BeforeAll
  static void start() throws IOException {
    minio = new Minio(scratch);
    cluster =
        minio
            .configure(LocalCluster.ofNodes(3))
            .flags("--archive", URL, "--archive-grace", "1")
            .start();
    neighbour =
        minio
            .configure(LocalCluster.ofNodes(1))
            .flags("--archive", URL, "--archive-grace", "1")
            .start();
    createTiered(cluster, "scans", SCANS);
    clusterFolder = objects().getFirst().replaceFirst("partitions/.*", "");
  }

  @AfterAll
  static void stop() throws IOException {
    neighbour.close();
    cluster.close();
    minio.close();
  }

  @Test
  void kafkaAndHttpReadersCrossFromTheBucketToTheDisk() throws IOException {
    List<String> all = lines("reading", 3_000);
    createTiered(cluster, "readings", all.subList(0, 1_000));
    long timeMillis = System.currentTimeMillis();
    publish(cluster, "readings", all.subList(1_000, 2_000));
    awaitDropped(cluster, "readings");
    publish(cluster, "readings", all.subList(2_000, 3_000));

    assertThat(read(cluster, "readings", "beginning")).isEqualTo(all);
    assertThat(read(cluster, "readings", "1234")).isEqualTo(all.subList(1_234, 3_000));
    assertThat(read(cluster, "readings", "s@" + timeMillis)).isEqualTo(all.subList(1_000, 3_000));
    for (LocalNode node : cluster.nodes()) {
      String path = "/v1/streams/readings/messages?from=";
      var api = new ApiClient(node.httpUri("/"));
      assertThat(api.get(path + "start").findValuesAsText("value")).startsWith(all.getFirst());
      assertThat(api.get(path + Instant.ofEpochMilli(timeMillis)).findValuesAsText("value"))
          .startsWith(all.get(1_000));
    }
  }

  @Test
  void aSecondClusterOnThePrefixDeletesOnlyItsOwnObjects() {
    List<String> before = lastingObjects();
    createTiered(neighbour, "scans", lines("other", 100));
    List<String> its =
        lastingObjects().stream().filter(key -> !key.startsWith(clusterFolder)).toList();
    assertThat(read(neighbour, "scans", "beginning")).isEqualTo(lines("other", 100));

    keelson(neighbour, "stream", "delete", "scans", "--yes");
    await("its objects to go", () -> !lastingObjects().containsAll(its));

    assertThat(lastingObjects())
        .containsAll(before.stream().filter(key -> key.startsWith(clusterFolder)).toList());
    assertThat(read(cluster, "scans", "beginning")).isEqualTo(SCANS);
  }

  /** A cluster keeps replacing a partition's restore points, so those count as one object. */
  private static List<String> lastingObjects() {
    return objects().stream().map(key -> key.replaceFirst("/point-.*", "/point")).toList();
  }

  @Test
  void aDamagedObjectIsNamedAndNeverServed() {
    List<String> before = objects();
    createTiered(cluster, "parcels", List.of("parcel 7 left the depot"));
    String key =
        objects().stream()
            .filter(each -> !before.contains(each) && each.contains("0001-0-"))
            .findFirst()
            .orElseThrow();
    byte[] sound =
        minio.client.getObjectAsBytes(get -> get.bucket(Minio.BUCKET).key(key)).asByteArray();
    byte[] damaged = sound.clone();
    damaged[damaged.length - 5] ^= 1;
    minio.client.putObject(
        put -> put.bucket(Minio.BUCKET).key(key), RequestBody.fromBytes(damaged));

    String page = cluster.node(1).httpUri("/v1/streams/parcels/messages?from=0").toString();
    assertThat(Ran.program("", "curl", "-s", "-w", "%{http_code}", page).output()).endsWith("503");
    await(
        "the status to name it",
        () -> status(cluster).contains(key.substring("fleet/".length()) + " is damaged"));

    minio.client.putObject(put -> put.bucket(Minio.BUCKET).key(key), RequestBody.fromBytes(sound));
    assertThat(read(cluster, "parcels", "beginning")).containsExactly("parcel 7 left the depot");
  }

  /** The object is larger than the sockets' buffers, so its upload hangs in a write. */
  @Test
  void aStalledUploadTimesOutAndTheStatusSaysHowFarBehindTheBucketIs() {
    List<String> all = lines("position", 12_000);
    keelson(neighbour, "stream", "create", "positions");
    minio.proxy.isStalled = true;
    try {
      publish(neighbour, "positions", all);
      await("the upload to begin", () -> !metrics(neighbour).contains(HOLDS_NOTHING));
      assertThat(read(neighbour, "positions", "beginning")).isEqualTo(all);
      await(
          "the status to say so",
          () -> status(neighbour).contains("seconds behind node 1: it does not answer"));
      await("the upload to let go", () -> metrics(neighbour).contains(HOLDS_NOTHING));
    } finally {
      minio.proxy.isStalled = false;
    }
    keelson(neighbour, "stream", "set", "positions", "--set", "local.retention.ms=200");
    awaitDropped(neighbour, "positions");

    assertThat(read(neighbour, "positions", "beginning")).isEqualTo(all);
  }

  @Test
  void aWrongBucketKeyOrPermissionIsReportedAtTheStart() {
    var mistakes =
        Map.of(
            "there is no bucket named typo", Map.of("KEELSON_ARCHIVE", "s3://typo"),
            "the access key is unknown", Map.of("AWS_ACCESS_KEY_ID", "nobody"),
            "the secret key is wrong", Map.of("AWS_SECRET_ACCESS_KEY", "mistyped"),
            "there are no credentials", Map.of("AWS_ACCESS_KEY_ID", ""),
            "permission to delete objects is denied", minio.sessionWithout("s3:DeleteObject"));

    List.copyOf(mistakes.entrySet()).parallelStream()
        .forEach(each -> assertThat(logOfAStartWith(each.getValue())).contains(each.getKey()));
  }

  private static String logOfAStartWith(Map<String, String> variables) {
    var plan = minio.configure(LocalCluster.ofNodes(1)).environment("KEELSON_ARCHIVE", URL);
    variables.forEach(plan::environment);
    try (LocalCluster mistaken = plan.build()) {
      mistaken.node(1).startWithoutFounding();
      mistaken.node(1).awaitLog("cannot use the archive");
      return mistaken.node(1).log();
    }
  }

  @Test
  void aFolderServesAsABucketAcrossARestart() {
    try (LocalCluster local = LocalCluster.ofNodes(1).archiveInFolder().start()) {
      createTiered(local, "scans", SCANS);
      local.node(1).restart();
      local.node(1).awaitReady();

      assertThat(read(local, "scans", "beginning")).isEqualTo(SCANS);
    }
  }

  private static List<String> objects() {
    return minio.keys("fleet/").stream().filter(key -> key.contains("/partitions/")).toList();
  }

  private static List<String> lines(String word, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> word + " " + i + " " + "x".repeat(1_000))
        .toList();
  }

  /** Returns once only the bucket has the lines. */
  private static void createTiered(LocalCluster nodes, String stream, List<String> lines) {
    keelson(nodes, "stream", "create", stream, "--set", "local.retention.ms=200");
    publish(nodes, stream, lines);
    awaitDropped(nodes, stream);
    keelson(nodes, "stream", "set", stream, "--set", "remote.storage.enable=true");
  }

  /** Until the leader's log is empty. It has had the messages, since they were acknowledged. */
  private static void awaitDropped(LocalCluster nodes, String stream) {
    await(
        "the leader to drop its copy",
        () ->
            keelson(nodes, "stream", "describe", stream, "--json")
                .matches("(?s).*\"sizeBytes\" ?: ?0\\b.*"));
  }

  private static String metrics(LocalCluster nodes) {
    return nodes.nodes().stream()
        .map(node -> Ran.program("", "curl", "-sf", node.httpUri("/metrics").toString()).output())
        .collect(Collectors.joining());
  }

  private static String status(LocalCluster nodes) {
    return Ran.keelson("status", "--json", "-s", nodes.node(1).http().toString()).out();
  }

  private static String keelson(LocalCluster nodes, String... words) {
    return Ran.keelson(
            Stream.concat(Stream.of(words), Stream.of("-s", nodes.node(1).http().toString()))
                .toArray(String[]::new))
        .output();
  }

  private static void publish(LocalCluster nodes, String stream, List<String> lines) {
    Ran.program(
            String.join("\n", lines) + "\n",
            "kcat",
            "-P",
            "-X",
            "enable.idempotence=true",
            "-b",
            nodes.bootstrapServers(),
            "-t",
            stream)
        .output();
  }

  private static List<String> read(LocalCluster nodes, String stream, String from) {
    return Ran.program("", "kcat", "-Ceq", "-b", nodes.bootstrapServers(), "-t", stream, "-o", from)
        .output()
        .lines()
        .toList();
  }

  private static void await(String what, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Nanos.seconds(120);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime())
          .as(() -> "waiting for " + what + "\n" + cluster.logs() + neighbour.logs())
          .isLessThan(deadlineNanos);
      LockSupport.parkNanos(Nanos.millis(200));
    }
  }
}
