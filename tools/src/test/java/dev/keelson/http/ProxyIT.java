package dev.keelson.http;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Route;
import dev.keelson.cli.Ran;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients behind nginx, which buffers, speaks HTTP/1.0, replaces the Host and ends TLS. */
@Timeout(300)
class ProxyIT {
  @AutoClose private static final LocalCluster CLUSTER = LocalCluster.ofNodes(1).start();
  @AutoClose private static final ConsoleBrowser BROWSER = new ConsoleBrowser();

  @AutoClose private final Nginx nginx;
  private final ApiClient api;

  ProxyIT(@TempDir Path folder) throws Exception {
    nginx = new Nginx(folder, CLUSTER.node(1).httpUri("/"));
    api = new ApiClient(URI.create(nginx.home));
  }

  @Test
  void eventsArriveAsTheyAreSaved() throws IOException {
    api.send("PUT", "/v1/streams/live", Map.of());
    String url = nginx.secureHome + "v1/streams/live/messages";
    String ca = nginx.certificate.toString();
    String accept = "Accept: text/event-stream";
    Process listener =
        new ProcessBuilder("curl", "-sNm60", "--cacert", ca, "-H", accept, url).start();
    try (var events = listener.inputReader()) {
      assertThat(events.readLine()).startsWith("id: -1.");

      Ran.program("", "curl", "-sSf", "--retry", "20", "--cacert", ca, "-d", "news", url).output();

      assertThat(events.lines().limit(3).toList().getLast()).endsWith("\"news\"}");
    } finally {
      listener.destroy();
    }
  }

  @Test
  void consoleMakesAStreamAndDoesNotPageOnIntoItsNamesake() throws IOException {
    try (ConsoleBrowser.Tab tab = BROWSER.newTab()) {
      tab.open(nginx.home, "streams");
      tab.press("New stream");
      tab.page.getByLabel("Name").fill("notes");
      tab.press("Create");
      assertThat(tab.rows("partition").locator(".replica.leader")).hasCount(1);
      publish("notes", "old", 200);
      tab.follow("Messages");
      tab.press("Show older");
      assertThat(tab.page.locator("#messages .value")).hasCount(100);

      // Otherwise the page's own refresh may find the new stream before the button is pressed.
      var heldRefreshes = new ArrayList<Route>();
      tab.page.route("**/v1/streams/notes", heldRefreshes::add);
      tab.page.waitForCondition(() -> !heldRefreshes.isEmpty());
      makeAgain("notes");
      publish("notes", "new", 300);
      tab.press("Show older");

      assertThat(tab.page.locator("main")).containsText("an earlier stream with this name");
      assertThat(tab.page.locator("#messages")).not().containsText("new");

      tab.page.unrouteAll();
      assertThat(tab.page.locator("main")).containsText("has been deleted and made again");
    }
  }

  @Test
  void tailThatComesBackToAStreamThatWasMadeAgainSaysSo() throws Exception {
    api.send("PUT", "/v1/streams/scans", Map.of());
    publish("scans", "old", 1);
    String position = api.get("/v1/streams/scans/messages").path("position").asText();
    publish("scans", "later", 1);
    String[] tail = {
      LocalCluster.launcher().toString(),
      "tail",
      "scans",
      "--from",
      position,
      "--server",
      nginx.home
    };
    assertThat(Ran.program("", tail).output()).isEqualTo("later\n");

    makeAgain("scans");
    publish("scans", "new", 3);

    assertThat(Ran.program("", tail).err()).contains("an earlier stream with this name");
  }

  private void makeAgain(String stream) throws IOException {
    api.send("DELETE", "/v1/streams/" + stream, Map.of("If-Match", "*"), null);
    api.send("PUT", "/v1/streams/" + stream, Map.of());
  }

  private void publish(String stream, String value, int count) throws IOException {
    var messages = Collections.nCopies(count, Map.of("value", value));
    api.send("POST", "/v1/streams/" + stream + "/batches", Map.of("messages", messages));
  }
}
