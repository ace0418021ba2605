package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.Quantities;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "defaults", description = "Choose the settings that new streams get.")
final class DefaultsCommand {
  private static final String PATH = "/v1/defaults";
  private static final String OTHERS_STAY =
      "A stream that exists takes them only for a setting that is reset.";

  @Command(name = "set", description = "Set some defaults.")
  void set(
      @Mixin ApiOptions api, @Mixin StreamCommand.Limits limits, @Mixin Confirmation confirmation)
      throws IOException {
    ObjectNode changes = limits.asJson();
    if (changes.valueStream().allMatch(JsonNode::isNull)) {
      throw api.misuse("Give a setting to change");
    }
    askIfTheyKeepLess(api, limits.cleanupEdits(List.of()), confirmation);
    api.print(change(api, "PATCH", changes), "Set the defaults. " + OTHERS_STAY);
  }

  @Command(name = "remove", description = "Remove defaults.")
  void remove(
      @Mixin ApiOptions api,
      @Parameters(
              paramLabel = "SETTING",
              arity = "0..*",
              description = "As in retention.ms. With none, all are removed.")
          @Nullable List<String> names,
      @Mixin Confirmation confirmation)
      throws IOException {
    List<SettingEdit> resets =
        Arrays.stream(TopicSetting.values())
            .filter(setting -> names == null || names.contains(setting.key()))
            .map(SettingEdit::reset)
            .toList();
    askIfTheyKeepLess(api, resets, confirmation);
    ObjectNode changes = null;
    if (names != null) {
      changes = JsonNodeFactory.instance.objectNode();
      names.forEach(changes.putObject("settings")::putNull);
    }
    api.print(
        change(api, changes == null ? "DELETE" : "PATCH", changes),
        "Removed the defaults. " + OTHERS_STAY);
  }

  private static void askIfTheyKeepLess(
      ApiOptions api, List<SettingEdit> edits, Confirmation confirmation) throws IOException {
    if (confirmation.isNeeded() && !edits.isEmpty() && mayKeepLess(api, edits)) {
      confirmation.requireFor(
          "keep fewer messages in new streams, and can delete from those that MirrorMaker copies"
              + " into, since it keeps resetting their settings");
    }
  }

  private static boolean mayKeepLess(ApiOptions api, List<SettingEdit> edits) throws IOException {
    var present = new HashMap<String, String>();
    try {
      send(api, "GET", null)
          .path("settings")
          .forEachEntry((name, value) -> present.put(name, value.asText()));
    } catch (ApiException e) {
      if (e.isForbidden()) {
        return true;
      }
      throw e;
    }
    return StreamCommand.keepsLess(present, edits);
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
