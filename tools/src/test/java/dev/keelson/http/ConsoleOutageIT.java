package dev.keelson.http;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The console in an outage of a cluster with 120 nodes and 2,000 streams. The nodes are simulated,
 * and every request that the browser makes goes to the real HTTP listener of one of them.
 */
@Timeout(300)
class ConsoleOutageIT {
  private static final String HOME = "http://keelson.test/";
  private static final int PARTITIONS = 200;
  private static final int DEAD = 137;

  private final Simulation cluster =
      Simulation.setup(120)
          .racks(id -> "rack-" + (id % 6 + 1))
          .start()
          .withStreams("depot-", 1999)
          .withTopics(List.of(new NewTopic("telemetry", PARTITIONS, 3, TopicSettings.DEFAULT)));
  private final SimHttp http = new SimHttp(cluster);

  @Test
  void aDeadPartitionIsFoundAmongTwoHundred() {
    cluster.runFor(seconds(3));
    List<Integer> lost = replicasOf(DEAD).subList(0, 2);
    lost.forEach(node -> cluster.node(node).cutPower());
    cluster.runFor(seconds(4));
    String[] dead =
        IntStream.range(0, PARTITIONS)
            .filter(partition -> replicasOf(partition).containsAll(lost))
            .mapToObj(Integer::toString)
            .toArray(String[]::new);
    Assertions.assertThat(dead).hasSizeBetween(1, 5);
    int asked = replicasOf(DEAD).getLast();

    try (var browser = new ConsoleBrowser();
        var tab = browser.newTab()) {
      Page page = tab.page;
      page.route(HOME + "**", route -> serve(route, asked));
      tab.open(HOME, "");
      assertThat(page.locator("#health")).hasText("Unavailable");
      assertThat(page.locator("#map .cell")).hasCount(120);
      assertThat(tab.rows("troubled").first()).containsText("no leader");
      tab.photograph("outage");
      tab.press("Show more");
      var deadOfTelemetry =
          tab.rows("troubled").filter(having("telemetry")).filter(having("no leader"));
      assertThat(deadOfTelemetry.locator("td:nth-child(2)")).hasText(dead);

      tab.follow("Streams");
      assertThat(page.locator(".pager")).containsText("1–50 of 2,000");
      tab.press("Next page");
      assertThat(page.locator(".pager")).containsText("51–100 of 2,000");
      tab.photograph("outage-streams");
      page.getByLabel("Find a stream").fill("metry");
      assertThat(tab.rows("stream")).hasCount(1);
      assertThat(tab.rows("stream")).containsText("no leader: " + dead.length + " of 200");

      tab.rows("stream").click();
      assertThat(tab.rows("partition")).hasCount(PARTITIONS);
      assertThat(tab.rows("partition").filter(having("no leader")).locator("a")).hasText(dead);
      assertThat(tab.rows("partition").nth(dead.length - 1)).containsText("no leader");
      assertThat(tab.rows("partition").nth(dead.length - 1)).isInViewport();
      tab.photograph("dead-partition");

      tab.follow("Messages");
      assertThat(page.locator("#browser .notice")).containsText("cannot be read: no leader");

      tab.follow("Nodes");
      assertThat(page.locator(".rack-card")).hasCount(6);
      assertThat(tab.rows("node")).hasCount(120);
      assertThat(tab.rows("node").nth(1)).containsText("down");
      tab.photograph("outage-nodes");
    }
  }

  private static Locator.FilterOptions having(String text) {
    return new Locator.FilterOptions().setHasText(text);
  }

  private List<Integer> replicasOf(int partition) {
    long id = requireNonNull(cluster.metadata().topic("telemetry")).partitionId(partition);
    return requireNonNull(cluster.metadata().placement(id)).replicas();
  }

  /** Playwright calls this on the test's own thread. */
  private void serve(Route route, int node) {
    SimHttpClient client = http.connect(cluster.node(node));
    ReceivedResponse answer = client.get(route.request().url().substring(HOME.length() - 1));
    client.hangUp();
    route.fulfill(
        new Route.FulfillOptions()
            .setStatus(answer.status())
            .setContentType(answer.head().replaceFirst("(?is).*content-type: ([^\r]*).*", "$1"))
            .setBodyBytes(answer.body().getBytes(ISO_8859_1)));
  }
}
