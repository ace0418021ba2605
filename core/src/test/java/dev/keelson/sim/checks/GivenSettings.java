package dev.keelson.sim.checks;

import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.DELETE_RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.REMOTE_LOG_COPY_DISABLE;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.sim.checks.Invariant.ONLY_AN_OPERATOR_KEEPS_LESS;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Checks {@link Invariant#ONLY_AN_OPERATOR_KEEPS_LESS}, from the commands that were sent. {@link
 * SettingsHistory} checks each deletion against the settings, so together they trace it to a
 * command.
 */
public final class GivenSettings {
  private static final List<TopicSetting> WATCHED =
      List.of(
          CLEANUP_POLICY,
          RETENTION_MS,
          RETENTION_BYTES,
          DELETE_RETENTION_MS,
          MIN_COMPACTION_LAG_MS,
          REMOTE_LOG_COPY_DISABLE);

  private final Map<String, TopicSettings> creations = new HashMap<>();
  private final Set<SettingEdit> defaults = new HashSet<>();
  private final Map<UUID, TopicSettings> seen = new HashMap<>();

  /** The values that were given to each topic, and have yet to be seen there. */
  private final Map<UUID, List<SettingEdit>> pending = new HashMap<>();

  private long seenVersion;

  public void onSent(Command command) {
    if (command instanceof Command.CreateTopics create) {
      create.topics().forEach(topic -> creations.put(topic.name(), topic.settings()));
    } else if (command instanceof Command.AlterStreamDefaults alter) {
      defaults.addAll(valuesIn(alter.edits()));
    } else if (command instanceof Command.AlterSettings alter) {
      pendingOf(alter.topic()).addAll(valuesIn(alter.edits()));
    }
  }

  private static List<SettingEdit> valuesIn(List<SettingEdit> edits) {
    return edits.stream().filter(edit -> !edit.isReset()).toList();
  }

  private List<SettingEdit> pendingOf(UUID topic) {
    return pending.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  public void check(Metadata metadata) {
    if (metadata.version() <= seenVersion) {
      return;
    }
    seenVersion = metadata.version();
    for (Topic topic : metadata.allTopics()) {
      TopicSettings before = seen.put(topic.id(), topic.settings());
      for (TopicSetting setting : WATCHED) {
        var now = SettingEdit.set(setting, topic.settings().text(setting));
        if (!(before == null ? mayBeginWith(topic, now) : mayFollow(topic, before, now))) {
          throw ONLY_AN_OPERATOR_KEEPS_LESS.broken(
              "%s has %s=%s after %s".formatted(topic.name(), setting.key(), now.text(), before));
        }
      }
    }
  }

  private boolean mayBeginWith(Topic topic, SettingEdit value) {
    TopicSettings own = creations.get(topic.name());
    return own == null
        || own.text(value.setting()).equals(value.text())
        || (!own.overridden().contains(value.setting()) && defaults.contains(value));
  }

  /** A value that was given may have come and gone between two versions that were seen. */
  private boolean mayFollow(Topic topic, TopicSettings before, SettingEdit now) {
    String old = before.text(now.setting());
    List<SettingEdit> given = pendingOf(topic.id());
    return old.equals(now.text())
        || given.remove(now)
        || keepsAsMuch(now, old)
        || given.stream()
            .anyMatch(each -> each.setting() == now.setting() && keepsAsMuch(now, each.text()));
  }

  private static boolean keepsAsMuch(SettingEdit value, String other) {
    return switch (value.setting()) {
      case CLEANUP_POLICY -> other.contains(value.text());
      case REMOTE_LOG_COPY_DISABLE -> value.text().equals("false");
      default -> Long.compareUnsigned(Long.parseLong(value.text()), Long.parseLong(other)) >= 0;
    };
  }
}
