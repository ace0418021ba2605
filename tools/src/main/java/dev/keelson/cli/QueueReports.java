package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import dev.keelson.http.queues.QueueView;
import dev.keelson.status.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@code keelson group} shows of share groups. */
final class QueueReports {
  private static final List<String> COUNTS =
      List.of("WAITING", "HELD", "DEAD", "EXPIRED", "OLDEST");

  /** {@code table} is empty if there are no queues. */
  record Listing(String table, boolean complete) {}

  private QueueReports() {}

  static String path(String group) {
    return "/v1/queues/" + ApiClient.escape(group);
  }

  /** Null if there is no such share group. */
  static @Nullable JsonNode find(ApiClient client, String group) throws IOException {
    try {
      return client.get(path(group));
    } catch (ApiException e) {
      if (e.isNotFound()) {
        return null;
      }
      throw e;
    }
  }

  /**
   * It is missing if the group does not exist yet, or cannot be described, as by a user who may
   * only set it.
   */
  static JsonNode tagOf(ApiClient client, String group) throws IOException {
    try {
      return client.tagOf(path(group));
    } catch (ApiException _) {
      return MissingNode.getInstance();
    }
  }

  /** Adds each queue to {@code json} too. */
  static Listing list(ApiClient client, String prefix, ArrayNode json) throws IOException {
    List<JsonNode> answers;
    try {
      answers = client.pages("/v1/queues", prefix);
    } catch (ApiException e) {
      if (e.isNotFound()) {
        return new Listing("", true); // The node's release has no queues.
      }
      throw e;
    }
    var table = new TextTable(row("QUEUE", COUNTS, "STREAMS"));
    boolean complete = true;
    for (JsonNode answer : answers) {
      answer.path("queues").forEach(json::add);
      QueueView.Page page = ApiClient.as(QueueView.Page.class, answer);
      for (QueueView.Entry queue : page.queues()) {
        table.add(
            (Object[])
                row(
                    GroupCommand.printable(queue.name()),
                    cells(queue.jobs()),
                    GroupCommand.someOf(queue.streams())));
      }
      complete &= page.complete();
    }
    return new Listing(json.isEmpty() ? "" : table.toString(), complete);
  }

  static String describe(QueueView queue) {
    var summary = new TextTable("Name", GroupCommand.printable(queue.name()));
    summary.add("Protocol", "share");
    summary.add("Members", queue.members());
    List<String> total = cells(queue.jobs());
    summary.add(
        "Jobs",
        "%s waiting, %s held, %s dead, %s expired"
            .formatted(total.get(0), total.get(1), total.get(2), total.get(3)));
    summary.add("Oldest job", total.get(4));
    queue.partitions().stream()
        .map(QueueView.Partition::obstacle)
        .filter(Objects::nonNull)
        .distinct()
        .forEach(why -> summary.add("Dead letters wait", why));
    var partitions = new TextTable(row("PARTITION", COUNTS, "START"));
    for (QueueView.Partition each : queue.partitions()) {
      partitions.add(
          (Object[])
              row(
                  each.stream() + "/" + each.partition(),
                  cells(each.jobs()),
                  Objects.toString(each.startOffset(), "?")));
    }
    var settings = new TextTable("SETTING", "VALUE");
    queue.settings().forEach((key, value) -> settings.add(key, value.isEmpty() ? "-" : value));
    String start = QueueSetting.SHARE_AUTO_OFFSET_RESET.key();
    if (!queue.settings().containsKey(start)) {
      settings.add(start, "not set: earliest if the first worker uses HTTP, latest if Kafka");
    }
    return summary + "\n\n" + (queue.partitions().isEmpty() ? "" : partitions + "\n\n") + settings;
  }

  private static String[] row(String first, List<String> middle, String last) {
    var cells = new ArrayList<>(middle);
    cells.addFirst(first);
    cells.add(last);
    return cells.toArray(String[]::new);
  }

  private static List<String> cells(QueueView.@Nullable Jobs jobs) {
    if (jobs == null) {
      return Collections.nCopies(COUNTS.size(), "?");
    }
    boolean isIdle = jobs.waiting() + jobs.held() + jobs.dying() == 0;
    return List.of(
        Long.toString(jobs.waiting()),
        Long.toString(jobs.held()),
        jobs.dead() + (jobs.dying() > 0 ? "+" + jobs.dying() : ""),
        Long.toString(jobs.expired()),
        isIdle ? "-" : Words.span(jobs.oldestAgeMillis()));
  }
}
