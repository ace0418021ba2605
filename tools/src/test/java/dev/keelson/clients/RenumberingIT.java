package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * After a final error librdkafka raises its epoch, and numbers what is unanswered from 0 again. The
 * node gets the same batches whether it sends a saved parcel again or an equal one. So after a
 * broken connection, neither is stored or acknowledged.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RenumberingIT {
  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(1).start();

  @Test
  void messageWhoseAnswerWasLostIsStoredOnceThoughAnotherIsRefused() throws Exception {
    assertThat(outcomeOf("lost")).isEqualTo("acknowledged 0 failed 1 stored 1");
  }

  @Test
  void equalMessageAfterABrokenConnectionFailsRatherThanPassForARetry() throws Exception {
    assertThat(outcomeOf("repeated")).isEqualTo("acknowledged 1 failed 1 stored 1");
  }

  @Test
  void equalMessageIsStoredIfItsConnectionHasAcknowledgedTheFirst() throws Exception {
    assertThat(outcomeOf("unbroken")).isEqualTo("acknowledged 2 failed 0 stored 2");
  }

  private String outcomeOf(String story) throws Exception {
    String millis = String.valueOf(System.currentTimeMillis());
    String script = "tools/src/test/python/renumbering.py";
    var command = List.of("/usr/bin/python3", script, cluster.bootstrapServers(), story, millis);
    String printed = Program.run(command, List.of());

    String contents = " " + millis + " " + millis + " 18000000010c70617263656c00";
    assertThat(printed.lines().filter(line -> line.startsWith("batch ")).distinct())
        .containsExactly("batch 0/1" + contents, "batch 1/0" + contents);
    return printed.lines().filter(line -> line.startsWith("acknowledged ")).findAny().orElseThrow();
  }
}
