package dev.keelson.kafka.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import dev.keelson.node.ManyThreads;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** librdkafka, through the kcat program, which must be on the path. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KcatIT {
  private final LocalCluster cluster = ManyThreads.nodes(3).start();
  private final List<Process> started = new ArrayList<>();

  @BeforeEach
  void startNodes() {
    cluster.startAll();
  }

  @AfterAll
  void stopNodes() {
    started.forEach(Process::destroyForcibly);
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void publishesToSeveralPartitionsAndReadsBack(String codec) throws Exception {
    create(codec, 3);
    List<String> sent = scans(0, 3_000);

    String said = publish(sent, "-t", codec, "-z", codec, "-X", "debug=msg");

    assertThat(said).as("librdkafka drops a codec quietly").contains(named(codec) + ")");
    assertThat(read("-t", codec)).containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void firstMessageCreatesItsTopic() throws Exception {
    publish(scans(0, 10), "-t", "new");

    assertThat(read("-t", "new")).isEqualTo(scans(0, 10));
  }

  @Test
  void readsFromATime() throws Exception {
    create("timed", 1);
    publish(scans(0, 10), "-t", "timed");
    long lastMillis = Long.parseLong(read("-t", "timed", "-f", "%T\\n").getLast());
    publish(scans(10, 20), "-t", "timed");

    assertThat(read("-t", "timed", "-o", "s@" + (lastMillis + 1))).isEqualTo(scans(10, 20));
  }

  @Test
  void publishesWithoutAcknowledgments() throws Exception {
    create("unheard", 1);
    assertThat(read("-t", "unheard")).isEmpty(); // This waits for the first leader.
    Process producer = kcat("-P", "-t", "unheard", "-X", "acks=0", "-X", "batch.num.messages=1");

    // If kcat exits while it is owed an answer, as to Metadata, TCP discards what is left to send.
    try (Writer lines = producer.outputWriter(UTF_8)) {
      write(lines, scans(0, 2_500)); // The rest push the first 2,000 through its input buffer.
      Process reader = kcat("-C", "-q", "-c", "2000", "-t", "unheard");

      assertThat(output(reader).lines()).containsExactlyElementsOf(scans(0, 2_000));
    }
    output(producer);
  }

  @Test
  void killedLeaderLosesAndDuplicatesNothing() throws Exception {
    create("parcels", 1);
    Matcher leader = Pattern.compile("leader (\\d)").matcher(output(kcat("-L", "-t", "parcels")));
    assertThat(leader.find()).isTrue();
    Process producer =
        kcat(
            "-P",
            "-E",
            "-t",
            "parcels",
            "-X",
            "enable.idempotence=true",
            "-X",
            "batch.num.messages=5");

    try (Writer lines = producer.outputWriter(UTF_8)) {
      write(lines, scans(0, 5_000));
      output(kcat("-C", "-q", "-c", "1", "-t", "parcels"));
      write(lines, scans(5_000, 10_000));
      cluster.node(Integer.parseInt(leader.group(1))).kill();
      write(lines, scans(10_000, 11_000));
    }
    output(producer);

    assertThat(read("-t", "parcels")).isEqualTo(scans(0, 11_000));
  }

  private static String named(String codec) {
    return codec.equals("none") ? "uncompressed" : codec;
  }

  private static List<String> scans(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "parcel " + i + " left the depot").toList();
  }

  private void create(String topic, int partitions) throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers()))) {
      admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 3))).all().get();
    }
  }

  private String publish(List<String> messages, String... options) throws Exception {
    Process producer = kcat("-P", options);
    try (Writer lines = producer.outputWriter(UTF_8)) {
      write(lines, messages);
    }
    return output(producer);
  }

  private List<String> read(String... options) throws Exception {
    return output(kcat("-CeqXfetch.wait.max.ms=50", options)).lines().toList();
  }

  private static void write(Writer lines, List<String> messages) throws IOException {
    lines.write(String.join("\n", messages) + "\n");
    lines.flush();
  }

  private Process kcat(String mode, String... options) throws IOException {
    var words = new ArrayList<>(List.of("kcat", "-b", cluster.bootstrapServers(), mode));
    words.addAll(List.of(options));
    // Its complaints about a dead node are not messages.
    Process process = new ProcessBuilder(words).redirectErrorStream(mode.equals("-P")).start();
    started.add(process);
    return process;
  }

  private static String output(Process process) throws Exception {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
