package dev.keelson.http;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Support looks for a parcel in the console. */
@Timeout(300)
class ConsoleKeysIT {
  private static final ConsoleBrowser BROWSER = new ConsoleBrowser();
  private static final LocalCluster CLUSTER = LocalCluster.ofNodes(1).start();
  private static final String HOME = CLUSTER.node(1).httpUri("/").toString();
  private static final ApiClient API = new ApiClient(CLUSTER.node(1).httpUri("/"));

  private final ConsoleBrowser.Tab tab = BROWSER.newTab();
  private final Page page = tab.page;
  private final Locator values = page.locator("#messages .value");

  @AfterAll
  static void stop() {
    BROWSER.close();
    CLUSTER.close();
  }

  @AfterEach
  void nothingWentWrongOrOutside() {
    tab.close();
  }

  @Test
  void aKeyIsFoundExactlyUntilItIsDeleted() throws IOException {
    API.send("PUT", "/v1/streams/parcels", Map.of("partitions", 3));
    publish("parcels", "p 7&?", "at the depot", 1);
    publish("parcels", "p 7&?", "<b>delivered</b>", 1);
    publish("parcels", "p 7&?7", "lost", 1);
    tab.open(HOME, "streams/parcels");
    tab.follow("Find a key");

    page.fill("[name=key]", "p 7&?");
    tab.press("Find");

    assertThat(values).hasText("<b>delivered</b>");
    tab.photograph("key-latest");
    publish("parcels", "p 7&?", null, 1);
    page.reload();
    assertThat(page.locator(".empty")).containsText("This key was deleted");
    page.fill("[name=key]", "p");
    tab.press("Find");
    assertThat(page.locator(".empty")).containsText("Everything has been searched");
  }

  @Test
  void aHistoryComesInStepsAndThenLive() throws IOException {
    API.send("PUT", "/v1/streams/scans", Map.of("partitions", 3));
    publish("scans", "truck-7", "scan", 250);
    publish("scans", "truck-77", "other", 5);

    tab.open(HOME, "streams/scans/keys?key=truck-7&show=history");

    assertThat(page.locator(".more")).containsText("200 messages so far");
    tab.photograph("key-history");
    tab.press("Search further");
    assertThat(page.locator(".more")).containsText("250 messages, the oldest first");
    tab.press("Live");
    publish("scans", "truck-7", "new", 1);
    assertThat(values.last()).hasText("new");
    page.fill("[name=to]", "2001-01-01T00:00");
    tab.press("Find");
    assertThat(page.locator(".empty")).containsText("No message was found");
  }

  @Test
  void aKeysMessagesGoWhenItsStreamIsMadeAgain() throws IOException {
    API.send("PUT", "/v1/streams/again", Map.of("partitions", 1));
    publish("again", "p7", "old", 1);
    tab.open(HOME, "streams/again/keys?key=p7&show=history");
    assertThat(values).hasText("old");

    API.send("DELETE", "/v1/streams/again", Map.of("If-Match", "*"), null);
    API.send("PUT", "/v1/streams/again", Map.of("partitions", 3));

    assertThat(page.locator("#browser .notice")).containsText("made again");
    assertThat(values).hasCount(0);
  }

  @Test
  void aBinaryKeyIsFoundAsItIsShown() throws IOException {
    API.send("PUT", "/v1/streams/binary", Map.of("partitions", 1));
    var message = Map.of("keyBase64", "/wAABw==", "value", "found");
    API.send(
        "POST",
        "/v1/streams/binary/batches",
        Map.of("messages", List.of(message, Map.of("key", "ff 00 00 07", "value", "lookalike"))));
    tab.open(HOME, "streams/binary/messages");
    assertThat(page.locator("#messages")).containsText("ff 00 00 07");

    tab.follow("Find a key");
    page.fill("[name=key]", "ff 00 00 07");
    tab.press("Find");

    assertThat(values.or(page.getByText("No message was found"))).isVisible();
    Assertions.assertThat(values.allTextContents())
        .as("the binary key's messages")
        .containsExactly("found");
    tab.press("Read it as text");
    assertThat(values).hasText("lookalike");
  }

  @Test
  void aMessageIsPublishedByHandAndThenShown() throws IOException {
    API.send("PUT", "/v1/streams/notes", Map.of("partitions", 3));
    publish("notes", "p7", "earlier", 2);
    tab.open(HOME, "streams/notes");

    tab.press("Publish a message");
    page.fill("dialog [name=key]", "p7");
    page.fill("dialog [name=value]", "{\"at\": \"Łódź\"}");
    tab.photograph("publish");
    tab.press("Publish");

    assertThat(values).hasText("{\"at\": \"Łódź\"}");
    assertThat(page.locator("#messages .key")).hasText("p7");
  }

  private static void publish(String stream, String key, @Nullable String value, int times)
      throws IOException {
    var message = new HashMap<String, @Nullable String>(Map.of("key", key));
    message.put("value", value);
    API.send(
        "POST",
        ApiClient.streamPath(stream) + "/batches",
        Map.of("messages", Collections.nCopies(times, message)));
  }
}
