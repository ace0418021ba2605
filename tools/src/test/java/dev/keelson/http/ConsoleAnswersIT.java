package dev.keelson.http;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.Route.FulfillOptions;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The console says what it does not know, and does just what it has shown. */
@Timeout(300)
class ConsoleAnswersIT {
  private static final Map<String, String> ANY_VERSION = Map.of("If-Match", "*");
  private static final ConsoleBrowser BROWSER = new ConsoleBrowser();
  private static final LocalCluster CLUSTER = LocalCluster.ofNodes(1).flags("--faults").start();
  private static final String HOME = CLUSTER.node(1).httpUri("/").toString();
  private static final ApiClient API = new ApiClient(CLUSTER.node(1).httpUri("/"));

  private final ConsoleBrowser.Tab tab = BROWSER.newTab();
  private final Page page = tab.page;
  private final Locator values = page.locator("#messages .value");
  private final Locator dialogsNotice = page.locator("dialog .notice");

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
  void aSearchThatLostItsNodeIsIncompleteAndGoesOn() throws IOException {
    create("long", 1);
    publish("long", "needle", 1);
    publish("long", "hay", 2_000);
    var reads = new AtomicInteger();
    page.route(
        "**/messages?*",
        route -> {
          if (reads.incrementAndGet() == 4) {
            route.abort();
          } else {
            route.resume();
          }
        });

    tab.open(HOME, "streams/long/messages?text=needle");

    assertThat(page.locator(".more")).containsText("This is incomplete");
    tab.photograph("search-interrupted");
    tab.press("Go on");
    assertThat(page.locator(".more")).containsText("1 found in 2,001 messages");
  }

  @Test
  void aSearchThatWasRefusedAPartitionIsIncomplete() throws IOException {
    create("halved", 2);
    publish("halved", "hay", 3);
    page.route("**/messages?partition=1*", route -> refuse(route, 503));

    tab.open(HOME, "streams/halved/messages?text=needle");

    assertThat(page.locator(".more")).containsText("0 found in 3 messages. This is incomplete");
    page.unrouteAll();
    tab.press("Try again");
    assertThat(page.locator(".empty")).hasText("Not found in 3 messages.");
  }

  @Test
  void messagesAreThoseOfThePresentStream() throws IOException {
    create("again", 1);
    tab.open(HOME, "streams/again/messages");
    assertThat(page.locator(".empty")).hasText("There are no messages here.");
    publish("again", "old", 1);
    assertThat(values).hasText("old");

    API.send("DELETE", "/v1/streams/again", ANY_VERSION, null);
    create("again", 1);
    publish("again", "new", 1);

    assertThat(values).hasText("new");
    assertThat(page.locator("#browser .notice")).containsText("made again");
  }

  @Test
  void aPartitionThatDoesNotExistIsNotCalledEmpty() throws IOException {
    create("three", 3);

    tab.open(HOME, "streams/three/messages?partition=9");

    assertThat(page.locator("#browser .notice")).containsText("There is no partition 9");
  }

  @Test
  void liveSaysWhatItLeavesOutAndWhenItIsPaused() throws IOException {
    create("busy", 1);
    publish("busy", "first", 1);
    tab.open(HOME, "streams/busy/messages");
    assertThat(values).hasText("first");
    tab.press("Live");

    publish("busy", "later", 400);

    assertThat(page.locator("#browser .notice")).containsText("left out about 350 messages");
    values.first().click();
    assertThat(page.locator(".filter")).hasText("Live, paused");
    tab.photograph("live");
  }

  @Test
  void aMessageThatIsDatedEarlyHidesNoOtherOfItsPartition() throws IOException {
    create("dated", 2);
    publishDated("dated", 0, "older", 2_000, 60);
    publishDated("dated", 1, "newer", 3_000, 60);
    publishDated("dated", 1, "late", 1_000, 1);

    tab.open(HOME, "streams/dated/messages");

    assertThat(page.locator(".more")).containsText("50 messages");
    Assertions.assertThat(values.allTextContents()).as("the newest messages").contains("newer");
  }

