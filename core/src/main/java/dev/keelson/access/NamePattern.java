package dev.keelson.access;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.metadata.Topic;
import java.util.regex.Pattern;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * The names or keys that a rule covers.
 *
 * @param after what follows the device's own name, or null if the rule does not name the device
 */
record NamePattern(String before, @Nullable String after, boolean isPrefix) {
  static final String DEVICE = "{device}";

  private static final Pattern UNSEEN = Pattern.compile("^\\p{Z}|\\p{Z}$|[\\p{Cc}\\p{Cf}]");

  /** The stream, group or other resource of a rule. Before a key, a star makes it a prefix. */
  static NamePattern ofName(AclBinding rule) {
    String name = rule.pattern().name();
    boolean isPrefix = rule.pattern().patternType() == PatternType.PREFIXED;
    int slash = slashIn(rule);
    if (slash >= 0) {
      boolean hasStar = name.startsWith("*", slash - 1);
      return of(rule, name.substring(0, hasStar ? slash - 1 : slash), hasStar);
    }
    boolean isWildcard = !isPrefix && name.equals(ResourcePattern.WILDCARD_RESOURCE);
    return of(rule, isWildcard ? "" : name, isPrefix || isWildcard);
  }

  /** The keys of a rule on {@code STREAM/KEY}, and null for any other rule. */
  static @Nullable NamePattern ofKey(AclBinding rule) {
    int slash = slashIn(rule);
    boolean isPrefix = rule.pattern().patternType() == PatternType.PREFIXED;
    return slash < 0 ? null : of(rule, rule.pattern().name().substring(slash + 1), isPrefix);
  }

  private static int slashIn(AclBinding rule) {
    return rule.pattern().resourceType() == ResourceType.TOPIC
        ? rule.pattern().name().indexOf('/')
        : -1;
  }

  private static NamePattern of(AclBinding rule, String text, boolean isPrefix) {
    int at = AccountKeys.fleetOf(StoredAccounts.userOf(rule)) == null ? -1 : text.indexOf(DEVICE);
    return at < 0
        ? new NamePattern(text, null, isPrefix)
        : new NamePattern(text.substring(0, at), text.substring(at + DEVICE.length()), isPrefix);
  }

  /** Why this pattern matches no stream, or null if it can match one. */
  @Nullable String faultAsStream() {
    String shortest = before + (after == null ? "" : "d" + after);
    boolean canMatch =
        Topic.isValidName(shortest) || (isPrefix && Topic.isValidName(shortest + "x"));
    return canMatch
        ? null
        : "No stream can have that name, which may have only letters, digits, dots, dashes and underscores.";
  }

  /** Any other name could be a group's, but these would pass for names that they do not match. */
  @Nullable String faultAsName() {
    String text = before + (after == null ? "" : DEVICE + after);
    if (text.endsWith("*")) {
      return "A star at the end of a name would match only a star. Give the name without it, as a prefix.";
    }
    return UNSEEN.matcher(text).find()
        ? "A name may not begin or end with a space, or have a character that cannot be seen."
        : null;
  }

  @Nullable String fault() {
    if (after == null && before.contains(DEVICE)) {
      return "Only the rules of a fleet or a device can have " + DEVICE + ".";
    }
    if (after != null && after.contains(DEVICE)) {
      return "A name or a key has " + DEVICE + " once at most.";
    }
    return after != null && isPrefix && after.isEmpty()
        ? "Put a separator after " + DEVICE + ", or truck-1 would have the rights of truck-10."
        : null;
  }

  boolean isOneName() {
    return after == null && !isPrefix;
  }

  /**
   * In {@code {device}.*}, the names of the device {@code a.b} would be among those of {@code a}.
   */
  boolean isAmbiguousFor(@Nullable String device) {
    return isPrefix
        && after != null
        && device != null
        && (after.isEmpty() || device.indexOf(after.charAt(0)) >= 0);
  }

  boolean matches(String name, @Nullable String device) {
    int end = before.length();
    if (after != null) {
      if (device == null
          || !name.startsWith(device, end)
          || !name.startsWith(after, end + device.length())) {
        return false;
      }
      end += device.length() + after.length();
    }
    return name.startsWith(before) && (isPrefix || name.length() == end);
  }
}
