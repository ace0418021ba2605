package dev.keelson.access;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Metadata;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * How users and rules are kept among the cluster's values. Each credential and each rule has a key
 * of its own, so that changes made through different nodes never overwrite one another.
 *
 * <pre>
 * u/USER/MECHANISM                                   the credential
 * a/USER/TYPE/PATTERN/OPERATION/PERMISSION/RESOURCE  nothing; the numbers are Kafka's codes
 * </pre>
 */
public final class StoredAccounts {
  public static final String USER_NAME_RULE =
      "A user's name has 1 to 64 letters, digits, dots, dashes, underscores and @.";

  public static final String HOLDER_RULE =
      USER_NAME_RULE + " A device is FLEET:DEVICE, and a whole fleet is FLEET:*.";

  static final String EVERYONE = AccountKeys.EVERYONE;

  private static final Pattern USER_NAME = Pattern.compile("[A-Za-z0-9._@-]{1,64}");
  private static final String PRINCIPAL_PREFIX = "User:";
  private static final String ANY_HOST = "*";
  private static final String USERS = AccountKeys.USERS;
  private static final String RULES = AccountKeys.RULES;
  private static final int MAX_RESOURCE_CHARS = 255;

  private StoredAccounts() {}

  public static boolean isUserName(String name) {
    return USER_NAME.matcher(name).matches();
  }

  /** Whether a rule can be for this name: a user, a device, {@code FLEET:*} or {@code *}. */
  public static boolean isHolder(String name) {
    String fleet = AccountKeys.fleetOf(name);
    String own = fleet == null ? name : name.substring(fleet.length() + 1);
    return fleet == null
        ? own.equals(EVERYONE) || isUserName(own)
        : Fleet.isName(fleet) && (own.equals(EVERYONE) || Fleet.isDeviceName(own));
  }

  public static Command put(String user, Credential credential) {
    return new Command.PutValue(key(user, credential.mechanism()), credential.encode(), false);
  }

  public static Command delete(String user, ScramMechanism mechanism) {
    return new Command.DeleteValue(key(user, mechanism));
  }

  /** The rule must have no {@link #fault}. */
  public static Command put(AclBinding rule) {
    return new Command.PutValue(key(rule), ByteBuffer.allocate(0), false);
  }

  public static Command delete(AclBinding rule) {
    return new Command.DeleteValue(key(rule));
  }

  /** Deletes the rules whose keys, from their user's name on, begin with {@code start}. */
  public static Stream<Command> deleteRulesFrom(String start, Metadata metadata) {
    return metadata.values(RULES + start).keySet().stream().map(Command.DeleteValue::new);
  }

  /** Changes nothing, since no value has this key, but counts as a change of the user's account. */
  public static Command touch(String user) {
    return new Command.DeleteValue(RULES + user + "/");
  }

  /** The user whose rules a filter can match: {@code *} if anyone's, and null if nobody's. */
  public static @Nullable String userMatchedBy(AclBindingFilter filter) {
    String principal = filter.entryFilter().principal();
    if (principal == null) {
      return EVERYONE;
    }
    String user =
        principal.startsWith(PRINCIPAL_PREFIX)
            ? principal.substring(PRINCIPAL_PREFIX.length())
            : "";
    return isHolder(user) ? user : null;
  }

