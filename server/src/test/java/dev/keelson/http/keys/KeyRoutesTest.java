package dev.keelson.http.keys;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.access.Credential;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.record.Home;
import dev.keelson.security.SimSignIn;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads by key, through a node that does not lead the first partition. */
class KeyRoutesTest {
  private static final String STREAM = "/v1/streams/scans";
  private static final String LATEST = STREAM + "/latest?key=";
  private static final String HISTORY = STREAM + "/history?key=";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode follower = cluster.followersOf("scans").getFirst();
  private final SimHttpClient client = http.connect(follower);

  @Test
  void theLatestMessageIsThatOfExactlyThatKey() {
    save("truck-7", "a");
    save("truck-7&header=gate:4", "b");
    save("truck-77", "c");
    save("%FF%00", "d");
    save("", "e");
    client.call("POST " + STREAM + "/messages", "no key");

    ReceivedResponse answer = client.get(LATEST + "truck-7");

    assertThat(answer.text("/message/value")).isEqualTo("b");
    assertThat(answer.text("/message/offset")).isEqualTo("1");
    assertThat(answer.text("/message/headers/0/name")).isEqualTo("gate");
    assertThat(latest("%FF%00")).isEqualTo("d");
    assertThat(latest("")).isEqualTo("e");
    assertThat(client.get(LATEST + "truck").text("/type")).isEqualTo("urn:keelson:no-such-key");
  }

  @Test
  void keysWithTheSameHashAreToldApart() {
    // Adding CRC-32C's polynomial to a text leaves its checksum as it was.
    save("%00%00%00%00%00", "one");
    save("%F1%76%EC%05%01", "other");

    assertThat(latest("%00%00%00%00%00")).isEqualTo("one");
  }

  @Test
  void aDeletedKeyHasNoValueButKeepsItsHistory() {
    save("p7", "a");
    client.call("POST " + STREAM + "/batches", "{\"messages\":[{\"key\":\"p7\",\"value\":null}]}");

    ReceivedResponse answer = client.get(LATEST + "p7");

    assertThat(answer.status()).isEqualTo(404);
    assertThat(answer.text("/offset")).isEqualTo("1");
    assertThat(client.get(HISTORY + "p7").values()).containsExactly("a", "null");
  }

  @Test
  void aHistoryHasTheMessagesBetweenTwoTimesInWhateverOrderTheyCame() {
    for (int time : new int[] {1000, 5000, 2000, 9000, 3000, 500}) {
      save("p7&timestamp=" + time, "" + time);
      save("p8&timestamp=" + time, "other");
    }

    String times = "p7&from=1970-01-01T00:00:02Z&to=1970-01-01T00:00:09Z";
    assertThat(wholeHistory(times + "&limit=2")).containsExactly("5000", "2000", "3000");
  }

  @Test
  void aKeyIsFoundWhereAnotherPartitionerHasPutIt() {
    grow(5);
    int home = Home.of("p7".getBytes(UTF_8), 5).partition();
    save("p7&timestamp=1", "first");
    save("p7&timestamp=2&partition=" + (home + 1) % 5, "second");
    save("p7&timestamp=3", "third");
    save("p7&timestamp=4&partition=" + (home + 1) % 5, "fourth");

    assertThat(latest("p7")).isEqualTo("fourth");
    assertThat(client.get(LATEST + "p7").text("/others/0/partition")).isEqualTo("" + home);
    assertThat(latest("p7&partition=home")).isEqualTo("third");
    assertThat(wholeHistory("p7&limit=3")).containsExactly("first", "second", "third", "fourth");
  }

  @Test
  void afterPartitionsAreAddedTheLaterMessageWinsWhateverItsTimestamp() {
    grow(2);
    IntStream.range(0, 10).forEach(key -> save(key + "&timestamp=9000", "old"));
    grow(7);
    IntStream.range(0, 10).forEach(key -> save(key + "&timestamp=1000", "new"));

    for (int key = 0; key < 10; key++) {
      assertThat(latest("" + key)).isEqualTo("new");
      assertThat(wholeHistory(key + "&partition=home")).containsExactly("old", "new");
    }
  }

