package dev.keelson.sim;

import java.util.List;
import java.util.SplittableRandom;

/** The kinds of random choice that a run makes. */
final class Dice {
  private final SplittableRandom random;

  Dice(SplittableRandom random) {
    this.random = random;
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends are included. */
  int between(int low, int high) {
    return random.nextInt(low, high + 1);
  }

  /** Every order of magnitude between the two, which are positive, is equally likely. */
  long scaled(long low, long high) {
    return Math.round((double) low * Math.pow((double) high / (double) low, random.nextDouble()));
  }

  /** The gap between events that come at random. */
  long gap(long meanNanos) {
    return (long) (random.nextExponential() * (double) meanNanos);
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
