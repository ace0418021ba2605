package dev.keelson.sim;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** The kinds of random choice that a run makes. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(SplittableRandom random) {
    this.random = random;
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends are included. */
  public int between(int low, int high) {
    return random.nextInt(low, high + 1);
  }

  /** Every order of magnitude between the two, which are positive, is equally likely. */
  public long scaled(long low, long high) {
    return Math.round((double) low * Math.pow((double) high / (double) low, random.nextDouble()));
  }

  /** The gap between events that come at random. */
  public long gap(long meanNanos) {
    return (long) (random.nextExponential() * (double) meanNanos);
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Makes the end of two thirds of random arrays repeat itself, so that some blocks shrink. */
  public static byte[] sometimesCompressible(byte[] random) {
    if (random.length > 0 && random[0] % 3 != 0) {
      Arrays.fill(random, random.length / 8, random.length, random[0]);
    }
    return random;
  }
}
