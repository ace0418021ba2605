package dev.keelson.cluster;

import dev.keelson.cluster.metadata.ValueFamily;
import org.jspecify.annotations.Nullable;

/** The values that say who may do what. Each key is a prefix, a user's name, a slash, and more. */
public final class AccountKeys {
  public static final String USERS = ValueFamily.PASSWORDS.prefix();
  public static final String RULES = ValueFamily.ACCESS_RULES.prefix();

  /** The name in a rule for every user. */
  public static final String EVERYONE = "*";

  private AccountKeys() {}

  /** Whose password or rule the key holds, or null if it holds neither. */
  public static @Nullable String userOf(String key) {
    int end =
        key.startsWith(USERS) || key.startsWith(RULES) ? key.indexOf('/', USERS.length()) : -1;
    return end < 0 ? null : key.substring(USERS.length(), end);
  }
}
