package dev.keelson.access;

import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.metadata.Topic;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * The passwords and rules of a user or a device, in one version of the metadata.
 *
 * @param device its name within its fleet, or null for a user
 */
record Account(
    List<Credential> credentials,
    Rules own,
    Rules fleets,
    Rules everyones,
    @Nullable String device) {
  /** These hold what belongs to all streams and users, so no rule for streams opens them. */
  private static final Set<String> INTERNAL =
      Set.of(AuditLog.TOPIC, Topic.GROUPS, Topic.MQTT, Topic.TRANSACTIONS);

  boolean allows(AclOperation operation, ResourceType type, String name, Rules.Keys keys) {
    return ruling(operation, type, name, keys) == Rules.Ruling.ALLOW;
  }

  /**
   * A grant must be for {@code judged}, which for a returned stream is its origin. A denial counts
   * under the stream's own name too, and under the one from which a merge has displaced it.
   */
  boolean allowsStream(AclOperation operation, String name, String judged, Rules.Keys keys) {
    String former = Topic.nameBeforeDisplacement(judged);
    if (operation == AclOperation.READ && INTERNAL.contains(former)) {
      return allows(AclOperation.ALTER, ResourceType.CLUSTER, Resource.CLUSTER_NAME, keys);
    }
    return allows(operation, ResourceType.TOPIC, judged, keys)
        && (name.equals(judged) || !denies(operation, name, keys))
        && (former.equals(judged) || !denies(operation, former, keys));
  }

  /** Only a rule for every name matches the empty name. */
  boolean allowsSomeKeyOfEveryStream(AclOperation operation) {
    return allows(operation, ResourceType.TOPIC, "", Rules.Keys.SOME)
        && Stream.of(own, fleets, everyones).noneMatch(each -> each.deniesSomeTopic(operation));
  }

  private boolean denies(AclOperation operation, String stream, Rules.Keys keys) {
    return ruling(operation, ResourceType.TOPIC, stream, keys) == Rules.Ruling.DENY;
  }

  private Rules.Ruling ruling(
      AclOperation operation, ResourceType type, String name, Rules.Keys keys) {
    Rules.Ruling general = everyones.on(operation, type, name, keys, device);
    // What was granted to every user was not meant for a stolen truck.
    if (device != null && general == Rules.Ruling.ALLOW) {
      general = Rules.Ruling.SILENT;
    }
    return general
        .and(own.on(operation, type, name, keys, device))
        .and(fleets.on(operation, type, name, keys, device));
  }

  boolean isGranted(Predicate<Rules> byRules) {
    return byRules.test(own) || byRules.test(device == null ? everyones : fleets);
  }
}
