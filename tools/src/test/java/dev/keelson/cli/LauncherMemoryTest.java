package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher, in a control group that allows 700 MiB. */
class LauncherMemoryTest {
  @ParameterizedTest
  @ValueSource(strings = {"256m", "auto"})
  void nodeDoesNotStartUnderALimitThatFloodsCouldTakeItBeyond(String memory, @TempDir Path home)
      throws IOException, InterruptedException {
    Path bin = Files.createDirectory(home.resolve("bin"));
    Files.copy(Path.of("bin/keelson"), bin.resolve("keelson"));
    Files.writeString(bin.resolve("find-java"), "JAVA_HOME=/nowhere");
    Files.writeString(bin.resolve("find-limits"), "find_limits() { cores=2 limit_mib=700; }");
    var launcher = new ProcessBuilder("bash", bin + "/keelson", "server", "--memory", memory);
    launcher.environment().put("KEELSON_LIB", home.toString());

    Process process = launcher.redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("a node needs 768 MiB");
    assertThat(process.waitFor()).isEqualTo(1);
  }
}
