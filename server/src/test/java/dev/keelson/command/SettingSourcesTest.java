package dev.keelson.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.node.NodeSettings;
import dev.keelson.peer.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingSourcesTest {
  private static final String LEAST = "id=1\ndata=/var/lib/keelson\nseeds=a:1,b:2\n";

  @TempDir Path folder;

  @Test
  void aFlagBeatsTheEnvironmentWhichBeatsTheFile() throws IOException {
    var environment = Map.of("KEELSON_ID", "2", "KEELSON_RACK", "north", "KEELSON_FAULTS", "true");

    NodeSettings settings = server(LEAST + "rack=south\nmemory=2g\n", environment, "--id=3");

    assertThat(settings.id()).isEqualTo(3);
    assertThat(settings.cluster().rack()).isEqualTo("north");
    assertThat(settings.faults()).isNotNull();
    assertThat(settings.memory().totalBytes()).isEqualTo(2L << 30);
    assertThat(settings.seeds()).containsExactly(new Address("a", 1), new Address("b", 2));
  }

  @Test
  void aVeryLongWaitDoesNotWrapAround() throws IOException {
    NodeSettings settings = server(LEAST, Map.of(), "--rebuild-after=9999999999");

    assertThat(Duration.ofNanos(settings.cluster().rebuildAfterNanos()).toDays())
        .isGreaterThan(20_000);
  }

  @Test
  void aMisspeltSettingIsNotIgnored() {
    assertThatThrownBy(() -> server(LEAST + "securty=/etc/keelson\n", Map.of(), "--id=1"))
        .hasMessageContaining("'securty'");
  }

  @Test
  void aNodeAcceptsAFileThatAlsoHasSettingsOfOtherCommands() throws IOException {
    assertThat(server(LEAST + "user=admin\n", Map.of(), "--id=1").id()).isEqualTo(1);
  }

  @Test
  void everyPortStaysOnLoopbackUnlessSecuredOrDeclaredInsecure() throws IOException {
    for (String port : new String[] {"listen", "peer-listen", "http-listen"}) {
      String open = LEAST + port + "=0.0.0.0:5000\nadvertise=n1\n";

      assertThatThrownBy(() -> server(open, Map.of(), "--id=1")).hasMessageContaining("--insecure");
      assertThat(server(open, Map.of(), "--insecure").cluster().peer().host()).isEqualTo("n1");
      assertThat(server(open, Map.of(), "--security=secrets").security()).isNotNull();
    }
  }

  @Test
  void aFlagThatIsAlsoInTheSettingsStaysOn() throws IOException {
    String open = LEAST + "listen=0.0.0.0:5000\nadvertise=n1\nid=1\n";

    assertThat(server(open + "insecure=true\n", Map.of(), "--insecure").id()).isEqualTo(1);
    assertThat(server(open, Map.of("KEELSON_INSECURE", "true"), "--insecure").id()).isEqualTo(1);
    assertThat(server(open + "insecure=false\n", Map.of(), "--insecure").id()).isEqualTo(1);
    assertThat(server(open + "insecure=true\n", Map.of(), "--id=1").id()).isEqualTo(1);
  }

  @Test
  void theExampleForDeploymentIsValid() throws IOException {
    String example = Files.readString(Path.of("deploy/keelson.conf"));

    assertThat(server(example, Map.of(), "--id=1").security()).isNotNull();
  }

  private NodeSettings server(String file, Map<String, String> environment, String flag)
      throws IOException {
    Path config = Files.writeString(folder.resolve("keelson.conf"), file);
    var parsed =
        ServerMain.commandLine()
            .setDefaultValueProvider(new SettingSources(environment))
            .parseArgs("server", "--config", config.toString(), flag);
    return ((ServerCommand) parsed.subcommand().commandSpec().userObject()).settings();
  }
}
