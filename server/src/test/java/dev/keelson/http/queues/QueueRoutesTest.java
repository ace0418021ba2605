package dev.keelson.http.queues;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Permission;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.junit.jupiter.api.Test;

/** Workers and operators over HTTP, on simulated nodes. */
class QueueRoutesTest {
  private static final String TAKE = "POST /v1/streams/jobs/take?group=dispatch";
  private static final String QUEUE = "/v1/queues/dispatch";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("jobs");
  private final SimHttp http = new SimHttp(cluster);
  private final SimHttpClient client = http.connect(cluster.followersOf("jobs").getFirst());

  @Test
  void aWorkerTakesFromTheStartAndAnyNodeTakesItsToken() {
    publish("a", "b", "c");
    ReceivedResponse first = client.call(TAKE, "");
    assertThat(texts(first)).containsExactly("a#1");
    assertThat(first.text("/lockMillis")).isEqualTo("30000");
    assertThat(first.text("/jobs/0/offset")).isEqualTo("0");

    for (SimNode node : cluster.nodes()) {
      assertThat(finish(http.connect(node), "renew", tokenOf(first)).status()).isEqualTo(204);
    }
    assertThat(finish(client, "accept", tokenOf(first)).status()).isEqualTo(204);
    assertThat(finish(client, "release", tokenOf(client.call(TAKE, ""))).status()).isEqualTo(204);
    assertThat(texts(client.call(TAKE + "&limit=9", ""))).containsExactly("b#2", "c#1");
    assertThat(texts(client.call(TAKE + "&wait=0", ""))).isEmpty();
  }

  @Test
  void aLongPollEndsWhenAJobComesAndOneThatIsAbandonedTakesNothing() {
    SimHttpClient gone = http.connect(cluster.node(1)).send(SimHttpClient.request(TAKE, ""));
    cluster.runFor(seconds(2));
    client.send(SimHttpClient.request(TAKE, ""));
    cluster.runFor(seconds(1));
    gone.hangUp();
    long startNanos = cluster.nanos();
    publish("a");

    assertThat(texts(client.answer())).containsExactly("a#1");
    assertThat(cluster.nanos() - startNanos).isLessThan(millis(100));
  }

  @Test
  void aWrongLateOrUsedTokenChangesNothing() {
    set("share.record.lock.duration.ms", "1000");
    publish("a");
    String late = tokenOf(client.call(TAKE, ""));
    String current = tokenOf(client.call(TAKE, ""));

    assertThat(finish(client, "accept", "nonsense").status()).isEqualTo(400);
    assertThat(client.call("POST " + QUEUE + "/accept", "").status()).isEqualTo(400);
    assertThat(client.call("POST /v1/queues/other/accept?token=" + current, "").status())
        .isEqualTo(409);
    for (String wrong : List.of(late, "999999-0-1", "0-0-1", current.replace("-0-", "-1-"))) {
      assertThat(finish(client, "reject", wrong).text("/type"))
          .isEqualTo("urn:keelson:job-not-held");
    }
    assertThat(finish(client, "accept", current).status()).isEqualTo(204);
    assertThat(finish(client, "release", current).status()).isEqualTo(409);
    assertThat(client.get(QUEUE).json().path("jobs").toString())
        .contains("\"waiting\":0,\"held\":0,\"dying\":0,\"dead\":0");
  }

  @Test
  void ofManyTokensOnlyTheBadOneFails() {
    publish("a", "b", "c");
    List<String> tokens = client.call(TAKE + "&limit=3", "").json().findValuesAsText("token");
    finish(client, "release", tokens.get(1));

    String body = new String(Json.write(Map.of("tokens", tokens)), StandardCharsets.UTF_8);
    ReceivedResponse answer = client.call("POST " + QUEUE + "/accept", body);
    assertThat(answer.status()).isEqualTo(409);
    assertThat(answer.json().path("failedTokens"))
        .map(JsonNode::asText)
        .containsExactly(tokens.get(1));
    cluster.runFor(seconds(31));
    assertThat(texts(client.call(TAKE + "&limit=3", ""))).containsExactly("b#2");
  }

