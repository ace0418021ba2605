package dev.keelson.cluster.metadata;

import static dev.keelson.cluster.metadata.ValueFamily.QUOTAS;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's quotas, which limit what one user may do on each node. A user's limit is kept among the
 * cluster's values, as {@code q/USER/ORDINAL}. The ordinal is also sent.
 */
public enum Quota {
  // A quota keeps one user from taking a whole node. There is none at first, since the right figure
  // depends on the users, and a low one delays them. Set quotas when users share a cluster and do
  // not trust each other. Under 5 MiB/s, four producers got 1.27 to 1.29 MiB/s each. The gain for
  // other users was not measured. See journal/quotas.md.
  /** Bytes of publishes a second. */
  PRODUCER_BYTE_RATE,
  /** Bytes of fetches a second. */
  CONSUMER_BYTE_RATE,
  /** The share of one thread's time that the user's requests may take. */
  REQUEST_PERCENTAGE;

  /** This name's limits hold for each user who lacks that limit. */
  public static final String DEFAULT_USER = "*";

  /** Kafka's name for it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static @Nullable Quota named(String name) {
    for (Quota quota : values()) {
      if (quota.toString().equals(name)) {
        return quota;
      }
    }
    return null;
  }

  /** As in Kafka, a rate of bytes is a whole number. */
  public boolean accepts(double limit) {
    return limit > 0 && limit <= Long.MAX_VALUE && (this == REQUEST_PERCENTAGE || limit % 1 == 0);
  }

  public Change set(String user, double limit) {
    return QUOTAS.put(nameFor(user), limit);
  }

  public String key(String user) {
    return QUOTAS.key(nameFor(user));
  }

  @SuppressWarnings("EnumOrdinal") // The constants grow only at their end.
  private String nameFor(String user) {
    return user + "/" + ordinal();
  }

  public static Quota in(String key) {
    return values()[Integer.parseInt(key.substring(key.lastIndexOf('/') + 1))];
  }

  public static String userIn(String key) {
    return QUOTAS.nameIn(key.substring(0, key.lastIndexOf('/')));
  }

  public static boolean areAnySet(Metadata metadata) {
    return metadata.hasValues(QUOTAS.prefix());
  }

  /** The limits that are set under this very name. */
  public static Map<Quota, Double> limitsOf(Metadata metadata, String user) {
    var limits = new EnumMap<Quota, Double>(Quota.class);
    for (Quota quota : values()) {
      Double limit = QUOTAS.get(metadata, quota.nameFor(user));
      if (limit != null) {
        limits.put(quota, limit);
      }
    }
    return limits;
  }

  /** By user. */
  public static SortedMap<String, Map<Quota, Double>> allLimits(Metadata metadata) {
    var all = new TreeMap<String, Map<Quota, Double>>();
    for (String key : metadata.values(QUOTAS.prefix()).keySet()) {
      all.computeIfAbsent(userIn(key), user -> limitsOf(metadata, user));
    }
    return all;
  }
}
