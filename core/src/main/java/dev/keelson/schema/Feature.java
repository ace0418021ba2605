package dev.keelson.schema;

/**
 * Something that earlier releases could not read, on disk or from a peer. It stays off until the
 * cluster's feature level has reached the feature's own. Ask {@code Metadata.isOn}.
 */
public enum Feature {
  PACKED_OFFSETS(5, "consumer groups have room for millions of offsets"),
  TRANSACTIONS(5, "producers can write to several partitions at once, or to none"),
  MQTT_SESSIONS(5, "an internal topic holds MQTT's sessions"),
  LARGE_METADATA(5, "the metadata may grow past 6 MiB, as far as the nodes have memory"),
  FLEETS(5, "devices sign in by certificate or token"),
  FINAL_REFUSALS(
      5, "an attempt that is still on its way is not stored after its retry was refused"),
  WITNESSES(5, "a node that reboots while another is down need not wait for that one"),
  PARTITION_SECTIONS(5, "partitions keep devices in memory for longer than Kafka's producers"),
  KEYS_SPREAD(5, "a message's key chooses its partition, over HTTP and MQTT too"),
  CHECKPOINT_SECTIONS(5, "a checkpoint writes only what has changed"),
  READ_POSITIONS(5, "an HTTP reader's position names its stream and its history"),
  RETURNED_STREAMS(5, "messages that a recovery gave up come back with their disks"),
  ARCHIVED_OBJECTS(5, "partitions keep their history in the bucket that --archive names"),
  CLAIMS_BY_KEY(6, "a device's will outlives the renewal of its fleet's authority"),
  TICKETS_WITH_SPREADS(6, "an MQTT message at QoS 2 needs no partition of its stream but its own"),
  SESSION_FENCES(6, "an MQTT client's late message or will is not stored after its newer ones"),
  APPEND_MARKS(6, "an append that is ordered again after a restore goes on where it had got to"),
  TIERED_RETURNS(6, "a returned stream keeps no more on its nodes than its origin does"),
  RESTORED_TRANSACTIONS(6, "a transaction goes on in a stream that is deleted and restored"),
  ARCHIVE_FLOORS(
      6, "a late deletion in the bucket takes nothing that `stream restore` brought back"),
  LINKED_PRODUCER_KEYS(6, "an append knows a retry from after partitions were added"),
  NAME_ENDS(6, "a stream that is made again begins beyond the offsets that its name has had"),
  MILESTONES(6, "an MQTT session knows where a grant or added partitions took effect in a stream"),
  CLAIMS_BY_SALT(6, "a will is stored with nothing that derives from its sender's password"),
  COMMITS_AT_ANY_NODE(6, "kafkajs commits though its connection broke during the transaction"),
  SUPERSEDED_BATCHES(6, "compaction does not make an idle producer's retry pass for a new batch"),
  PACKED_PENDING_OFFSETS(6, "a transaction has room for as many offsets as a plain commit"),

  // Level 7, since 0.6.0.
  REQUIRED_IF_MATCH(7, "an HTTP change that deletes or replaces something needs If-Match"),
  ;

  /** The level of the oldest data folders. */
  public static final int FIRST_LEVEL = 1;

  /** The level of a cluster that uses none of these. One that is below it migrates to it. */
  public static final int BASE_LEVEL = 4;

  /** The levels of the folders that this build opens. */
  public static final Range LEVELS = new Range(FIRST_LEVEL, 7);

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