  @Test
  void aSlowDiskFailsNoAcknowledgment() {
    publish("a");
    String token = tokenOf(client.call(TAKE, ""));
    SimNode old = cluster.leaderOf("jobs");
    old.disk().freeze();
    for (int i = 0; i < 100; i++) {
      assertThat(finish(client, "renew", token).status()).isEqualTo(204);
      cluster.runFor(millis(50));
    }

    assertThat(cluster.leaderOf("jobs")).isNotEqualTo(old);
    assertThat(finish(http.connect(old), "accept", token).status()).isEqualTo(204);
  }

  @Test
  void compressedJobsThatDoNotFitInThePageLoseNoDelivery() {
    String compress = "{\"settings\":{\"compression.type\":\"gzip\"}}";
    assertThat(client.call("PATCH /v1/streams/jobs", compress).status()).isEqualTo(204);
    var messages = Stream.of("x", "y", "z").map(each -> Map.of("value", each.repeat(300_000)));
    String batch =
        new String(Json.write(Map.of("messages", messages.toList())), StandardCharsets.UTF_8);
    for (int i = 0; i < 2; i++) {
      assertThat(client.call("POST /v1/streams/jobs/batches", batch).status()).isEqualTo(200);
    }

    assertThat(texts(client.call(TAKE + "&limit=9", "")))
        .map(text -> text.substring(299_999))
        .containsExactly("x#1", "y#1", "z#1", "x#1");
    assertThat(texts(client.call(TAKE + "&limit=9", "")))
        .map(text -> text.substring(299_999))
        .containsExactly("y#1", "z#1");
  }

  @Test
  void deadLettersWaitForTheirStreamAndEveryViewSaysSo() {
    set("errors.deadletterqueue.topic.name", "dlq.jobs");
    publish("bad", "held", "waiting");
    finish(client, "reject", tokenOf(client.call(TAKE, "")));
    client.call(TAKE, "");
    cluster.runFor(seconds(10));

    ReceivedResponse view = client.get(QUEUE);
    assertThat(view.json().path("jobs").toString())
        .contains("\"waiting\":1,\"held\":1,\"dying\":1");
    assertThat(view.json().at("/jobs/oldestAgeMillis").asLong()).isPositive();
    assertThat(view.text("/partitions/0/obstacle")).contains("dlq.jobs does not exist");
    assertThat(client.get("/v1/status").text("/reason"))
        .contains("dead letters of the group dispatch");
    String labels = "{group=\"dispatch\",partition=\"0\",stream=\"jobs\"}";
    assertThat(http.metric(cluster.leaderOf("jobs"), "queue_dying_jobs" + labels)).isEqualTo(1);

    String settings = "{\"settings\":{\"errors.deadletterqueue.group.enable\":\"true\"}}";
    assertThat(client.call("PUT /v1/streams/dlq.jobs", settings).status()).isEqualTo(201);
    cluster.runFor(seconds(10));
    assertThat(client.get("/v1/queues").text("/queues/0/jobs/dead")).isEqualTo("1");
    assertThat(client.get("/v1/status").text("/health")).isEqualTo("healthy");
    assertThat(client.get("/v1/groups").text("/total")).isEqualTo("0");
  }

  @Test
  void aGroupIsDeletedOnlyWhenNothingIsHeldAndThenStartsAgain() {
    publish("a");
    String token = tokenOf(client.call(TAKE, ""));
    assertThat(client.call("DELETE " + QUEUE, "", "If-Match: *").status()).isEqualTo(409);
    String before = client.get(QUEUE).text("/etag");
    finish(client, "accept", token);

    assertThat(client.send(SimHttpClient.bareRequest("DELETE " + QUEUE, "")).answer().status())
        .isEqualTo(428);
    assertThat(client.call("DELETE " + QUEUE, "", "If-Match: " + before).status()).isEqualTo(412);
    assertThat(client.call("DELETE " + QUEUE, "", "If-Match: *").status()).isEqualTo(204);
    assertThat(client.get(QUEUE).status()).isEqualTo(404);
    assertThat(texts(client.call(TAKE, ""))).containsExactly("a#1");
  }

