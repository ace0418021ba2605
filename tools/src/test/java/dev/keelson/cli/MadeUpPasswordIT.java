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

      changePassword(cluster, new PrintWriter(printed, true));

      assertThat(oldOneWorked).isTrue();
      var admin = cluster.access("admin", printed.toString().strip());
      assertThat(cluster.http(admin, "GET /v1/streams").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void passwordThatCannotBePrintedIsNotSet(@TempDir Path secrets) throws Exception {
    try (var cluster = new SecureCluster(secrets, 1)) {
      var closed = new PrintWriter(new StringWriter());
      closed.close();

      assertThat(changePassword(cluster, closed)).isNotZero();
      assertThat(cluster.attempt("user list").exitCode()).isZero();
    }
  }

  private static int changePassword(SecureCluster cluster, PrintWriter out) {
    String config = "--config=" + cluster.keyring().commandSettings();
    String server = "--server=" + cluster.nodes().node(1).http();
    return Keelson.commandLine().setOut(out).execute("user", "password", "admin", config, server);
  }
}
