package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.core.Core;
import dev.keelson.door.FrontDoor;
import dev.keelson.group.SimGroups;
import dev.keelson.kafka.HostileRequests.Keys;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.kafka.replicas.DataFolder;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.security.AccountWorker;
import dev.keelson.kafka.security.SaslAuthorizer;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.security.SimSignIn;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Sends hostile requests to every API that a node offers, in its oldest and newest version, and
 * counts the node's work in {@link Steps}. A million steps take about a millisecond.
 */
@Tag("long")
class RequestCostTest {
  private static final int ITEMS = 4_000;

  /** A publish takes the most, about 1,500. Quadratic work would take more than this. */
  private static final long MAX_STEPS_PER_ITEM = ITEMS / 2;

  private static final long MAX_STEPS_PER_CYCLE = 5_000_000;
  private static final int MAX_ANSWER_BYTES_PER_BYTE = 32;

  @Test
  void workIsInProportionToTheRequest() throws ReflectiveOperationException {
    Steps.counting(Permitted.class).run();
  }

  @Test
  void aUserWithNoPermissionHoldsTheNodeOnlyBriefly() throws ReflectiveOperationException {
    Steps.counting(Forbidden.class).run();
  }

  @Test
  void aCrowdThatListsManyGroupsHoldsTheNodeOnlyBriefly() throws ReflectiveOperationException {
    Steps.counting(Listers.class).run();
  }

  @Test
  void aCrowdWithCostlyRegularExpressionsHoldsTheNodeOnlyBriefly()
      throws ReflectiveOperationException {
    Steps.counting(Subscribers.class).run();
  }

  public static final class Subscribers implements Runnable {
    @Override
    public void run() {
      var node = new Node();
      var beat = new ConsumerGroupHeartbeatRequestData().setGroupId("g").setMemberId("m");
      beat.setMemberEpoch(1).setSubscribedTopicRegex("(?i)" + "\\W".repeat(300));

      assertThat(node.ask(Collections.nCopies(200, TestKafkaListener.frame(beat, 1, 1))))
          .hasSize(200);

      assertThat(node.longestCycleSteps).isLessThan(MAX_STEPS_PER_CYCLE);
    }
  }

  public static final class Permitted implements Runnable {
    @Override
    public void run() {
      for (HostileRequests hostile : new Node().hostileRequests()) {
        // A publish of more would have too many fields.
        int items = hostile.api() == ApiKeys.PRODUCE ? 2_500 : ITEMS;

        new Node().attack(hostile, items, MAX_STEPS_PER_ITEM * items);
      }
    }
  }

  public static final class Forbidden implements Runnable {
    @Override
    public void run() {
      var node = new Node();
      node.permits = false;
      for (HostileRequests hostile : node.hostileRequests()) {
        for (int items : List.of(1_000, 9_000)) {
          node.attack(hostile, items, MAX_STEPS_PER_ITEM * items);

          assertThat(node.longestCycleSteps).as("%s", hostile).isLessThan(MAX_STEPS_PER_CYCLE);
        }
      }
    }
  }

  public static final class Listers implements Runnable {
    @Override
    public void run() {
      var node = new Node();
      var offsets = new OffsetCommitRequestTopic().setName("scans");
      offsets.partitions().add(new OffsetCommitRequestPartition());
      var commit = new OffsetCommitRequestData().setTopics(List.of(offsets));
      node.ask(
          IntStream.range(0, 1_000)
              .mapToObj(group -> TestKafkaListener.frame(commit.setGroupId("g" + group), 2, 1))
              .toList());
      byte[] list = TestKafkaListener.frame(new ListGroupsRequestData(), 4, 1);
      assertThat(node.ask(List.of(list)).getFirst().length).isGreaterThan(10_000);
      node.permits = false;

      assertThat(node.ask(Collections.nCopies(200, list))).hasSize(200);

      assertThat(node.longestCycleSteps).isLessThan(MAX_STEPS_PER_CYCLE);
    }
  }

  /** A cluster of one node, with every API, and with the topic {@code scans}. */
  private static final class Node implements KafkaAuthorizer {
    private final Simulation cluster = Simulation.ofNodes(1).withStream("scans", 1);
    private final SimLoop loop = cluster.node(1).loop();
    private final KafkaListener listener;
    private final long producerId;
    private boolean permits = true;
    private long cycleBeganAtSteps;
    private long longestCycleSteps;

