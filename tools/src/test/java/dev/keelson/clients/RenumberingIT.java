package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.local.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * After a final error librdkafka raises its epoch, and numbers what is unanswered from 0 again. The
 * node gets the same batches in both tests, though one wants a parcel stored once, and the other
 * twice.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RenumberingIT {
  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(1).start();

  @Test
  @KnownBug(id = "N49", failsWith = "but was: \"acknowledged 1 stored 2\"")
  void messageWhoseAnswerWasLostIsStoredOnceThoughAnotherIsRefused() throws Exception {
    assertThat(outcomeOf("lost")).isEqualTo("acknowledged 1 stored 1");
  }

  @Test
  void equalMessageAfterARefusalIsNotTakenForARetry() throws Exception {
    assertThat(outcomeOf("repeated")).isEqualTo("acknowledged 2 stored 2");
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
