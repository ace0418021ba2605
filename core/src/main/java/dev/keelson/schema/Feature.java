package dev.keelson.schema;

import java.util.Arrays;

/**
 * Something that earlier releases could not read, on disk or from a peer. It stays off until the
 * cluster's feature level has reached the feature's own. Ask {@code Metadata.isOn}.
 */
public enum Feature {
  COMPACTION(2, "compacted streams"),
  SAFEGUARDS(3, "safeguards against losses and stale answers"),
  MORE_SAFEGUARDS(4, "further safeguards"),
  PRODUCER_DIGESTS(5, "a retry is told from a new message by its content"),
  RETURNED_STREAMS(5, "messages that a recovery gave up come back with their disks");

  /** The level of a cluster that uses none of these. */
  public static final int FIRST_LEVEL = 1;

  /** The levels at which this build can run. */
  public static final Range LEVELS =
      new Range(FIRST_LEVEL, Arrays.stream(values()).mapToInt(Feature::level).max().orElseThrow());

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
