package dev.keelson.peer.health;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * What a node says of delays in each heartbeat.
 *
 * @param waitNanos the age that the oldest work in any of its loops has just reached
 * @param linkNanos how late it found this link in its last period
 * @param packets what it has sent on this link since its last heartbeat
 * @param noise the worst that it has lately measured of itself
 * @param lostNowPerMillion its loss with no memory of earlier noise, or {@link #UNKNOWN_LOSS}
 */
public record Lateness(
    long waitNanos, long linkNanos, Packets packets, Symptoms noise, long lostNowPerMillion) {
  static final long UNKNOWN_LOSS = Integer.MAX_VALUE;

  public static final Lateness NONE = new Lateness(0, 0, Packets.NONE, Symptoms.NONE, UNKNOWN_LOSS);

  /** The three things that a {@link SickNodeDetector} measures, over five seconds. */
  public record Symptoms(long stalledNanos, long lostPerMillion, long lateNanos) {
    static final Symptoms NONE = new Symptoms(0, 0, 0);

    /** Noise comes in spells, so it is forgotten slowly: by half in 30 s. */
    Symptoms onePeriodLater() {
      return new Symptoms(fade(stalledNanos), fade(lostPerMillion), fade(lateNanos));
    }

    private static long fade(long amount) {
      return amount - Math.ceilDiv(amount, 600);
    }

    Symptoms atLeast(Symptoms other) {
      return new Symptoms(
          Math.max(stalledNanos, other.stalledNanos),
          Math.max(lostPerMillion, other.lostPerMillion),
          Math.max(lateNanos, other.lateNanos));
    }

    long of(Sickness sickness) {
      return switch (sickness) {
        case STALLING -> stalledNanos;
        case LOSING_PACKETS -> lostPerMillion;
        case FAR_AWAY -> lateNanos;
      };
    }
  }

  public void write(Encoder out) {
    out.bits(waitNanos).bits(linkNanos).bits(packets.sent()).bits(packets.lost());
    out.bits(noise.stalledNanos).bits(noise.lostPerMillion).bits(noise.lateNanos);
    out.ignorable(1, lostNowPerMillion, UNKNOWN_LOSS, out::bits).end();
  }

  public static Lateness read(Decoder in) {
    return in.end(
        new Lateness(
            in.bits(),
            in.bits(),
            new Packets(in.bits(), in.bits()),
            new Symptoms(in.bits(), in.bits(), in.bits()),
            in.tagged(1, in::bits, UNKNOWN_LOSS)));
  }
}
