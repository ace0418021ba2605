package dev.keelson.cluster.audit;

import static java.util.stream.Collectors.joining;

import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.RecoveryOrder;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Puts a command into words, from its record components, so that a new command needs no code here.
 * The first component is the target, or else a list with one element for each of the command's
 * items. Raw bytes are never shown, which is what keeps credentials out of the log.
 */
record CommandDescriber(MetadataDelta delta) {
  private static final int MAX_ELEMENTS = 40;

  private static final ClassValue<List<Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents()).map(c -> c.getAccessor()).toList();
        }
      };

  /** {@code maxChars} bounds the target and the details together. */
  AuditRecord.Item describe(Command command, int item, int maxChars) {
    Object subject =
        component(command, 0) instanceof List<?> list && list.size() == command.items()
            ? list.get(item)
            : command;
    String target;
    String details;
    if (command instanceof Command.AlterStreamDefaults) {
      target = "(new streams)";
      details = componentsFrom(0, command);
    } else if (subject instanceof RecoveryOrder order) {
      target = partitionName(order.partitionId());
      details = "replicas=" + text(order.nodes());
    } else if (subject instanceof Command.Reassignment(long partitionId, List<Integer> nodes)) {
      target = partitionName(partitionId);
      details = nodes.isEmpty() ? "cancel" : "replicas=" + text(nodes);
    } else if (subject instanceof Record) {
      target = text(component(subject, 0));
      details = componentsFrom(1, subject);
    } else {
      target = text(subject);
      details = componentsFrom(1, command);
    }
    target = AuditRecord.printable(target, maxChars);
    details = AuditRecord.printable(details, Math.max(3, maxChars - target.length()));
    return new AuditRecord.Item(target, details, AuditRecord.Result.DONE);
  }

  private String componentsFrom(int first, Object record) {
    var words = new StringJoiner(" ");
    List<Method> accessors = ACCESSORS.get(record.getClass());
    for (int i = first; i < accessors.size(); i++) {
      Object value = component(record, i);
      if (value != null && !value.equals(false) && !value.equals(List.of())) {
        words.add(accessors.get(i).getName() + "=" + text(value));
      }
    }
    return words.toString();
  }

  private String text(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case ByteBuffer _, byte[] _ -> "(hidden)";
      case UUID id -> topicName(id);
      case SettingEdit edit ->
          (edit.operation() + " " + edit.setting() + " " + edit.text()).strip();
      case Record nested -> "{" + componentsFrom(0, nested) + "}";
      case Map<?, ?> map -> text(map.entrySet());
      case Map.Entry<?, ?> entry -> text(entry.getKey()) + "=" + text(entry.getValue());
      case Collection<?> all ->
          all.stream()
              .limit(MAX_ELEMENTS)
              .map(this::text)
              .collect(joining(",", "[", all.size() > MAX_ELEMENTS ? ",...]" : "]"));
      default -> value.toString();
    };
  }

  /** A topic that this delta deletes is still in the committed metadata. */
  private String topicName(UUID id) {
    Topic topic = delta.committed().topicEvenIfHidden(id);
    return topic == null ? id.toString() : topic.name();
  }

  private String partitionName(long partitionId) {
    Topic topic = delta.committed().ownerOf(partitionId);
    if (topic == null) {
      return partitionId == Cluster.CONTROLLER_PARTITION ? "(controller)" : "#" + partitionId;
    }
    return topic.name() + "/" + topic.numberOf(partitionId);
  }

  private static @Nullable Object component(Object record, int index) {
    List<Method> accessors = ACCESSORS.get(record.getClass());
    try {
      return index < accessors.size() ? accessors.get(index).invoke(record) : null;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("a command's parts must be public records", e);
    }
  }
}
