package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Debian's two Python clients, which are years old. Each script checks its own results. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PythonClientsIT {
  /** Debian's packages are installed for this one, whichever comes first on the path. */
  private static final String PYTHON = "/usr/bin/python3";

  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(3).start();

  @ParameterizedTest
  @ValueSource(strings = {"kafka_python.py", "confluent.py"})
  void publishesReadsAndAdministers(String script) throws Exception {
    var command = List.of(PYTHON, "tools/src/test/python/" + script, cluster.bootstrapServers());
    long stallsBefore = stalls();

    String printed = Program.run(command, List.of());

    assertThat(printed.lines()).contains("done");
    if (stalls() == stallsBefore) {
      assertThat(printed).as("with no stall of a node").doesNotContain("asking again");
    }
  }

  private long stalls() {
    return Pattern.compile("stood still|gone silent|too sick")
        .matcher(cluster.logs())
        .results()
        .count();
  }
}
