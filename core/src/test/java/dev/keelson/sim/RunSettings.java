package dev.keelson.sim;

import static dev.keelson.loop.Nanos.micros;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.peer.identity.RestartWait;
import dev.keelson.sim.faults.FaultKind;
import dev.keelson.store.StoreSettings;
import java.util.Arrays;
import java.util.List;

/**
 * The settings of one random run, all drawn from its seed.
 *
 * @param ambushes the moments at which a fault may be made to strike
 * @param messageGapNanos the mean time between messages, over all partitions
 * @param changesNodes whether nodes are added, drained and removed
 * @param losesMajorities whether folders are copied back even where that leaves no majority
 * @param keys how many keys each partition's messages have; 0 in a run with no compacted topics
 * @param hasBadNodes whether one node after another is bad for long enough to be given spares
 */
public record RunSettings(
    int nodes,
    int seedNodes,
    int racks,
    int topics,
    StoreSettings store,
    long unansweredBytes,
    long syncNanos,
    long latencyNanos,
    long maxCycleNanos,
    long rebuildAfterNanos,
    long restartWaitNanos,
    List<FaultKind> faults,
    List<Moment> ambushes,
    long faultGapNanos,
    long longestFaultNanos,
    long chaosNanos,
    long messageGapNanos,
    int longestMessageBytes,
    boolean changesNodes,
    boolean losesMajorities,
    int keys,
    boolean hasBadNodes) {

  static RunSettings draw(Dice dice) {
    return draw(dice, false);
  }

  static RunSettings draw(Dice dice, boolean hasBadNodes) {
    int nodes =
        dice.pick(hasBadNodes ? List.of(4, 4, 5, 5, 6, 7) : List.of(3, 3, 3, 3, 4, 4, 5, 5, 6, 7));
    boolean disksLie = dice.chance(0.4);
    double share = dice.pick(List.of(0.15, 0.3, 0.6));
    List<FaultKind> faults =
        Arrays.stream(FaultKind.values())
            .filter(fault -> fault.lies() ? disksLie && dice.chance(0.5) : dice.chance(share))
            .toList();
    int seedNodes = nodes >= 5 && dice.chance(0.3) ? 5 : dice.chance(0.1) ? 1 : 3;
    // Some runs are long enough for moves to overlap, and for the longest timeouts to fire.
    boolean lengthy = dice.chance(0.12) || hasBadNodes;
    return new RunSettings(
        nodes,
        seedNodes,
        dice.pick(List.of(0, 0, 2, 3)),
        dice.between(1, 4),
        drawStore(dice),
        dice.scaled(16 << 10, 1 << 20),
        dice.scaled(micros(300), millis(8)),
        dice.scaled(micros(30), millis(3)),
        dice.chance(0.3) ? 0 : dice.scaled(micros(20), millis(2)),
        dice.chance(0.3) ? dice.scaled(millis(500), seconds(hasBadNodes ? 15 : 4)) : seconds(600),
        dice.chance(0.5) ? seconds(1) : RestartWait.NO_LIMIT,
        faults.isEmpty() ? List.of(FaultKind.POWER_CUT, FaultKind.ISOLATION) : faults,
        Arrays.stream(Moment.values()).filter(_ -> dice.chance(0.3)).toList(),
        dice.scaled(millis(lengthy ? 400 : 60), millis(lengthy ? 3_000 : 1_500))
            * (hasBadNodes ? 3 : 1),
        dice.scaled(millis(200), seconds(lengthy && !hasBadNodes ? 40 : 5)),
        lengthy ? dice.scaled(seconds(25), seconds(70)) : dice.scaled(seconds(4), seconds(16)),
        dice.scaled(millis(lengthy ? 20 : 2), millis(lengthy ? 200 : 40)),
        (int) dice.scaled(20, 12_000),
        dice.chance(lengthy && !hasBadNodes ? 0.8 : 0.4),
        faults.contains(FaultKind.COPIED_FOLDER) && dice.chance(0.2),
        dice.chance(0.5) ? 0 : (int) dice.scaled(2, 1_000),
        hasBadNodes);
  }

  /** Whoever limits the restart wait says that no disk goes back while its peers are away. */
  public boolean disksMayGoBackUnseen() {
    return restartWaitNanos == RestartWait.NO_LIMIT;
  }

  private static StoreSettings drawStore(Dice dice) {
    long memoryBytes = 32L << 10 << dice.below(5);
    return new StoreSettings(
        0,
        memoryBytes,
        512 << dice.below(4),
        4 << 10 << dice.below(4),
        dice.scaled(2 << 10, 64 << 10),
        (int) dice.scaled(128, 2 << 10),
        dice.scaled(8 << 10, 128 << 10),
        2 * memoryBytes + (128 << 10),
        dice.scaled(millis(80), millis(600)));
  }

  public boolean compacts() {
    return keys > 0;
  }

  public boolean disksLie() {
    return faults.stream().anyMatch(FaultKind::lies);
  }

  /**
   * How long a backlog may take to replicate: a follower takes a part of its memory at a time, and
   * each part costs a round trip and a few fsyncs.
   */
  public long nanosToReplicate(long bytes) {
    long roundNanos = 4 * (latencyNanos + syncNanos + maxCycleNanos);
    return bytes * roundNanos / (store.memoryBytes() / 8);
  }

  Setup setup(long seed) {
    return Simulation.setup(nodes)
        .seed(seed)
        .seedNodes(seedNodes)
        .racks(racks)
        .store(this::storeOf)
        .unansweredBytes(unansweredBytes)
        .rebuildAfterNanos(rebuildAfterNanos)
        .restartWaitNanos(restartWaitNanos)
        .maxCycleNanos(maxCycleNanos);
  }

  private StoreSettings storeOf(int node) {
    return new StoreSettings(
        node,
        store.memoryBytes(),
        store.chunkBytes(),
        store.walFileBytes(),
        store.segmentBytes(),
        store.indexStrideBytes(),
        store.checkpointBytes(),
        store.reserveBytes(),
        store.flushIntervalNanos());
  }
}
