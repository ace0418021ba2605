package dev.keelson.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a real node keeps outside its heap, once large messages have passed through it. */
@Timeout(300)
class LargeMessagesIT {
  private static final int MESSAGES = 20;
  private static final int STORE_MIB = 64;

  @Test
  void nothingIsKeptForMessagesThatWereReadFromDisk() throws IOException {
    var plan =
        LocalCluster.ofNodes(1)
            .flags("--memory", 4 * STORE_MIB + "m")
            .environment("KEELSON_JAVA_OPTS", "-XX:NativeMemoryTracking=summary");
    try (var cluster = plan.start()) {
      var api = new ApiClient(cluster.node(1).httpUri("/"));
      var settings = Map.of("max.message.bytes", String.valueOf(8 << 20));
      api.send("PUT", "/v1/streams/scans", Map.of("settings", settings));
      var batch = Map.of("messages", List.of(Map.of("value", "x".repeat(8_000_000))));
      for (int i = 0; i < MESSAGES; i++) {
        api.send("POST", "/v1/streams/scans/batches", batch);
      }
      for (int offset = 0; offset < MESSAGES; offset++) {
        var page = api.get("/v1/streams/scans/messages?limit=1&from=" + offset);
        assertThat(page.path("messages")).hasSize(1);
      }

      // The last answer may still be there, beside the store's own buffers and one chunk of
      // Netty's.
      assertThat(buffersMib(cluster.node(1))).isLessThan(STORE_MIB + 24);
    }
  }

  /** The JVM counts direct buffers as "Other", also those that it makes for its own copying. */
  private static int buffersMib(LocalNode node) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String summary =
        Ran.program("", jcmd, String.valueOf(node.pid()), "VM.native_memory", "scale=MB").output();
    var other = Pattern.compile("Other \\(reserved=\\d+MB, committed=(\\d+)MB").matcher(summary);
    assertThat(other.find()).as(summary).isTrue();
    return Integer.parseInt(other.group(1));
  }
}
