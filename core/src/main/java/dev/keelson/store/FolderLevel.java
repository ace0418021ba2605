package dev.keelson.store;

import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The feature level that a release must support to open a data folder. It is kept as a note, which
 * the store reads before it changes anything, so its layout is the same in all releases.
 *
 * @param metadataVersion at which the cluster decided on the level
 */
public record FolderLevel(int level, long metadataVersion) {
  public static final String NOTE = "feature-level";

  private static final int BYTES = Integer.BYTES + Long.BYTES;

  /** The level of a folder whose node has not yet joined a cluster. */
  private static final FolderLevel NONE = new FolderLevel(Feature.FIRST_LEVEL, -1);

  public static FolderLevel decode(byte @Nullable [] note) {
    if (note == null || note.length < BYTES) {
      return NONE;
    }
    var in = ByteBuffer.wrap(note);
    return new FolderLevel(in.getInt(), in.getLong());
  }

  public byte[] encode() {
    return ByteBuffer.allocate(BYTES).putInt(level).putLong(metadataVersion).array();
  }

  /** {@code folder} names the folder in the error. */
  public void requireWithin(Range supported, Object folder) throws UnusableFolderException {
    requireNotAbove(level, supported, folder);
    if (level < supported.min() && !equals(NONE)) {
      throw new UnusableFolderException(
          "%s is at feature level %d, but this release needs level %d or more. Nothing in it was changed. Start the release that ran here before, and run `keelson feature raise` first."
              .formatted(folder, level, supported.min()));
    }
  }

  public static void requireNotAbove(int level, Range supported, Object folder)
      throws UnusableFolderException {
    if (level > supported.max()) {
      throw new UnusableFolderException(
          "%s is at feature level %d, but this node supports no more than level %d. Nothing in it was changed. Start the later release that wrote it, with no lower --max-feature-level."
              .formatted(folder, level, supported.max()));
    }
  }
}
