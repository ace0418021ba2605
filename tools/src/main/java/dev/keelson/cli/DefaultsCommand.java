package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.Quantities;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.client.ApiException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "defaults", description = "Choose the settings that new streams get.")
final class DefaultsCommand {
  private static final String PATH = "/v1/defaults";
  private static final String OTHERS_STAY = "The streams that exist stay as they are.";

  @Command(name = "set", description = "Set some defaults.")
  void set(@Mixin ApiOptions api, @Mixin SettingOptions options, @Mixin Confirmation confirmation)
      throws IOException {
    SettingChanges changes = options.changes(List.of());
    if (changes.values().isEmpty()) {
      throw api.misuse("Give a setting to change");
    }
    api.print(change(api, changes, confirmation), "Set the defaults. " + OTHERS_STAY);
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
    var resets = new LinkedHashMap<String, @Nullable String>();
    (names == null ? Arrays.stream(TopicSetting.values()).map(TopicSetting::key).toList() : names)
        .forEach(name -> resets.put(name, null));
    api.print(
        change(api, new SettingChanges(resets), confirmation),
        "Removed the defaults. " + OTHERS_STAY);
  }

  /** Asks if need be, makes the change, and returns what {@code --json} prints. */
  private static JsonNode change(ApiOptions api, SettingChanges changes, Confirmation confirmation)
      throws IOException {
    JsonNode now;
    try {
      now = api.client().get(PATH);
    } catch (ApiException e) {
      if (!e.isForbidden()) {
        throw e;
      }
      now = MissingNode.getInstance();
    }
    var described = new HashMap<String, String>();
    now.path("settings").forEachEntry((name, value) -> described.put(name, value.asText()));
    TopicSettings before = SettingChanges.settingsOf(described);
    if (!before.with(changes.edits()).keepsAsMuchInEachSettingAs(before)
        || (now.isMissingNode() && changes.governCleanup())) {
      confirmation.requireFor("keep fewer messages in new streams");
    }
    api.client().change("PATCH", PATH, now.path("etag"), changes.asJson());
    return JsonNodeFactory.instance.objectNode().put("changed", "defaults");
  }

  @Command(name = "show", description = "Show the defaults that have been set.")
  void show(@Mixin ApiOptions api) throws IOException {
    JsonNode answer = api.client().get(PATH);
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
}
