package dev.keelson.schema;

/**
 * Something that earlier releases could not read, on disk or from a peer. It stays off until the
 * cluster's feature level has reached the feature's own. Ask {@code Metadata.isOn}.
 */
public enum Feature {
  LETTER_RECEIPTS(8, "a dead letter that a recovery or a restore has lost is written again"),
  RESTORED_JOBS(8, "an undone retention gives queues their expired jobs back"),
  COMMAND_BYTES(8, "takes, acknowledgments and elections do not count towards retention.bytes"),
  JOINED_DYING_JOBS(8, "neighbouring jobs that wait for their letters hold up no others"),
  QUEUE_OWNERS(8, "one user's queues leave room for another's"),
  RETURNED_RETAINED(8, "a retained message that a recovery gave up comes back with its disk"),
  PARTIAL_CUTS(8, "a partition that is down and has had no transaction holds up no other's backup"),
  FIRST_PLACES(8, "returned messages can be read in the order that they first had"),
  GROWTH_BARRIER(8, "a message that is on its way as partitions are added keeps its order"),
  EXACT_GAPS(8, "after a recovery, a device with several keys resends only from its first loss"),
  STORED_WRITERS(8, "a move of its coordinator does not fail an older client's commit"),
  FIRST_PASSWORD(8, "a restore onto nodes with new secrets keeps their administrator's password"),
  LONG_PACKED_BLOCKS(8, "batches of over 2 MiB are packed in the bucket too"),
  WIDER_IF_MATCH(
      8, "lower defaults, grants, and ending a pause, a session or dead letters need If-Match"),
  ;

  /** The level of the oldest data folders. */
  public static final int FIRST_LEVEL = 1;

  /** The level of 0.6.0, and the lowest at which a cluster runs. One below it migrates to it. */
  public static final int BASE_LEVEL = 7;

  /** The levels of the folders that this build opens. */
  public static final Range LEVELS = new Range(FIRST_LEVEL, 8);

  private final int level;
  private final String description;

  Feature(int level, String description) {
    this.level = level;
    this.description = description;
  }

  public int level() {
    return level;
  }

  public String description() {
    return description;
  }
}
