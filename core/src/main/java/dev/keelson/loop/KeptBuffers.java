package dev.keelson.loop;

/**
 * The room for buffers that are kept only so that they need not be made again. Each thread has
 * some, and has more for each link, so no limit on their sizes alone could bound them. A buffer
 * that finds no room is left to the collector after its use. Any thread may call.
 */
public final class KeptBuffers {
  /** The collector gives an array of half a region or more whole regions. */
  private static final int REGION_BYTES = 1 << 20;

  private volatile long limitBytes = Long.MAX_VALUE;
  private volatile long usedBytes;

  public void setLimitBytes(long bytes) {
    limitBytes = bytes;
  }

  public long usedBytes() {
    return usedBytes;
  }

  private static long heapBytesOf(int arrayBytes) {
    return arrayBytes < REGION_BYTES / 2 - Long.SIZE
        ? arrayBytes
        : (long) REGION_BYTES * Math.ceilDiv(arrayBytes + Long.SIZE, REGION_BYTES);
  }

  /** The buffers that are given up together, such as those of one link. */
  public final class Keeper {
    private final double mostShare;
    private long heldBytes;
    private boolean isClosed;

    public Keeper() {
      this(1);
    }

    /** It takes no more than this share of all the room. */
    Keeper(double mostShare) {
      this.mostShare = mostShare;
    }

    /**
     * Keeps an array of {@code bytes} in the place of one of {@code oldBytes}. Either may be 0. If
     * there is no room it returns false, and the old one still counts.
     */
    public boolean tryReplace(int oldBytes, int bytes) {
      long moreBytes = heapBytesOf(bytes) - heapBytesOf(oldBytes);
      if (moreBytes == 0) {
        return bytes == 0 || usedBytes <= limitBytes;
      }
      synchronized (KeptBuffers.this) {
        long roomBytes =
            Math.min(limitBytes - usedBytes, (long) (mostShare * (double) limitBytes) - heldBytes);
        if (isClosed || (moreBytes > 0 && moreBytes > roomBytes)) {
          return false;
        }
        heldBytes += moreBytes;
        usedBytes += moreBytes;
        return true;
      }
    }

    public void close() {
      synchronized (KeptBuffers.this) {
        usedBytes -= heldBytes;
        heldBytes = 0;
        isClosed = true;
      }
    }
  }
}
