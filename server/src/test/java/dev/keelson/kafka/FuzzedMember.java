package dev.keelson.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.group.GroupReply;
import dev.keelson.group.state.Caller;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * A classic member whose subscription and assignment are a fuzzer's input, in a simulated node, and
 * then every call that describes its group. The listener passes those bytes on unread, so no change
 * to a request alone shows what they do.
 */
final class FuzzedMember {
  /** The choices that an input begins with. Any more bytes take the place of a whole message. */
  static final int CHOICES = 5;

  /** When a member of the consumer protocol comes, which has the coordinator read the bytes. */
  enum Company {
    BEFORE,
    AFTER,
    NEVER
  }

  /** What the input fills. */
  enum Part {
    TOPIC,
    OWNED_TOPIC,
    RACK,
    ASSIGNED_TOPIC,
    SUBSCRIPTION,
    ASSIGNMENT
  }

  private static final String GROUP = "dispatch";

  private final Simulation cluster = Simulation.ofNodes(1).withStream("scans", 1);
  private final SimNode node = cluster.node(1);
  private final SimHttp http = new SimHttp(cluster);

  FuzzedMember() {
    var prepared = new CompletableFuture<Boolean>();
    node.loop().execute(() -> http.groupsOn(node).prepare(() -> prepared.complete(true)));
    cluster.await("the groups' topic", prepared::isDone);
    cluster.leaderOf(http.groupsOn(node).partitionOf(GROUP));
  }

  /**
   * Changing single bytes would never make a name long, so the input gives its filling and its
   * length.
   */
  void play(byte[] input) {
    Company company = Company.values()[Byte.toUnsignedInt(input[0]) % Company.values().length];
    Part part = Part.values()[Byte.toUnsignedInt(input[1]) % Part.values().length];
    byte[] name = new byte[ByteBuffer.wrap(input).getShort(3) & Short.MAX_VALUE];
    Arrays.fill(name, input[2]);
    byte[] whole = Arrays.copyOfRange(input, CHOICES, input.length);

    if (company == Company.BEFORE) {
      joinByTheConsumerProtocol();
    }
    joinAndSync(
        part == Part.SUBSCRIPTION ? whole : subscription(part, name),
        part == Part.ASSIGNMENT ? whole : assignment(part, name));
    if (company == Company.AFTER) {
      joinByTheConsumerProtocol();
    }
    describeInEveryWay();
    assertThat(node.isRunning()).isTrue();
  }

  static byte[] subscription(Part part, byte[] name) {
    var out = ByteBuffer.allocate(name.length + 100).putShort((short) 3);
    put(out.putInt(1), part == Part.TOPIC, name).putInt(-1);
    put(out.putInt(1), part == Part.OWNED_TOPIC, name).putInt(1).putInt(0);
    put(out.putInt(-1), part == Part.RACK, name);
    return Arrays.copyOf(out.array(), out.position());
  }

  static byte[] assignment(Part part, byte[] name) {
    var out = ByteBuffer.allocate(name.length + 100).putShort((short) 0);
    put(out.putInt(1), part == Part.ASSIGNED_TOPIC, name).putInt(1).putInt(0).putInt(-1);
    return Arrays.copyOf(out.array(), out.position());
  }

  private static ByteBuffer put(ByteBuffer out, boolean isChosen, byte[] name) {
    byte[] text = isChosen ? name : "scans".getBytes(UTF_8);
    return out.putShort((short) text.length).put(text);
  }

  private void joinByTheConsumerProtocol() {
    var beat = new ConsumerGroupHeartbeatRequestData().setGroupId(GROUP).setMemberId("other");
    beat.setRebalanceTimeoutMs(30_000).setTopicPartitions(List.of());
    call(beat.setSubscribedTopicNames(List.of("scans")), 1);
  }

  private void joinAndSync(byte[] subscription, byte[] assignment) {
    var join = new JoinGroupRequestData().setGroupId(GROUP).setProtocolType("consumer");
    join.setSessionTimeoutMs(60_000).setRebalanceTimeoutMs(30_000);
    join.protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(subscription));
    if (call(join, 2) instanceof JoinGroupResponseData joined) {
      var sync = new SyncGroupRequestData().setGroupId(GROUP).setMemberId(joined.memberId());
      sync.assignments()
          .add(
              new SyncGroupRequestData.SyncGroupRequestAssignment()
                  .setMemberId(joined.memberId())
                  .setAssignment(assignment));
      call(sync.setGenerationId(joined.generationId()), 3);
    }
  }

  private void describeInEveryWay() {
    for (ApiMessage request :
        List.of(
            new DescribeGroupsRequestData().setGroups(List.of(GROUP)),
            new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP)),
            new ListGroupsRequestData(),
            new OffsetDeleteRequestData().setGroupId(GROUP))) {
      ApiKeys.forId(request.apiKey()).allVersions().forEach(version -> call(request, version));
    }
    assertThat(http.connect(node).get("/v1/groups").status()).isEqualTo(200);
    assertThat(http.connect(node).get("/v1/groups/" + GROUP).status()).isIn(200, 404);
    assertThat(http.connect(node).get("/metrics").status()).isEqualTo(200);
  }

  /** Returns the response, or the error that refused the request. */
  private Object call(ApiMessage request, int version) {
    var answer = new CompletableFuture<Object>();
    var reply =
        new GroupReply<ApiMessage>() {
          @Override
          public void answer(ApiMessage response) {
            answer.complete(response);
          }

          @Override
          public void refuse(Errors error) {
            answer.complete(error);
          }
        };
    node.loop()
        .execute(
            () ->
                http.groupsOn(node)
                    .call(GROUP, new Caller("", ""), request, (short) version, reply));
    cluster.await("an answer", answer::isDone);
    assertThat(answer.join()).isNotEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    return answer.join();
  }
}
