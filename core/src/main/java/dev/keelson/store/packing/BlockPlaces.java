package dev.keelson.store.packing;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Where the blocks that a job has read or written lie, for an index to give as hints. */
public final class BlockPlaces {
  public static final long UNKNOWN = -1;

  /**
   * A slow partition's segment can have a million blocks. Beyond so many, only those are kept that
   * hold a multiple of the step, which are all that an index asks for.
   */
  private static final int MOST_KEPT_IN_FULL = 4_096;

  private static final int STEP_BYTES = 32 << 10;

  private final NavigableMap<Long, Long> filePositions = new TreeMap<>();

  void add(Block block) {
    if (filePositions.size() < MOST_KEPT_IN_FULL
        || Math.ceilDiv(block.position(), STEP_BYTES) * STEP_BYTES < block.end()) {
      filePositions.put(block.position(), block.filePosition());
    }
  }

  /** The place in the file of the last known block that begins at this position or before. */
  public long before(long position) {
    Map.Entry<Long, Long> found = filePositions.floorEntry(position);
    return found == null ? UNKNOWN : found.getValue();
  }
}
