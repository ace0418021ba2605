package dev.keelson.status;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery gives up nodes 4 and 5, and their stream is deleted before they are back. */
class HiddenSetAsideTest {
  private final Simulation cluster =
      Simulation.setup(5)
          .maxReplicas(_ -> 40)
          .archive(bucket -> bucket.graceNanos = seconds(3_600))
          .start();
  private final SimHttp http = new SimHttp(cluster);
  private final Operator operator = new Operator(cluster);
  private final List<SimNode> givenUp = List.of(cluster.node(4), cluster.node(5));

  @Test
  void aNodeIsNotRemovedUntilItsDeletedStreamIsRestoredAndHasItsMessages() {
    Topic hidden = drainWithSetAsideMessagesOfADeletedStream();
    assertThat(remove()).as("the removal").isEqualTo(409);

    cluster.submit(new Command.RestoreHidden(hidden.id(), hidden.hiddenAt(), "scans"));
    cluster.runFor(seconds(30));

    assertThat(operator.returnedOf("scans")).containsExactly("lost");
    assertThat(remove()).isEqualTo(204);
  }

  @Test
  void theStatusNamesTheStreamAndItsErasureFreesTheNode() {
    Topic hidden = drainWithSetAsideMessagesOfADeletedStream();
    assertThat(http.connect(cluster.node(1)).get("/v1/status").body())
        .contains("node 4 has set aside messages of the deleted scans");

    cluster.submit(new Command.EraseHidden(hidden.id(), hidden.hiddenAt()));
    cluster.runFor(seconds(5));

    assertThat(remove()).isEqualTo(204);
  }

  @Test
  @KnownBug(id = "TL4", failsWith = "the removal")
  void aNodeIsNotRemovedThoughOnlyTheBucketHasItsDeletedStream() {
    Topic hidden = drainWithSetAsideMessagesOfADeletedStream();
    for (int i = 0; i < 200 && cluster.metadata().topicEvenIfHidden(hidden.id()) != null; i++) {
      cluster.submit(new Command.CreateTopics(List.of(NewTopic.named("filler" + i))));
    }
    cluster.runFor(seconds(5));
    assertThat(cluster.metadata().hiddenTopics()).isEmpty();

    assertThat(remove()).as("the removal").isEqualTo(409);
  }

  private Topic drainWithSetAsideMessagesOfADeletedStream() {
    http.reportsReturns = true;
    cluster.withTopics(
        List.of(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(4, 5, 1)))));
    operator.save("scans", "kept");
    cluster.runFor(seconds(5));
    cluster.node(1).crash();
    cluster.bucket().failures = 1;
    operator.save("scans", "lost");
    givenUp.forEach(SimNode::crash);
    cluster.bucket().failures = 0;
    cluster.node(1).start();
    cluster.runFor(seconds(10));
    operator.recover(cluster.node(1));
    Topic stream = requireNonNull(cluster.metadata().topic("scans"));
    cluster.submit(new Command.DeleteTopics(List.of(stream.id()), false));
    givenUp.forEach(SimNode::start);
    cluster.runFor(seconds(30));
    cluster.submit(new Command.DrainNode(4));
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(4) == 0);
    cluster.runFor(seconds(5));
    assertThat(Operator.setAsideOn(cluster.node(4))).contains("lost");
    return requireNonNull(cluster.metadata().topicEvenIfHidden(stream.id()));
  }

  private int remove() {
    return http.connect(cluster.node(1)).call("DELETE /v1/nodes/4", "").status();
  }
}
