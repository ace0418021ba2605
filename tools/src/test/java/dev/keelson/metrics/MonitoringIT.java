package dev.keelson.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.network.Json;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds the metrics, the alert rules and the dashboard to Prometheus, and to each other. */
@Timeout(180)
class MonitoringIT {
  private static final Path RULES = Path.of("deploy/prometheus/rules.yml");
  private static final Path DASHBOARD = Path.of("deploy/grafana/keelson.json");
  private static final Pattern METRIC = Pattern.compile("(?<![:\\w])keelson_\\w+");
  private static final Pattern LOST_LINK = Pattern.compile("gone silent|too sick");
  private static final Pattern LATE =
      Pattern.compile("too few of its peers|standing still|losing packets|answers late");

  @Test
  void aNodeWithAFrozenDiskServesEveryMetricThatIsUsed() throws IOException {
    try (var cluster = LocalCluster.ofNodes(3).flags("--faults").start()) {
      var api = new ApiClient(cluster.node(1).httpUri("/"));
      String brokers = cluster.bootstrapServers();
      api.send("PUT", "/v1/streams/scans", null);
      Ran.program("a\nb\nc\n", "kcat", "-P", "-b", brokers, "-t", "scans").output();
      String fromStart = "auto.offset.reset=earliest";
      Ran.program("", "kcat", "-b", brokers, "-X", fromStart, "-e", "-G", "dispatch", "scans")
          .output();

      List<String> scraped = scrapeWithFrozenDisks(cluster);

      for (var node : cluster.nodes()) {
        Ran.program(scraped.get(node.id() - 1), "promtool", "check", "metrics").output();
        assertThat(readinessOnceOnTime(node)).isEqualTo("ready\n200");
      }
      String all = String.join("", scraped);
      assertThat(metricsIn(all))
          .containsAll(metricsIn(Files.readString(RULES) + Files.readString(DASHBOARD)));
      assertThat(all)
          .contains("keelson_release{version=", "keelson_feature_level ")
          .contains("keelson_partition_end_offset{partition=\"0\",stream=\"scans\"} 3.0")
          .contains("_committed_offset{group=\"dispatch\",partition=\"0\",stream=\"scans\"} 3.0");
    }
  }

  @Test
  void promtoolAcceptsTheRulesAndTheyPassTheirTests() {
    Ran.program("", "promtool", "check", "config", "deploy/prometheus/prometheus.yml").output();
    Ran.program("", "promtool", "test", "rules", "deploy/prometheus/rules-test.yml").output();
  }

  @Test
  void everyAlertFiresInSomeTest() throws IOException {
    var alerts = Pattern.compile("alert: (\\w+)").matcher(Files.readString(RULES)).results();

    assertThat(Files.readString(RULES.resolveSibling("rules-test.yml")))
        .contains(alerts.map(alert -> '"' + alert.group(1) + '"').toList());
  }

  /** promtool has no check for a lone query, so each is dressed up as a rule. */
  @Test
  void promtoolAcceptsEveryQueryOfTheDashboard(@TempDir Path scratch) throws IOException {
    var rules = Json.MAPPER.createObjectNode();
    var group = rules.putArray("groups").addObject().put("name", "panels").putArray("rules");
    for (String query : Json.MAPPER.readTree(DASHBOARD.toFile()).findValuesAsText("expr")) {
      String expression = query.replace("$__rate_interval", "1m");
      group.addObject().put("record", "query" + group.size()).put("expr", expression);
    }
    Path file = Files.write(scratch.resolve("panels.yml"), Json.write(rules));

    assertThat(Ran.program("", "promtool", "check", "rules", file.toString()).output())
        .contains(group.size() + " rules found");
  }

  /**
   * Only a leader has its partition's metrics. If a stall takes one away, frozen disks cannot elect
   * another, so the scene is set again.
   */
  private static List<String> scrapeWithFrozenDisks(LocalCluster cluster) throws IOException {
    while (true) {
      for (var node : cluster.nodes()) {
        new ApiClient(node.httpUri("/")).stallDisk(node.id());
      }
      List<String> scraped = scrape(cluster);
      if (showsLeaders(scraped) || !LOST_LINK.matcher(cluster.logs()).find()) {
        return scraped;
      }
      for (var node : cluster.nodes()) {
        new ApiClient(node.httpUri("/")).healDisk(node.id());
      }
      while (!showsLeaders(scrape(cluster))) {
        Thread.onSpinWait();
      }
    }
  }

  private static List<String> scrape(LocalCluster cluster) {
    return cluster.nodes().stream().map(node -> get(node.httpUri("/metrics").toString())).toList();
  }

  private static boolean showsLeaders(List<String> scraped) {
    String all = String.join("", scraped);
    return all.contains("_committed_offset{group=")
        && all.contains("_end_offset{partition=\"0\",stream=\"scans\"}");
  }

  /** A stall makes a node unready for a while. If its frozen disk did, this would never return. */
  private static String readinessOnceOnTime(LocalNode node) {
    String url = node.httpUri("/readyz").toString();
    String answer;
    do {
      answer = Ran.program("", "curl", "-sS", "-w", "%{http_code}", url).output();
    } while (LATE.matcher(answer).find());
    return answer;
  }

  private static String get(String url) {
    return Ran.program("", "curl", "-sSf", url).output();
  }

  private static List<String> metricsIn(String text) {
    return METRIC.matcher(text).results().map(MatchResult::group).distinct().toList();
  }
}
