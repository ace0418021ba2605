package dev.keelson.peer.health;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * What a node says of delays in each heartbeat.
 *
 * @param waitNanos the age that the oldest work in any of its loops has just reached
 * @param linkNanos how late it found this link in its last period
 * @param stallNoiseNanos the most that it has lately lost to stalls in five seconds
 * @param linkNoiseNanos the same for its average link: see {@link SickNodeDetector}
 */
public record Lateness(long waitNanos, long linkNanos, long stallNoiseNanos, long linkNoiseNanos) {
  public static final Lateness NONE = new Lateness(0, 0, 0, 0);

  Lateness withNoiseTimes(double factor) {
    return new Lateness(
        waitNanos,
        linkNanos,
        (long) (factor * (double) stallNoiseNanos),
        (long) (factor * (double) linkNoiseNanos));
  }

  Lateness withNoiseOfAtLeast(Lateness other) {
    return new Lateness(
        waitNanos,
        linkNanos,
        Math.max(stallNoiseNanos, other.stallNoiseNanos),
        Math.max(linkNoiseNanos, other.linkNoiseNanos));
  }

  public void write(Encoder out) {
    out.bits(waitNanos).bits(linkNanos).bits(stallNoiseNanos).bits(linkNoiseNanos).end();
  }

  public static Lateness read(Decoder in) {
    return in.end(new Lateness(in.bits(), in.bits(), in.bits(), in.bits()));
  }
}
