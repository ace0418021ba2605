package dev.keelson.bench.starved;

import dev.keelson.bench.Fault;
import dev.keelson.bench.result.Nodes;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.ResultReport;
import dev.keelson.bench.result.Slice;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Four windows of equal length. The first has no fault. In the second, one node's disk is slow. In
 * the last two it is well again, and takes back its votes and its partitions.
 *
 * @param index counts from 0, and is also that of the round's watch
 */
record Round(int index, int node, int windowSeconds) {
  static final int WINDOWS = 4;
  private static final int SLOW_MILLIS = 2_000;

  int fromSecond() {
    return index * WINDOWS * windowSeconds;
  }

  int slowAtSecond() {
    return fromSecond() + windowSeconds;
  }

  int healAtSecond() {
    return slowAtSecond() + windowSeconds;
  }

  int toSecond() {
    return fromSecond() + WINDOWS * windowSeconds;
  }

  List<Fault> faults() {
    return List.of(
        new Fault(slowAtSecond(), Fault.Verb.SLOW, Nodes.of(node), List.of(SLOW_MILLIS)),
        new Fault(healAtSecond(), Fault.Verb.HEAL, Nodes.of(node), List.of()));
  }

  double beforeP99Millis(Result result) {
    return p99Millis(result, fromSecond(), slowAtSecond());
  }

  /** From the fault's first moment, so the seconds before the spares vote count too. */
  double slowP99Millis(Result result) {
    return p99Millis(result, slowAtSecond(), healAtSecond());
  }

  double secondHalfP99Millis(Result result) {
    return p99Millis(result, slowAtSecond() + windowSeconds / 2, healAtSecond());
  }

  double returnP99Millis(Result result) {
    return p99Millis(result, healAtSecond(), toSecond());
  }

  /** Those of all streams before the fault, and from then on those of the other nodes' streams. */
  long movesWithNoFault(Result result) {
    return sum(result, _ -> true, fromSecond(), slowAtSecond()).leaderChanges()
        + sum(result, exposed().negate(), slowAtSecond(), toSecond()).leaderChanges();
  }

  private double p99Millis(Result result, int from, int to) {
    return sum(result, exposed(), from, to).ackMillis(0.99);
  }

  private IntPredicate exposed() {
    return ResultReport.exposedTo(index);
  }

  private static Slice sum(Result result, IntPredicate exposures, int from, int to) {
    return Result.total(result.measured().subList(from, to)).sum(exposures);
  }
}