  @Test
  void aLateChangeOfSettingsLeavesALaterDeadLetterStreamAlone() {
    String remove = "{\"settings\":{\"errors.deadletterqueue.topic.name\":null}}";
    client.call(TAKE + "&wait=0", "");
    String stale = client.get(QUEUE).text("/etag");
    set("errors.deadletterqueue.topic.name", "dlq.jobs");

    assertThat(client.call("PATCH " + QUEUE, remove, "If-Match: " + stale).status()).isEqualTo(412);
    assertThat(client.call("PATCH " + QUEUE, remove, "If-Match: \"bogus\"").status())
        .isEqualTo(412);
    assertThat(client.send(SimHttpClient.bareRequest("PATCH " + QUEUE, remove)).answer().status())
        .isEqualTo(428);

    String current = client.get(QUEUE).text("/etag");
    publish("a");
    finish(client, "accept", tokenOf(client.call(TAKE, "")));
    assertThat(client.call("PATCH " + QUEUE, remove, "If-Match: " + current).status())
        .isEqualTo(204);
  }

  @Test
  void aTagGoesStaleWhenAJobIsFinishedBehindASlowOneButNotWhenOneIsPublished() {
    publish("slow", "quick");
    String slow = tokenOf(client.call(TAKE, ""));
    String stale = client.get(QUEUE).text("/etag");
    finish(client, "accept", tokenOf(client.call(TAKE, "")));
    finish(client, "release", slow);

    assertThat(client.call("DELETE " + QUEUE, "", "If-Match: " + stale).status()).isEqualTo(412);

    String current = client.get(QUEUE).text("/etag");
    publish("new");
    assertThat(client.call("DELETE " + QUEUE, "", "If-Match: " + current).status()).isEqualTo(204);
  }

