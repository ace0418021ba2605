package dev.keelson.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.node.NodeSettings;
import dev.keelson.peer.Address;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"retention", "racks", "mqtt", "user", "config"})
  void aNodeRefusesANameThatItWouldIgnore(String name) {
    assertThatThrownBy(() -> server(LEAST + name + "=1\n", Map.of(), "--id=1"))
        .hasMessageContainingAll("'" + name + "'", "keelson defaults set");
  }

  @Test
  void aNodeStartsFromAShellThatNamesTheAdministratorsFile() throws IOException {
    var environment = Map.of("KEELSON_DATA", "/var/lib/keelson", "KEELSON_SEEDS", "a:1");

    assertThat(server("ca=ca.pem\nuser=admin\n", environment, "--id=1").id()).isEqualTo(1);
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data=/var/lib/keelson\r\nmemory=4g\r\nseeds=a:1,b:2\r\n",
        "data=/var/lib/keelson\rmemory=4g\rseeds=a:1,b:2",
        "\uFEFFdata=/var/lib/keelson\nmemory=4g\nseeds=a:1,b:2\n",
        "\uFEFF# it's \"ours\"; C:\\\n\n\tdata\t= /var/lib/keelson \nmemory: 4g\nseeds = a:1 , b:2,\n",
        "data\u00a0=\u00a0/var/lib/keelson\u00a0\nmemory 4g\nseeds=a:1,\u00a0b:2\n",
        "data=/var/lib/keelson\nmemory=4g\nmemory=4g\nseeds=a\\:1, \\ \r\n  b\\:2\n"
      })
  void aFileAsPeopleSaveItReadsLikeACleanOne(String file) throws IOException {
    assertThat(server(file, Map.of(), "--id=1"))
        .isEqualTo(server(LEAST + "memory=4g\n", Map.of(), "--id=1"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      value = {
        "data=\"/srv/keelson\"|line 2 of .* has quotes",
        "data = “/srv/keelson”|quotes",
        "data=/srv/keelson # the SSD|a comment",
        "data=/srv/keelson // the SSD|a comment",
        "data=/srv/keelson;|a semicolon",
        "data=/srv/keelson,|not the path",
        "data=~/keelson|not the path",
        "data==/srv/keelson|not the path",
        "data=|not the path",
        "data=file:///srv/keelson|not the path",
        "data=[/srv/keelson]|not the path",
        "data => /srv/keelson|not the path",
        "data=/srv/keelson memory=300m|two settings",
        "data=/srv/${NODE}|a variable",
        "data=data\\n1|a backslash",
        "^data=/srv/keelson\\\nrack=a^|a backslash",
        "data=/srv/\u200bkeelson|an invisible character",
        "^data=/srv/a\ndata=/srv/b^|line 3 of .* a second value for 'data'",
        "[server]|no setting"
      })
  void aLineThatWouldChooseAnotherFolderIsRefusedWithTheCause(String line, String cause) {
    assertThatThrownBy(() -> server("seeds=a:1\n" + line, Map.of(), "--id=1"))
        .hasMessageFindingMatch(cause);
  }

  @Test
  void aFileInUtf16IsRefusedWithTheCause() throws IOException {
    Path file = Files.writeString(folder.resolve("wide.conf"), LEAST, StandardCharsets.UTF_16);

    assertThatThrownBy(() -> SettingsFile.read(file)).hasMessageContaining("Save it as UTF-8");
  }

  @Test
  void variablesFromAFileWithWindowsLineEndsMeanTheSame() throws IOException {
    var environment = Map.of("KEELSON_DATA", "/var/lib/keelson\r", "KEELSON_SEEDS", "a:1, b:2\r");

    assertThat(server("", environment, "--id=1")).isEqualTo(server(LEAST, Map.of(), "--id=1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--seeds=a:1 b:2", "--seeds=http://a:1", "--advertise=n1:9092"})
  void whatIsNoHostIsRefusedAtTheStart(String flag) {
    assertThatThrownBy(() -> server(LEAST, Map.of(), flag)).hasMessageContaining("is not a host");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fd00::7", "[fd00::7]"})
  void anIpv6HostHasBracketsInAnAddressAndNoneForKafka(String host) throws IOException {
    Address kafka = server(LEAST, Map.of(), "--advertise=" + host).cluster().kafka();

    assertThat(kafka).isEqualTo(Address.parse("[fd00::7]:9092")).hasToString("[fd00::7]:9092");
    assertThat(kafka.bareHost()).isEqualTo("fd00::7");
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
