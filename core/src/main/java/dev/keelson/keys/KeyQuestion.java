package dev.keelson.keys;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;

/**
 * What is wanted of one key.
 *
 * @param user whose turns the search takes
 * @param fromMillis the earliest timestamp that is wanted
 * @param toMillis the first timestamp that is not
 * @param limit the most messages in one answer
 */
public record KeyQuestion(
    String user, ByteBuffer key, Kind kind, long fromMillis, long toMillis, int limit) {
  /** The ordinal is sent between nodes. */
  public enum Kind {
    LATEST,
    HISTORY,
    /** The history from the stream's present end. */
    NEWS
  }

  public static KeyQuestion latest(String user, byte[] key) {
    return new KeyQuestion(
        user, ByteBuffer.wrap(key), Kind.LATEST, Long.MIN_VALUE, Long.MAX_VALUE, 1);
  }

  public boolean wantsLatest() {
    return kind == Kind.LATEST;
  }

  boolean overlaps(long earliestMillis, long latestMillis) {
    return latestMillis >= fromMillis && (earliestMillis < toMillis || toMillis == Long.MAX_VALUE);
  }

  /** A partition that was added after the first answer has nothing but news. */
  KeyQuestion resumed() {
    return kind == Kind.NEWS
        ? new KeyQuestion(user, key, Kind.HISTORY, fromMillis, toMillis, limit)
        : this;
  }

  Encoder write(Encoder out) {
    return out.text(user)
        .bytes(key)
        .constant(kind)
        .number(fromMillis)
        .number(toMillis)
        .number(limit)
        .end();
  }

  static KeyQuestion read(Decoder in) {
    var question =
        new KeyQuestion(
            in.text(),
            in.bytes(),
            in.constant(Kind.values()),
            in.number(),
            in.number(),
            in.integer());
    Decoder.require(question.limit > 0, "a search wants no messages");
    return in.end(question);
  }
}