  @Test
  void aPartitionThatIsAddedIsReadFromItsStart() {
    set("share.auto.offset.reset", "latest");
    publish("old");
    assertThat(texts(client.call(TAKE + "&wait=0", ""))).isEmpty();
    cluster.submit(
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("jobs")).id(), 2));
    cluster.runFor(seconds(1));
    client.call("POST /v1/streams/jobs/messages?partition=1", "new");

    assertThat(texts(client.call(TAKE, ""))).containsExactly("new#1");
  }

  @Test
  void aQueueThatOutlivesItsGroupInADeletedStreamIsListedOnceItIsUsed() {
    Simulation archived =
        Simulation.setup(3)
            .archive(bucket -> bucket.graceNanos = seconds(600))
            .start()
            .withStream("jobs");
    SimHttpClient worker = new SimHttp(archived).connect(archived.node(1));
    archived.await("a message", archived.publish("jobs", "a")::isSaved);
    archived.runFor(seconds(2));
    finish(worker, "accept", tokenOf(worker.call(TAKE, "")));
    assertThat(worker.call("DELETE /v1/streams/jobs", "", "If-Match: *").status()).isEqualTo(204);
    assertThat(worker.get(QUEUE).json().path("streams")).isEmpty();
    assertThat(worker.call("DELETE " + QUEUE, "", "If-Match: *").status()).isEqualTo(204);
    assertThat(worker.call("POST /v1/streams/jobs/undelete", "").status()).isEqualTo(200);

    archived.await("a message", archived.publish("jobs", "b")::isSaved);
    ReceivedResponse next = worker.call(TAKE, "");
    assertThat(texts(next)).containsExactly("b#1");
    finish(worker, "accept", tokenOf(next));
    archived.runFor(seconds(1));
    assertThat(worker.get(QUEUE).text("/streams/0")).isEqualTo("jobs");
    assertThat(worker.call("DELETE " + QUEUE, "", "If-Match: *").status()).isEqualTo(204);
    assertThat(texts(worker.call(TAKE, ""))).containsExactly("a#1");
  }

  @Test
  void aWaitingTakeGetsNothingFromItsStreamUnderAnotherName() {
    Simulation archived =
        Simulation.setup(3)
            .archive(bucket -> bucket.graceNanos = seconds(600))
            .start()
            .withStream("jobs");
    var nodes = new SimHttp(archived);
    SimHttpClient admin = nodes.connect(archived.node(1));
    SimHttpClient worker = nodes.connect(archived.node(2));
    worker.send(SimHttpClient.request(TAKE + "&wait=60", ""));
    archived.runFor(seconds(2));

    assertThat(admin.call("DELETE /v1/streams/jobs", "", "If-Match: *").status()).isEqualTo(204);
    assertThat(admin.call("POST /v1/streams/jobs/undelete?as=payroll", "").status()).isEqualTo(200);
    archived.await("a message", archived.publish("payroll", "salary")::isSaved);

    assertThat(worker.answer().status()).isEqualTo(404);
    assertThat(texts(admin.call(TAKE.replace("jobs", "payroll"), ""))).containsExactly("salary#1");
  }

  @Test
  void badRequestsAreRefusedClearly() {
    assertThat(client.call("POST /v1/streams/jobs/take", "").text("/detail")).contains("group");
    assertThat(client.call(TAKE + "&limit=1001", "").status()).isEqualTo(400);
    assertThat(client.call("POST /v1/streams/none/take?group=g", "").status()).isEqualTo(404);
    assertThat(patch("share.delivery.count.limit", "1").text("/detail")).contains("at least 2");
    assertThat(patch("share.colour", "red").text("/detail")).contains("share.isolation.level");
    assertThat(patch("errors.deadletterqueue.topic.name", "jobs").text("/detail")).contains("dlq.");

    client.call("POST /v1/groups/dispatch/reset", "{\"to\":\"earliest\",\"stream\":\"jobs\"}");
    ReceivedResponse taken = client.call(TAKE, "");
    assertThat(taken.status()).isEqualTo(409);
    assertThat(taken.text("/detail")).contains("consumer group");
  }

  @Test
  void aWorkerNeedsRightsOnTheGroupAndOnTheStream() {
    publish("a");
    assertThat(allowed(p -> p instanceof Permission.OnStream).call(TAKE, "").status())
        .isEqualTo(403);
    String token = tokenOf(client.call(TAKE, ""));

    assertThat(finish(allowed(p -> p instanceof Permission.OnGroup), "accept", token).status())
        .isEqualTo(403);
    assertThat(finish(client, "accept", token).status()).isEqualTo(204);
  }

  @Test
  void anAddedPartitionsJobsAreCountedBeforeAWorkerTakes() {
    client.call(TAKE + "&wait=0", "");
    cluster.submit(
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("jobs")).id(), 2));
    cluster.runFor(seconds(2));
    assertThat(client.call("POST /v1/streams/jobs/messages?partition=1", "a").status())
        .isEqualTo(200);
    cluster.runFor(seconds(5));

    assertThat(client.get(QUEUE).text("/jobs/waiting")).as("the jobs that wait").isEqualTo("1");
  }

  @Test
  @KnownBug(id = "QU3", failsWith = "the count of waiting jobs")
  void jobsThatCompactionHasRemovedAreNotCountedAsWaiting() {
    client.call(TAKE + "&wait=0", "");
    var eagerCompaction =
        List.of(
            SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact"),
            SettingEdit.set(TopicSetting.SEGMENT_MS, 100),
            SettingEdit.set(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO, 0));
    cluster.submit(
        new Command.AlterSettings(
            requireNonNull(cluster.metadata().topic("jobs")).id(), eagerCompaction));
    cluster.runFor(seconds(1));
    publish(SimBatches.keyed(1) + "kept", SimBatches.keyed(2) + "old", SimBatches.keyed(2) + "new");
    cluster.runFor(seconds(30));
    assertThat(cluster.readAll("jobs")).hasSize(2);

    assertThat(client.get(QUEUE).text("/jobs/waiting"))
        .as("the count of waiting jobs")
        .isEqualTo("2");
  }

  @Test
  void jobsThatExpireBeforeTheirQueueOpensAreCountedButNotThoseFromBeforeTheGroup() {
    publish("before", "the group");
    cluster.trimBefore(cluster.partitionOf("jobs"), 2);
    client.call(TAKE + "&wait=0", "");
    cluster.submit(
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("jobs")).id(), 2));
    assertThat(client.call("POST /v1/streams/jobs/messages?partition=1", "a").status())
        .isEqualTo(200);
    cluster.trimBefore(requireNonNull(cluster.metadata().topic("jobs")).partitionId(1), 1);
    cluster.runFor(seconds(5));

    assertThat(client.get(QUEUE).text("/jobs/expired")).isEqualTo("1");
  }

  @Test
  void aStartThatIsNotSetIsNotShownAsLatest() {
    client.call(TAKE + "&wait=0", "");
    assertThat(client.get(QUEUE).json().path("settings").has("share.auto.offset.reset")).isFalse();
    set("share.auto.offset.reset", "latest");
    assertThat(client.get(QUEUE).text("/settings/share.auto.offset.reset")).isEqualTo("latest");
  }

  @Test
  void namingADeadLetterStreamNeedsTheRightToWriteIt() {
    String edit = "{\"settings\":{\"errors.deadletterqueue.topic.name\":\"%s\"}}";
    var mayWrite = new Permission.OnStream(AclOperation.WRITE, "dlq.own");
    SimHttpClient eve = allowed(p -> p instanceof Permission.OnGroup || p.equals(mayWrite));

    assertThat(eve.call("PATCH " + QUEUE, edit.formatted(" dlq.other")).status()).isEqualTo(403);
    assertThat(eve.call("PATCH " + QUEUE, edit.formatted("dlq.own")).status()).isEqualTo(204);
    assertThat(eve.call("PATCH " + QUEUE, edit.formatted("")).status()).isEqualTo(204);
  }

  private SimHttpClient allowed(Predicate<Permission> may) {
    return http.connect(
        cluster.node(1), (_, _, done) -> done.accept(new HttpAuthorizer.Admitted("eve", may)));
  }

  private void publish(String... values) {
    for (String value : values) {
      cluster.await("a message", cluster.publish("jobs", value)::isSaved);
    }
  }

  private ReceivedResponse patch(String key, String value) {
    return client.call("PATCH " + QUEUE, "{\"settings\":{\"%s\":\"%s\"}}".formatted(key, value));
  }

  private void set(String key, String value) {
    assertThat(patch(key, value).status()).isEqualTo(204);
  }

  private static ReceivedResponse finish(SimHttpClient worker, String verb, String token) {
    return worker.call("POST " + QUEUE + "/" + verb + "?token=" + token, "");
  }

  private static String tokenOf(ReceivedResponse taken) {
    assertThat(taken.json().path("jobs")).as(taken.body()).hasSize(1);
    return taken.text("/jobs/0/token");
  }

  /** Each as VALUE#DELIVERY. */
  private static List<String> texts(ReceivedResponse taken) {
    assertThat(taken.status()).as(taken.body()).isEqualTo(200);
    return taken
        .json()
        .path("jobs")
        .valueStream()
        .map(job -> job.path("value").asText() + "#" + job.path("delivery"))
        .toList();
  }
}
