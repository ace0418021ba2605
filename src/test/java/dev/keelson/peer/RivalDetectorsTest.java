package dev.keelson.peer;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.peer.DiskTrace.Result;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Prints how two simpler detectors fare on the traces, beside the one in use. */
class RivalDetectorsTest {
  @Test
  void compare() {
    Stream.of(
            SlowDiskDetectorTest.SLOW_FOR_GOOD,
            SlowDiskDetectorTest.RELAPSING,
            SlowDiskDetectorTest.NO_WORSE_THAN_ITS_PEERS)
        .flatMap(List::stream)
        .forEach(
            trace ->
                System.out.printf(
                    "| %s | %s | %s | %s |%n",
                    trace.name(),
                    cell(timeout(trace)),
                    cell(average(trace)),
                    cell(SlowDiskDetectorTest.play(trace))));
  }

  private static String cell(Result result) {
    return result.moves() == 0
        ? "stays"
        : "%.1f s, %d".formatted(result.handOffMillis() / 1e3, result.moves());
  }

  /** Slow when any write has waited 500 ms; fit after 5 s without that. */
  private static Result timeout(DiskTrace trace) {
    long[] wellNanos = {seconds(5)};
    return trace.play(
        1,
        (_, pending, _) ->
            wellNanos[0] = pending > millis(500) ? 0 : wellNanos[0] + Links.TICK_NANOS,
        () -> wellNanos[0] == 0,
        () -> wellNanos[0] >= seconds(5));
  }

  /** Slow when the 1 s average of finished syncs is 5 times the peers'; fit below twice theirs. */
  private static Result average(DiskTrace trace) {
    long[] seen = new long[2];
    return trace.play(
        1,
        (last, _, peers) -> {
          seen[0] += (last - seen[0]) / 40;
          seen[1] = peers;
        },
        () -> seen[0] > Math.max(millis(20), 5 * seen[1]),
        () -> seen[0] < 2 * seen[1]);
  }
}
