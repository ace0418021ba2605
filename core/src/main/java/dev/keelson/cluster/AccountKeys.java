package dev.keelson.cluster;

import org.apache.kafka.common.acl.AclPermissionType;
import org.jspecify.annotations.Nullable;

/** The values that say who may do what. Each key is a prefix, a user's name, a slash, and more. */
public final class AccountKeys {
  public static final String USERS = "u/";
  public static final String RULES = "a/";

  /** The name in a rule for every user. */
  public static final String EVERYONE = "*";

  private static final int PERMISSION_FIELD = 5;
  private static final String DENY = Byte.toString(AclPermissionType.DENY.code());

  private AccountKeys() {}

  /** Whether the key holds a rule that forbids something. Any other rule, or a password, allows. */
  public static boolean isDenial(String key) {
    String[] fields = key.split("/", -1);
    return key.startsWith(RULES)
        && fields.length > PERMISSION_FIELD
        && fields[PERMISSION_FIELD].equals(DENY);
  }

  /** Whose password or rule the key holds, or null if it holds neither. */
  public static @Nullable String userOf(String key) {
    int end =
        key.startsWith(USERS) || key.startsWith(RULES) ? key.indexOf('/', USERS.length()) : -1;
    return end < 0 ? null : key.substring(USERS.length(), end);
  }
}
