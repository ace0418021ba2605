package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator's day, against real nodes. */
@Timeout(300)
class OperatorIT {
  private final LocalCluster cluster = LocalCluster.ofNodes(4).flags("--faults").start();

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void compactedStreamIsTailedByItsMessagesAndListedByItsOffsets() throws Exception {
    keelson(
            "stream create stock --set cleanup.policy=compact --set max.compaction.lag.ms=1000"
                + " --set segment.ms=1000")
        .output();
    var messages =
        IntStream.range(0, 1000)
            .mapToObj(i -> Map.of("key", i < 3 ? "once" + i : "k" + i % 2, "value", "v" + i))
            .toList();
    new ApiClient(cluster.node(1).httpUri("/"))
        .send("POST", "/v1/streams/stock/batches", Map.of("messages", messages));
    while (piped("tail stock --from start", "").output().lines().count() > 5) {
      Thread.sleep(200);
    }

    assertThat(piped("tail stock -n 4", "").output()).isEqualTo("v1\nv2\nv998\nv999\n");
    assertThat(piped("tail stock -n 9", "").output().lines()).hasSize(5);
    assertThat(piped("get stock k1", "").output()).isEqualTo("v999\n");
    assertThat(piped("get stock once1 --since 1h --json", "").output()).contains("\"offset\":1,");
    assertThat(piped("get stock k1 --to 2001-01-01T00:00:00Z", "").output()).isEmpty();
    assertThat(piped("get stock k", ""))
        .matches(ran -> ran.exitCode() == 1 && ran.err().contains("No message has that key"));
    assertThat(keelson("stream list").output()).contains("OFFSETS").doesNotContain("MESSAGES");
  }

  @Test
  void getSaysWhenItsValueIsOnlyTheLikeliest() {
    keelson("stream create moved --partitions 2").output();
    piped("publish moved --key k --partition 0", "old\n").output();
    piped("publish moved --key k --partition 1", "new\n").output();

    assertThat(piped("get moved k", ""))
        .matches(ran -> ran.exitCode() == 3 && ran.err().contains("ambiguous"));
    assertThat(piped("get moved k --partition 0", "").output()).isEqualTo("old\n");
  }

  @Test
  void aPatternChangesManyStreamsAfterAPreview() {
    keelson("stream create depot.1 --retention 1h").output();
    keelson("stream create depot.2").output();
    keelson("stream create depot-3").output();

    assertThat(keelson("stream set depot.* --retention 1d --dry-run").output())
        .containsPattern("depot.1 +no\ndepot.2 +yes\n\nThis would change 2 streams");
    assertThat(keelson("stream set depot.* --retention 1d").err())
        .contains("may delete messages in 1", "--yes");
    assertThat(keelson("stream describe depot.2").output()).contains(" 7d\n");
    assertThat(keelson("stream set depot.* --retention 1d --yes").output()).contains("Changed 2");
    assertThat(keelson("stream describe depot.2").output()).contains(" 1d\n");
    assertThat(keelson("stream describe depot-3").output()).contains(" 7d\n");
    assertThat(keelson("stream set none* --retention 1d --yes").err())
        .contains("no stream matches");
  }

  @Test
  void aDryRunRefusesWhatTheChangeWouldBeRefusedFor() {
    keelson("stream create tried --set max.compaction.lag.ms=5").output();

    Map.of(
            "--set retention.mss=1", "no topic setting named retention.mss",
            "--reset retention.mss", "no topic setting named retention.mss",
            "--set segment.ms=soon", "segment.ms",
            "--max-message-size 9M", "8 MiB",
            "--set min.insync.replicas=3", "cannot be more than 2",
            "--set min.compaction.lag.ms=6", "more than max.compaction.lag.ms")
        .forEach(
            (change, reason) -> {
              Ran ran = keelson("stream set tried --dry-run " + change);
              assertThat(ran.err()).as(change).contains(reason);
              assertThat(ran.exitCode()).isEqualTo(1);
            });
    assertThat(keelson("stream set tried --dry-run --set min.insync.replicas=2").output())
        .contains("This would change 1 stream");
  }

