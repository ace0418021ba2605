package dev.keelson.partition.archive;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.Sealed;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Copies of a log that is not tiered, which together have its messages between two offsets. Only a
 * restore reads them. Each shows the log as far as it had been compacted at the time.
 *
 * @param cleanedOffset no copy has a record that was replaced by one below this offset
 * @param compactedOffset a copy may lack a record that was replaced by one below this offset. So
 *     the chain is of no use until it gets that far.
 */
public record Chain(
    long startOffset, long endOffset, long cleanedOffset, long compactedOffset, List<Copy> copies) {
  /**
   * One object: the payloads of the data entries from the copy before it up to {@code endOffset}.
   */
  public record Copy(String name, long endOffset, int bytes) {
    /** Blocks. */
    public List<ByteBuffer> read(Bucket bucket, String folder) throws IOException {
      return Sealed.get(bucket, folder + name, CopyFormat::decode);
    }
  }

  /**
   * {@code followsObjects} if the messages before it are tiered, and so will never be compacted.
   */
  public static Chain startingAt(long offset, boolean followsObjects) {
    return new Chain(offset, offset, followsObjects ? 0 : Long.MAX_VALUE, 0, List.of());
  }

  /** Whether a log with the messages between these offsets can go on with it. */
  public boolean endsBetween(long logStartOffset, long logEndOffset) {
    return !copies.isEmpty() && endOffset >= logStartOffset && endOffset <= logEndOffset;
  }

  /** Without what lies below an offset that it has reached. */
  public Chain from(long offset) {
    List<Copy> kept = copies.stream().filter(copy -> copy.endOffset > offset).toList();
    return new Chain(
        Math.max(startOffset, offset), endOffset, cleanedOffset, compactedOffset, kept);
  }

  /** Blocks. Stores in the folder those copies that the bucket reads from an old cluster's. */
  public void copyInherited(Bucket bucket, String folder) throws IOException {
    for (Copy copy : copies) {
      if (!bucket.has(folder, copy.name)) {
        Sealed.put(bucket, folder + copy.name, CopyFormat.encode(copy.read(bucket, folder)));
      }
    }
  }

  /** Blocks. Whether the bucket has every copy. */
  public boolean isStored(Bucket bucket, String folder) throws IOException {
    return copies.isEmpty()
        || Set.copyOf(bucket.listAll(folder, Stamp.COPY))
            .containsAll(copies.stream().map(Copy::name).toList());
  }

  public long bytes() {
    return copies.stream().mapToLong(Copy::bytes).sum();
  }

  Encoder write(Encoder out) {
    out.number(startOffset).number(endOffset).number(cleanedOffset).number(compactedOffset);
    return out.list(
            copies, copy -> out.text(copy.name).number(copy.endOffset).number(copy.bytes).end())
        .end();
  }

  static Chain read(Decoder in) {
    Supplier<Copy> copy = () -> in.end(new Copy(in.text(), in.number(), in.integer()));
    return in.end(new Chain(in.number(), in.number(), in.number(), in.number(), in.list(copy)));
  }
}
