package dev.keelson.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A logger that one thread asks for while another sets SLF4J up can stay silent for good. That is
 * too rare to wait for, so this checks the order that rules it out.
 */
@Timeout(300)
class LoggingStartIT {
  @Test
  void loggingIsSetUpBeforeASecondThreadCanAskForALogger(@TempDir Path folder) throws IOException {
    Path log = folder.resolve("classes.log");
    LocalCluster.ofNodes(1)
        .environment("KEELSON_JAVA_OPTS", "-Xlog:class+init:file=" + log)
        .start()
        .close();

    List<String> whileAlone =
        Files.readAllLines(log).stream()
            .takeWhile(line -> !line.contains("keelson-preload") && !line.contains("ServerMain"))
            .filter(line -> line.contains("dev/keelson/"))
            .toList();
    assertThat(whileAlone)
        .anyMatch(line -> line.contains("Initializing 'dev/keelson/logging/LogProvider'"));
  }
}
