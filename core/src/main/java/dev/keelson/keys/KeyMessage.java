package dev.keelson.keys;

import dev.keelson.record.decode.RecordReader.Fields;
import dev.keelson.record.decode.RecordReader.Header;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A message that a search has found. It shares no memory with its batch.
 *
 * @param spread the stream had at least so many partitions when it was stored. It is 0 until keys
 *     have moved between several.
 * @param content its key, value and headers, encoded
 */
public record KeyMessage(
    int partition, long offset, long timeMillis, int spread, ByteBuffer content) {
  /**
   * The likeliest order of messages of different partitions. It is never certain: leaders and
   * producers learn of new partitions at different times, and producers choose timestamps.
   */
  static final Comparator<KeyMessage> AGE =
      Comparator.comparingInt(KeyMessage::spread)
          .thenComparingLong(KeyMessage::timeMillis)
          .thenComparingInt(KeyMessage::partition);

  private static final int OBJECT_BYTES = 128;

  static KeyMessage of(long offset, long timeMillis, Fields fields) {
    var out = new Encoder();
    writeOptional(out, fields.key());
    writeOptional(out, fields.value());
    out.list(fields.headers(), header -> writeOptional(out.bytes(header.name()), header.value()));
    return new KeyMessage(0, offset, timeMillis, 0, ByteBuffer.wrap(out.toArray()));
  }

  public Fields fields() {
    var in = new Decoder(content.duplicate());
    return new Fields(
        readOptional(in),
        readOptional(in),
        in.list(() -> new Header(in.bytes(), readOptional(in))));
  }

  /** False if it lacks its content. */
  public boolean isTombstone() {
    if (!hasContent()) {
      return false;
    }
    var in = new Decoder(content.duplicate());
    readOptional(in);
    return !in.flag();
  }

  public long heapBytes() {
    return (long) OBJECT_BYTES + content.remaining();
  }

  KeyMessage in(int number, int partitions) {
    return new KeyMessage(number, offset, timeMillis, partitions, content);
  }

  /** What is left takes its place in the order, but has no {@link #fields}. */
  KeyMessage withoutContent() {
    return new KeyMessage(partition, offset, timeMillis, spread, ByteBuffer.allocate(0));
  }

  public boolean hasContent() {
    return content.hasRemaining();
  }

  void write(Encoder out) {
    out.number(partition).number(offset).number(timeMillis).number(spread).bytes(content).end();
  }

  static KeyMessage read(Decoder in) {
    var message = new KeyMessage(in.integer(), in.number(), in.number(), in.integer(), in.bytes());
    var _ = message.fields(); // Throws if they are malformed.
    return in.end(message);
  }

  private static void writeOptional(Encoder out, @Nullable ByteBuffer bytes) {
    out.flag(bytes != null);
    if (bytes != null) {
      out.bytes(bytes);
    }
  }

  private static @Nullable ByteBuffer readOptional(Decoder in) {
    return in.flag() ? in.bytes() : null;
  }
}
