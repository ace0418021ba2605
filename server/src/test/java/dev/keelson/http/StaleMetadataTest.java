package dev.keelson.http;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.CreateTopics;
import dev.keelson.cluster.Command.DeleteTopics;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The power fails everywhere before nodes 4 to 9 have saved the newest metadata. */
class StaleMetadataTest {
  private static final NewTopic NEW = new NewTopic("new", 1, 3, TopicSettings.DEFAULT);

  private final Simulation cluster = Simulation.ofNodes(9).withStreams("s", 27);
  private final SimHttp http = new SimHttp(cluster);
  private final List<SimNode> controllers = cluster.nodes().subList(0, 3);
  private final List<SimNode> others = cluster.nodes().subList(3, 9);
  private final String old =
      cluster.metadata().topics().stream()
          .map(Topic::name)
          .filter(topic -> others.containsAll(cluster.replicasOf(topic)))
          .findFirst()
          .orElseThrow();

  @Test
  void aForgottenStreamIsNeverSaidNotToExistAndTheOthersWork() {
    forgetAfter(() -> cluster.submit(controllers.getFirst(), new CreateTopics(List.of(NEW))));
    cluster.runFor(seconds(10));
    SimHttpClient device = http.connect(others.getFirst());

    assertThat(publish(device, "new")).isEqualTo(503);
    assertThat(publish(http.connect(cluster.leaderOf(old)), old)).isEqualTo(200);

    controllers.forEach(SimNode::start);
    cluster.runFor(seconds(10));
    assertThat(publish(device, "new")).isEqualTo(200);
    assertThat(publish(device, "typo")).isEqualTo(404);
  }

  @Test
  void aDeletedStreamDoesNotComeBackWhileTheControllerStarts() {
    Topic doomed = requireNonNull(cluster.metadata().topic(old));
    SimNode holder = cluster.leaderOf(old);
    forgetAfter(
        () -> cluster.submit(controllers.getFirst(), new DeleteTopics(List.of(doomed.id()))));
    cluster.runFor(millis(1_500));

    assertThat(holder.core().cluster().isReady()).isFalse();
    assertThat(publish(http.connect(holder), old)).isEqualTo(503);

    controllers.forEach(SimNode::start);
    cluster.await("readiness", () -> holder.core().cluster().isReady());
    assertThat(publish(http.connect(holder), old)).isEqualTo(404);
  }

  private void forgetAfter(Runnable change) {
    cluster.runFor(seconds(2));
    others.forEach(node -> node.disk().freeze());
    change.run();
    cluster.nodes().forEach(SimNode::cutPower);
    others.forEach(node -> node.disk().thaw());
    others.forEach(SimNode::start);
  }

  private static int publish(SimHttpClient device, String name) {
    device.send(SimHttpClient.request("POST /v1/streams/" + name + "/messages", "scan"));
    return device.answer().status();
  }
}
