package dev.keelson.cluster;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.ValueFamily;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The values that say who may do what. Each key is a prefix, a user's name, a slash, and more. */
public final class AccountKeys {
  public static final String USERS = ValueFamily.PASSWORDS.prefix();
  public static final String RULES = ValueFamily.ACCESS_RULES.prefix();

  /** The name in a rule for every user. */
  public static final String EVERYONE = "*";

  /** All have the same length. */
  private static final List<String> PREFIXES =
      List.of(USERS, RULES, ValueFamily.FLEETS.prefix(), ValueFamily.REVOCATIONS.prefix());

  /**
   * What a merge must know of accounts, whose values it cannot read.
   *
   * @param administrator who falls back to a password in the nodes' files if none is stored
   * @param firstPassword tells that password from any other, and is no secret
   * @param sharedFleet gives what two stored versions of a fleet both trust, if anything
   */
  public record MergeRules(
      String administrator,
      long firstPassword,
      BiFunction<ByteBuffer, ByteBuffer, Optional<ByteBuffer>> sharedFleet) {
    public static final MergeRules NONE = new MergeRules("", 0, (_, _) -> Optional.empty());

    public boolean isAdministratorsPassword(String key) {
      return key.startsWith(USERS + administrator + "/");
    }
  }

  private AccountKeys() {}

  /** A device's name as a user. No other user's name has a colon. */
  public static String device(String fleet, String name) {
    return fleet + ":" + name;
  }

  /** The name in a rule or a revocation for a whole fleet. */
  public static String anyDevice(String fleet) {
    return device(fleet, EVERYONE);
  }

  /** Null unless the user is a device, or {@link #anyDevice}. */
  public static @Nullable String fleetOf(String user) {
    int colon = user.indexOf(':');
    return colon < 0 ? null : user.substring(0, colon);
  }

  /** The keys of the rules that deny a stream by its name, as they would be for another name. */
  public static List<String> denialsOn(String stream, Metadata metadata, String otherName) {
    return metadata.values(RULES).keySet().stream()
        .filter(key -> key.endsWith("/" + stream))
        .filter(key -> key.startsWith(RULES + userOf(key) + "/" + ResourceType.TOPIC.code() + "/"))
        .filter(key -> ValueFamily.mergeRuleOf(key) == ValueFamily.MergeRule.DENIAL)
        .map(key -> key.substring(0, key.length() - stream.length()) + otherName)
        .toList();
  }

  /** Whose password, rule, issuers or revocation the key holds, or null if it holds none. */
  public static @Nullable String userOf(String key) {
    int end = PREFIXES.stream().anyMatch(key::startsWith) ? key.indexOf('/', USERS.length()) : -1;
    return end < 0 ? null : key.substring(USERS.length(), end);
  }
}
