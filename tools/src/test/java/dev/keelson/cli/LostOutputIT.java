package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class LostOutputIT {
  private static final String VERSION = LocalCluster.launcher() + " version";

  @Test
  void commandFailsIfItsOutputCannotBeWritten() {
    Ran ran = Ran.program("", "bash", "-c", VERSION + " >/dev/full");

    assertThat(ran.exitCode()).isEqualTo(1);
    assertThat(ran.err()).contains("could not be written");
  }

  @Test
  void commandSucceedsIfTheReaderOfItsOutputHasHadEnough() {
    Ran ran = Ran.program("", "bash", "-o", "pipefail", "-c", VERSION + " | true");

    assertThat(ran.exitCode()).isZero();
  }
}
