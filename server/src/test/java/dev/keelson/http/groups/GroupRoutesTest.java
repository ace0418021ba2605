package dev.keelson.http.groups;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.group.state.Caller;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class GroupRoutesTest {
  private final Simulation cluster = Simulation.ofNodes(3);
  private final SimHttp http = new SimHttp(cluster);
  private final SimHttpClient client = http.connect(cluster.node(1));

  /** Partition 0 of "scans" gets one batch, with the timestamps 1000 to 5000. */
  @BeforeEach
  void publish() {
    cluster.withTopics(
        List.of(
            new NewTopic("scans", 2, 3, TopicSettings.DEFAULT),
            new NewTopic("secrets", 1, 3, TopicSettings.DEFAULT)));
    var messages = new ArrayList<String>();
    for (int i = 1; i <= 5; i++) {
      messages.add("{\"value\":\"parcel\",\"timestamp\":" + i * 1000 + "}");
    }
    String batch = "{\"messages\":" + messages + "}";
    assertThat(client.call("POST /v1/streams/scans/batches?partition=0", batch).status())
        .isEqualTo(200);
    cluster.runFor(seconds(1));
  }

  @Test
  void clusterThatHasNeverHadAGroupListsNone() {
    assertThat(client.get("/v1/groups").body())
        .isEqualTo("{\"groups\":[],\"total\":0,\"next\":null,\"complete\":true}");
    assertThat(client.get("/v1/groups/dispatch").text("/type")).endsWith("no-such-group");
    assertThat(client.call("DELETE /v1/groups/dispatch", "").status()).isEqualTo(404);
    assertThat(reset("dispatch", "'to':'latest'").status()).isEqualTo(404);
  }

  @Test
  void resetMovesOffsetsEitherWayThroughAnyNode() {
    for (SimNode node : cluster.nodes()) {
      SimHttpClient other = http.connect(node);
      assertThat(offsets(reset(other, "dispatch", "'to':'latest','stream':'scans'")))
          .containsExactly(5, 0);
      assertThat(offsets(reset(other, "dispatch", "'to':'earliest'"))).containsExactly(0, 0);
      assertThat(other.get("/v1/groups/dispatch").text("/lag")).isEqualTo("5");
      assertThat(offsets(reset(other, "dispatch", "'timeMillis':2500"))).containsExactly(2, 0);
      assertThat(offsets(reset(other, "dispatch", "'timeMillis':9000"))).containsExactly(5, 0);
      assertThat(offsets(reset(other, "dispatch", "'offset':3"))).containsExactly(3, 0);
    }
    assertThat(client.get("/v1/groups/dispatch").json().at("/partitions/0").toString())
        .isEqualTo(
            "{\"stream\":\"scans\",\"partition\":0,\"committedOffset\":3,\"startOffset\":0,"
                + "\"endOffset\":5,\"lag\":2,\"expired\":false,\"member\":null}");
  }

  @Test
  void resetThatMayBeOlderThanAnotherConnectionsMustBeAskedForAgain() {
    offsets(reset(http.connect(cluster.node(2)), "dispatch", "'offset':1,'stream':'scans'"));
    cluster.runFor(seconds(1));

    assertThat(reset("dispatch", "'to':'latest'").status()).isEqualTo(503);
    assertThat(offsets(reset("dispatch", "'to':'latest'"))).containsExactly(5, 0);
  }

  @Test
  void resetCanNameEachPartitionsOffset() {
    assertThat(offsets(reset("dispatch", "'offsets':{'secrets':{'0':0},'scans':{'1':0,'0':3}}")))
        .containsExactly(3, 0, 0);
    assertThat(client.get("/v1/groups/dispatch").text("/lag")).isEqualTo("2");
  }

  @Test
  void resetGoesBeyondAnOpenTransaction() {
    ByteBuffer open = SimBatches.transactional(16, (short) 0, 0, 6_000, "open");
    SimNode node = cluster.node(1);
    node.loop()
        .execute(
            () -> node.core().partitions().publish(cluster.partitionOf("scans"), 0, open, _ -> {}));
    cluster.runFor(seconds(1));

    assertThat(offsets(reset("dispatch", "'offset':6,'stream':'scans'"))).containsExactly(6, 0);
    assertThat(offsets(reset("dispatch", "'to':'latest'"))).containsExactly(6, 0);
  }

  @Test
  void dryRunAndBadRequestsChangeNothing() {
    reset("dispatch", "'offset':1,'stream':'scans','partitions':[0]");

    var dryRun = reset("dispatch", "'to':'latest','dryRun':true");

    assertThat(dryRun.text("/partitions/0/previousOffset")).isEqualTo("1");
    assertThat(offsets(dryRun)).containsExactly(5);
    for (String bad :
        List.of(
            "",
            "'to':'end'",
            "'to':'latest','offset':1",
            "'offset':-1",
            "'offsets':{}",
            "'offsets':{'scans':null}",
            "'offsets':{'scans':{'0':null}}",
            "'offsets':{'scans':{'x':1}}",
            "'offsets':{'scans':{'0':-1}}",
            "'offsets':{'scans':{'0':2,'2':0}}",
            "'offsets':{'scans':{'0':2}},'stream':'scans'",
            "'offset':2,'partitions':[0]",
            "'offset':2,'stream':'scans','partitions':[0,2]",
            "'offset':2,'stream':'scans','partitions':[null]")) {
      assertThat(reset("dispatch", bad).status()).as(bad).isEqualTo(400);
    }
    assertThat(reset("dispatch", "'offset':2,'stream':'nothing'").status()).isEqualTo(404);
    assertThat(client.get("/v1/groups/dispatch").text("/lag")).isEqualTo("4");
  }

  @Test
  void totalLagIsUnknownWhileAPartitionWithMessagesIsHeldAndHasNoCommit() {
    reset("dispatch", "'offset':0,'stream':'scans','partitions':[1]");
    join("dispatch", new TopicPartition("scans", 0), new TopicPartition("scans", 1));

    assertThat(client.get("/v1/groups/dispatch").json().get("lag").isNull()).isTrue();
  }

  @Test
  void partitionWithNoCommitIsShownAndBoundsTheLag() {
    client.call("POST /v1/streams/scans/messages?partition=1", "parcel");
    reset("dispatch", "'offset':0,'stream':'scans','partitions':[1]");

    ReceivedResponse group = client.get("/v1/groups/dispatch");

    assertThat(group.json().get("lag").isNull()).isTrue();
    assertThat(group.json().path("partitions").findValuesAsText("lag"))
        .containsExactly("null", "1");
    assertThat(group.text("/lagAtMost")).isEqualTo("6");
    assertThat(client.get("/v1/groups").text("/groups/0/lagAtMost")).isEqualTo("6");
  }

  @Test
  void groupWithAMemberIsShownButNeitherResetNorDeleted() {
    reset("dispatch", "'offset':1,'stream':'scans','partitions':[0]");
    String member = join("dispatch", new TopicPartition("scans", 1), new TopicPartition("no", 7));

    ReceivedResponse group = client.get("/v1/groups/dispatch");

    assertThat(group.text("/state")).isEqualTo("stable");
    assertThat(group.text("/members/0/host")).isEqualTo("10.0.0.1");
    assertThat(group.text("/members/0/partitions")).isEqualTo("1");
    assertThat(group.json().findValuesAsText("member")).containsExactly("null", member);
    assertThat(http.metric(coordinatorOf("dispatch"), "group_members{group=\"dispatch\"}")).isOne();
    assertThat(reset("dispatch", "'to':'latest'").status()).isEqualTo(409);
    assertThat(client.call("DELETE /v1/groups/dispatch", "").status()).isEqualTo(409);

    cluster.runFor(seconds(11));
    assertThat(client.call("DELETE /v1/groups/dispatch", "").status()).isEqualTo(204);
    assertThat(client.get("/v1/groups/dispatch").status()).isEqualTo(404);
  }

  @Test
  void groupsNameCannotBreakTheMetrics() {
    reset("a%22%5C%0Ab", "'offset':2,'stream':'scans'");

    String labels = "{group=\"a\\\"\\\\\\nb\",partition=\"0\",stream=\"scans\"}";
    assertThat(http.metric(coordinatorOf("a\"\\\nb"), "group_committed_offset" + labels))
        .isEqualTo(2);
  }

  @Test
  void listComesInPages() {
    for (String name : List.of("b", "a%2Fb%20c", "ab", "aa")) {
      reset(name, "'offset':2,'stream':'scans'");
    }

    ReceivedResponse first = client.get("/v1/groups?prefix=a&limit=2");
    ReceivedResponse second = client.get("/v1/groups?prefix=a&after=" + first.text("/next"));

    assertThat(first.json().findValuesAsText("name")).containsExactly("a/b c", "aa");
    assertThat(second.body())
        .isEqualTo(
            "{\"groups\":[{\"name\":\"ab\",\"type\":\"classic\",\"state\":\"empty\",\"members\":0,"
                + "\"streams\":[\"scans\"],\"lag\":3,\"lagAtMost\":3}],\"total\":3,\"next\":null,\"complete\":true}");
  }

  @Test
  void withoutAMajorityTheListSaysThatItIsIncomplete() {
    reset("dispatch", "'offset':2,'stream':'scans'");
    cluster.node(2).crash();
    cluster.node(3).crash();

    assertThat(client.get("/v1/groups").text("/complete")).isEqualTo("false");
    assertThat(reset("dispatch", "'to':'latest'").status()).isEqualTo(503);
  }

  @Test
  void userNeitherSeesNorResetsAStreamThatTheyMayNotRead() {
    reset("dispatch", "'offset':2,'stream':'scans'");
    reset("dispatch", "'offset':0,'stream':'secrets'");
    Predicate<Permission> may =
        needed -> needed instanceof Permission.OnStream(_, String name) && name.equals("scans");
    SimHttpClient ada =
        http.connect(
            cluster.node(2), (_, _, done) -> done.accept(new HttpAuthorizer.Admitted("ada", may)));

    assertThat(ada.get("/v1/groups/dispatch").body()).contains("scans").doesNotContain("secrets");
    assertThat(reset(ada, "dispatch", "'to':'latest'").status()).isEqualTo(403);
    assertThat(ada.get("/v1/groups/dispatch").text("/lag")).isEqualTo("3");
    assertThat(reset(ada, "dispatch", "'to':'latest','stream':'scans'").status()).isEqualTo(200);
  }

  @Test
  void clientsThatHangUpDoNotUseUpTheTurns() {
    reset("dispatch", "'offset':2,'stream':'scans'");
    for (int micros = 0; micros < 3000; micros += 100) {
      for (String line : List.of("GET /v1/groups", "POST /v1/groups/dispatch/reset")) {
        SimHttpClient hasty = http.connect(cluster.node(1));
        hasty.send(SimHttpClient.request(line, line.startsWith("GET") ? "" : "{\"offset\":2}"));
        cluster.runFor(micros * 1000L);
        hasty.hangUp();
      }
    }

    assertThat(client.get("/v1/groups/dispatch").text("/lag")).isEqualTo("3");
  }

  @Test
  void resetThatTakesSecondsIsNotTakenForALateOne() {
    reset("dispatch", "'offset':2,'stream':'scans'");
    int coordinator = coordinatorOf("dispatch").id();
    SimNode slow = cluster.node(coordinator == 3 ? 2 : 3);
    SimNode asked = cluster.node(6 - coordinator - slow.id());
    var placed = List.of(List.of(slow.id()));
    cluster.withTopics(List.of(new NewTopic("lone", 1, 1, TopicSettings.DEFAULT, placed)));
    reset(http.connect(cluster.node(coordinator)), "dispatch", "'to':'latest','stream':'lone'");
    slow.pause();
    cluster.after(seconds(2), slow::resume);

    assertThat(offsets(reset(http.connect(asked), "dispatch", "'to':'earliest'"))).containsOnly(0);
  }

  @Test
  void resetIsRefusedIfItsUserLosesTheRightToAStreamWhileItWaits() {
    reset("dispatch", "'offset':2,'stream':'scans'");
    SimNode slow = cluster.node(coordinatorOf("dispatch").id() == 3 ? 2 : 3);
    var placed = List.of(List.of(slow.id()));
    cluster.withTopics(List.of(new NewTopic("lone", 1, 1, TopicSettings.DEFAULT, placed)));
    reset("dispatch", "'to':'latest','stream':'lone'");
    long revokedAtNanos = cluster.nanos() + seconds(1);
    Predicate<Permission> may =
        needed -> !(needed instanceof Permission.OnStream) || cluster.nanos() < revokedAtNanos;
    SimHttpClient eve =
        http.connect(
            cluster.node(1), (_, _, done) -> done.accept(new HttpAuthorizer.Admitted("eve", may)));
    slow.pause();
    cluster.after(seconds(2), slow::resume);

    assertThat(reset(eve, "dispatch", "'to':'earliest'").status()).isNotEqualTo(200);
    assertThat(client.get("/v1/groups/dispatch").text("/lag")).isEqualTo("3");
  }

  @Test
  void userWhoMakesGroupsByResetsLeavesRoomForAnother() {
    String stream = "s".repeat(249);
    cluster.withTopics(List.of(new NewTopic(stream, 40, 1, TopicSettings.DEFAULT)));
    String fields = "'offset':0,'stream':'" + stream + "'";
    reset("dispatch", "'offset':0,'stream':'scans'");
    Groups groups = http.groupsOn(cluster.node(1));
    Iterator<String> names =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "g".repeat(240) + i)
            .filter(name -> groups.partitionOf(name) == groups.partitionOf("dispatch"))
            .iterator();
    SimHttpClient greedy = connectAs("greedy");

    while (reset(greedy, names.next(), fields).status() == 200) {}

    assertThat(reset(connectAs("ann"), names.next(), fields).status()).isEqualTo(200);
  }

  private SimHttpClient connectAs(String user) {
    return http.connect(
        cluster.node(1), (_, _, done) -> done.accept(new HttpAuthorizer.Admitted(user, _ -> true)));
  }

  private ReceivedResponse reset(String group, String fields) {
    return reset(client, group, fields);
  }

  private static ReceivedResponse reset(SimHttpClient client, String group, String fields) {
    String body = "{" + fields.replace('\'', '"') + "}";
    return client.call("POST /v1/groups/" + group + "/reset", body);
  }

  private static List<Integer> offsets(ReceivedResponse reset) {
    assertThat(reset.status()).as(reset.body()).isEqualTo(200);
    return reset.json().findValuesAsText("offset").stream().map(Integer::valueOf).toList();
  }

  private SimNode coordinatorOf(String group) {
    return cluster.leaderOf(http.groupsOn(cluster.node(1)).partitionOf(group));
  }

  /** Adds a member with a session of 10 s, and returns its ID. */
  private String join(String group, TopicPartition... assigned) {
    var join = new JoinGroupRequestData().setGroupId(group).setProtocolType("consumer");
    join.setSessionTimeoutMs(10_000).setRebalanceTimeoutMs(10_000);
    join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
    var joined = (JoinGroupResponseData) call(group, join);
    var share = new SyncGroupRequestAssignment().setMemberId(joined.memberId());
    share.setAssignment(
        Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(List.of(assigned)))));
    var sync = new SyncGroupRequestData().setGroupId(group).setMemberId(joined.memberId());
    call(group, sync.setGenerationId(joined.generationId()).setAssignments(List.of(share)));
    return joined.memberId();
  }

  private ApiMessage call(String group, ApiMessage request) {
    var answer = new CompletableFuture<ApiMessage>();
    GroupReply<ApiMessage> reply =
        GroupReply.to(
            answer::complete,
            error -> {
              throw new AssertionError(error);
            });
    SimNode node = cluster.node(1);
    var caller = new Caller("reader", "/10.0.0.1");
    node.loop().execute(() -> http.groupsOn(node).call(group, caller, request, (short) 3, reply));
    cluster.await("an answer", answer::isDone);
    return answer.join();
  }
}
