package dev.keelson.http;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device's message is a duplicate only if both its number and its content are stored. */
class ReusedNumberTest {
  private static final String ONE = "POST /v1/streams/scans/messages";
  private static final String BATCH = "POST /v1/streams/scans/batches";
  private static final String DEVICE = "Producer-Id: truck";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private SimHttpClient device = http.connect(cluster.followersOf("scans").getFirst());

  @Test
  void otherMessageUnderAUsedNumberIsRefusedThroughEveryNode() {
    upload(0, "a", "b");

    for (SimNode node : cluster.nodes()) {
      device = http.connect(node);
      assertReused(device.call(ONE, "other", DEVICE, "Sequence: 0"), 0, 2);
      assertReused(upload(0, "a", "other"), 1, 2);
      assertDuplicate(device.call(ONE, "b", DEVICE, "Sequence: 1"));
    }
    assertThat(cluster.readAll("scans")).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"key\":\"kv\",\"value\":\"\"", "\"value\":\"v\""})
  void keyIsContentButTheTimestampIsNot(String changed) {
    String fields = "\"key\":\"k\",\"value\":\"v\"";
    assertThat(uploadFields(fields).status()).isEqualTo(200);

    assertDuplicate(uploadFields(fields + ",\"timestamp\":5"));
    assertReused(uploadFields(changed), 0, 1);
  }

  @Test
  void retryIsADuplicateWhateverCodecAndStampsTheStreamHasByThen() {
    upload(0, "a");
    configure("\"compression.type\":\"zstd\",\"message.timestamp.type\":\"LogAppendTime\"");
    upload(1, "b", "c");
    configure("\"compression.type\":\"gzip\"");

    assertDuplicate(upload(0, "a", "b"));
    assertReused(upload(2, "other"), 2, 3);
  }

  @Test
  void batchThatIsPartlyOldHasItsRestStoredOnlyIfTheOldPartIsTheSame() {
    upload(0, "a", "b");

    assertReused(upload(1, "other", "lost"), 1, 2);
    assertThat(upload(1, "b", "c").text("/stored")).isEqualTo("1");
    assertThat(cluster.readAll("scans")).containsExactly("a", "b", "c");
  }

  @Test
  void originalThatHasYetToCommitIsComparedOnceItHas() {
    SimNode leader = cluster.leaderOf("scans");
    cluster.nodes().forEach(node -> node.disk().freeze());
    device.send(SimHttpClient.request(ONE, "a", DEVICE, "Sequence: 0"));
    cluster.runFor(millis(200));
    var same = http.connect(leader).send(SimHttpClient.request(ONE, "a", DEVICE, "Sequence: 0"));
    var other = http.connect(leader).send(SimHttpClient.request(ONE, "b", DEVICE, "Sequence: 0"));
    cluster.runFor(millis(200));
    assertThat(same.received()).isEmpty();

    cluster.nodes().forEach(node -> node.disk().thaw());

    assertDuplicate(same.answer());
    assertReused(other.answer(), 0, 1);
  }

  @Test
  void recentRetryIsComparedThoughTheLeadersDiskIsFrozen() {
    upload(0, "a");
    cluster.leaderOf("scans").disk().freeze();

    device.send(SimHttpClient.request(ONE, "a", DEVICE, "Sequence: 0"));
    cluster.runFor(millis(10));

    assertThat(device.received()).contains("\"duplicate\":true");
  }

  @Test
  void numberFarBehindAmongOtherTrafficIsComparedAfterRestartsAndFailover() {
    String[] lines = IntStream.range(0, 300).mapToObj(i -> "line " + i).toArray(String[]::new);
    for (int i = 0; i < lines.length; i += 3) {
      upload(i, Arrays.copyOfRange(lines, i, i + 3));
      for (int others = i % 30 == 0 ? 100 : i % 4; others > 0; others--) {
        device.call(ONE, "x".repeat(3_000));
      }
    }
    cluster.runFor(seconds(30));
    cluster.nodes().forEach(SimNode::restart);
    cluster.awaitReady().leaderOf("scans").crash();
    device = http.connect(cluster.leaderOf("scans"));

    assertDuplicate(upload(0, lines));
    for (int i = 0; i < lines.length; i += 7) {
      assertDuplicate(upload(i, lines[i], lines[i + 1]));
      assertReused(upload(i, lines[i], "changed"), i + 1, lines.length);
    }
  }

  @Test
  void numberWhoseMessageWasDeletedIsOnlyCalledUsed() {
    for (int i = 0; i < 100; i++) {
      upload(i, "x".repeat(10_000));
    }
    cluster.trimBefore(cluster.partitionOf("scans"), 99);
    cluster.runFor(seconds(30));

    assertUsed(upload(0, "x".repeat(10_000)), 100);
    assertDuplicate(upload(99, "x".repeat(10_000)));
  }

  @Test
  @KnownBug(id = "J13", failsWith = "sequence-used")
  void trueRetryIsADuplicateThoughItsOriginalWasDeleted() {
    for (int i = 0; i < 100; i++) {
      upload(i, "x".repeat(10_000));
    }
    cluster.trimBefore(cluster.partitionOf("scans"), 99);
    cluster.runFor(seconds(30));

    assertDuplicate(upload(0, "x".repeat(10_000)));
  }

  @Test
  void retryThatTheSettingsRefuseIsComparedWithTheLog() {
    upload(0, "x".repeat(2_000));
    configure("\"max.message.bytes\":\"1000\"");

    assertReused(upload(0, "y".repeat(2_000)), 0, 1);
    assertThat(upload(1, "y".repeat(2_000)).status()).isEqualTo(413);
    assertThat(cluster.readAll("scans")).hasSize(1);
  }

  private static void assertDuplicate(ReceivedResponse answer) {
    assertThat(answer.body()).contains("\"duplicate\":true");
  }

  private static void assertReused(ReceivedResponse answer, int sequence, int next) {
    assertThat(answer.body()).contains("sequence-reused").doesNotContain("expected");
    assertThat(answer.status()).isEqualTo(409);
    assertThat(answer.text("/sequence")).isEqualTo(Integer.toString(sequence));
    assertThat(answer.text("/next")).isEqualTo(Integer.toString(next));
  }

  private static void assertUsed(ReceivedResponse answer, int next) {
    assertThat(answer.body()).contains("sequence-used").doesNotContain("expected");
    assertThat(answer.status()).isEqualTo(409);
    assertThat(answer.text("/next")).isEqualTo(Integer.toString(next));
  }

  private void configure(String settings) {
    assertThat(device.call("PATCH /v1/streams/scans", "{\"settings\":{" + settings + "}}").status())
        .isLessThan(300);
    cluster.runFor(seconds(1));
  }

  private ReceivedResponse uploadFields(String fields) {
    return device.call(BATCH, "{\"messages\":[{" + fields + "}]}", DEVICE, "Sequence: 0");
  }

  private ReceivedResponse upload(int sequence, String... texts) {
    String body =
        Arrays.stream(texts)
            .map(text -> "{\"value\":\"" + text + "\"}")
            .collect(joining(",", "{\"messages\":[", "]}"));
    return device.call(BATCH, body, DEVICE, "Sequence: " + sequence);
  }
}
