package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The detector alone, on round trips like those between shared virtual machines: 3 ms as a rule,
 * and 12 ms once in a hundred. Ten nodes each judge the suspect, who is the first of their ten
 * peers.
 */
class NoisyNetworkTest {
  private static final long TICK_NANOS = millis(25);
  private static final int TICKS_PER_HEARTBEAT = 3;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SickNodeDetector suspect = new SickNodeDetector();
  private final List<List<RoundTrips>> judges =
      Stream.generate(() -> Stream.generate(RoundTrips::new).limit(10).toList()).limit(10).toList();
  private long ticks;
  private double lossShare;
  private double othersLossShare;
  private long delayNanos;

  @Test
  void noiseAloneMakesNobodySick() {
    assertThat(turnsSickWithin(seconds(600))).isFalse();
  }

  @Test
  void lossThatAllShareMakesNobodySick() {
    assertThat(turnsSickWithin(seconds(30))).isFalse();

    lossShare = 0.01;
    othersLossShare = 0.01;

    assertThat(turnsSickWithin(seconds(600))).isFalse();
  }

  @Test
  void lossIsFoundThoughBusyConnectionsRepairItAtOnce() {
    assertThat(turnsSickWithin(seconds(30))).isFalse();

    lossShare = 0.05;

    assertThat(turnsSickWithin(seconds(3))).isTrue();
  }

  @Test
  void distanceIsFoundThoughOthersAreSometimesAsLate() {
    assertThat(turnsSickWithin(seconds(30))).isFalse();

    delayNanos = millis(15);

    assertThat(turnsSickWithin(seconds(3))).isTrue();
  }

  private boolean turnsSickWithin(long nanos) {
    for (long end = ticks + nanos / TICK_NANOS;
        ticks < end && suspect.sickness() == null;
        ticks++) {
      judges.forEach(this::measure);
      List<Lateness> verdicts =
          judges.stream().map(peers -> SickNodeDetector.judge(peers.getFirst(), peers)).toList();
      suspect.observe(TICK_NANOS, 0, verdicts, List.of());
    }
    return suspect.sickness() != null;
  }

  private void measure(List<RoundTrips> peers) {
    long nowNanos = ticks * TICK_NANOS;
    SickNodeDetector.review(peers, nowNanos);
    for (int i = 0; i < peers.size(); i++) {
      RoundTrips peer = peers.get(i);
      long tookNanos = (long) (millis(3) * Math.exp(0.6 * random.nextGaussian()));
      tookNanos += i == 0 ? delayNanos : 0;
      peer.trySend(nowNanos);
      peer.onAnswer(nowNanos + tookNanos);
      if (ticks % TICKS_PER_HEARTBEAT == 0) {
        boolean lost = random.nextDouble() < (i == 0 ? lossShare : othersLossShare);
        peer.onHeartbeat(tookNanos + (lost ? TICKS_PER_HEARTBEAT * TICK_NANOS : 0), nowNanos);
      }
    }
  }
}