  @Test
  void liveShowsNewMessagesHoweverEarlyTheyAreDated() throws IOException {
    create("backdated", 2);
    publishDated("backdated", 0, "older", 2_000, 60);
    tab.open(HOME, "streams/backdated/messages");
    tab.press("Live");
    assertThat(values).hasCount(50);

    publishDated("backdated", 1, "late", 1_000, 30);
    assertThat(values.first()).hasText("late");
    publishDated("backdated", 0, "next", 3_000, 1);

    assertThat(values.first()).hasText("next");
    assertThat(values.nth(30)).hasText("late");
  }

  private static void publishDated(
      String stream, int partition, String value, long timeMillis, int times) throws IOException {
    var messages = Collections.nCopies(times, Map.of("value", value, "timestamp", timeMillis));
    API.send(
        "POST",
        "/v1/streams/" + stream + "/batches?partition=" + partition,
        Map.of("messages", messages));
  }

  @Test
  void liveGoesOnAfterAPublishFromItsOwnTab() throws IOException {
    create("own", 1);
    tab.open(HOME, "streams/own/messages");
    tab.press("Live");

    tab.press("Publish a message");
    page.fill("dialog [name=value]", "mine");
    tab.press("Publish");

    assertThat(page.locator("dialog")).isHidden();
    publish("own", "another's", 1);
    assertThat(values).hasText(new String[] {"another's", "mine"});
  }

  @Test
  void aQueueWhoseStreamIsDeletedIsNotSaidToBeUnused() throws IOException {
    create("chores", 1);
    publish("chores", "job", 1);
    API.send("POST", "/v1/streams/chores/take?group=dispatch", Map.of());
    API.send("DELETE", "/v1/streams/chores", ANY_VERSION, null);

    tab.open(HOME, "queues/dispatch");

    assertThat(page.locator("#jobs")).containsText("its streams have been deleted");
  }

  @Test
  void theOverviewSaysWhenItsLagsWereRead() throws IOException {
    create("behind", 1);
    publish("behind", "unread", 5);
    API.send(
        "POST", "/v1/groups/tardy/reset", ANY_VERSION, Map.of("stream", "behind", "offset", 0));

    tab.open(HOME, "");

    assertThat(page.locator("#lagging-group-rows thead"))
        .containsText(Pattern.compile("Lag at \\d\\d:\\d\\d:\\d\\d"));
  }

  @Test
  void textIsShownInItsStoredOrderAndFoundAmongOtherBytes() throws IOException {
    create("odd", 1);
    publish("odd", Character.toString(0x202E) + "txt.exe", 1);
    byte[] binary = "?Köln".getBytes(UTF_8);
    binary[0] = (byte) 0xFF;
    var message = Map.of("valueBase64", Base64.getEncoder().encodeToString(binary));
    API.send("POST", "/v1/streams/odd/batches", Map.of("messages", List.of(message)));

    tab.open(HOME, "streams/odd/messages");
    assertThat(values.last()).hasText("‹U+202E›txt.exe");
    page.getByLabel("Containing").fill("KÖLN");
    tab.press("Show");

    assertThat(page.locator(".more")).containsText("1 found in 2 messages");
  }

  @Test
  void aResetCommitsThePreviewedOffsetAndOnlyByItsOwnButton() throws IOException {
    create("jobs", 1);
    publish("jobs", "job", 10);
    var first = Map.of("stream", "jobs", "to", "earliest");
    API.send("POST", "/v1/groups/night/reset", ANY_VERSION, first);
    tab.open(HOME, "groups/night");
    tab.press("Reset offsets");
    page.getByLabel("Move to").selectOption("latest");
    page.getByLabel("Partitions").press("Enter");
    assertThat(tab.rows("reset")).containsText("skips 10");

    page.getByLabel("Partitions").press("Enter");
    publish("jobs", "job", 5);
    assertThat(tab.rows("offset").locator("b")).hasText("15");
    tab.press("Reset 1 offset");

    assertThat(tab.rows("offset").locator("b")).hasText("5");
  }

