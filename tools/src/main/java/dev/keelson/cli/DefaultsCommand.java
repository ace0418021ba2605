package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Quantities;
import dev.keelson.cli.common.TextTable;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "defaults", description = "Choose the settings that new streams get.")
final class DefaultsCommand {
  private static final String PATH = "/v1/defaults";

  @Command(name = "set", description = "Set some defaults. Streams that exist stay as they are.")
  void set(@Mixin ApiOptions api, @Mixin StreamCommand.Limits limits) throws IOException {
    ObjectNode changes = limits.asJson();
    if (changes.valueStream().allMatch(JsonNode::isNull)) {
      throw api.misuse("Give a setting to change");
    }
    api.print(
        change(api, "PATCH", changes), "Set the defaults. Streams that exist stay as they are.");
  }

  @Command(name = "remove", description = "Remove defaults. Streams that exist stay as they are.")
  void remove(
      @Mixin ApiOptions api,
      @Parameters(
              paramLabel = "SETTING",
              arity = "0..*",
              description = "As in retention.ms. With none, all are removed.")
          @Nullable List<String> names)
      throws IOException {
    ObjectNode changes = null;
    if (names != null) {
      changes = JsonNodeFactory.instance.objectNode();
      names.forEach(changes.putObject("settings")::putNull);
    }
    api.print(
        change(api, changes == null ? "DELETE" : "PATCH", changes),
        "Removed the defaults. Streams that exist stay as they are.");
  }

  @Command(name = "show", description = "Show the defaults that have been set.")
  void show(@Mixin ApiOptions api) throws IOException {
    JsonNode answer = send(api, "GET", null);
    JsonNode settings = answer.path("settings");
    var table = new TextTable("SETTING", "VALUE");
    settings.forEachEntry((name, value) -> table.add(name, inWords(name, value)));
    api.print(
        answer,
        settings.isEmpty()
            ? "No defaults are set, so new streams get Keelson's own."
            : table.toString());
  }

  private static String inWords(String name, JsonNode value) {
    return switch (name) {
      case "retention.ms" -> Quantities.Millis.format(value.asLong());
      case "retention.bytes", "max.message.bytes" -> Quantities.Bytes.format(value.asLong());
      default -> value.asText();
    };
  }

  /** Makes the change, and returns what {@code --json} prints. */
  private static JsonNode change(ApiOptions api, String method, @Nullable JsonNode body)
      throws IOException {
    send(api, method, body);
    return JsonNodeFactory.instance.objectNode().put("changed", "defaults");
  }

  private static JsonNode send(ApiOptions api, String method, @Nullable JsonNode body)
      throws IOException {
    try {
      return api.client().send(method, PATH, body);
    } catch (ApiException e) {
      if (e.isNotFound()) {
        throw new CommandFailure(
            "that node runs 0.5.0, which has no defaults for streams. Finish the upgrade first.",
            e);
      }
      throw e;
    }
  }
}
