package dev.keelson.partition;

import dev.keelson.loop.Nanos;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.HexFormat;

/**
 * Names one transaction, in its batches, its offsets and its markers. A marker ends only the
 * transaction that it names, so a late or repeated one does no harm, and a producer's next
 * transaction need not wait for it.
 *
 * @param serial the producer's epoch in the high half, and in the low half how many transactions
 *     that epoch had before
 */
public record Transaction(long producerId, long serial) implements Comparable<Transaction> {
  public static final int NAME_CHARS = 32;

  /**
   * A commit that still lacks a marker after this long is acknowledged without it. That is less
   * than clients wait: some take a timeout for an abort, and do the work again.
   */
  public static final long MARKER_WAIT_NANOS = Nanos.seconds(20);

  /** One that has batches in a partition, and no marker behind them. */
  public record Open(
      Transaction transaction, long firstOffset, int firstSequence, int firstChecksum) {}

  public static Transaction firstOf(long producerId, int epoch) {
    return new Transaction(producerId, (long) epoch << 32);
  }

  public short epoch() {
    return (short) (serial >> 32);
  }

  /** Whether an earlier transaction had the same epoch, as only the older protocol allows. */
  public boolean sharesEpoch() {
    return (int) serial != 0;
  }

  public boolean isOf(long someProducerId, short someEpoch) {
    return producerId == someProducerId && epoch() == someEpoch;
  }

  @Override
  public int compareTo(Transaction other) {
    return producerId == other.producerId
        ? Long.compare(serial, other.serial)
        : Long.compare(producerId, other.producerId);
  }

  /** For the groups' coordinators. */
  public String name() {
    return HexFormat.of().toHexDigits(producerId) + HexFormat.of().toHexDigits(serial);
  }

  /** The transaction with whose {@link #name} the text begins. */
  public static Transaction named(String text) {
    return new Transaction(
        HexFormat.fromHexDigitsToLong(text, 0, NAME_CHARS / 2),
        HexFormat.fromHexDigitsToLong(text, NAME_CHARS / 2, NAME_CHARS));
  }

  /** For the names of objects in the bucket. */
  public String toHex() {
    return "%016x-%016x".formatted(producerId, serial);
  }

  public Encoder write(Encoder out) {
    return out.bits(producerId).number(serial);
  }

  public static Transaction read(Decoder in) {
    return new Transaction(in.bits(), in.number());
  }
}