  @Test
  void backReturnsToTheSearch() throws IOException {
    create("sought", 1);
    create("other", 1);
    tab.open(HOME, "streams");
    page.getByLabel("Find a stream").fill("sough");
    assertThat(tab.rows("stream")).hasCount(1);
    tab.follow("sought");
    assertThat(tab.rows("partition")).hasCount(1);

    page.goBack();

    assertThat(page.getByLabel("Find a stream")).hasValue("sough");
    assertThat(tab.rows("stream")).hasCount(1);
  }

  @Test
  void aNameThatIsTakenDoesNotSeemToBeCreated() throws IOException {
    create("taken", 1);
    tab.open(HOME, "streams");
    tab.press("New stream");
    page.getByLabel("Name").fill("taken");
    page.getByLabel("Retention").fill("7 days");
    tab.press("Create");

    assertThat(dialogsNotice).hasText("taken exists already. Nothing was changed.");
  }

  @Test
  void aChangeThatCameSecondShowsTheFirstAndCanBeSavedAgain() throws IOException {
    create("shared", 1);
    tab.open(HOME, "streams/shared/settings");
    tab.press("Change retention.ms");
    page.locator("[name=value]").fill("2 d");
    API.send("PATCH", "/v1/streams/shared", Map.of("retentionMillis", -1));

    tab.press("Save");
    assertThat(dialogsNotice).containsText("Retention is now unlimited");
    tab.photograph("overtaken");
    tab.press("Save");

    assertThat(page.locator("#settings")).containsText("2 d");
  }

  @Test
  void aDeletionIsForGoodOnlyWithNoArchive() throws IOException {
    create("kept", 1);
    tab.open(HOME, "streams/kept/settings");
    tab.press("Delete this stream");
    assertThat(page.locator("dialog")).containsText("for good");
    tab.press("Cancel");

    showStatus(((ObjectNode) API.get("/v1/status")).put("archive", true));
    assertThat(page.locator("#settings")).not().containsText("for good");
    tab.press("Delete this stream");

    assertThat(page.locator("dialog")).containsText("keelson stream restore kept");
  }

  @Test
  void publishersThatWaitAreNotShownAsAbsent() throws Exception {
    create("stalled", 1);
    publish("stalled", "saved", 1);
    tab.open(HOME, "");
    API.stallDisk(1);
    try {
      page.evaluate(
          "() => { fetch('v1/streams/stalled/messages', { method: 'POST', body: 'x' }); }");

      assertThat(page.locator("#latency-chart .figure")).containsText("1 partition saving nothing");
      assertThat(page.locator("#rate-chart .figure b")).containsClass("bad");
      assertThat(page.locator("#map .badge")).hasText("slow disk");
      tab.photograph("stalled");
    } finally {
      API.healDisk(1);
    }
  }

  @Test
  void aNodesEventsOutlastIt() throws IOException {
    tab.open(HOME, "");
    assertThat(page.locator("#events")).containsText("Node 1 started");

    var status = (ObjectNode) API.get("/v1/status");
    ((ArrayNode) status.get("events")).removeAll();
    showStatus(status.put("reason", "node 1 is down"));

    assertThat(page.locator("#reason")).containsText("is down");
    assertThat(page.locator("#events")).containsText("Node 1 started");
  }

  private void showStatus(JsonNode status) {
    page.route(
        "**/v1/status", route -> route.fulfill(new FulfillOptions().setBody(status.toString())));
  }

  private static void refuse(Route route, int status) {
    String problem = "{\"status\":" + status + ",\"detail\":\"Not now.\"}";
    route.fulfill(new FulfillOptions().setStatus(status).setBody(problem));
  }

  private static void create(String stream, int partitions) throws IOException {
    API.send("PUT", ApiClient.streamPath(stream), Map.of("partitions", partitions));
  }

  private static void publish(String stream, String value, int times) throws IOException {
    var messages = IntStream.range(0, times).mapToObj(_ -> Map.of("value", value)).toList();
    API.send("POST", ApiClient.streamPath(stream) + "/batches", Map.of("messages", messages));
  }
}