  @Test
  void aKeyInTwoPartitionsIsAmbiguousAndTheAnswerHasBoth() {
    save("p7&timestamp=9000", "old");
    grow(2);
    save("p7&timestamp=1000&partition=1", "new");
    save("p8", "alone");

    ReceivedResponse answer = client.get(LATEST + "p7");

    assertThat(answer.text("/ambiguous")).isEqualTo("true");
    assertThat(List.of(answer.text("/message/value"), answer.text("/others/0/value")))
        .containsExactlyInAnyOrder("old", "new");
    assertThat(client.get(LATEST + "p7&partition=1").body()).doesNotContain("ambiguous");
    assertThat(client.get(LATEST + "p8").body()).doesNotContain("ambiguous");
  }

  @Test
  void anAnswerIsNotCertainOnceAnotherPartitionHasLostMessagesToRetention() {
    grow(2);
    save("p7&partition=0", "of an earlier stream");
    save("p7&partition=1", "of an earlier stream");
    cluster.submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("scans")).id())));
    cluster.forgetName("scans");
    cluster.withTopics(List.of(new Command.NewTopic("scans", 2, 3, TopicSettings.DEFAULT)));
    cluster.runFor(seconds(2));
    int home = Home.of("p7".getBytes(UTF_8), 2).partition();
    save("p7", "old");
    assertThat(client.get(LATEST + "p7").text("/certain")).isEqualTo("true");
    assertThat(client.get(LATEST + "p7&partition=" + home).text("/certain")).isEqualTo("false");
    save("p7&partition=" + (1 - home), "new");
    assertThat(client.get(LATEST + "p7").text("/certain")).isEqualTo("false");

    long other = requireNonNull(cluster.metadata().topic("scans")).partitionId(1 - home);
    cluster.trimBefore(
        other, requireNonNull(cluster.leaderOf(other).leadership(other)).endOffset());
    cluster.runFor(millis(100));

    assertThat(latest("p7")).isEqualTo("old");
    assertThat(client.get(LATEST + "p7").text("/certain")).isEqualTo("false");
    save("p8&partition=" + (1 - home), "beside what was lost");
    assertThat(client.get(LATEST + "p8").text("/certain")).isEqualTo("true");
  }

  /**
   * A node that has just handed a partition over still searches it, and reads from the new leader.
   */
  @Test
  void anAnswerIsCertainThoughAnotherPartitionChangesItsLeaderMeanwhile() {
    grow(2);
    save("p7", "only");
    int other = 1 - Home.of("p7".getBytes(UTF_8), 2).partition();
    SimNode leaving =
        cluster.leaderOf(requireNonNull(cluster.metadata().topic("scans")).partitionId(other));
    String search = SimHttpClient.request("GET " + LATEST + "p7", "");
    var askers = new ArrayList<SimHttpClient>();

    leaving.leave();
    for (int round = 0; round < 200; round++) {
      cluster.nodes().stream()
          .filter(node -> !node.equals(leaving))
          .forEach(node -> askers.add(http.connect(node).send(search)));
      cluster.runFor(millis(1) / 4);
    }

    assertThat(
            askers.stream()
                .map(SimHttpClient::answer)
                .filter(answer -> answer.status() == 200)
                .map(answer -> answer.text("/certain")))
        .containsOnly("true");
  }

  @Test
  @KnownBug(id = "KE1", failsWith = "the latest message")
  void anOlderMessageIsNotTheLatestThoughAnotherPartitionHasLostTheNewer() {
    grow(2);
    int other = 1 - Home.of("p7".getBytes(UTF_8), 2).partition();
    save("p7", "old");
    save("p7&partition=" + other, "new");
    cluster.trimBefore(requireNonNull(cluster.metadata().topic("scans")).partitionId(other), 1);
    cluster.runFor(millis(100));

    assertThat(client.get(LATEST + "p7").text("/message/value"))
        .as("the latest message")
        .isNotEqualTo("old");
  }

  @Test
  void anAnswerIsNotCertainOnceAnotherPartitionMayHaveDroppedATombstone() {
    var settings =
        List.of(
            SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact"),
            SettingEdit.set(TopicSetting.DELETE_RETENTION_MS, 1_000L),
            SettingEdit.set(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO, 0.0),
            SettingEdit.set(TopicSetting.SEGMENT_MS, 1_000L));
    cluster.withTopics(
        List.of(new Command.NewTopic("table", 2, 3, TopicSettings.DEFAULT.with(settings))));
    String latest = "/v1/streams/table/latest?key=p7";
    int other = 1 - Home.of("p7".getBytes(UTF_8), 2).partition();
    saveInTable(1 - other, "p7", "old");
    saveInTable(other, "p8", "stays");
    assertThat(client.get(latest).text("/certain")).isEqualTo("true");

    saveInTable(other, "p7", "");
    for (int i = 0; client.get(latest).body().contains("ambiguous"); i++) {
      assertThat(i).isLessThan(100);
      saveInTable(other, "p8", "stays");
      cluster.runFor(seconds(2));
    }

    assertThat(client.get(latest).text("/message/value")).endsWith("old");
    assertThat(client.get(latest).text("/certain")).isEqualTo("false");
  }

  @Test
  void aKeyIsSaidToBeDeletedOnlyIfEachPartitionSaysSo() {
    grow(2);
    String tombstone = "{\"messages\":[{\"key\":\"p7\",\"value\":null}]}";
    client.call("POST " + STREAM + "/batches?partition=0", tombstone);
    save("p7&timestamp=1000&partition=1", "back");

    assertThat(client.get(LATEST + "p7").text("/others/0/value")).isEqualTo("back");
    client.call("POST " + STREAM + "/batches?partition=1", tombstone);
    assertThat(client.get(LATEST + "p7").status()).isEqualTo(404);
  }

  @Test
  void rivalsThatAreTooLargeAreOnlyNamed() {
    grow(3);
    for (int partition = 0; partition < 3; partition++) {
      save("p7&partition=" + partition, "x".repeat(300_000));
    }

    ReceivedResponse answer = client.get(LATEST + "p7");

    assertThat(answer.text("/others/1/partition")).isEqualTo("0");
    assertThat(answer.body().length()).isLessThan(700_000);
  }

  @Test
  void manySearchesAtOnceForLargeMessagesAreAllAnswered() {
    grow(32);
    for (int partition = 0; partition < 32; partition++) {
      save("p7&partition=" + partition, "x".repeat(400_000));
    }
    String search = SimHttpClient.request("GET " + LATEST + "p7", "");

    List<SimHttpClient> searchers =
        Stream.generate(() -> http.connect(follower).send(search)).limit(25).toList();

    assertThat(searchers.stream().map(it -> it.answer().status()))
        .as("the answers")
        .containsOnly(200);
  }

  @Test
  void aNodeThatMayNotKnowOfNewPartitionsDoesNotAnswer() {
    save("p7", "a");
    cluster.cutOff(List.of(follower));

    assertThat(client.get(LATEST + "p7").status()).isEqualTo(503);
  }

  @Test
  void anOpenTransactionHidesItsOwnMessagesAndNoOthers() {
    save("p7", "a");
    save("p8", "a");
    store(SimBatches.transactional(16, (short) 0, 0, 1000, "key:p7=open"));
    save("p8", "b");

    assertThat(latest("p7")).isEqualTo("a");
    assertThat(latest("p8")).isEqualTo("b");
    assertThat(client.get(HISTORY + "p8").text("/heldBack")).isEqualTo("true");
    store(TransactionalBatches.marker(new Transaction(16, 0), false, 5000));
    assertThat(latest("p7")).isEqualTo("a");
    assertThat(wholeHistory("p8")).containsExactly("a", "b");
  }

  @Test
  void aCommitBehindAnOpenTransactionIsWaitedFor() {
    save("p7", "a");
    store(SimBatches.transactional(16, (short) 0, 0, 1000, "key:p8=open"));
    store(SimBatches.transactional(32, (short) 0, 0, 1000, "key:p7=b"));
    store(TransactionalBatches.marker(new Transaction(32, 0), true, 5000));

    ReceivedResponse held = client.get(LATEST + "p7");

    assertThat(held.status()).isEqualTo(202);
    assertThat(held.text("/heldBack")).isEqualTo("true");
    store(TransactionalBatches.marker(new Transaction(16, 0), true, 5000));
    assertThat(latest("p7&cursor=" + held.text("/cursor"))).isEqualTo("key:p7=b");
  }

  /** Each call finds a message of the key behind the other producer's open transaction. */
  @ParameterizedTest
  @ValueSource(strings = {LATEST, HISTORY})
  void aSearchEndsThoughTransactionsOfTheKeyAlwaysOverlap(String route) {
    store(SimBatches.transactional(16, (short) 0, 0, 1000, "key:p7=0"));
    store(SimBatches.transactional(32, (short) 0, 0, 1000, "key:p7=1"));
    ReceivedResponse answer = client.get(route + "p7");
    assertThat(answer.text("/heldBack")).isEqualTo("true");

    for (int turn = 1; turn <= 2; turn++) {
      store(SimBatches.transactional(16L * (turn + 2), (short) 0, 0, 1000, "key:p7=later"));
      store(TransactionalBatches.marker(new Transaction(16L * turn, 0), true, 5000));
    }
    answer = client.get(route + "p7&cursor=" + answer.text("/cursor"));

    assertThat(answer.text("/complete")).isEqualTo("true");
    assertThat(answer.body()).contains("key:p7=1").doesNotContain("later");
  }

  @ParameterizedTest
  @ValueSource(strings = {LATEST, HISTORY})
  void aBacklogBehindAnOpenTransactionHoldsNoOtherKeyBack(String route) {
    save("p7", "a");
    store(SimBatches.transactional(16, (short) 0, 0, 1000, "key:p8=open"));
    for (int i = 0; i < 60; i++) {
      save("p9", "x".repeat(150_000));
    }
    store(SimBatches.transactional(16, (short) 0, 1, 1000, "key:p7=open"));
    cluster.leaderOf("scans").disk().setReadNanos(millis(40));

    var answers = new ArrayList<>(List.of(client.get(route + "p7")));
    while (answers.getLast().text("/complete").equals("false") && answers.size() < 9) {
      answers.add(client.get(route + "p7&cursor=" + answers.getLast().text("/cursor")));
    }

    assertThat(answers).hasSizeGreaterThan(1).noneMatch(each -> each.body().contains("heldBack"));
    assertThat(answers.getLast().text("/complete")).isEqualTo("true");
    assertThat(answers).filteredOn(each -> each.body().contains("\"value\":\"a\"")).hasSize(1);
  }

  @Test
  void aCompressedBatchIsSearchedAndPagedFromWithin() {
    SimpleRecord[] records =
        IntStream.range(0, 3000)
            .mapToObj(
                i -> new SimpleRecord(("k" + i % 1000).getBytes(UTF_8), ("" + i).getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    store(MemoryRecords.withRecords(Compression.gzip().build(), records).buffer());

    assertThat(latest("k7")).isEqualTo("2007");
    assertThat(wholeHistory("k7&limit=1")).containsExactly("7", "1007", "2007");
  }

  @Test
  void largeMessagesInManyPartitionsComeInOrderAndInPagesOfBoundedSize() {
    grow(6);
    for (int i = 0; i < 12; i++) {
      save("p7&timestamp=%d&partition=%d".formatted(i, 5 - i % 6), i + " ".repeat(200_000));
    }

    assertThat(client.get(HISTORY + "p7").body().length()).isLessThan(1 << 20);
    assertThat(wholeHistory("p7").stream().map(String::strip).collect(Collectors.joining()))
        .isEqualTo("01234567891011");
  }

  @Test
  void aSecondSearchReadsOnlyWhatMayHaveTheKey() {
    save("p7", "a");
    IntStream.range(0, 100).forEach(i -> save("filler" + i, "x".repeat(50_000)));
    assertThat(latest("p7")).isEqualTo("a");
    var traffic = requireNonNull(cluster.leaderOf("scans").leadership(partitionId())).traffic();
    long before = traffic.total().fetchedBytes();

    assertThat(latest("p7")).isEqualTo("a");

    assertThat(traffic.total().fetchedBytes() - before).isLessThan(300_000);
  }

  @Test
  void aReaderCanWaitForItsKey() {
    save("p7", "old");
    client.send(SimHttpClient.request("GET " + HISTORY + "p7&from=end&wait=30", ""));
    cluster.runFor(seconds(1));
    save("p8", "other");
    cluster.runFor(seconds(1));
    assertThat(client.received()).isEmpty();

    save("p7", "new");

    assertThat(client.answer().values()).containsExactly("new");
  }

  @Test
  void eventsFollowAKeyIntoNewPartitionsAndResumeFromTheirId() {
    String events = "Accept: text/event-stream";
    client.send(SimHttpClient.request("GET " + HISTORY + "p7&from=end", "", events));
    client.awaitText("id: ");
    grow(3);
    save("p7&partition=2", "first");
    client.awaitText("first");
    String id = client.received().substring(client.received().lastIndexOf("id: ") + 4).strip();
    save("p7&partition=1", "second");

    SimHttpClient again = http.connect(cluster.leaderOf("scans"));
    again.send(
        SimHttpClient.request(
            "GET " + HISTORY + "p7&from=end", "", events, "Last-Event-ID: " + id));

    again.awaitText("second");
    assertThat(again.received()).doesNotContain("first");
  }

  @Test
  void aCursorSaysWhenMessagesHaveExpiredBeforeIt() {
    List.of("a", "b", "c").forEach(value -> save("p7", value));
    String cursor = client.get(HISTORY + "p7&limit=1").text("/cursor");
    cluster.trimBefore(partitionId(), 2);
    cluster.runFor(millis(100));

    ReceivedResponse page = client.get(HISTORY + "p7", "Keelson-Cursor: " + cursor);

    assertThat(page.values()).containsExactly("c");
    assertThat(page.text("/expired")).isEqualTo("true");
  }

  @Test
  void aCursorHoldsOnlyForItsOwnQuestion() {
    save("p7", "a");
    String cursor = "&cursor=" + client.get(HISTORY + "p7").text("/cursor");

    assertThat(client.get(HISTORY + "p8" + cursor).status()).isEqualTo(400);
    assertThat(client.get(LATEST + "p7" + cursor).status()).isEqualTo(400);
    assertThat(client.get(HISTORY + "p7&cursor=AAAA").status()).isEqualTo(400);
    client.call("DELETE " + STREAM, "");
    client.call("PUT " + STREAM, "");
    assertThat(client.get(HISTORY + "p7" + cursor).status()).isEqualTo(410);
  }

  @Test
  void whatCannotBeSearchedIsRefused() {
    cluster.withTopics(List.of(new Command.NewTopic("wide", 257, 1, TopicSettings.DEFAULT)));

    assertThat(client.get(STREAM + "/latest").text("/detail")).contains("which key");
    assertThat(client.get(LATEST + "p7&partition=1").status()).isEqualTo(400);
    assertThat(client.get("/v1/streams/none/latest?key=7").text("/type"))
        .endsWith("no-such-stream");
    assertThat(client.get("/v1/streams/wide/latest?key=7").text("/detail")).contains("home");
    assertThat(client.get("/v1/streams/wide/latest?key=7&partition=home").status()).isEqualTo(404);
  }

  @Test
  void aRuleThatNamesKeysAllowsOnlyThoseAndEndsALiveReadWhenItGoes() {
    save("truck-7/gps", "a");
    var rule =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, "scans/truck-7/", PatternType.PREFIXED),
            new AccessControlEntry("User:ann", "*", AclOperation.READ, AclPermissionType.ALLOW));
    cluster.submit(
        StoredAccounts.put("ann", Credential.ofPassword(ScramMechanism.SCRAM_SHA_256, "secret")));
    cluster.submit(StoredAccounts.put(rule));
    cluster.runFor(seconds(1));
    SimHttpClient ann = http.connect(follower, SimSignIn.overHttpOn(follower));
    String basic =
        "Authorization: Basic " + Base64.getEncoder().encodeToString("ann:secret".getBytes(UTF_8));

    assertThat(ann.get(LATEST + "truck-7/gps", basic).status()).isEqualTo(200);
    assertThat(ann.get(LATEST + "truck-8/gps", basic).status()).isEqualTo(403);
    assertThat(ann.get(HISTORY + "truck-7", basic).status()).isEqualTo(403);
    assertThat(ann.get("/v1/streams/other/latest?key=truck-7/gps", basic).status()).isEqualTo(403);
    ann.send(SimHttpClient.request("GET " + HISTORY + "truck-7/gps&from=end&wait=30", "", basic));
    cluster.runFor(seconds(1));
    cluster.submit(StoredAccounts.delete(rule));
    save("truck-7/gps", "b");
    assertThat(ann.answer().status()).isEqualTo(403);
  }

  private long partitionId() {
    return cluster.partitionOf("scans");
  }

  private void grow(int partitions) {
    Topic topic = requireNonNull(cluster.metadata().topic("scans"));
    cluster.submit(new Command.AddPartitions(topic.id(), partitions));
    cluster.runFor(seconds(2));
  }

  private void save(String keyAndMore, String value) {
    var saved =
        http.connect(follower).call("POST " + STREAM + "/messages?key=" + keyAndMore, value);
    assertThat(saved.status()).as(saved.body()).isEqualTo(200);
  }

  /** An empty value makes a tombstone. */
  private void saveInTable(int partition, String key, String value) {
    var producer =
        cluster.producer(requireNonNull(cluster.metadata().topic("table")).partitionId(partition));
    producer.send(SimBatches.keyed(key) + value);
    cluster.await("a message", () -> producer.unsaved() == 0);
  }

  private void store(ByteBuffer batch) {
    long producer =
        MemoryRecords.readableRecords(batch.slice()).firstBatch().isTransactional()
            ? 0
            : Partitions.NO_PRODUCER;
    var outcomes = new ArrayList<Outcome>();
    follower
        .loop()
        .execute(
            () ->
                follower
                    .core()
                    .partitions()
                    .publish(partitionId(), producer, batch, outcomes::add));
    cluster.await("the batch to be saved", () -> !outcomes.isEmpty());
    assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Saved.class);
  }

  private String latest(String keyAndMore) {
    ReceivedResponse answer = client.get(LATEST + keyAndMore);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return answer.text("/message/value");
  }

  private List<String> wholeHistory(String keyAndMore) {
    ReceivedResponse page = client.get(HISTORY + keyAndMore);
    var values = new ArrayList<>(page.values());
    while (page.text("/complete").equals("false")) {
      page = client.get(HISTORY + keyAndMore + "&cursor=" + page.text("/cursor"));
      values.addAll(page.values());
    }
    assertThat(page.status()).as(page.body()).isEqualTo(200);
    return values;
  }
}
