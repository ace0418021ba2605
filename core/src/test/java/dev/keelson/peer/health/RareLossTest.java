package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.peer.health.DiskReport.NO_LIMIT;
import static dev.keelson.peer.health.Lateness.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The detector alone, on heartbeats that are lost at random. One run says little about so few
 * events, so each test counts the verdicts of many.
 */
class RareLossTest {
  private static final long PERIOD_NANOS = millis(75);
  private static final int RUNS = 300;

  private record Node(SickNodeDetector detector, List<LinkWatch> links) {
    Node(int nodes) {
      this(
          new SickNodeDetector(
              new LoopWatch(new SimLoop(new Scheduler(1)).loops(), millis(25)), PERIOD_NANOS),
          Stream.generate(LinkWatch::new).limit(nodes).toList());
    }
  }

  /** Were the worst link left out, its losses would be no evidence at all. */
  @Test
  void linkThatIsFarWorseThanTheOtherStillCounts() {
    Node node = new Node(2);
    for (int period = 0; period < 140; period++) {
      node.links.get(0).onHeartbeat(period > 100 && period % 16 == 0 ? PERIOD_NANOS : 0, NONE);
      node.links.get(1).onHeartbeat(period > 100 && period % 4 == 0 ? PERIOD_NANOS : 0, NONE);
      node.detector.endPeriod(period * PERIOD_NANOS, node.links);
    }

    assertThat(node.detector.sickness()).isNotNull();
  }

  @Test
  @KnownBug(id = "F17", failsWith = "the verdict after one stall")
  void oneStallBesideOneBadLinkMakesNobodySick() {
    Node node = new Node(2);
    for (int period = 0; period < 140; period++) {
      node.links.get(0).onHeartbeat(period == 130 ? millis(125) : 0, NONE);
      node.links.get(1).onHeartbeat(millis(40), NONE);
      node.detector.endPeriod(period * PERIOD_NANOS, node.links);
    }

    assertThat(node.detector.sickness()).as("the verdict after one stall").isNull();
  }

  /** The noise that a node reports raises the limit of its sick peer, for a minute or more. */
  @Test
  void oneStallBesideASickPeerIsNotReportedAsNoise() {
    Node node = besideASickPeer();
    for (int period = 0; period < 140; period++) {
      node.links.get(0).onHeartbeat(millis(40), NONE);
      if (period == 130) {
        node.links.get(1).onLinkDown();
      } else {
        node.links.get(1).onHeartbeat(0, NONE);
      }
      node.detector.endPeriod(period * PERIOD_NANOS, node.links);
    }

    assertThat(node.detector.report(node.links.get(0)).linkNoiseNanos()).isZero();
  }

  @Test
  void goodLinkToASickPeerShowsThatTheOtherLinkIsAtFault() {
    Node node = besideASickPeer();
    for (int period = 0; period < 140; period++) {
      node.links.get(0).onHeartbeat(0, NONE);
      node.links.get(1).onHeartbeat(millis(40), NONE);
      node.detector.endPeriod(period * PERIOD_NANOS, node.links);
    }

    assertThat(node.detector.sickness()).isNull();
  }

  private static Node besideASickPeer() {
    Node node = new Node(2);
    node.links.get(0).onPeersReport(new DiskReport(0, 0, Fitness.SICK, NO_LIMIT, NO_LIMIT));
    return node;
  }

  @ParameterizedTest
  @CsvSource({"3, true, true", "3, false, false", "5, false, false", "6, false, true"})
  void fewerLostHeartbeatsAreEnoughIfAStreamWasHeldUp(int lost, boolean heldUp, boolean isSick) {
    Node node = new Node(2);
    for (int period = 0; period < 160; period++) {
      int turn = period % 8 == 0 ? period / 8 - 13 : -1;
      for (int link = 0; link < 2; link++) {
        boolean isLost = turn >= 0 && turn < lost && turn % 2 == link;
        node.links.get(link).onHeartbeat(isLost ? PERIOD_NANOS : 0, NONE);
      }
      if (heldUp && period == 100) {
        node.detector.onStreamHeldUp();
      }
      node.detector.endPeriod(period * PERIOD_NANOS, node.links);
    }

    assertThat(node.detector.sickness() != null).isEqualTo(isSick);
  }

  @Test
  void lossThatAllShareSeldomMakesOneSick() {
    assertThat(falseVerdicts()).isLessThan(RUNS / 12);
  }

  /** Heartbeats are all the evidence here. Under load, halts of the data add to it. */
  @Test
  void lossOnOneNodeOfSixIsFoundInFourRunsOfFive() {
    long found = runsWithVerdict(6, millis(2_500), sender -> sender == 0 ? 0.05 : 0);

    assertThat(found).isGreaterThan(RUNS * 4 / 5);
  }

  @Test
  @KnownBug(id = "F17", failsWith = "runs with no verdict in 2.5 s")
  void lossOnOneNodeIsNeverMissed() {
    long found = runsWithVerdict(6, millis(2_500), sender -> sender == 0 ? 0.05 : 0);

    assertThat(RUNS - found).as("runs with no verdict in 2.5 s").isZero();
  }

  @Test
  @KnownBug(id = "F17", failsWith = "runs with a false verdict")
  void lossThatAllShareNeverMakesOneSick() {
    assertThat(falseVerdicts()).as("runs with a false verdict").isZero();
  }

  private static long falseVerdicts() {
    return runsWithVerdict(3, seconds(20), _ -> 0.02);
  }

  private static long runsWithVerdict(int nodes, long nanos, IntToDoubleFunction lossShare) {
    return IntStream.range(0, RUNS)
        .filter(seed -> isAnyFoundSick(new SplittableRandom(seed), nodes, nanos, lossShare))
        .count();
  }

  /** The loss begins once the nodes are no longer excused as new. */
  private static boolean isAnyFoundSick(
      SplittableRandom random, int count, long nanos, IntToDoubleFunction lossShare) {
    List<Node> nodes = Stream.generate(() -> new Node(count)).limit(count).toList();
    long onsetNanos = seconds(6);
    for (long nowNanos = 0; nowNanos < onsetNanos + nanos; nowNanos += PERIOD_NANOS) {
      for (int from = 0; from < count; from++) {
        Node sender = nodes.get(from);
        sender.detector.endPeriod(nowNanos, sender.links);
        if (sender.detector.sickness() != null) {
          return true;
        }
        for (int to = 0; to < count; to++) {
          if (to != from) {
            // A lost heartbeat is sent again when the next one shows the gap.
            boolean lost =
                nowNanos >= onsetNanos && random.nextDouble() < lossShare.applyAsDouble(from);
            Lateness report = sender.detector.report(sender.links.get(to));
            nodes.get(to).links.get(from).onHeartbeat(lost ? PERIOD_NANOS : 0, report);
          }
        }
      }
    }
    return false;
  }
}
