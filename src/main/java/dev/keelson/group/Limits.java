package dev.keelson.group;

import java.time.Duration;

/** The bounds that clients can meet. They are listed in docs/compatibility.md. */
final class Limits {
  static final int NAME_CHARS = 255;
  static final int OFFSET_METADATA_CHARS = 4096;
  static final int MEMBERS_PER_GROUP = 1000;
  static final int GROUPS_PER_STREAM = 10_000;

  /** For a member's subscriptions together, and again for its assignment. */
  static final int MEMBER_BYTES = 1 << 20;

  /** For the facts in one stream, on a node that has memory enough. */
  static final int MOST_STREAM_BYTES = 32 << 20;

  private static final int MOST_GROUP_BYTES = 8 << 20;

  static final int MIN_SESSION_MILLIS = 1000;
  static final int MAX_SESSION_MILLIS = 30 * 60 * 1000;

  /** Counted from the commit, or from when the last member left if that was later. */
  static final long OFFSET_RETENTION_MILLIS = Duration.ofDays(7).toMillis();

  /** How long a group with neither members nor offsets is still listed. */
  static final long EMPTY_GROUP_MILLIS = Duration.ofMinutes(10).toMillis();

  private Limits() {}

  /** A group's members and offsets together; so also the most that one answer holds. */
  static long groupBytes(long streamBytes) {
    return Math.min(MOST_GROUP_BYTES, streamBytes - streamBytes / 4);
  }
}
