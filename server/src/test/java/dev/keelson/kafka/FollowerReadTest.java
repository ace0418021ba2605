package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.kafka.SimKafkaConsumer.Delivery;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers that name their rack (KIP-392), with a round trip of 2 ms between racks. */
@Tag("long")
class FollowerReadTest {
  private final Simulation cluster = Simulation.setup(3).racks(3).start().withStream("scans");
  private final List<KafkaListener> listeners =
      cluster.nodes().stream().map(SimKafka::listenerOn).toList();
  private final SimNode leader = cluster.leaderOf("scans");
  private final SimNode follower = cluster.followersOf("scans").getLast();
  private final SimProducer producer = cluster.producer("scans");
  private final List<Long> sentAtNanos = new ArrayList<>();
  private final SimKafkaConsumer near;
  private String padding = "";

  FollowerReadTest() {
    cluster.network().setLatency(millis(1), 0);
    cluster.runFor(seconds(3));
    near = consumerIn(follower.rack());
    publish(5, 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 300, 80_000})
  void followerDeliversWithin3MsOfTheLeader(int gapMillis) {
    var atLeader = consumerIn(leader.rack());
    cluster.runFor(millis(100));
    publish(gapMillis > 1_000 ? 2 : 40, gapMillis);

    assertThat(near.deliveries).extracting(Delivery::node).containsOnly(follower.id());
    assertThat(atLeader.moves).isZero();
    assertThat(longestWaitNanos(near)).isLessThan(millis(30));
    var laterMicros =
        IntStream.range(5, sentAtNanos.size())
            .mapToLong(
                i ->
                    (near.deliveries.get(i).atNanos() - atLeader.deliveries.get(i).atNanos())
                        / 1_000)
            .summaryStatistics();
    assertThat(laterMicros.getMax()).isLessThanOrEqualTo(3_000);
    assertThat(laterMicros.getAverage()).isLessThan(2_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "elsewhere"})
  void consumerWithNoReplicaInItsRackStaysWithTheLeader(String rack) {
    var consumer = consumerIn(rack);
    publish(5, 500);

    assertThat(consumer.deliveries).hasSize(10);
    assertThat(consumer.moves).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void frozenDiskOfAFollowerIsHiddenFromItsConsumer(int messageBytes) {
    padding = " ".repeat(messageBytes);
    follower.disk().freeze();
    publish(600, 5);

    assertThat(near.node()).isEqualTo(leader);
    assertThat(near.moves).isEqualTo(2);
    assertThat(longestWaitNanos(near)).isLessThan(millis(30));
  }

  @Test
  void consumerReturnsToAFollowerThatIsWellAgain() {
    follower.disk().freeze();
    publish(30, 100);
    follower.disk().thaw();
    publish(70, 1_000);

    assertThat(near.node()).isEqualTo(follower);
    assertThat(near.moves).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followerThatIsCutOffSendsItsConsumerAway(boolean fromAll) {
    if (fromAll) {
      follower.host().isolate();
    } else {
      follower.cutFrom(leader);
    }
    publish(200, 10);

    assertThat(near.node()).isEqualTo(leader);
    assertThat(longestWaitNanos(near)).isLessThan(millis(450));
  }

  /** To librdkafka 2.0 the leader has then not changed, so no error would move it. */
  @Test
  void consumerThatWasSentToASuccessorIsSentBackWhenLeadershipReturns() {
    var atLeader = consumerIn(leader.rack());
    atLeader.staysAtErrors = true;
    publish(5, 100);
    leader.disk().freeze();
    publish(50, 100);
    assertThat(atLeader.node()).isNotEqualTo(leader);

    leader.disk().thaw();
    publish(70, 1_000);

    assertThat(cluster.leaderOf("scans")).isEqualTo(leader);
    assertThat(atLeader.node()).isEqualTo(leader);
    assertThat(atLeader.deliveries).hasSameSizeAs(sentAtNanos);
  }

  @Test
  void sickFollowerSendsItsConsumerAway() {
    follower.host().setLagNanos(millis(40));
    publish(400, 10);

    assertThat(near.node()).isEqualTo(leader);
    assertThat(longestWaitNanos(near)).isLessThan(millis(450));
  }

  @Test
  void consumerIsBackAtItsFollowerSoonAfterTheLeaderDies() {
    leader.crash();
    publish(200, 10);

    assertThat(near.deliveries.getLast().node()).isEqualTo(follower.id());
    assertThat(longestWaitNanos(near)).isLessThan(millis(450));
  }

  @Test
  void olderLibrdkafkaIsRecalledFromADeadFollowerByANodeThatItHasFetchedFrom() {
    assertThat(leaderNamedOnceTheFollowerIsDead(true)).isNotIn(leader.id(), follower.id());
  }

  @Test
  @KnownBug(id = "J40", failsWith = "a change of leader")
  void olderLibrdkafkaIsRecalledFromADeadFollowerByAnyNode() {
    assertThat(leaderNamedOnceTheFollowerIsDead(false))
        .as("only a change of leader moves the client")
        .isNotIn(leader.id(), follower.id());
  }

  private int leaderNamedOnceTheFollowerIsDead(boolean hasFetched) {
    SimNode asked = hasFetched ? leader : cluster.followersOf("scans").getFirst();
    var channel = new EmbeddedChannel();
    listenerOf(asked).serve(channel);
    var hello =
        new ApiVersionsRequestData()
            .setClientSoftwareName("librdkafka")
            .setClientSoftwareVersion("2.0.2");
    SimKafka.ask(asked, channel, (short) 3, hello);
    if (hasFetched) {
      SimKafka.ask(
          asked, channel, (short) 11, KafkaRequests.fetch("scans", 0).setRackId(follower.rack()));
    }
    follower.crash();
    cluster.runFor(seconds(5));
    var answer = SimKafka.ask(asked, channel, (short) 4, KafkaRequests.metadata("scans"));
    return ((MetadataResponseData) answer.data())
        .topics()
        .find("scans")
        .partitions()
        .getFirst()
        .leaderId();
  }

  @Test
  void compactedStreamIsReadAtItsLeader() {
    var compacts =
        TopicSettings.DEFAULT.with(
            List.of(SettingEdit.set(TopicSetting.CLEANUP_POLICY, "compact")));
    cluster.withTopics(List.of(new NewTopic("table", 1, 3, compacts)));
    cluster.runFor(seconds(3));

    var consumer =
        new SimKafkaConsumer(
            cluster, this::listenerOf, "table", cluster.followersOf("table").getFirst().rack());
    cluster.runFor(seconds(1));

    assertThat(consumer.moves).isZero();
  }

  private SimKafkaConsumer consumerIn(String rack) {
    return new SimKafkaConsumer(cluster, this::listenerOf, "scans", rack);
  }

  private KafkaListener listenerOf(SimNode node) {
    return listeners.get(node.id() - 1);
  }

  private void publish(int messages, int gapMillis) {
    for (int i = 0; i < messages; i++) {
      cluster.runFor(millis(gapMillis));
      producer.send(sentAtNanos.size() + padding);
      sentAtNanos.add(cluster.nanos());
    }
    cluster.runFor(millis(500));
  }

  /** Also checks that each message has come once, and in order. */
  private long longestWaitNanos(SimKafkaConsumer consumer) {
    assertThat(consumer.deliveries)
        .map(delivery -> Integer.parseInt(delivery.value().strip()))
        .isEqualTo(IntStream.range(0, sentAtNanos.size()).boxed().toList());
    return IntStream.range(0, sentAtNanos.size())
        .mapToLong(i -> consumer.deliveries.get(i).atNanos() - sentAtNanos.get(i))
        .max()
        .orElseThrow();
  }
}
