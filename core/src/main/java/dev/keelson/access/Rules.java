package dev.keelson.access;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The access rules that name one principal, read as Kafka reads them. */
final class Rules {
  /** In rising order of strength: one denial outweighs any number of grants. */
  enum Ruling {
    SILENT,
    ALLOW,
    DENY;

    Ruling and(Ruling other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** The keys of a stream for which a right is wanted. */
  interface Keys {
    Keys ALL = (_, _) -> false;
    Keys SOME = (_, _) -> true;

    static Keys only(String key) {
      return (granted, device) -> granted.matches(key, device);
    }

    boolean areAmong(NamePattern granted, @Nullable String device);
  }

  private record Rule(AclBinding binding, NamePattern names, @Nullable NamePattern keys) {
    Ruling on(AclOperation operation, ResourceType type, Keys wanted, @Nullable String device) {
      Ruling ruling = say(binding, operation, type);
      if (ruling != Ruling.ALLOW) {
        return keys == null ? ruling : Ruling.SILENT;
      }
      boolean coversKeys =
          keys == null
              || operation == AclOperation.DESCRIBE
              || (!keys.isAmbiguousFor(device) && wanted.areAmong(keys, device));
      return coversKeys && !names.isAmbiguousFor(device) ? Ruling.ALLOW : Ruling.SILENT;
    }
  }

  static final Rules NONE = new Rules(List.of());

  private final Map<String, List<Rule>> byExactName = new HashMap<>();
  private final List<Rule> byPattern = new ArrayList<>();
  private final boolean writesSomeTopic;
  private final boolean readsSomeTopic;
  private final boolean managesSomeTopic;

  static Rules of(List<AclBinding> rules) {
    return rules.isEmpty() ? NONE : new Rules(rules);
  }

  private Rules(List<AclBinding> rules) {
    for (AclBinding binding : rules) {
      var rule = new Rule(binding, NamePattern.ofName(binding), NamePattern.ofKey(binding));
      if (rule.names().isOneName()) {
        byExactName.computeIfAbsent(rule.names().before(), _ -> new ArrayList<>(1)).add(rule);
      } else {
        byPattern.add(rule);
      }
    }
    writesSomeTopic = allowOnSomeTopic(rules, AclOperation.WRITE);
    readsSomeTopic = allowOnSomeTopic(rules, AclOperation.READ);
    managesSomeTopic =
        allowOnSomeTopic(rules, AclOperation.CREATE)
            || allowOnSomeTopic(rules, AclOperation.ALTER_CONFIGS);
  }

  private static boolean allowOnSomeTopic(List<AclBinding> rules, AclOperation operation) {
    return rules.stream().anyMatch(r -> say(r, operation, ResourceType.TOPIC) == Ruling.ALLOW);
  }

  boolean usesSomeTopic() {
    return readsSomeTopic || writesSomeTopic;
  }

  boolean managesSomeTopic() {
    return managesSomeTopic;
  }

  boolean deniesSomeTopic(AclOperation operation) {
    return Stream.concat(byExactName.values().stream().flatMap(List::stream), byPattern.stream())
        .anyMatch(each -> each.on(operation, ResourceType.TOPIC, Keys.SOME, null) == Ruling.DENY);
  }

  Ruling on(
      AclOperation operation, ResourceType type, String name, Keys keys, @Nullable String device) {
    // Whoever may write somewhere may have a producer ID (KIP-679).
    boolean implied = operation == AclOperation.IDEMPOTENT_WRITE && writesSomeTopic;
    Ruling ruling = implied ? Ruling.ALLOW : Ruling.SILENT;
    for (Rule rule : byExactName.getOrDefault(name, List.of())) {
      ruling = ruling.and(rule.on(operation, type, keys, device));
    }
    for (Rule rule : byPattern) {
      if (rule.names().matches(name, device)) {
        ruling = ruling.and(rule.on(operation, type, keys, device));
      }
    }
    return ruling;
  }

  private static Ruling say(AclBinding rule, AclOperation wanted, ResourceType type) {
    if (rule.pattern().resourceType() != type) {
      return Ruling.SILENT;
    }
    AclOperation named = rule.entry().operation();
    boolean covers = named == wanted || named == AclOperation.ALL;
    if (rule.entry().permissionType() == AclPermissionType.DENY) {
      return covers ? Ruling.DENY : Ruling.SILENT;
    }
    return covers || implies(named, wanted) ? Ruling.ALLOW : Ruling.SILENT;
  }

  private static boolean implies(AclOperation granted, AclOperation wanted) {
    if (wanted == AclOperation.DESCRIBE) {
      return granted == AclOperation.READ
          || granted == AclOperation.WRITE
          || granted == AclOperation.DELETE
          || granted == AclOperation.ALTER;
    }
    return wanted == AclOperation.DESCRIBE_CONFIGS && granted == AclOperation.ALTER_CONFIGS;
  }
}
