package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.peer.health.Lateness.NONE;
import static org.assertj.core.api.Assertions.assertThat;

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
 * The detector alone, on packets that are lost at random. One run says little about so few events,
 * so each test counts the verdicts of many.
 */
class RareLossTest {
  private static final long PERIOD_NANOS = millis(75);
  private static final int RUNS = 300;

  /** The least that a link in use sends in a period: a heartbeat, three pings and three answers. */
  record Period(Packets packets, long heartbeatLateNanos) {
    static Period of(SplittableRandom random, double lossShare) {
      // A lost heartbeat is sent again when the next one shows the gap.
      int heartbeats = random.nextDouble() < lossShare ? 1 : 0;
      long others = random.doubles(6).filter(draw -> draw < lossShare).count();
      return new Period(new Packets(7, heartbeats + others), heartbeats * PERIOD_NANOS);
    }
  }

  private record Node(SickNodeDetector detector, List<LinkWatch> links) {
    Node(int nodes) {
      this(
          new SickNodeDetector(
              new LoopWatch(new SimLoop(new Scheduler(1)).loops(), millis(25)), PERIOD_NANOS),
          Stream.generate(LinkWatch::new).limit(nodes).toList());
    }
  }

  @ParameterizedTest
  @CsvSource({"0.06, 0.25, true", "0, 0.25, false"})
  void lossMakesANodeSickOnlyIfBothOfItsLinksHaveIt(double first, double second, boolean isSick) {
    Node node = new Node(2);
    var random = new SplittableRandom(1);
    for (int period = 0; period < 140; period++) {
      for (int link = 0; link < 2; link++) {
        Packets theirs = Period.of(random, period <= 100 ? 0 : link == 0 ? first : second).packets;
        node.links.get(link).onHeartbeat(0, new Lateness(0, 0, theirs, NONE.noise(), 0));
      }
      node.detector.endPeriod(period * PERIOD_NANOS, node.links);
    }

    assertThat(node.detector.sickness()).isEqualTo(isSick ? Sickness.LOSING_PACKETS : null);
  }

  @Test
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
    Node node = new Node(2);
    for (int period = 0; period < 140; period++) {
      node.links.get(0).onHeartbeat(millis(40), NONE);
      if (period == 130) {
        node.links.get(1).onLinkDown();
      } else {
        node.links.get(1).onHeartbeat(0, NONE);
      }
      node.detector.endPeriod(period * PERIOD_NANOS, node.links);
    }

    assertThat(node.detector.report(node.links.get(0), Packets.NONE).noise().lateNanos()).isZero();
  }

  @Test
  void goodLinkToASickPeerShowsThatTheOtherLinkIsAtFault() {
    Node node = new Node(2);
    for (int period = 0; period < 140; period++) {
      node.links.get(0).onHeartbeat(0, NONE);
      node.links.get(1).onHeartbeat(millis(40), NONE);
      node.detector.endPeriod(period * PERIOD_NANOS, node.links);
    }

    assertThat(node.detector.sickness()).isNull();
  }

  @Test
  void lossOnOneNodeIsNeverMissed() {
    long found = runsWithVerdict(6, millis(2_500), sender -> sender == 0 ? 0.05 : 0);

    assertThat(RUNS - found).as("runs with no verdict in 2.5 s").isZero();
  }

  @Test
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
            Period period =
                Period.of(random, nowNanos < onsetNanos ? 0 : lossShare.applyAsDouble(from));
            Lateness report = sender.detector.report(sender.links.get(to), period.packets);
            nodes.get(to).links.get(from).onHeartbeat(period.heartbeatLateNanos, report);
          }
        }
      }
    }
    return false;
  }
}
