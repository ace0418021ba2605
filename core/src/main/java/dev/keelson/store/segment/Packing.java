package dev.keelson.store.segment;

import dev.keelson.store.packing.FileStamp;

/**
 * What a segment that is stored in blocks has beyond a plain one.
 *
 * @param marker see {@link FileStamp}
 * @param isCut whether its blocks reach beyond its end, so that it can never grow again
 * @param unshrunkBytes see {@link dev.keelson.store.packing.BlockWriter#unshrunkBytes}. A restart
 *     forgets it.
 */
public record Packing(int marker, long fileBytes, boolean isCut, int unshrunkBytes) {
  /** The store's note, of any value, which says that the feature level allows packed segments. */
  public static final String NOTE = "packs-segments";

  /** For a segment that is yet to be written. */
  public static Packing empty(long secret) {
    return new Packing(FileStamp.markerFrom(secret), 0, false, 0);
  }
}
