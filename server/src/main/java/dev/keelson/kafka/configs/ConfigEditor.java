package dev.keelson.kafka.configs;

import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.queue.directory.QueueEdits;
import dev.keelson.record.Refusal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** What AlterConfigs and IncrementalAlterConfigs have in common. */
public final class ConfigEditor {
  /** Three bytes of a setting can be an item of a list, which is nearly a field's work. */
  private static final int WEIGHT_PER_SETTING_BYTE = 20;

  /** {@code operation} is its code in IncrementalAlterConfigs. */
  record Edit(String name, byte operation, @Nullable String value) {}

  /** The changes to one resource. {@code refuse} is called if they are not made. */
  record Target(byte type, String name, List<Edit> edits, Consumer<Refusal> refuse) {
    boolean isTopic() {
      return type == ConfigResource.Type.TOPIC.id();
    }

    boolean isGroup() {
      return type == ConfigResource.Type.GROUP.id();
    }
  }

  /**
   * What a request asks for. {@code resetsOthers} is for AlterConfigs, which replaces all settings.
   */
  record Order(List<Target> targets, boolean resetsOthers, boolean validateOnly) {}

  private final Cluster cluster;
  private final MetadataWaiters metadataWaiters;

  public ConfigEditor(Cluster cluster, MetadataWaiters metadataWaiters) {
    this.cluster = cluster;
    this.metadataWaiters = metadataWaiters;
  }

  void carryOut(Call call, Order order, ApiMessage response) {
    call.holdLaterRequests();
    // Before the wait, during which any number of other requests could start.
    call.chargeWork(
        WEIGHT_PER_SETTING_BYTE
            * order.targets().stream().mapToLong(target -> settingBytes(call, target)).sum());
    metadataWaiters.awaitTopics(
        call,
        () ->
            order.targets().stream()
                .filter(Target::isTopic)
                .allMatch(target -> cluster.metadata().topic(target.name()) != null),
        () -> {
          var commands = new Countdown(() -> call.reply(response));
          Set<String> seen = new HashSet<>();
          for (Target target : order.targets()) {
            if (!target.isTopic() && !target.isGroup()) {
              refuseIf(checkOther(call, target), target);
            } else if (!seen.add(target.type() + " " + target.name())) {
              target.refuse().accept(TopicRefusals.NAMED_TWICE);
            } else if (target.isTopic()) {
              alterTopic(call, order, target, commands);
            } else {
              alterGroup(call, order, target, commands);
            }
          }
          commands.seal();
        });
  }

  /** The size of the settings that a change goes through, stored and given. */
  private long settingBytes(Call call, Target target) {
    Topic topic = target.isTopic() ? cluster.metadata().topic(target.name()) : null;
    if (topic == null || !call.may(AclOperation.ALTER_CONFIGS, ResourceType.TOPIC, topic.name())) {
      return 0;
    }
    return topic.settings().sizeBytes()
        + target.edits().stream()
            .mapToLong(edit -> requireNonNullElse(edit.value(), "").length())
            .sum();
  }

  private void alterTopic(Call call, Order order, Target target, Countdown commands) {
    Topic topic = cluster.metadata().topic(target.name());
    Refusal refusal =
        TopicRefusals.onChanging(call, AclOperation.ALTER_CONFIGS, target.name(), topic);
    if (refusal != null || topic == null) {
      refuseIf(refusal, target);
      return;
    }
    var changes = new TopicConfigs();
    target.edits().forEach(edit -> changes.edit(edit.name(), edit.operation(), edit.value()));
    if (order.resetsOthers()) {
      changes.resetOthers();
    }
    refusal =
        changes.refusal(
            topic.settings(),
            topic.fewestReplicas(cluster.metadata()::placement),
            cluster.metadata());
    refuseIf(refusal, target);
    if (refusal == null) {
      List<SettingEdit> edits = topic.settings().withoutWithstood(changes.edits());
      submit(call, order, target, new Command.AlterSettings(topic.id(), edits), commands);
    }
  }

  private void alterGroup(Call call, Order order, Target target, Countdown commands) {
    Refusal refusal =
        ConfigAccess.refusal(call, AclOperation.ALTER_CONFIGS, target.type(), target.name());
    refuseIf(refusal, target);
    if (refusal != null) {
      return;
    }
    Command.AlterQueueSettings command;
    try {
      command = QueueEdits.commandFor(call.actor().user(), target.name(), editsOf(order, target));
    } catch (IllegalArgumentException e) {
      target.refuse().accept(new Refusal(Errors.INVALID_CONFIG, String.valueOf(e.getMessage())));
      return;
    }
    if (QueueEdits.streamWrittenBy(command).stream()
        .allMatch(stream -> call.may(AclOperation.WRITE, ResourceType.TOPIC, stream))) {
      submit(call, order, target, command, commands);
    } else {
      target
          .refuse()
          .accept(
              new Refusal(
                  Errors.TOPIC_AUTHORIZATION_FAILED,
                  "Naming a dead-letter stream needs the right to write it."));
    }
  }

  private static Map<String, @Nullable String> editsOf(Order order, Target group) {
    Map<String, @Nullable String> edits = new TreeMap<>();
    if (order.resetsOthers()) {
      Arrays.stream(QueueSetting.values()).forEach(setting -> edits.put(setting.key(), null));
    }
    Set<String> named = new HashSet<>();
    for (Edit edit : group.edits()) {
      boolean deletes = edit.operation() == OpType.DELETE.id();
      if (!deletes && (edit.operation() != OpType.SET.id() || edit.value() == null)) {
        throw new IllegalArgumentException("A group's setting can be given a value, or deleted.");
      }
      if (!named.add(edit.name())) {
        throw new IllegalArgumentException(
            "The request names %.100s twice.".formatted(edit.name()));
      }
      edits.put(edit.name(), deletes ? null : edit.value());
    }
    return edits;
  }

  private void submit(Call call, Order order, Target target, Command command, Countdown commands) {
    if (!order.validateOnly()) {
      commands.begin();
      call.submitDeletion(
          cluster,
          command,
          result -> {
            refuseIf(TopicRefusals.onItem(result, 0), target);
            commands.end();
          });
    }
  }

  /**
   * Nothing but a topic or a group has settings that can be changed. Deleting one succeeds, since
   * it is not set: {@code kafka-reassign-partitions --verify} deletes every broker's throttles.
   */
  private static @Nullable Refusal checkOther(Call call, Target target) {
    Refusal refusal =
        ConfigAccess.refusal(call, AclOperation.ALTER_CONFIGS, target.type(), target.name());
    if (refusal != null) {
      return refusal;
    }
    for (Edit edit : target.edits()) {
      if (edit.operation() != OpType.DELETE.id()) {
        String instead =
            edit.name().contains("throttled")
                ? "Keelson paces every move by its effect on publishes, so leave the throttle out."
                : "Only topics and share groups have settings that Kafka's tools can change. For new topics, use `keelson defaults set`.";
        return new Refusal(
            Errors.INVALID_CONFIG, "%.100s cannot be set. %s".formatted(edit.name(), instead));
      }
    }
    return null;
  }

  private static void refuseIf(@Nullable Refusal refusal, Target target) {
    if (refusal != null) {
      target.refuse().accept(refusal);
    }
  }
}
