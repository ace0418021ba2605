package dev.keelson.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream whose PUT was refused does not appear with the defaults when a Kafka client uses it. */
class RefusedStreamTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);

  private int put(String body) {
    return http.connect(cluster.node(1)).call("PUT /v1/streams/accounts", body).status();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"retension\":-1}", "{\"maxMessageBytes\":0}", "{\"partitions\":0}"})
  void whateverWasWrongWithIt(String body) {
    assertThat(put(body)).isEqualTo(400);

    var firstUse = new Command.CreateTopics(List.of(NewTopic.onFirstUse("accounts", 1)));
    assertThat(cluster.submit(cluster.node(2), firstUse))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.INVALID_SETTINGS)));
  }

  @Test
  void refusalThatNoControllerCanNoteIsNotGiven() {
    cluster.node(2).crash();
    cluster.node(3).crash();

    assertThat(put("{\"maxMessageBytes\":0}")).isIn(503, 504);
  }
}
