package dev.keelson.peer.health;

/**
 * How often one node finds another's answers late, and how often it would excuse that, going by its
 * other peers. Each is a share of the answers.
 *
 * @param recent over the last second or two
 * @param longTerm over the last quarter of a minute
 * @param lateQuarters a bit for each quarter of the recent time in which any answer was late;
 *     negative if nothing is known
 */
public record Lateness(
    double recent,
    double recentExcused,
    double longTerm,
    double longTermExcused,
    int lateQuarters) {
  public static final Lateness UNKNOWN = new Lateness(0, 0, 0, 0, -1);

  private static final int STEPS = 255;

  boolean isKnown() {
    return lateQuarters >= 0;
  }

  /** Whether any bit is set in each of the four lowest runs of {@code length} bits. */
  static int quartersOf(long bits, int length) {
    int quarters = 0;
    for (int shift = 0; shift < 4 * length; shift += length) {
      quarters = quarters << 1 | ((bits >>> shift & (1L << length) - 1) != 0 ? 1 : 0);
    }
    return quarters;
  }

  /** It takes a byte for each field. */
  public long packed() {
    long bits = lateQuarters;
    for (double share : new double[] {recent, recentExcused, longTerm, longTermExcused}) {
      bits = bits << Byte.SIZE | Math.clamp(Math.round(share * STEPS), 0, STEPS);
    }
    return bits;
  }

  public static Lateness unpack(long bits) {
    return new Lateness(
        share(bits, 3),
        share(bits, 2),
        share(bits, 1),
        share(bits, 0),
        (int) (bits >> (4 * Byte.SIZE)));
  }

  private static double share(long bits, int index) {
    return ((bits >> (index * Byte.SIZE)) & STEPS) / (double) STEPS;
  }
}
