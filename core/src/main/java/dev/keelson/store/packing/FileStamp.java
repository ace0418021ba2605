package dev.keelson.store.packing;

/**
 * What tells a file's blocks from all other bytes.
 *
 * @param serial goes into each checksum, so that a block which belongs in another file does not
 *     pass
 * @param marker a negative number in each block's header, by which the next block is found after
 *     damage. No client knows it, so no message can pose as a block.
 */
public record FileStamp(long serial, int marker) {
  /** For reading a file whose marker is not known. */
  public static final int ANY_MARKER = 0;

  public static int markerFrom(long secret) {
    return Long.hashCode(secret) | Integer.MIN_VALUE;
  }

  boolean accepts(int found) {
    return marker == ANY_MARKER ? found < 0 : found == marker;
  }
}
