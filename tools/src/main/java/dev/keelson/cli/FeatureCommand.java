package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.FeatureStatus;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "feature", description = "Show the feature level, and raise it after an upgrade.")
final class FeatureCommand {
  private static final String PATH = "/v1/features";
  private static final String CONFIRMED = PATH + "?confirmed=true";
  private static final Duration POLL_PAUSE = Duration.ofMillis(500);

  /** One line that says where the level stands, and what the operator could do about it. */
  static String summary(FeatureStatus status) {
    String level = "level " + status.level();
    if (status.risingTo() != null) {
      return "%s, rising to %d once nodes %s are ready"
          .formatted(level, status.risingTo(), status.waitingFor());
    }
    return status.availableLevel() > status.level()
        ? "%s; every node supports %d, which 'keelson feature raise' turns on"
            .formatted(level, status.availableLevel())
        : level;
  }

  @Command(name = "list", description = "Show the level, and the features that depend on it.")
  void list(@Mixin ApiOptions api) throws IOException {
    ApiClient client = api.client();
    String subject = "The cluster is at ";
    JsonNode answer;
    try {
      answer = client.get(CONFIRMED);
    } catch (ApiException e) {
      if (!e.isUnavailable()) {
        throw e;
      }
      api.err().println("keelson: " + e.getMessage());
      subject = "When the node last heard, the cluster was at ";
      answer = client.get(PATH);
    }
    FeatureStatus status = statusIn(answer);
    var table = new TextTable("FEATURE", "LEVEL", "STATE", "BRINGS");
    for (FeatureStatus.Entry each : status.features()) {
      table.add(each.name(), each.level(), each.on() ? "on" : "off", each.description());
    }
    api.print(answer, subject + summary(status) + ".\n" + table);
  }

  @Command(
      name = "raise",
      description =
          "Turn on what the nodes' release has brought. No node can be downgraded to a release"
              + " without it afterwards. The raise goes on if this is interrupted.")
  void raise(
      @Mixin ApiOptions api,
      @Mixin Confirmation confirmation,
      @Option(
              names = "--to",
              paramLabel = "LEVEL",
              description = "The new level (default: the highest that every node supports).")
          @Nullable Integer to)
      throws Exception {
    ApiClient client = api.client();
    JsonNode answer = client.get(CONFIRMED);
    FeatureStatus before = statusIn(answer);
    int wanted = to == null ? before.availableLevel() : to;
    if (wanted == before.level()) {
      String why = to == null ? ", the highest that every node supports" : "";
      api.print(answer, "The cluster is already at level " + wanted + why + ".");
      return;
    }
    if (wanted > before.level() && wanted <= before.availableLevel()) {
      confirmation.requireFor("rule out every release that lacks level " + wanted);
    }
    answer = client.send("PUT", PATH, Map.of("level", wanted));
    String reported = "";
    while (statusIn(answer).level() < wanted) {
      FeatureStatus status = statusIn(answer);
      if (status.risingTo() == null) {
        throw new CommandFailure(
            "the raise was called off, by a node on an earlier release or by 'keelson feature"
                + " cancel'. See 'keelson node list'.");
      }
      if (!summary(status).equals(reported)) {
        reported = summary(status);
        api.err().println("At " + reported);
      }
      Thread.sleep(POLL_PAUSE);
      answer = api.persist(() -> client.get(CONFIRMED));
    }
    api.print(answer, "The cluster is now at level " + statusIn(answer).level() + ".");
  }

  @Command(name = "cancel", description = "Call off a raise that is still waiting for some node.")
  void cancel(@Mixin ApiOptions api) throws IOException {
    ApiClient client = api.client();
    int level = statusIn(client.get(CONFIRMED)).level();
    api.print(
        client.send("PUT", PATH, Map.of("level", level)),
        "The cluster is at level " + level + ", and no raise is under way.");
  }

  private static FeatureStatus statusIn(JsonNode answer) throws IOException {
    return ApiClient.as(FeatureStatus.class, answer);
  }
}
