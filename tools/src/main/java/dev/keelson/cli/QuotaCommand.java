package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Quantities;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "quota", description = "Limit what each user may do on each node.")
final class QuotaCommand {
  private static final String USER = "The user. The name * sets the default for each user.";

  @Command(name = "set", description = "Set some of a user's quotas, and leave the others.")
  void set(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = USER) String user,
      @Option(
              names = "--publish-rate",
              paramLabel = "SIZE",
              converter = Quantities.Bytes.class,
              description = "Bytes a second, as in 10M.")
          @Nullable Long publishBytes,
      @Option(
              names = "--read-rate",
              paramLabel = "SIZE",
              converter = Quantities.Bytes.class,
              description = "Likewise for reading.")
          @Nullable Long readBytes,
      @Option(
              names = "--request-percent",
              paramLabel = "N",
              description = "Of one thread's time. 1 is about 400 publishes of 1 KB a second.")
          @Nullable Double percent)
      throws IOException {
    ObjectNode limits = JsonNodeFactory.instance.objectNode();
    putRate(limits, Quota.PRODUCER_BYTE_RATE, publishBytes);
    putRate(limits, Quota.CONSUMER_BYTE_RATE, readBytes);
    if (percent != null) {
      limits.put(Quota.REQUEST_PERCENTAGE.toString(), percent);
    }
    if (limits.isEmpty()) {
      throw new CommandFailure("say what, with --publish-rate, --read-rate or --request-percent.");
    }
    api.client().send("PATCH", pathOf(user), limits);
    api.print(limits.put("user", user), "Set the quotas of " + user + ".");
  }

  @Command(name = "remove", description = "Remove a user's quotas. The defaults then apply.")
  void remove(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NAME", description = USER) String user)
      throws IOException {
    api.client().send("DELETE", pathOf(user), null);
    api.print(
        JsonNodeFactory.instance.objectNode().put("user", user),
        "Removed the quotas of " + user + ".");
  }

  @Command(name = "list", description = "List the quotas.")
  void list(@Mixin ApiOptions api) throws IOException {
    JsonNode answer = api.client().get("/v1/quotas");
    var table = new TextTable("USER", "PUBLISH", "READ", "REQUESTS");
    for (JsonNode limits : answer.path("quotas")) {
      JsonNode percent = limits.path(Quota.REQUEST_PERCENTAGE.toString());
      table.add(
          limits.path("user").asText(),
          rate(limits, Quota.PRODUCER_BYTE_RATE),
          rate(limits, Quota.CONSUMER_BYTE_RATE),
          percent.isNumber() ? percent.asText() + "%" : "-");
    }
    api.print(answer, table.toString());
  }

  /** {@code unlimited} is a rate like any other, so that it can override a default. */
  private static void putRate(ObjectNode limits, Quota quota, @Nullable Long bytes) {
    if (bytes != null) {
      limits.put(quota.toString(), bytes < 0 ? Long.MAX_VALUE : bytes);
    }
  }

  private static String rate(JsonNode limits, Quota quota) {
    long bytes = limits.path(quota.toString()).asLong();
    if (bytes == 0) {
      return "-";
    }
    return bytes == Long.MAX_VALUE ? "unlimited" : Quantities.Bytes.format(bytes) + "/s";
  }

  private static String pathOf(String user) {
    return "/v1/quotas/" + ApiClient.escape(user);
  }
}
