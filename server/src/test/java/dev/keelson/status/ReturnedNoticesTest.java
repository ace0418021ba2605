package dev.keelson.status;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ReturnedNoticesTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");

  @Test
  void anAppendThatTheEarlierReleaseLeftUnfinishedIsToldUntilItsStreamIsDeleted() {
    var settings =
        TopicSettings.forReturned(new TopicSettings.Origin(topic("scans").id(), "scans"));
    cluster.withTopics(List.of(new Command.NewTopic("scans.returned", 1, 3, settings)));
    assertThat(notices()).contains("have come back in scans.returned: publish again");

    Topic returned = topic("scans.returned");
    Stories.commitUnchecked(
        cluster, _ -> List.of(ValueFamily.APPEND_ORDERS.put("scans", returned.id())));
    assertThat(notices()).contains("began to append scans.returned to scans", "from offset 0");

    cluster.submit(new Command.DeleteTopics(List.of(returned.id())));
    assertThat(notices()).isEmpty();
    assertThat(ValueFamily.APPEND_ORDERS.names(cluster.metadata())).isEmpty();
  }

  private Topic topic(String name) {
    return requireNonNull(cluster.metadata().topic(name));
  }

  private String notices() {
    return ReturnedNotices.of(1, cluster.metadata(), new TreeMap<>()).stream()
        .map(NodeStatus.Notice::text)
        .collect(Collectors.joining());
  }
}
