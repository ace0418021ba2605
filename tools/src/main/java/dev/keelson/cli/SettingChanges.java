package dev.keelson.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.Quantities;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.command.CommandFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * What a command asks of a stream's settings, or of the defaults.
 *
 * @param values by Kafka's names. A null is a reset.
 */
record SettingChanges(Map<String, @Nullable String> values) {
  /** The settings that a node has described. */
  static TopicSettings settingsOf(Map<String, String> described) {
    return TopicSettings.DEFAULT.with(
        new SettingChanges(new LinkedHashMap<String, @Nullable String>(described)).edits());
  }

  /** Leaves out the names that this release lacks, which the node judges. */
  List<SettingEdit> edits() {
    var edits = new ArrayList<SettingEdit>();
    try {
      values.forEach(
          (name, value) -> {
            TopicSetting setting = TopicSetting.find(name);
            if (setting != null) {
              edits.add(
                  value == null ? SettingEdit.reset(setting) : SettingEdit.set(setting, value));
            }
          });
    } catch (IllegalArgumentException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    return edits;
  }

  boolean governCleanup() {
    return edits().stream().anyMatch(edit -> edit.setting().governsCleanup());
  }

  boolean keepLessThan(TopicSettings present) {
    return !present.with(effectiveFor(present).edits()).keepsAsMuchAs(present);
  }

  /** The settings whose resets would keep less, and which therefore stay as they are. */
  List<TopicSetting> staying(TopicSettings present) {
    return edits().stream().filter(present::withstands).map(SettingEdit::setting).toList();
  }

  /** Without the resets of those, which a node of an earlier release would carry out. */
  SettingChanges effectiveFor(TopicSettings present) {
    var rest = new LinkedHashMap<String, @Nullable String>(values);
    staying(present).forEach(setting -> rest.remove(setting.key()));
    return new SettingChanges(rest);
  }

  /** The limits on retention that are given, in words. */
  String retention() {
    var words = new StringJoiner(", and ");
    TopicSettings given = TopicSettings.DEFAULT.with(edits());
    if (given.overridden().contains(TopicSetting.RETENTION_MS)) {
      words.add(Quantities.Millis.inWords(given.retentionMillis()));
    }
    if (given.overridden().contains(TopicSetting.RETENTION_BYTES)) {
      words.add(Quantities.Bytes.format(given.retentionBytes()) + " for each partition");
    }
    return words.toString();
  }

  ObjectNode asJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    values.forEach(json.putObject("settings")::put);
    return json;
  }
}
