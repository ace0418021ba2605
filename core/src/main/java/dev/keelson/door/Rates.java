package dev.keelson.door;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/** What is published, and what is read, in a second. */
public record Rates(double messagesIn, double bytesIn, double messagesOut, double bytesOut) {
  public static final Rates NONE = new Rates(0, 0, 0, 0);

  public Rates plus(Rates other) {
    return new Rates(
        messagesIn + other.messagesIn,
        bytesIn + other.bytesIn,
        messagesOut + other.messagesOut,
        bytesOut + other.bytesOut);
  }

  public Rates minus(Rates other) {
    return plus(new Rates(-other.messagesIn, -other.bytesIn, -other.messagesOut, -other.bytesOut));
  }

  /** The rates, if these are the counts of a period. */
  public Rates over(long nanos) {
    double seconds = (double) Math.max(1, nanos) / 1e9;
    return new Rates(
        messagesIn / seconds, bytesIn / seconds, messagesOut / seconds, bytesOut / seconds);
  }

  /** What makes one busier than another. */
  public double bytes() {
    return bytesIn + bytesOut;
  }

  public Encoder write(Encoder out) {
    return out.real(messagesIn).real(bytesIn).real(messagesOut).real(bytesOut);
  }

  public static Rates read(Decoder in) {
    return new Rates(in.real(), in.real(), in.real(), in.real());
  }
}
