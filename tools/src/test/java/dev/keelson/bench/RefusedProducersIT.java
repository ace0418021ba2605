package dev.keelson.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The generator says who has no room for its producers: a node, or its own process. */
@Timeout(300)
class RefusedProducersIT {
  @Test
  void eitherLimitOnOpenFilesIsNamed(@TempDir Path folder) throws Exception {
    Path withFewFiles = folder.resolve("keelson");
    Files.writeString(
        withFewFiles,
        "#!/bin/sh\nulimit -n 480 && exec '%s' \"$@\"\n".formatted(LocalCluster.launcher()));
    Files.setPosixFilePermissions(withFewFiles, PosixFilePermissions.fromString("rwx------"));
    try (var cluster = LocalCluster.ofNodes(1).build()) {
      cluster.node(1).install(withFewFiles);
      cluster.startAll();

      assertThat(failedBench(LocalCluster.launcher(), cluster, "--prefix=first"))
          .contains("a node refuses producers' connections")
          .containsPattern("New connections were refused: [0-9,]+ by node 1\\.");
      assertThat(failedBench(withFewFiles, cluster, "--prefix=second"))
          .contains("one process of the generator must connect 600 producers")
          .doesNotContain("Exception");
    }
  }

  private static String failedBench(Path launcher, LocalCluster cluster, String prefix)
      throws Exception {
    Process bench =
        new ProcessBuilder(
                launcher.toString(),
                "bench",
                "--bootstrap=" + cluster.bootstrapServers(),
                "--create",
                prefix,
                "--replicas=1",
                "--streams=1",
                "--producers=600",
                "--rate=100",
                "--patience=3")
            .redirectErrorStream(true)
            .start();
    String output = new String(bench.getInputStream().readAllBytes(), UTF_8);
    assertThat(bench.waitFor()).as(output).isOne();
    return output;
  }
}
