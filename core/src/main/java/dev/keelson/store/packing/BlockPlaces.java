package dev.keelson.store.packing;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Where the blocks that a job has read or written lie, for an index to give as hints. */
public final class BlockPlaces {
  public static final long UNKNOWN = -1;

  private final NavigableMap<Long, Long> filePositions = new TreeMap<>();

  void add(Block block) {
    filePositions.put(block.position(), block.filePosition());
  }

  /** The place in the file of the last block whose content begins at this position or before. */
  public long before(long position) {
    Map.Entry<Long, Long> found = filePositions.floorEntry(position);
    return found == null ? UNKNOWN : found.getValue();
  }
}
