package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.core.Core;
import dev.keelson.door.FrontDoor;
import dev.keelson.group.SimGroups;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.replicas.DataFolder;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients of a simulated cluster hang up at every stage of each call, whatever it waits for. */
class KafkaHangUpTest {
  /** What keeps calls waiting. */
  enum Wait {
    NOTHING,
    UNKNOWN_TOPIC,
    FROZEN_DISKS,
    SILENT_PEER,
    DELETION
  }

  private static final long LATEST_NANOS = seconds(6);

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final UnpooledByteBufAllocator buffers = new UnpooledByteBufAllocator(true, true);
  private final Map<SimNode, KafkaListener> listeners = new LinkedHashMap<>();

  @ParameterizedTest
  @EnumSource
  void noCallFailsAndNothingIsKept(Wait wait) {
    cluster.onEachProcess(this::open);
    Topic topic = Objects.requireNonNull(cluster.metadata().topic("scans"));
    if (wait == Wait.UNKNOWN_TOPIC) {
      var elsewhere = new TestKafkaListener();
      elsewhere.lead("missing");
      topic = Objects.requireNonNull(elsewhere.cluster.metadata().topic("missing"));
    }
    // The first call of a group creates the streams that groups are kept in.
    hangUpAfter(cluster.node(1), groupCalls().getFirst(), millis(1));
    cluster.runFor(seconds(2));
    SimNode leader = cluster.leaderOf("scans");
    if (wait == Wait.FROZEN_DISKS) {
      cluster.nodes().forEach(node -> node.disk().freeze());
    } else if (wait == Wait.SILENT_PEER) {
      leader.pause();
    }

    for (byte[] frame : frames(topic, wait)) {
      for (long nanos = 0; nanos < LATEST_NANOS; nanos = 2 * nanos + 20_000) {
        for (SimNode node : cluster.nodes()) {
          hangUpAfter(node, frame, nanos);
        }
      }
    }
    cluster.runFor(LATEST_NANOS);
    cluster.nodes().forEach(node -> node.disk().thaw());
    leader.resume();
    cluster.runFor(seconds(60));

    assertThat(cluster.nodes()).allMatch(SimNode::isRunning);
    assertThat(listeners.values())
        .extracting(KafkaListener::stats)
        .containsOnly(new KafkaStats(0, 0, 0, 0, 0, 0));
    assertThat(buffers.metric().usedDirectMemory()).isZero();
  }

  private void open(SimNode node) {
    Core core = node.core();
    var loop = node.loop();
    var heap = MemoryAccount.unlimited();
    var listener =
        new KafkaListener(
            loop,
            core.partitions(),
            core.cluster(),
            new FrontDoor(loop, core.partitions(), core.cluster(), loop, loop),
            BrokerSettings.DEFAULT,
            new DataFolder(
                "/data",
                0,
                () -> 0,
                done -> core.replicaManager().describeReplicas(all -> done.accept(all.replicas()))),
            48 << 20,
            heap,
            MemoryAccount.unlimited(),
            loop,
            List.of());
    SimKafka.serveGroups(listener, node, loop, SimGroups.on(node, heap));
    listeners.put(node, listener);
  }

  private void hangUpAfter(SimNode node, byte[] frame, long nanos) {
    var channel = new EmbeddedChannel();
    channel.config().setAllocator(buffers);
    node.loop()
        .execute(
            () -> {
              Objects.requireNonNull(listeners.get(node)).serve(channel);
              if (channel.isOpen()) {
                channel.writeInbound(Unpooled.copiedBuffer(frame));
              }
              node.loop().schedule(nanos, channel::finishAndReleaseAll);
            });
  }

  private static List<byte[]> frames(Topic topic, Wait wait) {
    var sampler = new TestKafkaListener();
    sampler.lead("scans");
    var newest = new LinkedHashMap<ApiKeys, Short>();
    for (EveryVersionTest.Sample sample : EveryVersionTest.samples(sampler)) {
      newest.put(ApiKeys.forId(sample.request().apiKey()), sample.version());
    }
    if (wait != Wait.DELETION) {
      newest.remove(ApiKeys.DELETE_TOPICS);
    }
    var frames = new ArrayList<>(groupCalls());
    newest.forEach(
        (api, version) ->
            SampleRequests.of(api, version, topic)
                .forEach(request -> frames.add(TestKafkaListener.frame(request, version, 1))));
    frames.add(
        TestKafkaListener.frame(KafkaRequests.fetch(topic.name(), 0).setMinBytes(1 << 20), 12, 1));
    return frames;
  }

  private static List<byte[]> groupCalls() {
    var join = new JoinGroupRequestData().setGroupId("g").setProtocolType("consumer");
    join.setSessionTimeoutMs(10_000).protocols().add(new JoinGroupRequestProtocol().setName("p"));
    var offsets = new OffsetCommitRequestTopic().setName("scans");
    offsets.partitions().add(new OffsetCommitRequestPartition());
    return List.<ApiMessage>of(
            new FindCoordinatorRequestData().setKey("g"),
            join,
            new SyncGroupRequestData().setGroupId("g"),
            new HeartbeatRequestData().setGroupId("g"),
            new LeaveGroupRequestData().setGroupId("g"),
            new OffsetCommitRequestData().setGroupId("h").setTopics(List.of(offsets)),
            new OffsetFetchRequestData().setGroupId("h").setTopics(null),
            new OffsetDeleteRequestData().setGroupId("h"),
            new DescribeGroupsRequestData().setGroups(List.of("g")),
            new ListGroupsRequestData(),
            new DeleteGroupsRequestData().setGroupsNames(List.of("h")))
        .stream()
        .map(call -> TestKafkaListener.frame(call, Math.min(2, call.highestSupportedVersion()), 1))
        .toList();
  }
}
