package dev.keelson.http;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.Route.FulfillOptions;
import com.microsoft.playwright.assertions.LocatorAssertions;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import dev.keelson.http.network.Json;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The console in Chromium, served by real nodes. */
@Timeout(300)
class ConsoleIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final Instant FIRST_SCAN = Instant.parse("2026-03-01T09:00:00Z");
  private static final int SCANS = 3000;
  private static final int LOST_SCAN = 1234;
  private static final String STALL_OF_NODE_2 =
      "(Node|Nodes|and|,) 2( and 3)? (was far later|were far later|lost the majority|lost contact)";

  private static final ConsoleBrowser BROWSER = new ConsoleBrowser();
  private static final LocalCluster CLUSTER = LocalCluster.ofNodes(3).flags("--faults").start();
  private static final String HOME = CLUSTER.node(1).httpUri("/").toString();
  private static final ApiClient API = new ApiClient(CLUSTER.node(1).httpUri("/"));

  private final ConsoleBrowser.Tab tab = BROWSER.newTab();
  private final Page page = tab.page;

  /** One scan a second, dealt over three partitions, in compressed batches. */
  @BeforeAll
  static void fill() throws IOException {
    API.send("PUT", "/v1/streams/scans", Map.of("partitions", 3, "retentionMillis", -1));
    var settings =
        Map.<String, Object>of(
            "bootstrap.servers", CLUSTER.bootstrapServers(), "compression.type", "gzip");
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int i = 0; i < SCANS; i++) {
        String note =
            i == LOST_SCAN
                ? ",\"id\":12345678901234567890,\"note\":\"" + "wet ".repeat(200) + "torn\""
                : "";
        String value = "{\"parcel\":%d%s}".formatted(i, note);
        var scan =
            new ProducerRecord<>(
                "scans", i % 3, timeOf(i).toEpochMilli(), "scanner-" + i % 7, value);
        scan.headers().add("trace-id", ("trace-" + i).getBytes(UTF_8));
        var _ = producer.send(scan);
      }
    }
  }

  private static Instant timeOf(int scan) {
    return FIRST_SCAN.plusSeconds(scan);
  }

  @AfterAll
  static void stop() {
    BROWSER.close();
    CLUSTER.close();
  }

  @AfterEach
  void nothingWentWrongOrOutside() {
    tab.close();
  }

  /** A dialog closes once its load has ended, and the next change uses that load's etag. */
  @Test
  void loadCountsThoughARefreshHasBegunMeanwhile() {
    tab.open(HOME, "streams");
    String script =
        """
        async () => {
          const stream = new (await import('./console/api.js')).Resource();
          const afterChange = stream.load('/v1/streams/scans');
          const realFetch = fetch;
          window.fetch = () => new Promise(() => {});
          stream.load('/v1/streams/scans');
          window.fetch = realFetch;
          await afterChange;
          return stream.value?.name;
        }
        """;

    assertThat(page.evaluate(script)).isEqualTo("scans");
  }

  @Test
  void aQueueShowsItsJobsAndIsDeleted() throws IOException {
    String group = ApiClient.escape(MARKUP);
    String token =
        API.send("POST", "/v1/streams/scans/take?group=" + group, null)
            .at("/jobs/0/token")
            .asText();
    API.send("POST", "/v1/queues/" + group + "/reject?token=" + token, null);

    tab.open(HOME, "queues");
    assertThat(page.locator("#queue-rows")).containsText(MARKUP);
    assertThat(page.locator("#queue-rows")).containsText("2,999");
    page.locator("#queue-rows a").click();
    assertThat(page.locator("#job-rows")).containsText("scans/2");
    tab.photograph("queue");
    tab.press("Delete group");
    page.locator("dialog input").fill(MARKUP);
    page.locator("dialog input").press("Enter");
    assertThat(page.locator("#queues")).containsText("There are no queues yet");
  }

  @Test
  void theButtonSlowsADiskAndThePageTellsWhatFollows() {
    tab.open(HOME, "");
    Locator second = page.getByLabel("Node 2");

    persist(second.getByText("Slow this disk")::click, 503, 504);

    assertThat(page.locator("#reason")).containsText("Node 2's disk is slow");
    // A stall of the machine may have taken the node's partitions before its disk could.
    assertThat(page.locator("#events"))
        .containsText(Pattern.compile("Node 2 handed off|" + STALL_OF_NODE_2));
    assertThat(second).containsClass("heat-4");
    assertThat(second.locator("dd").first()).hasText("0 partitions");
    tab.photograph("slow-disk");

    persist(second.getByText("Heal")::click, 503, 504);
    assertThat(page.locator("#events")).containsText("Node 2 found its disk well again");

    page.reload();
    assertThat(page.locator("#disk-chart .band").first()).isAttached();
  }

  /** Presses again after those answers, but only on a machine whose stalls have cut links. */
  private void persist(Runnable press, Integer... statuses) {
    int status;
    do {
      status =
          page.waitForResponse(answer -> !answer.request().method().equals("GET"), press).status();
    } while (List.of(statuses).contains(status) && hasLostALink());
  }

  private static boolean hasLostALink() {
    return CLUSTER.logs().contains("gone silent");
  }

  @Test
  void aMessageIsFoundByItsTextItsTimeOrItsOffset() {
    Locator values = page.locator("#messages .value");
    tab.open(HOME, "streams");
    tab.follow("scans");
    tab.follow("Messages");
    assertThat(values).hasText(parcels(SCANS - 1, -1, 50));
    tab.press("Show older");
    assertThat(values).hasText(parcels(SCANS - 1, -1, 100));

    page.getByLabel("Containing").fill("TORN");
    tab.press("Show");
    assertThat(page.locator(".more")).containsText("1 found in 3,000 messages");
    values.click();
    assertThat(page.locator(".detail"))
        .containsText(Pattern.compile("scanner-2.*trace-idtrace-1234"));
    assertThat(page.locator(".detail pre")).containsText("\"id\": 12345678901234567890,");
    assertThat(page.locator(".detail pre")).containsText("wet ".repeat(200) + "torn");
    tab.photograph("message");

    page.getByLabel("Containing").clear();
    page.getByLabel("Start at").selectOption("time");
    // Scan 2000 was at 09:33:20 UTC, and the browser is five and a half hours ahead.
    page.getByLabel("Your local time").fill("2026-03-01T15:03:20");
    tab.press("Show");
    assertThat(values).hasText(parcels(2000, 1, 50));

    page.getByLabel("Start at").selectOption("offset");
    page.locator("[name=partition]").selectOption("2");
    page.locator("[name=offset]").fill("990");
    tab.press("Show");
    page.reload();
    assertThat(values).hasText(parcels(3 * 990 + 2, 3, 10));
  }

  private static String[] parcels(int first, int step, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "{\"parcel\":" + (first + i * step) + "}")
        .toArray(String[]::new);
  }

  @Test
  void aGroupsOffsetIsResetAndItsConsumerReadsAgainFromThere() {
    try (var consumer = consumerInGroup("night/shift")) {
      for (int read = 0; read < SCANS; ) {
        read += consumer.poll(Duration.ofSeconds(1)).count();
      }
      consumer.commitSync();
      tab.open(HOME, "groups");
      assertThat(tab.rows("group")).containsText("stable");
      tab.photograph("groups");
      tab.follow("night/shift");
      assertThat(tab.rows("member")).containsText("van-7");
      assertThat(page.getByText("Reset offsets")).isDisabled();
      tab.photograph("group");
    }

    tab.press("Reset offsets");
    page.getByLabel("Partitions").fill("1");
    page.getByLabel("Move to").selectOption("offset");
    page.locator("[name=offset]").fill("960");
    persist(() -> tab.press("Preview"), 503);
    assertThat(tab.rows("reset")).containsText("reads 40 again");
    assertThat(tab.rows("offset").locator("b")).hasText(new String[] {"0", "0", "0"});
    tab.photograph("reset");
    page.route(
        "**/reset",
        idle -> idle.fulfill(new FulfillOptions().setStatus(503).setBody("{\"status\":503}")),
        new Page.RouteOptions().setTimes(1));
    tab.press("Reset 1 offset");

    assertThat(tab.rows("offset").locator("b")).hasText(new String[] {"40", "0", "0"});
    try (var consumer = consumerInGroup("night/shift")) {
      ConsumerRecords<String, String> again;
      do {
        again = consumer.poll(Duration.ofSeconds(1));
      } while (again.isEmpty());
      Assertions.assertThat(again.iterator().next().value()).isEqualTo("{\"parcel\":2881}");
    }
  }

  private static KafkaConsumer<String, String> consumerInGroup(String group) {
    var settings =
        Map.<String, Object>of(
            "bootstrap.servers",
            CLUSTER.bootstrapServers(),
            "group.id",
            group,
            "client.id",
            "van-7",
            "auto.offset.reset",
            "earliest");
    var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of("scans"));
    return consumer;
  }

  @Test
  void aStreamIsMadeWatchedChangedAndDeleted() throws IOException {
    tab.open(HOME, "streams");
    tab.press("New stream");
    page.getByLabel("Name").fill("notes");
    persist(() -> tab.press("Create"), 503);
    assertThat(tab.rows("partition").locator(".replica.leader")).hasCount(1);

    tab.follow("Messages");
    tab.press("Live");
    var messages = List.of(Map.of("value", MARKUP), Map.of("valueBase64", "AAEC"));
    publishNotes(messages);
    assertThat(page.locator("#messages .value")).hasText(new String[] {"00 01 02", MARKUP});

    tab.follow("Settings");
    tab.press("Change retention.ms");
    page.locator("[name=value]").fill("soon");
    tab.press("Save");
    assertThat(page.locator("dialog .notice")).containsText("'soon' is not like");
    page.locator("[name=value]").fill("36h");
    tab.press("Save");
    assertThat(page.locator("#settings")).containsText("36 h");
    tab.press("Change compression.type");
    page.locator("[name=value]").selectOption("zstd");
    tab.press("Save");
    tab.press("Change compression.type");
    page.getByLabel("Go back to the default, producer").check();
    tab.press("Save");
    page.getByText("other settings").click();
    tab.press("Change min.insync.replicas");
    page.locator("[name=value]").fill("3");
    tab.press("Save");
    assertThat(page.locator("dialog .notice")).containsText("cannot be more than 2");
    page.locator("[name=value]").fill("2");
    tab.press("Save");
    tab.press("Add partitions");
    page.getByLabel("Partitions in all").fill("4");
    tab.press("Add 3 partitions");
    assertThat(page.locator(".figures dd").first()).hasText("4");
    assertThat(page.locator(".figures dt")).hasText(new String[] {"Partitions", "Offsets", "Size"});
    tab.photograph("settings");
    JsonNode notes = API.get("/v1/streams/notes");
    Assertions.assertThat(notes.path("settings").toString())
        .isEqualTo("{\"min.insync.replicas\":\"2\",\"retention.ms\":\"129600000\"}");

    tab.press("Delete this stream");
    page.getByLabel("Type its name").fill("scans");
    page.keyboard().press("Enter");
    assertThat(page.locator("dialog .notice")).containsText("Nothing was deleted");
    page.getByLabel("Type its name").fill("notes");
    page.keyboard().press("Enter");
    assertThat(tab.rows("stream").locator("a")).hasText(new String[] {"scans"});
  }

  /** A 503 says that nothing was stored, so the page must still show each message once. */
  private static void publishNotes(List<Map<String, String>> messages) throws IOException {
    while (true) {
      try {
        API.send("POST", "/v1/streams/notes/batches", Map.of("messages", messages));
        return;
      } catch (ApiException e) {
        if (!e.isUnavailable() || !hasLostALink()) {
          throw e;
        }
      }
    }
  }

  @Test
  void thePartitionsOfANodeThatWasKilledComeFirstAmongTwoHundred() throws IOException {
    try (var cluster = LocalCluster.ofNodes(3).start()) {
      var api = new ApiClient(cluster.node(1).httpUri("/"));
      api.send("PUT", "/v1/streams/telemetry", Map.of("partitions", 200, "replicas", 1));
      String[] onThird =
          api.get("/v1/streams/telemetry")
              .path("partitions")
              .valueStream()
              .filter(partition -> partition.at("/replicas/0/node").asInt() == 3)
              .map(partition -> partition.path("partition").asText())
              .toArray(String[]::new);
      tab.open(cluster.node(1).httpUri("/").toString(), "streams/telemetry");
      assertThat(page.locator(".page-title .badge")).hasText("ok");

      cluster.node(3).kill();

      assertThat(page.locator(".page-title .badge"))
          .hasText("no leader: " + onThird.length + " of 200");
      assertThat(tab.rows("partition")).hasCount(200);
      assertThat(page.locator("tr:nth-child(-n+" + onThird.length + ") a")).hasText(onThird);
    }
  }

  @Test
  void theControllerIsNamedInFullOnASmallDesk() {
    page.setViewportSize(1280, 900);
    tab.open(HOME, "");

    assertThat(page.locator(".card .role"))
        .isInViewport(new LocatorAssertions.IsInViewportOptions().setRatio(1));
  }

  @Test
  void aPageThatHasLostItsNodeSaysSo() {
    tab.open(HOME, "");
    assertThat(page.locator("#map .card")).hasCount(3);

    page.route("**/v1/**", Route::abort);

    assertThat(page.locator("#health")).hasText("No answer");
  }

  @Test
  void troubleThatTheConsoleHasNoWordsForIsStillShown() throws IOException {
    JsonNode status = API.get("/v1/status");
    ((ObjectNode) status.at("/nodes/2")).put("sickness", "lossy_network");
    ((ObjectNode) status.at("/events/0")).put("kind", "clock_jumped");
    page.route(
        "**/v1/status", route -> route.fulfill(new FulfillOptions().setBody(status.toString())));
    tab.open(HOME, "");

    assertThat(page.getByLabel("Node 3").locator(".badge.warn")).hasText("lossy network");
    assertThat(page.locator("#events")).containsText("clock jumped");
  }

  @ParameterizedTest
  @CsvSource({"120, 0", "120, 6", "1000, 0", "1000, 25"})
  void aLargeClusterFitsOnTheScreenAndItsSlowDiskIsNamed(int nodes, int racks) {
    byte[] status = Json.write(FakeClusterStatus.of(nodes, racks));
    page.route("**/v1/status", route -> route.fulfill(new FulfillOptions().setBodyBytes(status)));
    tab.open(HOME, "");

    assertThat(page.locator("#map .cell")).hasCount(nodes);
    assertThat(page.locator("#map .cell").last()).isInViewport();
    assertThat(page.locator("#outliers")).containsText("Node 17: 2.0 s, slow disk");
    assertThat(page.locator("#chosen h3")).hasText("Node 17");
    tab.photograph(nodes + "-nodes-" + racks + "-racks");

    page.getByTitle("Node 64:").click();
    assertThat(page.locator("#chosen h3")).hasText("Node 64");
  }
}
