package dev.keelson.access;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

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

  private final Map<String, List<AclBinding>> byExactName = new HashMap<>();
  private final List<AclBinding> byPrefix = new ArrayList<>();
  private final boolean writesSomeTopic;
  private final boolean managesSomeTopic;

  Rules(List<AclBinding> rules) {
    for (AclBinding rule : rules) {
      if (rule.pattern().patternType() == PatternType.PREFIXED || isWildcard(rule.pattern())) {
        byPrefix.add(rule);
      } else {
        byExactName.computeIfAbsent(rule.pattern().name(), _ -> new ArrayList<>(1)).add(rule);
      }
    }
    writesSomeTopic = allowOnSomeTopic(rules, AclOperation.WRITE);
    managesSomeTopic =
        allowOnSomeTopic(rules, AclOperation.CREATE)
            || allowOnSomeTopic(rules, AclOperation.ALTER_CONFIGS);
  }

  private static boolean allowOnSomeTopic(List<AclBinding> rules, AclOperation operation) {
    return rules.stream().anyMatch(r -> say(r, operation, ResourceType.TOPIC) == Ruling.ALLOW);
  }

  boolean managesSomeTopic() {
    return managesSomeTopic;
  }

  Ruling on(AclOperation operation, ResourceType type, String name) {
    // Whoever may write somewhere may have a producer ID (KIP-679).
    boolean implied = operation == AclOperation.IDEMPOTENT_WRITE && writesSomeTopic;
    Ruling ruling = implied ? Ruling.ALLOW : Ruling.SILENT;
    for (AclBinding rule : byExactName.getOrDefault(name, List.of())) {
      ruling = ruling.and(say(rule, operation, type));
    }
    for (AclBinding rule : byPrefix) {
      if (isWildcard(rule.pattern()) || name.startsWith(rule.pattern().name())) {
        ruling = ruling.and(say(rule, operation, type));
      }
    }
    return ruling;
  }

  private static boolean isWildcard(ResourcePattern pattern) {
    return pattern.patternType() == PatternType.LITERAL
        && pattern.name().equals(ResourcePattern.WILDCARD_RESOURCE);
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
