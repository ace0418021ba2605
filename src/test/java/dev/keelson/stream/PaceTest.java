package dev.keelson.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void followerMayBeSentAllThatItsStreamsGrowByEvenInLargeEntries() {
    var pace = new Pace(new SimLoop(new Scheduler(1)));
    for (int entry = 0; entry < 20; entry++) {
      pace.fellBehindBy(1 << 20);
    }

    int sent = 0;
    for (; pace.allows(); sent++) {
      pace.spend(1 << 20);
    }

    assertThat(sent).isGreaterThanOrEqualTo(20);
  }
}