  @Test
  void newStreamsGetTheDefaultsWhicheverProtocolMakesThem() throws Exception {
    keelson("defaults set --retention 90d --set min.insync.replicas=2").output();
    assertThat(keelson("defaults show").output()).containsPattern("retention.ms +90d");
    assertThat(keelson("defaults set --set retention.mss=1").err()).contains("retention.mss");

    keelson("stream create by-command").output();
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers()))) {
      var made = admin.createTopics(List.of(new NewTopic("by-kafka", 1, (short) 3)));
      assertThat(made.config("by-kafka").get().get("retention.ms").value()).isEqualTo("7776000000");
      var lone = admin.createTopics(List.of(new NewTopic("lone", 1, (short) 1)));
      assertThatThrownBy(lone.all()::get)
          .hasMessageContainingAll("min.insync.replicas", "keelson defaults show");
      // As MirrorMaker does, for each setting that the source leaves at its default.
      var reset = new AlterConfigOp(new ConfigEntry("retention.ms", null), OpType.DELETE);
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, "by-kafka");
      admin.incrementalAlterConfigs(Map.of(topic, List.of(reset))).all().get();
      var node = new ConfigResource(ConfigResource.Type.BROKER, "1");
      var shown = requireNonNull(admin.describeConfigs(List.of(node)).all().get().get(node));
      assertThat(shown.get("log.retention.ms").value()).isEqualTo("7776000000");
    }

    for (String less :
        List.of("set --retention 30d", "set --set cleanup.policy=compact", "remove")) {
      assertThat(keelson("defaults " + less).err()).contains("new streams", "--yes");
    }
    assertThat(keelson("defaults show").output()).containsPattern("retention.ms +90d");
    keelson("defaults remove retention.ms --yes").output();
    assertThat(keelson("defaults show --json").output())
        .startsWith("{\"settings\":{\"min.insync.replicas\":\"2\"},");
    keelson("defaults remove").output();
    assertThat(keelson("defaults show").output()).contains("No defaults");
    assertThat(keelson("stream describe by-command").output()).contains(" 90d\n");
    assertThat(keelson("stream describe by-kafka").output()).contains(" 90d\n");
  }

  @Test
  void aKafkaClientIsListedByItsIdThoughItNeitherPublishesNorFetches() throws Exception {
    try (var admin =
        Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers(), "client.id", "mop"))) {
      admin.listTopics().names().get();

      assertThat(keelson("client list").output().lines().filter(line -> line.contains("on kafka")))
          .isNotEmpty()
          .allMatch(line -> line.startsWith("ANONYMOUS/mop "));
      assertThat(keelson("client disconnect ANONYMOUS/mop").output()).contains("Closed");
    }
  }

  @Test
  void streamsAreMadeFilledReadAndDeleted() {
    assertThat(keelson("stream create scans --retention 2.5h --max-message-size 16K").output())
        .isEqualTo("Created scans, with 1 partition and 3 replicas.\n");
    String lines = IntStream.range(0, 5000).mapToObj(i -> "parcel " + i + "\n").collect(joining());

    assertThat(piped("publish scans --producer-id import", lines).output())
        .isEqualTo("Saved 5,000 messages.\n");
    assertThat(piped("publish scans --producer-id import --json", lines + "one more").output())
        .isEqualTo("{\"saved\":5001,\"duplicates\":5000}\n");
    String changed = lines.replace("parcel 2500\n", "changed\n") + "one more\nand more";
    assertThat(piped("publish scans --producer-id import", changed))
        .matches(ran -> ran.exitCode() != 0 && ran.err().contains("message 2501 differs"));

    assertThat(piped("tail scans -n 2", "").output()).isEqualTo("parcel 4999\none more\n");
    assertThat(piped("tail scans --from start", "").output()).isEqualTo(lines + "one more\n");
    keelson("stream set scans --retention-size 1G --yes").output();
    assertThat(keelson("stream describe scans").output())
        .contains(" 150m\n", " 1GiB\n", " 16KiB\n", "5001");
    assertThat(keelson("stream list").output()).containsPattern("scans +1 +5001 ");

    assertThat(keelson("stream delete scans").err())
        .contains("the stream scans, with", "in the archive", "--yes");
    assertThat(typed("stream delete scans", "n").out()).contains("[y/N]", "nothing was deleted");
    assertThat(typed("stream delete scans", "y").output()).contains("Deleted scans.");
    assertThat(piped("tail scans", ""))
        .isEqualTo(new Ran(1, "", "keelson: There is no stream named 'scans'.\n"));
    assertThat(keelson("stream create scans --retention soon").exitCode()).isEqualTo(2);
    assertThat(keelson("stream create scans --max-message-size 20G").err()).contains("8 MiB");
    assertThat(Ran.keelson("stauts").err()).contains("Did you mean 'status'?");
    assertThat(Ran.keelson("stream").err()).contains("Commands:", "describe");
  }

  @Test
  void aGroupIsSeenRewoundAndDeleted() {
    keelson("stream create scans").output();
    piped("publish scans", "a\nb\nc\n").output();
    String brokers = cluster.bootstrapServers();
    String[] consume = {"kcat", "-b", brokers, "-e", "-G", "night/shift", "scans"};
    keelson("group reset night/shift --stream scans --to 1").output();
    assertThat(Ran.program("", consume).output()).isEqualTo("b\nc\n");
    assertThat(keelson("group list").output())
        .containsPattern("night/shift +classic +empty +0 +0 +scans");

    assertThat(keelson("group reset night/shift --to 1h").output())
        .containsPattern("scans +0 +3 +0\n");
    assertThat(keelson("group describe night/shift").output())
        .contains("3 messages")
        .containsPattern("scans +0 +0 +3 +3 +-");
    assertThat(Ran.program("", consume).output()).isEqualTo("a\nb\nc\n");

    assertThat(keelson("group reset night/shift --to soon").exitCode()).isEqualTo(2);
    assertThat(keelson("group delete night/shift").err()).contains("1 committed offset", "--yes");
    keelson("group delete night/shift --yes").output();
    assertThat(keelson("group describe night/shift").err()).contains("no group named");
  }

  @Test
  void partitionsAreAddedAndAllAreTailed() throws IOException {
    keelson("stream create scans --partitions 2 --replicas 1").output();
    assertThat(keelson("stream add-partitions scans --total 4").output())
        .isEqualTo("scans has 4 partitions.\n");
    assertThat(keelson("stream add-partitions scans --total 3").err()).contains("only grow");
    var api = new ApiClient(cluster.node(1).httpUri("/"));
    for (int second = 0; second < 8; second++) {
      var message = Map.of("value", "at " + second, "timestamp", 1000 * second);
      api.send(
          "POST",
          "/v1/streams/scans/batches?partition=" + second % 4,
          Map.of("messages", List.of(message)));
    }

    assertThat(piped("tail scans -n 3", "").output()).isEqualTo("at 5\nat 6\nat 7\n");
    assertThat(piped("tail scans --from 1970-01-01T00:00:03Z", "").output().lines())
        .containsExactly("at 3", "at 4", "at 5", "at 6", "at 7");
    assertThat(keelson("tail scans --from 1").err()).contains("Add --partition");

    Process follower = new ProcessBuilder(launched("tail scans -n 1 --follow --json")).start();
    try (var lines = follower.inputReader()) {
      assertThat(lines.readLine()).contains("at 7", "\"partition\":3");
      keelson("publish scans later --partition 1").output();
      assertThat(lines.readLine()).contains("later", "\"partition\":1");
      keelson("stream add-partitions scans --total 5").output();
      keelson("publish scans latest --partition 4").output();
      assertThat(lines.readLine()).contains("latest", "\"partition\":4");
      String ofKey = "\"partition\":" + BuiltInPartitioner.partitionForKey("p7".getBytes(UTF_8), 5);
      keelson("publish scans loaded --key p7").output();
      assertThat(lines.readLine()).contains("\"loaded\"", "\"key\":\"p7\"", ofKey);
      keelson("publish scans p7::left --key-separator ::").output();
      assertThat(lines.readLine()).contains("\"left\"", "\"key\":\"p7\"", ofKey);
    } finally {
      follower.destroy();
    }

    cluster.node(4).kill();
    Ran partial = piped("tail scans --from start", "");
    assertThat(partial.exitCode()).isEqualTo(1);
    assertThat(partial.err()).contains("keelson: partition ", "could not be read");
    assertThat(partial.out()).contains("at ");
  }

  @Test
  void whatTailPrintsAsJsonIsPublishedAgainWholeAndOnce() {
    keelson("stream create scans").output();
    String lines =
        """
        {"offset":0,"timestamp":7,"key":"p7","value":"a","headers":[{"name":"gate","value":"4"}%s],"partition":0}
        {"offset":1,"timestamp":8,"keyBase64":"/w==","valueBase64":"/gA=","partition":0}
        {"offset":2,"timestamp":9,"key":"p7","value":null,"partition":0}
        """;
    String stamped = lines.formatted(",{\"name\":\"keelson-sender\",\"value\":\"truck\"}");
    String publish = "publish scans --from-json --producer-id again";

    piped(publish, stamped).output();
    Ran again = piped(publish, stamped + "{} {}\n");

    assertThat(again.err()).contains("message 4 is not a JSON object");
    assertThat(piped("tail scans --from start --json", "").output()).isEqualTo(lines.formatted(""));
  }

  @Test
  void keysAreTheSameFromASpreadsheetsFileAndWithNoLocale() {
    keelson("stream create scans").output();

    piped("publish scans --key-separator ,", "\ufeffGöteborg,delivered\r\nOslo,loaded\r\n")
        .output();

    String get =
        "LC_ALL=C exec %s get scans $'G\\xc3\\xb6teborg' --server %s"
            .formatted(LocalCluster.launcher(), cluster.node(1).http());
    assertThat(Ran.program("", "bash", "-c", get).output()).isEqualTo("delivered\n");
  }

  @Test
  void editedJsonIsPublishedUpToAMessageThatIsRefusedWhichIsNamed() {
    keelson("stream create scans").output();
    String publish = "publish scans --from-json --producer-id edited";
    String first =
        "\ufeff{\"timestamp\":-1,\"value\":\"a\"}\r\n\r\n{\"value\":[1.10,0.12345678901234567890]}\n \n";
    String last = "{\"value\":\"c\"}\n\n";

    assertThat(piped(publish, first + "{\"value\":null}\n" + last).err())
        .contains("message 3 was refused: Each message needs a value", "--producer-id edited");
    assertThat(piped(publish, first + "{\"value\":\"a\",\"value\":\"b\"}").err())
        .contains("message 3 is not a JSON object");
    piped(publish, first + last).output();

    assertThat(piped("tail scans --from start", "").output().lines())
        .containsExactly("a", "[1.10,0.12345678901234567890]", "c");
  }

  @Test
  void followerThatStartsWhileAPartitionIsDownMissesNothingThatComesLater() throws IOException {
    keelson("stream create scans --partitions 4 --replicas 1").output();
    cluster.node(4).kill();
    Process follower = new ProcessBuilder(launched("tail scans -n 1 --follow")).start();
    try (var lines = follower.inputReader();
        var errors = follower.errorReader()) {
      String down =
          errors.lines().filter(line -> line.contains(": partition ")).findFirst().orElseThrow();
      int partition = Integer.parseInt(down.split("[ :]+", -1)[2]);
      Ran.program("", "bash", "-c", "kill -STOP " + follower.pid()).output();
      cluster.node(4).start();
      piped("publish scans --partition " + partition, "first\nsecond\n").output();
      Ran.program("", "bash", "-c", "kill -CONT " + follower.pid()).output();

      assertThat(lines.lines().takeWhile(line -> !line.equals("second"))).containsExactly("first");
    } finally {
      follower.destroyForcibly();
    }
  }

  @Test
  void aSlowDiskIsSeenAndItsNodeIsRetired() {
    keelson("stream create scans --partitions 8").output();
    keelson("fault slow 4 --delay 2s").output();
    assertThat(statusOnceItSays("moved").out()).contains("node 4's disk is slow");
    assertThat(keelson("node check 4 --wait 60").output()).startsWith("Node 4 is safe to stop: ");
    keelson("fault heal 4").output();
    assertThat(keelson("node check 9").err()).contains("There is no node 9");

    assertThat(keelson("node remove 4").err()).contains("not drained");
    assertThat(keelson("node drain 4").output()).startsWith("Node 4 holds nothing.");
    keelson("node remove 4").output();
    assertThat(keelson("node list").output().lines()).hasSize(1 + 3);

    cluster.node(1).kill();
    assertThat(statusOnceItSays("degraded: node 1 is down").exitCode()).isEqualTo(3);
    Ran check = keelson("node check 3 --json --wait 1");
    assertThat(check.exitCode()).isEqualTo(3);
    assertThat(check.out()).contains("\"safe\":false");
    cluster.node(3).kill();
    assertThat(statusOnceItSays("unknown: node 2 can reach too few").exitCode()).isEqualTo(1);
    assertThat(keelson("node list").exitCode()).as("a list that may be wrong").isEqualTo(1);

    cluster.close();
    assertThat(keelson("status").exitCode()).isEqualTo(1);
  }

  private Ran statusOnceItSays(String text) {
    while (true) {
      Ran status = keelson("status");
      if (status.out().contains(text)) {
        return status;
      }
    }
  }

  private Ran keelson(String words) {
    return Ran.keelson(arguments(words));
  }

  /** Through bin/keelson, for the commands that use standard input and output as bytes. */
  private Ran piped(String words, String input) {
    return Ran.program(input.getBytes(UTF_8), launched(words));
  }

  /** On a terminal, which util-linux's script provides. */
  private Ran typed(String words, String line) {
    return Ran.program(
        line + "\n", "script", "-qec", String.join(" ", launched(words)), "/dev/null");
  }

  private List<String> launched(String words) {
    var command = new ArrayList<>(List.of(LocalCluster.launcher().toString()));
    command.addAll(List.of(arguments(words)));
    return command;
  }

  private String[] arguments(String words) {
    return (words + " --server " + cluster.node(1).http() + "," + cluster.node(2).http())
        .split(" ");
  }
}
