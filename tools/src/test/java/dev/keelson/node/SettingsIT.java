package dev.keelson.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Settings, on their way through the launcher to a real node. */
class SettingsIT {
  @TempDir Path folder;

  @Test
  void theHeapFollowsAFileThatWindowsHasSaved() throws IOException {
    Path file = Files.writeString(folder.resolve("node.conf"), "\uFEFF\tmemory = 1g\r\nrack=a\r\n");

    try (var cluster = LocalCluster.ofNodes(1).flags("--config", file.toString()).start()) {
      String command = Files.readString(Path.of("/proc/" + cluster.node(1).pid() + "/cmdline"));

      assertThat(command).contains("-Xmx512m");
    }
  }

  @Test
  void aFileThatIsRefusedMakesNoDataFolder() throws IOException {
    String settings = "id=1\nseeds=127.0.0.1:7100\ndata=%s/n1 # the SSD\n".formatted(folder);
    Path file = Files.writeString(folder.resolve("node.conf"), settings);

    Ran ran = Ran.program("", LocalCluster.launcher().toString(), "--config=" + file, "server");

    assertThat(ran.exitCode()).isEqualTo(2);
    assertThat(ran.err()).contains("line 3 of " + file + " has a comment after its value");
    assertThat(folder.toFile().list()).containsExactly("node.conf");
  }

  @Test
  void kafkaClientsAreToldAnIpv6HostWithoutBrackets() {
    try (var cluster = LocalCluster.ofNodes(1).build()) {
      int port = cluster.node(1).kafka().port();
      cluster.node(1).install(LocalCluster.launcher(), "--advertise-kafka", "[::1]:" + port);
      cluster.startAll();

      String metadata = Ran.program("", "kcat", "-L", "-b", cluster.bootstrapServers()).output();

      assertThat(metadata).contains("broker 1 at ::1:" + port);
    }
  }
}
