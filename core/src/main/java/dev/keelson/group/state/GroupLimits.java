package dev.keelson.group.state;

import java.time.Duration;

/**
 * The bounds that clients can meet. They are listed in docs/limits.md. See also {@link GroupRoom}.
 */
public final class GroupLimits {
  public static final int NAME_CHARS = 255;
  public static final int OFFSET_METADATA_CHARS = 4096;
  public static final int MEMBERS_PER_GROUP = 1000;

  /** Or more, if the partition has the room. */
  public static final int GROUPS_PER_PARTITION = 10_000;

  /** For a member's subscriptions together, and again for its assignment. */
  public static final int MEMBER_BYTES = 1 << 20;

  /** The topics that the coordinator reads in a classic member's subscription or assignment. */
  public static final int NAMES_PER_MEMBER = 50_000;

  /** The most in {@link GroupRoom#basic}. */
  public static final int MAX_PARTITION_BYTES = 32 << 20;

  private static final int MAX_GROUP_BYTES = 8 << 20;

  public static final int MIN_SESSION_MILLIS = 1000;
  public static final int MAX_SESSION_MILLIS = 30 * 60 * 1000;

  /**
   * The least time for which an offset is kept: from its commit, or from when the last member left
   * if that was later.
   */
  public static final long OFFSET_RETENTION_MILLIS = Duration.ofDays(7).toMillis();

  /** How long a group with neither members nor offsets is still listed. */
  public static final long EMPTY_GROUP_MILLIS = Duration.ofMinutes(10).toMillis();

  private GroupLimits() {}

  /**
   * The limit on one group's members and its offsets' metadata, and so also on the size of one
   * answer.
   */
  public static long groupBytes(long partitionBytes) {
    return Math.min(MAX_GROUP_BYTES, partitionBytes - partitionBytes / 4);
  }
}
