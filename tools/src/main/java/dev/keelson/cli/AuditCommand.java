package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.http.client.ApiClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "audit",
    description = "Show who changed streams, users, rules and nodes, and who tried to.",
    footer = {"", "With --json, each record is one line."})
final class AuditCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_LAST = 1_000;
  private static final String ROW = "%-20s  %-12s  %-24s  %-7s  %-18s  %s";

  @Mixin ApiOptions api = new ApiOptions();

  @Option(
      names = {"-n", "--last"},
      paramLabel = "N",
      description = "At most this many of the newest records (default: ${DEFAULT-VALUE}).")
  int last = 50;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Show all since a time like 2027-01-05T09:30:00Z instead, or since 'start'.")
  @Nullable String from;

  // This feeds a log collector. It is off since the command then never ends. Turn it on to ship the
  // records elsewhere. The gain was not measured. No journal entry is about this switch; the
  // nearest is journal/ops-audit-log.md.
  @Option(
      names = {"-f", "--follow"},
      description = "Go on printing records as they are made.")
  boolean follow;

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws Exception {
    if (last < 1 || last > MAX_LAST) {
      throw api.misuse("--last is from 1 to " + MAX_LAST + ". For more, use --from");
    }
    ApiClient client = api.client();
    PrintWriter out = spec.commandLine().getOut();
    JsonNode page = read(client, from == null ? "limit=" + last : "from=" + ApiClient.escape(from));
    if (!api.json) {
      out.println(ROW.formatted("TIME", "USER", "FROM", "RESULT", "ACTION", "TARGET"));
    }
    while (true) {
      page.path("records").forEach(record -> print(record, out));
      boolean isAtEnd = page.path("records").isEmpty();
      // The exit code for an output that has failed is decided in Keelson.main.
      if (out.checkError() || System.out.checkError() || (!follow && (isAtEnd || from == null))) {
        return 0;
      }
      if (isAtEnd) {
        Thread.sleep(POLL_INTERVAL);
      }
      page = read(client, "limit=" + MAX_LAST + "&after=" + page.path("next").asLong());
    }
  }

  private JsonNode read(ApiClient client, String query) throws Exception {
    return api.persist(() -> client.get("/v1/audit?" + query));
  }

  private void print(JsonNode record, PrintWriter out) {
    if (api.json) {
      out.println(record);
      return;
    }
    String user = record.path("user").asText();
    String origin = record.path("address").asText() + " (" + record.path("protocol").asText() + ")";
    for (JsonNode item : record.path("items")) {
      String what = item.path("target").asText() + "  " + item.path("details").asText();
      out.println(
          ROW.formatted(
              Instant.parse(record.path("time").asText()).truncatedTo(ChronoUnit.SECONDS),
              user.isEmpty() ? "-" : user,
              record.path("node").asInt() == 0 || user.isEmpty() ? "-" : origin,
              item.path("result").asText(),
              record.path("action").asText(),
              what.strip()));
    }
  }
}
