package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real nodes return with changes that a recovery of the controller has undone. */
@Timeout(300)
class MergeIT {
  private final LocalCluster cluster = LocalCluster.ofNodes(3).start();
  private final LocalNode survivor = cluster.node(3);
  private final List<LocalNode> absent = List.of(cluster.node(1), cluster.node(2));

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void twoStreamsOfOneNameAreBothKeptAndTheOperatorIsTold() throws Exception {
    onceItSays("status", "all is well");
    survivor.stop();
    succeed("stream create scans");
    publish("before");
    absent.forEach(LocalNode::stop);
    survivor.start();
    String plan;
    do {
      plan = onceItSays("recover", "would recover the controller").split(" ", 3)[1];
    } while (keelson("recover --lost 1,2 --confirm " + plan).exitCode() != 0);
    succeed("stream create scans --replicas 1");
    publish("since");

    absent.forEach(LocalNode::start);

    absent.forEach(LocalNode::awaitReady);
    onceItSays("status", "is now scans.displaced");
    publish("after");
    assertThat(messagesIn("scans")).isEqualTo("since\nafter\n");
    assertThat(messagesIn("scans.displaced")).isEqualTo("before\n");
    succeed("stream delete scans.displaced --yes");
    succeed("stream delete scans --yes"); // Its one replica would keep the status degraded.
    onceItSays("status", "degraded: nodes have returned");
    String list = onceItSays("merge list", "RenameTopic");
    assertThat(keelson("merge dismiss 1").err()).contains("no merge 1");
    Pattern.compile("merge dismiss \\d+").matcher(list).results().forEach(m -> succeed(m.group()));
    succeed("recover --resume-cleanup");
    onceItSays("status", "all is well");
  }

  private void publish(String text) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", cluster.bootstrapServers());
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>("scans", text)).get();
    }
  }

  private String messagesIn(String stream) {
    var command = new ArrayList<>(List.of(LocalCluster.launcher().toString()));
    command.addAll(List.of(arguments("tail " + stream + " --from start")));
    return Ran.program(new byte[0], command).output();
  }

  /** The controller may still be electing its leader. */
  private void succeed(String words) {
    while (keelson(words).exitCode() != 0) {
      Thread.onSpinWait();
    }
  }

  private String onceItSays(String words, String text) {
    String said = keelson(words).out();
    while (!said.contains(text)) {
      said = keelson(words).out();
    }
    return said;
  }

  private Ran keelson(String words) {
    return Ran.keelson(arguments(words));
  }

  private String[] arguments(String words) {
    var servers = cluster.nodes().stream().map(node -> node.http().toString()).toList();
    return (words + " --server " + String.join(",", servers)).split(" ");
  }
}