  /** Why a rule is refused, or null. An earlier release may have stored such a rule. */
  public static @Nullable String fault(AclBinding rule) {
    String principal = rule.entry().principal();
    String resource = rule.pattern().name();
    if (rule.isUnknown()) {
      return "The rule has a part that Keelson does not know.";
    } else if (!principal.startsWith(PRINCIPAL_PREFIX)) {
      return "A principal is User:NAME, or User:* for every user.";
    } else if (!isHolder(userOf(rule))) {
      return HOLDER_RULE;
    } else if (!rule.entry().host().equals(ANY_HOST)) {
      return "Rules do not depend on a client's address. Use the host *.";
    } else if (resource.isEmpty() || resource.length() > MAX_RESOURCE_CHARS) {
      return "A resource's name has 1 to " + MAX_RESOURCE_CHARS + " characters.";
    } else if (rule.pattern().resourceType() == ResourceType.CLUSTER
        && !resource.equals(Resource.CLUSTER_NAME)) {
      return "The cluster's name is " + Resource.CLUSTER_NAME + ".";
    }
    NamePattern keys = NamePattern.ofKey(rule);
    if (keys != null && rule.entry().permissionType() == AclPermissionType.DENY) {
      return "A rule on STREAM/KEY can only allow. Deny the whole stream instead.";
    }
    NamePattern names = NamePattern.ofName(rule);
    boolean isOnStreams = rule.pattern().resourceType() == ResourceType.TOPIC;
    return Stream.of(
            keys == null ? null : keys.fault(),
            names.fault(),
            names.faultAsName(),
            isOnStreams ? names.faultAsStream() : null)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Words an audit record of a change to one of these values. Any other is returned as it is. */
  public static AuditRecord explain(AuditRecord record) {
    boolean isPut = record.action().equals(Command.PutValue.class.getSimpleName());
    if (!isPut && !record.action().equals(Command.DeleteValue.class.getSimpleName())) {
      return record;
    }
    AuditRecord.Item item = record.items().getFirst();
    String key = item.target();
    String action;
    if (key.startsWith(USERS)) {
      int slash = key.lastIndexOf('/');
      var mechanism =
          org.apache.kafka.clients.admin.ScramMechanism.fromType(
              Byte.parseByte(key.substring(slash + 1)));
      action = isPut ? "SetPassword" : "DeletePassword";
      item =
          new AuditRecord.Item(
              key.substring(USERS.length(), slash), mechanism.mechanismName(), item.result());
    } else if (key.startsWith(RULES)) {
      AclBinding rule = rule(key);
      String details =
          "%s %s on %s %s%s"
              .formatted(
                  rule.entry().permissionType(),
                  rule.entry().operation(),
                  rule.pattern().resourceType(),
                  rule.pattern().name(),
                  rule.pattern().patternType() == PatternType.PREFIXED ? "*" : "");
      action = isPut ? "AddRule" : "DeleteRule";
      item = new AuditRecord.Item(userOf(rule), details, item.result());
    } else if (Fleet.STORED.owns(key)) {
      action = isPut ? "SetFleet" : "DeleteFleet";
      item = new AuditRecord.Item(Fleet.nameIn(key), "", item.result());
    } else if (Revocation.STORED.owns(key)) {
      Revocation revocation = Revocation.at(key);
      action = isPut ? "AddRevocation" : "DeleteRevocation";
      item = new AuditRecord.Item(revocation.holder(), revocation.extent(), item.result());
    } else {
      return record;
    }
    return new AuditRecord(record.id(), record.timeMillis(), record.actor(), action, List.of(item));
  }

  static List<Credential> credentials(Metadata metadata, String user) {
    var found = new ArrayList<Credential>(1);
    for (ScramMechanism mechanism : ScramMechanism.values()) {
      ByteBuffer value = metadata.value(key(user, mechanism));
      if (value != null) {
        found.add(Credential.decode(mechanism, value));
      }
    }
    return found;
  }

  static List<String> users(Metadata metadata) {
    var keys = metadata.values(USERS).keySet().stream();
    return keys.map(key -> key.substring(USERS.length(), key.lastIndexOf('/'))).distinct().toList();
  }

  static List<AclBinding> rules(Metadata metadata, String user) {
    return rulesUnder(metadata, RULES + user + "/");
  }

  /** A null principal stands for all of them. */
  static List<AclBinding> rulesOfPrincipal(Metadata metadata, @Nullable String principal) {
    if (principal == null) {
      return rulesUnder(metadata, RULES);
    }
    return principal.startsWith(PRINCIPAL_PREFIX)
        ? rules(metadata, principal.substring(PRINCIPAL_PREFIX.length()))
        : List.of();
  }

  private static List<AclBinding> rulesUnder(Metadata metadata, String prefix) {
    return metadata.values(prefix).keySet().stream().map(StoredAccounts::rule).toList();
  }

  private static String key(String user, ScramMechanism mechanism) {
    return USERS + user + "/" + mechanism.type();
  }

  private static String key(AclBinding rule) {
    return RULES
        + String.join(
            "/",
            userOf(rule),
            Byte.toString(rule.pattern().resourceType().code()),
            Byte.toString(rule.pattern().patternType().code()),
            Byte.toString(rule.entry().operation().code()),
            Byte.toString(rule.entry().permissionType().code()),
            rule.pattern().name());
  }

  public static AclBinding rule(String key) {
    String[] parts = key.substring(RULES.length()).split("/", 6);
    return new AclBinding(
        new ResourcePattern(
            ResourceType.fromCode(Byte.parseByte(parts[1])),
            parts[5],
            PatternType.fromCode(Byte.parseByte(parts[2]))),
        new AccessControlEntry(
            PRINCIPAL_PREFIX + parts[0],
            ANY_HOST,
            AclOperation.fromCode(Byte.parseByte(parts[3])),
            AclPermissionType.fromCode(Byte.parseByte(parts[4]))));
  }

  public static String userOf(AclBinding rule) {
    return rule.entry().principal().substring(PRINCIPAL_PREFIX.length());
  }
}
