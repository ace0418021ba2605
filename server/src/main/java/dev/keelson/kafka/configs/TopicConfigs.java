package dev.keelson.kafka.configs;

import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.record.Refusal;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Gathers the changes that one request makes to one topic's settings. */
public final class TopicConfigs {
  private static final List<SettingEdit.Operation> OPERATIONS =
      List.of(SettingEdit.Operation.values());

  private final Map<TopicSetting, SettingEdit> edits = new EnumMap<>(TopicSetting.class);
  private @Nullable Refusal refusal;

  public void set(String name, @Nullable String value) {
    edit(name, OpType.SET.id(), value);
  }

  /** {@code operation} is its code in IncrementalAlterConfigs. */
  void edit(String name, byte operation, @Nullable String value) {
    if (refusal != null) {
      return;
    }
    try {
      TopicSetting setting = TopicSetting.named(name);
      if (operation < 0 || operation >= OPERATIONS.size()) {
        refusal = new Refusal(Errors.INVALID_REQUEST, "The operation on " + name + " is unknown.");
      } else if (value == null && operation != OpType.DELETE.id()) {
        refusal = new Refusal(Errors.INVALID_CONFIG, name + " needs a value.");
      } else if (edits.put(
              setting,
              new SettingEdit(setting, OPERATIONS.get(operation), requireNonNullElse(value, ""))
                  .capped())
          != null) {
        refusal = new Refusal(Errors.INVALID_REQUEST, "The request names " + name + " twice.");
      }
    } catch (IllegalArgumentException e) {
      refusal = new Refusal(Errors.INVALID_CONFIG, String.valueOf(e.getMessage()));
    }
  }

  /** Returns every setting that the request has not named to its default. */
  void resetOthers() {
    for (TopicSetting setting : TopicSetting.values()) {
      edits.putIfAbsent(setting, SettingEdit.reset(setting));
    }
  }

  public List<SettingEdit> edits() {
    return List.copyOf(edits.values());
  }

  /**
   * Why the changes cannot be made to these settings, or null. The controller checks again, but its
   * verdict cannot name the setting.
   */
  public @Nullable Refusal refusal(TopicSettings before, int replicas, Metadata metadata) {
    if (refusal != null) {
      return refusal;
    }
    String objection =
        StreamDefaults.edited(before, edits(), metadata).objection(replicas, metadata);
    return objection == null ? null : new Refusal(Errors.INVALID_CONFIG, objection);
  }
}
