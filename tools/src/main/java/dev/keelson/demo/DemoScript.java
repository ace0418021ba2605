package dev.keelson.demo;

import dev.keelson.bench.result.Workload;
import dev.keelson.bench.result.Workload.Bursts;
import dev.keelson.bench.result.Workload.Sizes;

/** The demo's load, and how long each of its phases lasts. */
public record DemoScript(
    double rate, int warmupSeconds, int healthySeconds, int slowSeconds, int healedSeconds) {
  static final int NODES = 3;
  static final int SLOW_FSYNC_MILLIS = 2000;

  private static final int STREAMS = 60;
  private static final int PRODUCERS = 200;

  /** Long enough for leadership to return. */
  public static DemoScript full(double rate) {
    return new DemoScript(rate, 10, 10, 15, 25);
  }

  public static DemoScript brief(double rate) {
    return new DemoScript(rate, 3, 2, 6, 2);
  }

  int slowAt() {
    return healthySeconds;
  }

  int healAt() {
    return healthySeconds + slowSeconds;
  }

  Workload workload() {
    int seconds = healAt() + healedSeconds;
    return new Workload(
        STREAMS, PRODUCERS, rate, 0.6, warmupSeconds, seconds, Sizes.USUAL, Bursts.NONE);
  }
}
