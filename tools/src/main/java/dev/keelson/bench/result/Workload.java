package dev.keelson.bench.result;

import java.util.Arrays;

/**
 * The load that all shards of a run offer together.
 *
 * @param rate messages a second, in all
 * @param skew the Zipf exponent of the streams' rates; 0 makes them equal
 */
public record Workload(
    int streams,
    int producers,
    double rate,
    double skew,
    int warmupSeconds,
    int seconds,
    Sizes sizes,
    Bursts bursts) {

  /** Log-normal sizes of messages of noise, or else JSON events, whose size is their own. */
  public record Sizes(int meanBytes, double sigma, int maxBytes, boolean jsonEvents) {
    public static final Sizes USUAL = new Sizes(1024, 0.5, 65_536, false);
    public static final Sizes JSON_EVENTS = new Sizes(810, 0, 1024, true);
  }

  /** The last {@code lengthSeconds} of every {@code everySeconds} run at a multiple of the rate. */
  public record Bursts(double everySeconds, double lengthSeconds, double factor) {
    public static final Bursts NONE = new Bursts(1, 0, 1);

    /** Reads {@code EVERY,LENGTH,FACTOR}. */
    public static Bursts parse(String text) {
      double[] numbers =
          text.matches("(\\d+(\\.\\d+)?(,|$)){3}")
              ? Arrays.stream(text.split(",")).mapToDouble(Double::parseDouble).toArray()
              : new double[0];
      if (numbers.length == 0 || Arrays.stream(numbers).anyMatch(number -> number == 0)) {
        throw new IllegalArgumentException("'" + text + "' is not a burst. Write 10,1,3 or so.");
      }
      return new Bursts(numbers[0], numbers[1], numbers[2]);
    }
  }

  public Workload {
    if (streams < 1 || rate <= 0 || seconds < 1 || warmupSeconds < 0) {
      throw new IllegalArgumentException("streams, rate and seconds must each be above zero.");
    }
    if (producers < streams) {
      throw new IllegalArgumentException(
          "a producer writes one stream, so %d streams need at least as many producers, not %d."
              .formatted(streams, producers));
    }
  }

  public int totalSeconds() {
    return warmupSeconds + seconds;
  }

  /** The multiple of {@link #rate} that is offered this long after the warm-up began. */
  public double intensityAt(double elapsedSeconds) {
    if (elapsedSeconds < warmupSeconds) {
      // Cold code would queue under the full load, and the queue would spill into the measurement.
      return Math.min(1, 0.05 + 1.5 * elapsedSeconds / warmupSeconds);
    }
    double phase = (elapsedSeconds - warmupSeconds) % bursts.everySeconds();
    return phase >= bursts.everySeconds() - bursts.lengthSeconds() ? bursts.factor() : 1;
  }

  /** Each stream's messages a second, hottest first. */
  public double[] ratesByStream() {
    var rates = new double[streams];
    double sum = 0;
    for (int i = 0; i < streams; i++) {
      rates[i] = Math.pow(i + 1, -skew);
      sum += rates[i];
    }
    for (int i = 0; i < streams; i++) {
      rates[i] *= rate / sum;
    }
    return rates;
  }

  /** One producer for each stream, and the others in proportion to the streams' rates. */
  public int[] producersByStream() {
    double[] rates = ratesByStream();
    var counts = new int[streams];
    double share = 0;
    int allotted = 0;
    for (int i = 0; i < streams; i++) {
      share += rates[i] / rate;
      int upToHere = (int) Math.round(share * (producers - streams));
      counts[i] = 1 + upToHere - allotted;
      allotted = upToHere;
    }
    return counts;
  }
}
