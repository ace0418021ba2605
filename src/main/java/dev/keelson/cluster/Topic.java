package dev.keelson.cluster;

import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A named set of streams.
 *
 * @param streams the stream of each partition. A stream's id is never used again.
 */
public record Topic(String name, UUID id, List<Long> streams, TopicSettings settings) {
  private static final Pattern NAME = Pattern.compile("[a-zA-Z0-9._-]{1,249}");

  /** Kafka's rule, so that every topic can be reached through either door. */
  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches() && !name.equals(".") && !name.equals("..");
  }

  public int partitions() {
    return streams.size();
  }

  /** The partition's stream, or -1 if there is no such partition. */
  public long stream(int partition) {
    return partition >= 0 && partition < streams.size() ? streams.get(partition) : -1;
  }
}
