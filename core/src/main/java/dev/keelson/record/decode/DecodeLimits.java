package dev.keelson.record.decode;

import java.io.IOException;

/**
 * The limits on decoding one batch, and how much of them has been used. A unit of work is what it
 * takes to unpack one byte. Work is charged before the memory for it is allocated.
 */
public final class DecodeLimits {
  /** The most that a batch's records may unpack to. */
  public static final int MAX_UNPACKED_BYTES = 64 << 20;

  /**
   * The most native memory that a codec may hold of what it has unpacked: a block of Snappy or LZ4,
   * or Zstandard's window. Some clients make each batch one Snappy block. It is also the largest
   * window that RFC 8878 asks a decoder to support.
   */
  static final int MAX_HELD_BYTES = 8 << 20;

  private final boolean isPublish;
  private final long maxWork;
  private long maxUnpackedBytes = MAX_UNPACKED_BYTES;
  private long unpackedBytes;
  private long work;
  private long leastWork;

  private DecodeLimits(boolean isPublish, long maxWork) {
    this.isPublish = isPublish;
    this.maxWork = maxWork;
  }

  /** For a batch that a client has sent. Work beyond {@code maxWork} ends the decoding. */
  public static DecodeLimits forPublish(long maxWork) {
    return new DecodeLimits(true, maxWork);
  }

  /** For a batch in a log. The limits on its length, packed and unpacked, bound the work. */
  public static DecodeLimits forStored() {
    return new DecodeLimits(false, Long.MAX_VALUE);
  }

  public long work() {
    return Math.max(work, leastWork);
  }

  /** Whether decoding ended at the limit of work, which says nothing about the batch. */
  public boolean ranOutOfWork() {
    return work() > maxWork;
  }

  public boolean unpackedTooMuch() {
    return unpackedBytes > maxUnpackedBytes;
  }

  void charge(long units) throws IOException {
    work += units;
    if (ranOutOfWork()) {
      throw new IOException("the batch takes too much work");
    }
  }

  /** Charges in advance. Later charges count only once they come to more. */
  void chargeAtLeast(long units) throws IOException {
    leastWork = units;
    charge(0);
  }

  void countUnpacked(int bytes) throws IOException {
    unpackedBytes += bytes;
    if (unpackedTooMuch()) {
      throw new IOException("the batch unpacks to more than " + maxUnpackedBytes + " bytes");
    }
  }

  /** For a codec that will hold all that it unpacks. */
  void holdEverything() {
    maxUnpackedBytes = MAX_HELD_BYTES;
  }

  /**
   * Refuses what no ordinary producer sends and some consumers cannot read. Version 0.2.0 stored
   * such batches, so one that is in a log is still decoded.
   */
  void refuseInPublish(String oddity) throws IOException {
    if (isPublish) {
      throw new IOException(oddity);
    }
  }
}
