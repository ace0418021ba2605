package dev.keelson.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.chaos.ChaosNemesis.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChaosIT {
  @Test
  void everyPromiseHoldsThroughTheWorstKindsOfFault() throws Exception {
    var chaos = new Chaos();
    chaos.seed = 1;
    chaos.minutes = 0;
    chaos.chosen = List.of(Workloads.MESSAGES);
    chaos.lacksBucket = true;
    chaos.faults =
        List.of(
            Fault.FROZEN_DISK,
            Fault.ISOLATE,
            Fault.DAMAGE,
            Fault.FREEZE_MAJORITY,
            Fault.ROLL_BACK,
            Fault.KILL_ALL,
            Fault.WIPE);

    assertThat(chaos.run()).isEmpty();
  }
}
