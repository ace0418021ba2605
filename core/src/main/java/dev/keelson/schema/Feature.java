package dev.keelson.schema;

/**
 * Something that earlier releases could not read, on disk or from a peer. It stays off until the
 * cluster's feature level has reached the feature's own. Ask {@code Metadata.isOn}.
 */
public enum Feature {
  PRODUCER_RESTARTS(7, "a device is told if a partition cannot judge its number"),
  FORWARDED_TRIMS(7, "kafkajs deletes records through any node"),
  LATE_WRITES(7, "a late write of kafkajs cannot be committed, and an abort hangs no older client"),
  HIDDEN_STREAMS(7, "with an archive, a deleted stream keeps its replicas until its grace ends"),
  SHARED_LOSSES(7, "a node that finds that the bucket has lost objects has all nodes check theirs"),
  OPENINGS(7, "a new topic rule or a merge skips no MQTT message, whatever its timestamp"),
  REQUIRED_IF_MATCH(7, "an HTTP change that deletes or replaces something needs If-Match"),
  QUEUES(7, "workers take jobs from streams, in share groups"),
  LETTER_RECEIPTS(8, "a dead letter that a recovery or a restore has lost is written again"),
  RESTORED_JOBS(8, "an undone retention gives queues their expired jobs back"),
  RETURNED_RETAINED(8, "a retained message that a recovery gave up comes back with its disk"),
  KEY_SEARCHES(7, "a read by key searches at the leader, and copies no batches between nodes"),
  SPARES(7, "a bad replica has a spare within seconds"),
  RECOVERED_PARTICIPANTS(
      7, "after a recovery, a transaction can outlive a change of its coordinator"),
  WIDE_COORDINATORS(
      7, "with five nodes, the controller, groups, transactions and MQTT get five replicas"),
  PACKED_HISTORY(7, "segments and the bucket's objects are compressed"),
  STREAM_DEFAULTS(7, "an operator chooses the settings that new streams get"),
  FIRST_PLACES(8, "returned messages can be read in the order that they first had"),
  FIRST_PASSWORD(8, "a restore onto nodes with new secrets keeps their administrator's password"),
  WIDER_IF_MATCH(
      8, "lower defaults, grants, and ending a pause, a session or dead letters need If-Match"),
  ;

  /** The level of the oldest data folders. */
  public static final int FIRST_LEVEL = 1;

  /** The level of 0.5.0, and the lowest at which a cluster runs. One below it migrates to it. */
  public static final int BASE_LEVEL = 6;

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