    Node() {
      Core core = cluster.node(1).core();
      var heap = MemoryAccount.unlimited();
      listener =
          new KafkaListener(
              loop,
              core.partitions(),
              core.cluster(),
              new FrontDoor(loop, core.partitions(), core.cluster(), loop, loop),
              new BrokerSettings(false, 1, true),
              new DataFolder(
                  "/data",
                  0,
                  () -> 0,
                  done ->
                      core.replicaManager().describeReplicas(all -> done.accept(all.replicas()))),
              48 << 20,
              heap,
              MemoryAccount.unlimited(),
              loop,
              List.of());
      SimKafka.serveGroups(listener, cluster.node(1), loop, SimGroups.on(cluster.node(1), heap));
      SaslAuthorizer.install(
          listener, core.cluster(), SimSignIn.on(cluster.node(1)), new AccountWorker(loop));
      listener.authorizeWith(this);
      loop.setCycleCost(this::endCycle);

      // This creates the stream that groups are kept in.
      ask(List.of(TestKafkaListener.frame(new FindCoordinatorRequestData().setKey("g"), 2, 1)));
      // And this the one for transactions.
      var find = new FindCoordinatorRequestData().setKeyType((byte) 1).setKey("scans");
      ask(List.of(TestKafkaListener.frame(find, 2, 1)));
      cluster.runFor(seconds(1));
      initTransactions();
      InitProducerIdResponseData producer = initTransactions();
      assertThat(producer.producerEpoch()).isEqualTo((short) 1);
      producerId = producer.producerId();
    }

    private InitProducerIdResponseData initTransactions() {
      var init =
          new InitProducerIdRequestData()
              .setTransactionalId("scans")
              .setTransactionTimeoutMs(60_000);
      // A connection's first request replaces no producer.
      var channel = new EmbeddedChannel();
      loop.execute(() -> listener.serve(channel));
      SimKafka.ask(cluster.node(1), channel, (short) 0, new ApiVersionsRequestData());
      var answer = SimKafka.ask(cluster.node(1), channel, (short) 0, init);
      loop.execute(channel::finishAndReleaseAll);
      return (InitProducerIdResponseData) answer.data();
    }

    private ByteBufferAccessor askInFirstVersion(ApiMessage request) {
      byte[] answer = ask(List.of(TestKafkaListener.frame(request, 0, 1))).getFirst();
      return new ByteBufferAccessor(Unpooled.wrappedBuffer(answer).skipBytes(8).nioBuffer());
    }

    @Override
    public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
      return true;
    }

    @Override
    public boolean allows(ClientContext client, AclOperation what, ResourceType type, String name) {
      return permits;
    }

    private long endCycle() {
      longestCycleSteps = Math.max(longestCycleSteps, Steps.taken() - cycleBeganAtSteps);
      cycleBeganAtSteps = Steps.taken();
      return 1_000;
    }

    List<HostileRequests> hostileRequests() {
      ByteBufferAccessor body = askInFirstVersion(new ApiVersionsRequestData());
      Uuid topicId = Routing.idOf(requireNonNull(cluster.metadata().topic("scans")));

      var all = new ArrayList<HostileRequests>();
      for (var offered : new ApiVersionsResponseData(body, (short) 0).apiKeys()) {
        ApiKeys api = ApiKeys.forId(offered.apiKey());
        short oldest = (short) Math.max(offered.minVersion(), api.oldestVersion());
        for (short version : new TreeSet<>(List.of(oldest, offered.maxVersion()))) {
          for (String list : HostileRequests.listsOf(api, version)) {
            for (Keys keys : Keys.values()) {
              all.add(new HostileRequests(api, version, list, keys, topicId, producerId));
            }
          }
        }
      }
      assertThat(all)
          .hasSizeGreaterThan(400)
          .anyMatch(each -> each.api() == ApiKeys.TXN_OFFSET_COMMIT);
      return all;
    }

    void attack(HostileRequests hostile, int items, long maxSteps) {
      byte[] frame = hostile.frame(items);
      // The node makes a user wait after heavy requests, and that idle time would count as work.
      cluster.runFor(seconds(1) / 10);

      Steps.allow(maxSteps, hostile + " takes too many steps");
      List<byte[]> answers = ask(List.of(frame));
      Steps.allow(Integer.MAX_VALUE, "the test takes too many steps");

      assertThat(answers)
          .as("%s", hostile)
          .allMatch(answer -> answer.length < MAX_ANSWER_BYTES_PER_BYTE * frame.length);
      assertThat(listener.stats().failures()).as("%s", hostile).isZero();
    }

    /** Sends each frame on a connection of its own, and returns the answers that come. */
    List<byte[]> ask(List<byte[]> frames) {
      var channels = new ArrayList<EmbeddedChannel>();
      for (byte[] frame : frames) {
        var channel = new EmbeddedChannel();
        channels.add(channel);
        loop.execute(
            () -> {
              listener.serve(channel);
              channel.writeInbound(Unpooled.wrappedBuffer(frame));
            });
      }
      cycleBeganAtSteps = Steps.taken();
      longestCycleSteps = 0;

      var answers = new ArrayList<byte[]>();
      for (EmbeddedChannel channel : channels) {
        cluster.await(
            "an answer", () -> !channel.isOpen() || !channel.outboundMessages().isEmpty());
        if (channel.readOutbound() instanceof ByteBuf answer) {
          answers.add(ByteBufUtil.getBytes(answer));
          answer.release();
        }
        loop.execute(channel::finishAndReleaseAll);
      }
      return answers;
    }
  }
}
