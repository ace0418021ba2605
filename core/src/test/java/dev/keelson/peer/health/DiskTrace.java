package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.peer.node.Links;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Ten minutes in the life of a busy disk and five peers, as a detector sees it tick by tick. */
record DiskTrace(String name, Model own, Model peers) {
  static final long ONSET_NANOS = seconds(60);
  private static final long LENGTH_NANOS = seconds(660);

  /** How long an fsync that begins at a given time takes. */
  interface Model {
    long syncNanos(long nowNanos, SplittableRandom random);

    static Model steady(long millis) {
      return (_, random) -> (long) (millis(millis) * Math.exp(0.3 * random.nextGaussian()));
    }

    default Model fromOnset(Model later) {
      return (now, random) -> (now < ONSET_NANOS ? this : later).syncNanos(now, random);
    }

    default Model withSpikes(double share, long millis) {
      return (now, random) -> random.nextDouble() < share ? millis(millis) : syncNanos(now, random);
    }

    default Model alternating(Model slow, long slowSeconds, long wellSeconds) {
      return (now, random) ->
          ((now - ONSET_NANOS) % seconds(slowSeconds + wellSeconds) < seconds(slowSeconds)
                  ? slow
                  : this)
              .syncNanos(now, random);
    }
  }

  /** Takes what the detector would see in one tick. */
  interface Observer {
    void observe(long lastSyncNanos, long pendingNanos, long peersNanos);
  }

  /** {@code handOffMillis} is -1 if leadership never left, and negative if it left too soon. */
  record Result(long handOffMillis, int moves) {}

  private static final class Disk {
    final Model model;
    long beganNanos;
    long endsNanos;
    long lastNanos;
    long typicalNanos;

    Disk(Model model) {
      this.model = model;
    }

    long advance(long nowNanos, SplittableRandom random) {
      while (endsNanos <= nowNanos) {
        lastNanos = endsNanos - beganNanos;
        beganNanos = endsNanos;
        endsNanos += model.syncNanos(beganNanos, random);
      }
      typicalNanos += (Math.max(lastNanos, nowNanos - beganNanos) - typicalNanos) / 40;
      return Math.max(typicalNanos, nowNanos - beganNanos);
    }
  }

  /** Plays the trace. Leadership leaves when {@code slow}, and comes back when {@code fit}. */
  Result play(long seed, Observer observer, BooleanSupplier slow, BooleanSupplier fit) {
    var random = new SplittableRandom(seed);
    var disk = new Disk(own);
    var others = new Disk[5];
    Arrays.setAll(others, _ -> new Disk(peers));
    long handOffMillis = -1;
    int moves = 0;
    for (long tick = Links.TICK_NANOS; tick < LENGTH_NANOS; tick += Links.TICK_NANOS) {
      long now = tick;
      disk.advance(now, random);
      long[] theirs =
          Arrays.stream(others).mapToLong(d -> d.advance(now, random)).sorted().toArray();
      observer.observe(disk.lastNanos, now - disk.beganNanos, theirs[2]);
      if (moves % 2 == 0 ? slow.getAsBoolean() : fit.getAsBoolean()) {
        handOffMillis = moves++ == 0 ? (now - ONSET_NANOS) / 1_000_000 : handOffMillis;
      }
    }
    return new Result(handOffMillis, moves);
  }
}
