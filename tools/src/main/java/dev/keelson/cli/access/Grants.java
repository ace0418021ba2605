package dev.keelson.cli.access;

import dev.keelson.access.StoredAccounts;
import dev.keelson.command.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import picocli.CommandLine.Option;

/** The usual access rules, as options. Kafka's tools can make the others. */
final class Grants {
  @Option(
      names = "--write",
      paramLabel = "STREAM",
      description =
          "Publish to a stream. In any grant, a name that ends in * is a prefix, STREAM/KEY is only that key, and {device} is a device's own name.")
  List<String> written = List.of();

  @Option(names = "--read", paramLabel = "STREAM", description = "Read a stream.")
  List<String> read = List.of();

  @Option(
      names = "--manage",
      paramLabel = "STREAM",
      description = "Do anything to a stream: also create, change and delete it.")
  List<String> managed = List.of();

  @Option(names = "--group", paramLabel = "GROUP", description = "Consume in a group.")
  List<String> groups = List.of();

  @Option(
      names = "--transactional-id",
      paramLabel = "ID",
      description = "Run transactions under a transactional.id.")
  List<String> transactionalIds = List.of();

  // This lets the user watch the cluster. It is off since a new user has no rights. Turn it on for
  // Prometheus and for people on call. The gain was not measured, and there is no journal entry.
  @Option(names = "--monitor", description = "See the status, the metrics and the console.")
  boolean monitors;

  List<AclBinding> rulesFor(String user) {
    var rules = new ArrayList<AclBinding>();
    written.forEach(name -> rules.add(allow(user, AclOperation.WRITE, ResourceType.TOPIC, name)));
    read.forEach(name -> rules.add(allow(user, AclOperation.READ, ResourceType.TOPIC, name)));
    managed.forEach(name -> rules.add(allow(user, AclOperation.ALL, ResourceType.TOPIC, name)));
    groups.forEach(name -> rules.add(allow(user, AclOperation.READ, ResourceType.GROUP, name)));
    transactionalIds.forEach(
        name -> rules.add(allow(user, AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, name)));
    if (monitors) {
      rules.add(allow(user, AclOperation.DESCRIBE, ResourceType.CLUSTER, Resource.CLUSTER_NAME));
    }
    return rules;
  }

  /** The rules to add. A node refuses each by itself, so all are checked before any is sent. */
  List<AclBinding> validRulesFor(String user) {
    List<AclBinding> rules = rulesFor(user);
    for (AclBinding rule : rules) {
      String fault = StoredAccounts.fault(rule);
      if (fault != null) {
        throw new CommandFailure("cannot grant '%s'. %s".formatted(rule.pattern().name(), fault));
      }
    }
    return rules;
  }

  static String principal(String user) {
    return "User:" + user;
  }

  /** As in "allow write topic scans-*". */
  static String describe(AclBinding rule) {
    String action =
        rule.entry().permissionType()
            + " "
            + rule.entry().operation()
            + " "
            + rule.pattern().resourceType();
    String star = rule.pattern().patternType() == PatternType.PREFIXED ? "*" : "";
    String name = rule.pattern().name() + star;
    return action.toLowerCase(Locale.ROOT)
        + (StoredAccounts.fault(rule) == null ? " " + name : " '" + name + "' (NOT A VALID NAME)");
  }

  private static AclBinding allow(
      String user, AclOperation operation, ResourceType type, String name) {
    var pattern =
        name.length() > 1 && name.endsWith("*")
            ? new ResourcePattern(type, name.substring(0, name.length() - 1), PatternType.PREFIXED)
            : new ResourcePattern(type, name, PatternType.LITERAL);
    return new AclBinding(
        pattern, new AccessControlEntry(principal(user), "*", operation, AclPermissionType.ALLOW));
  }
}
