package dev.keelson.http;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.Route.FulfillOptions;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import com.microsoft.playwright.options.ColorScheme;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.network.Json;
import dev.keelson.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The console in Chromium. It leaves pictures of itself in target/screenshots. */
@Timeout(300)
class ConsoleIT {
  private static final double HANG_MILLIS = 90_000;
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  private static final Playwright PLAYWRIGHT =
      Playwright.create(
          new Playwright.CreateOptions()
              .setEnv(
                  Map.of(
                      "PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD",
                      "1",
                      "PLAYWRIGHT_NODEJS_PATH",
                      onPath("node").toString())));
  private static final Browser BROWSER =
      PLAYWRIGHT
          .chromium()
          .launch(
              new BrowserType.LaunchOptions()
                  .setExecutablePath(onPath("chromium", "chromium-browser", "google-chrome")));
  private static final LocalCluster CLUSTER = LocalCluster.ofNodes(3).flags("--faults").start();
  private static final String HOME = CLUSTER.node(1).httpUri("/").toString();

  private final List<String> offences = new ArrayList<>();
  private final Page page =
      BROWSER.newPage(
          new Browser.NewPageOptions().setViewportSize(1360, 900).setColorScheme(ColorScheme.DARK));

  @BeforeAll
  static void fill() throws IOException {
    PlaywrightAssertions.setDefaultAssertionTimeout(HANG_MILLIS);
    var api = new ApiClient(CLUSTER.node(1).httpUri("/"));
    for (int depot = 10; depot < 22; depot++) {
      api.send("PUT", "/v1/streams/depot-" + depot, null);
    }
    var messages = List.of(Map.of("value", "parcel 7 left"), Map.of("value", MARKUP));
    api.send("POST", "/v1/streams/depot-21/batches", Map.of("messages", messages));
  }

  @AfterAll
  static void stop() {
    PLAYWRIGHT.close();
    CLUSTER.close();
  }

  @BeforeEach
  void watch() {
    page.setDefaultTimeout(HANG_MILLIS);
    page.onPageError(offences::add);
    page.onRequest(
        request -> {
          if (!request.url().startsWith(HOME)) {
            offences.add("asked for " + request.url());
          }
        });
  }

  @AfterEach
  void nothingWentWrongOrOutside() {
    page.close();
    Assertions.assertThat(offences).isEmpty();
  }

  @Test
  void theButtonSlowsADiskAndThePageTellsWhatFollows() {
    page.navigate(HOME);
    Locator second = page.getByLabel("Node 2");

    second.getByText("Slow this disk").click();

    assertThat(page.locator("#reason")).containsText("Node 2's disk is slow");
    assertThat(page.locator("#events")).containsText("Node 2 handed off");
    assertThat(second).containsClass("heat-4");
    assertThat(second.locator("dd").first()).hasText("0 partitions");
    photograph("slow-disk");

    second.getByText("Heal").click();
    assertThat(page.locator("#events")).containsText("Node 2 found its disk well again");
  }

  @Test
  void aStreamCanBeFoundAndItsMessagesAreShownAsText() {
    page.navigate(HOME);
    assertThat(page.locator("#stream-rows tr")).hasCount(8);

    page.getByLabel("Next page").click();
    page.locator("#stream-rows").getByText("depot-21").click();

    assertThat(page.locator("#messages code")).hasText(new String[] {MARKUP, "parcel 7 left"});
    assertThat(page.locator("tr[aria-current=true] .replica")).hasCount(3);
    page.locator("#prefix").fill("depot-2");
    assertThat(page.locator("#stream-rows tr")).hasCount(2);
  }

  @Test
  void aPhoneNeedsNoScrollingSideways() {
    page.setViewportSize(390, 800);
    page.navigate(HOME);
    assertThat(page.locator("#map .card")).hasCount(3);
    assertThat(page.locator("#stream-rows tr")).hasCount(8);

    Assertions.assertThat(page.evaluate("document.documentElement.scrollWidth")).isEqualTo(390);
    photograph("phone");
  }

  @Test
  void aPageThatHasLostItsNodeSaysSo() {
    page.navigate(HOME);
    assertThat(page.locator("#map .card")).hasCount(3);

    page.route("**/v1/**", com.microsoft.playwright.Route::abort);

    assertThat(page.locator("#health")).hasText("No answer");
  }

  @ParameterizedTest
  @CsvSource({"120, 0", "120, 6", "1000, 0", "1000, 25"})
  void aLargeClusterFitsOnTheScreenAndItsSlowDiskIsNamed(int nodes, int racks) {
    byte[] status = Json.write(FakeClusterStatus.of(nodes, racks));
    page.route("**/v1/status", route -> route.fulfill(new FulfillOptions().setBodyBytes(status)));
    page.navigate(HOME);

    assertThat(page.locator("#map .cell")).hasCount(nodes);
    assertThat(page.locator("#map .cell").last()).isInViewport();
    assertThat(page.locator("#outliers")).containsText("Node 17: 2.0 s, slow disk");
    assertThat(page.locator("#chosen h3")).hasText("Node 17");
    photograph(nodes + "-nodes-" + racks + "-racks");

    page.getByTitle("Node 64:").click();
    assertThat(page.locator("#chosen h3")).hasText("Node 64");
  }

  private static Path onPath(String... names) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .flatMap(folder -> Stream.of(names).map(name -> Path.of(folder, name)))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new AssertionError("install " + names[0] + ", as .ci/run does"));
  }

  private void photograph(String name) {
    Path file = Path.of("target", "screenshots", name + ".png");
    page.screenshot(new Page.ScreenshotOptions().setPath(file).setFullPage(true));
  }
}
