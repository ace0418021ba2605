package dev.keelson.partition.replication;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import org.junit.jupiter.api.Test;

class CatchUpThrottleTest {
  @Test
  void fourLeadersEachSendAQuarterOfWhatOneWould() {
    assertThat(megabytesInASecondAtFullPace(1)).isBetween(47, 49);
    assertThat(megabytesInASecondAtFullPace(4)).isBetween(11, 13);
  }

  private static int megabytesInASecondAtFullPace(int leaders) {
    var scheduler = new Scheduler(1);
    var loop = new SimLoop(scheduler);
    var pace = new CatchUpThrottle(loop, 1);
    pace.shareAmong(leaders);
    for (int tick = 0; tick < 100; tick++) {
      pace.adjust(0, 0);
    }
    var sentBytes = new int[1];
    loop.every(
        millis(1),
        () -> {
          for (; pace.allows(); sentBytes[0] += 1000) {
            pace.spend(1000);
          }
        });
    scheduler.runFor(seconds(1));
    return sentBytes[0] / 1_000_000;
  }

  @Test
  void followerMayBeSentAllThatItsPartitionsGrowByEvenInLargeEntries() {
    var pace = new CatchUpThrottle(new SimLoop(new Scheduler(1)), 1);
    for (int entry = 0; entry < 20; entry++) {
      pace.fellBehindBy(1 << 20, 1 << 20);
    }

    int sent = 0;
    for (; pace.allows(); sent++) {
      pace.spend(1 << 20);
    }

    assertThat(sent).isGreaterThanOrEqualTo(20);
  }
}
