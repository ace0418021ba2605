package dev.keelson.loop;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap, or the direct memory, that a node's budgets for clients share. Each budget has a
 * ceiling, and the ceilings add up to more than there is, so that any one kind of load can use much
 * of it. Each budget also has a floor, which it may always use. Beyond the floor it borrows from
 * this account, while the account has bytes free. Any thread may call.
 */
public final class MemoryAccount {
  /** A budget's floor is its ceiling divided by this. */
  public static final int CEILING_PER_FLOOR = 16;

  private volatile long lendableBytes;
  private final AtomicLong borrowedBytes = new AtomicLong();
  private final AtomicLong floorsBytes = new AtomicLong();
  private final AtomicLong lastingBytes = new AtomicLong();

  /** {@code lendableBytes} is what the budgets may hold together beyond their floors. */
  public MemoryAccount(long lendableBytes) {
    this.lendableBytes = lendableBytes;
  }

  /** An account in which each budget can always reach its ceiling. */
  public static MemoryAccount unlimited() {
    return new MemoryAccount(Long.MAX_VALUE / 2);
  }

  /** For memory that soon comes back, because its requests finish or can be cut off. */
  public Share share(long ceilingBytes) {
    return new Share(ceilingBytes, false);
  }

  /** For memory that clients hold for as long as they stay connected. */
  public Share lastingShare(long ceilingBytes) {
    return new Share(ceilingBytes, true);
  }

  /**
   * Replicas, links and the like use memory without asking, so there is less to lend as they grow.
   */
  public void setLendableBytes(long bytes) {
    lendableBytes = bytes;
  }

  public long lendableBytes() {
    return lendableBytes;
  }

  public long borrowedBytes() {
    return borrowedBytes.get();
  }

  /** The floors of all its budgets together. */
  public long floorsBytes() {
    return floorsBytes.get();
  }

  /** Whether the lasting shares alone hold too much, which only closing connections can mend. */
  public boolean isOvercommitted() {
    return lastingBytes.get() > lendableBytes;
  }

  /** What one budget holds, and may hold. */
  public final class Share {
    private final long ceilingBytes;
    private final long floorBytes;
    private final boolean lasting;
    private final AtomicLong usedBytes = new AtomicLong();

    private Share(long ceilingBytes, boolean lasting) {
      this.ceilingBytes = ceilingBytes;
      this.floorBytes = ceilingBytes / CEILING_PER_FLOOR;
      this.lasting = lasting;
      floorsBytes.addAndGet(floorBytes);
    }

    public long usedBytes() {
      return usedBytes.get();
    }

    public long ceilingBytes() {
      return ceilingBytes;
    }

    /** The most that the budget may hold now, given what the others hold. */
    public long limitBytes() {
      long leftByOthersBytes = lendableBytes - (borrowedBytes.get() - bytesAboveFloor());
      if (lasting) {
        // A quarter is kept for short-lived memory, so that requests waiting for it are served.
        long lastingLeftBytes = lendableBytes - lendableBytes / 4 - lastingBytes.get();
        leftByOthersBytes = Math.min(leftByOthersBytes, lastingLeftBytes + bytesAboveFloor());
      }
      return Math.clamp(floorBytes + leftByOthersBytes, floorBytes, ceilingBytes);
    }

    /**
     * Whether more has been lent than the account has. One large message can overshoot the limit.
     */
    public boolean isAccountOverdrawn() {
      return borrowedBytes.get() > lendableBytes;
    }

    public boolean isFull() {
      return usedBytes() >= limitBytes();
    }

    /**
     * Whether so much could be taken for a long time, and still leave room for smaller takers. A
     * budget that is nearly empty admits any size.
     */
    public boolean leavesRoomAfter(long bytes) {
      long limitBytes = limitBytes();
      return usedBytes() < limitBytes / 4 || usedBytes() + bytes + bytes / 4 < limitBytes;
    }

    /** Records memory that was taken, or with a negative number given back. */
    public void charge(long bytes) {
      if (bytes == 0) {
        return;
      }
      long beforeBytes = usedBytes.getAndAdd(bytes);
      long moreBytes = aboveFloor(beforeBytes + bytes) - aboveFloor(beforeBytes);
      if (moreBytes != 0) {
        borrowedBytes.addAndGet(moreBytes);
        if (lasting) {
          lastingBytes.addAndGet(moreBytes);
        }
      }
    }

    private long bytesAboveFloor() {
      return aboveFloor(usedBytes.get());
    }

    private long aboveFloor(long bytes) {
      return Math.max(0, bytes - floorBytes);
    }
  }
}
