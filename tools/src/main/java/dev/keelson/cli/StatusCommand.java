package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.http.client.ApiClient;
import dev.keelson.status.ClusterStatus;
import dev.keelson.status.Traffic;
import dev.keelson.status.Words;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = "Say whether the cluster is well, and why.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:healthy: every partition has all its replicas, and none is behind",
      "1:no node answered, or the one that did cannot tell",
      "3:degraded: every partition works, but something needs attention",
      "4:unavailable: some partitions cannot take messages"
    })
final class StatusCommand implements Callable<Integer> {
  @Mixin ApiOptions api = new ApiOptions();

  @Override
  public Integer call() throws IOException {
    JsonNode answer = api.client().get("/v1/status");
    ClusterStatus status = ApiClient.as(ClusterStatus.class, answer);
    api.print(answer, describe(status) + versions(status) + firstExpiry(status) + adviceOn(status));
    return switch (status.health()) {
      case HEALTHY -> 0;
      case UNKNOWN -> 1;
      case DEGRADED -> 3;
      case UNAVAILABLE -> 4;
    };
  }

  private static String versions(ClusterStatus status) {
    if (status.health() == ClusterStatus.Health.UNKNOWN) {
      return "";
    }
    var nodesByVersion = new TreeMap<String, Integer>();
    status.nodes().forEach(node -> nodesByVersion.merge(node.release().version(), 1, Integer::sum));
    String versions =
        nodesByVersion.entrySet().stream()
            .map(each -> each.getKey() + " on " + Words.count(each.getValue(), "node"))
            .collect(Collectors.joining(", "));
    return "\n  version    "
        + versions
        + "\n  features   "
        + FeatureCommand.summary(status.features());
  }

  private static String firstExpiry(ClusterStatus status) {
    return status.nodes().stream()
        .map(ClusterStatus.NodeView::certificate)
        .filter(Objects::nonNull)
        .map(certificate -> Instant.ofEpochMilli(certificate.expiryMillis()))
        .min(Comparator.naturalOrder())
        .map(expiry -> "\n  TLS        the first certificate to expire does so at " + expiry)
        .orElse("");
  }

  /** Only the operator can know whether a node that is down will return. */
  private static String adviceOn(ClusterStatus status) {
    boolean stopped = status.partitions().leaderless() > 0 || status.controller() == null;
    return stopped && status.nodes().stream().anyMatch(node -> node.disk() == null)
        ? "\nStart the nodes that are down. If they are gone for good, 'keelson recover' shows what"
            + " would survive without them."
        : "";
  }

  private static String describe(ClusterStatus status) {
    String verdict = status.health().name().toLowerCase(Locale.ROOT) + ": " + status.reason();
    if (status.health() == ClusterStatus.Health.UNKNOWN) {
      return verdict;
    }
    Traffic traffic = status.traffic();
    String publishes =
        traffic.p99Millis() == 0
            ? "none in the last second"
            : "%s a second (%s/s), p50 %s, p99 %s, %d failed"
                .formatted(
                    Words.count(traffic.messagesPerSecond(), "message"),
                    Words.size(traffic.bytesPerSecond()),
                    Words.latency(traffic.p50Millis()),
                    Words.latency(traffic.p99Millis()),
                    traffic.failuresPerSecond());
    return """
    %s

      nodes      %d of %d up; the controller is led by %s
      partitions %d in all, %d with no leader, %d with too few replicas, %d saving nothing
      publishes  %s\
    """
        .formatted(
            verdict,
            status.nodes().stream().filter(ClusterStatus.NodeView::up).count(),
            status.nodes().size(),
            status.controller() == null ? "none" : "node " + status.controller(),
            status.partitions().total(),
            status.partitions().leaderless(),
            status.partitions().underReplicated(),
            status.partitions().stuck(),
            publishes);
  }
}
