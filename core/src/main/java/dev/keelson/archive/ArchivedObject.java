package dev.keelson.archive;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * What an {@link ArchiveIndex} knows of one object. An object above level 0 also stands for a run
 * of objects just before it, which its own head lists.
 *
 * @param previousNonce that of the object which it continues, or 0
 * @param endIndex the log's entry that has its last message, or 0 if that is not known
 * @param endBytes the size of its messages, and of all that were archived before them
 * @param storedMillis by when its messages were stored, by {@link ArchiveIndex#clockAt}
 * @param maxTimeMillis the newest timestamp in it, and in the objects that it stands for
 * @param endPackedAwayBytes how much of {@code endBytes} packing has saved. Release 0.6.0 drops it.
 */
public record ArchivedObject(
    ObjectName name,
    long previousNonce,
    int level,
    long endIndex,
    long endBytes,
    long storedMillis,
    long maxTimeMillis,
    long endPackedAwayBytes) {
  /** The same object, once packing has saved so many of its own bytes. */
  public ArchivedObject packedBy(long bytes) {
    return new ArchivedObject(
        name,
        previousNonce,
        level,
        endIndex,
        endBytes,
        storedMillis,
        maxTimeMillis,
        endPackedAwayBytes + bytes);
  }

  /** About how much room it takes in the bucket, with all that were archived before it. */
  long endStoredBytes() {
    return endBytes - endPackedAwayBytes;
  }

  public long endOffset() {
    return name.endOffset();
  }

  /** Whether it, or an object that it stands for, may have such a time from that offset on. */
  public boolean mayHave(long fromOffset, long timeMillis) {
    return endOffset() > fromOffset && maxTimeMillis >= timeMillis;
  }

  public Encoder write(Encoder out) {
    out.number(name.firstOffset()).number(name.endOffset()).number(name.history());
    out.bits(name.nonce()).bits(previousNonce).number(level).number(endIndex).number(endBytes);
    out.number(storedMillis).number(maxTimeMillis);
    return out.ignorable(1, endPackedAwayBytes, 0L, out::number).end();
  }

  public static ArchivedObject read(Decoder in) {
    var name = new ObjectName(in.number(), in.number(), in.number(), in.bits());
    return in.end(
        new ArchivedObject(
            name,
            in.bits(),
            in.integer(),
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.tagged(1, in::number, 0L)));
  }
}
