package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.security.SecureCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MadeUpPasswordIT {
  @Test
  void passwordIsPrintedBeforeTheOldOneStopsWorking(@TempDir Path secrets) throws Exception {
    try (var cluster = new SecureCluster(secrets, 1)) {
      var oldOneWorked = new AtomicBoolean();
      var printed =
          new StringWriter() {
            @Override
            public void flush() {
              oldOneWorked.compareAndSet(false, cluster.attempt("user list").exitCode() == 0);
            }
          };

      Keelson.commandLine()
          .setOut(new PrintWriter(printed, true))
          .execute(
              "user",
              "password",
              "admin",
              "--config=" + cluster.keyring().commandSettings(),
              "--server=" + cluster.nodes().node(1).http());

      assertThat(oldOneWorked).isTrue();
      var admin = cluster.access("admin", printed.toString().strip());
      assertThat(cluster.http(admin, "GET /v1/streams").statusCode()).isEqualTo(200);
    }
  }
}
