package dev.keelson.bench.starved;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.keelson.local.LocalNode;
import dev.keelson.loop.Nanos;
import dev.keelson.os.Libc;
import java.io.IOException;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes a changing share of one node's time, as a busy host does to a virtual machine: every thread
 * stops at once, for milliseconds. Unlike on such a host, the kernel still acknowledges packets.
 */
final class CpuThief {
  private static final double LEAST_SHARE = 0.05;
  private static final double MOST_SHARE = 0.5;
  private static final long SHORTEST_SPELL_NANOS = Nanos.seconds(2);
  private static final long LONGEST_SPELL_NANOS = Nanos.seconds(6);

  /** Stops are exponential, so 8% are longer than 10 ms, and 0.7% longer than 20. */
  private static final double MEAN_STOP_NANOS = (double) Nanos.millis(4);

  // LocalNode.pause starts a shell, which takes longer than a stop.
  private static final Libc KILL = new Libc("kill", JAVA_INT, JAVA_INT);
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  private final LocalNode node;

  /** Apart from the stops' numbers, so that a seed gives the same shares whatever the timing. */
  private final SplittableRandom spells;

  private final SplittableRandom stops;

  CpuThief(LocalNode node, SplittableRandom random) {
    this.node = node;
    spells = random.split();
    stops = random.split();
  }

  /** Returns the share of the time for which the node was in fact stopped. */
  double stealUntil(Instant end) throws IOException {
    long startNanos = System.nanoTime();
    long spellEndNanos = startNanos;
    long stolenNanos = 0;
    double share = 0;
    while (Instant.now().isBefore(end) && !Thread.currentThread().isInterrupted()) {
      if (System.nanoTime() - spellEndNanos >= 0) {
        share = spells.nextDouble(LEAST_SHARE, MOST_SHARE);
        spellEndNanos += spells.nextLong(SHORTEST_SPELL_NANOS, LONGEST_SPELL_NANOS);
      }
      pauseAbout(MEAN_STOP_NANOS * (1 - share) / share);
      signal(SIGSTOP);
      long stoppedAtNanos = System.nanoTime();
      pauseAbout(MEAN_STOP_NANOS);
      stolenNanos += System.nanoTime() - stoppedAtNanos;
      signal(SIGCONT);
    }
    return (double) stolenNanos / (System.nanoTime() - startNanos);
  }

  private void pauseAbout(double meanNanos) {
    LockSupport.parkNanos((long) (meanNanos * stops.nextExponential()));
  }

  private void signal(int number) throws IOException {
    // The ID of a process that has ended may be given to another.
    if (!node.isRunning() || KILL.call((int) node.pid(), number) != 0) {
      throw new IOException("node " + node.id() + " has exited. Run again with --logs to see why.");
    }
  }
}
