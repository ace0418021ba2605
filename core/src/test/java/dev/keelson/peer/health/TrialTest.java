package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A starved machine is well while it leads little, and must not take everything back each time. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class TrialTest {
  private record Sickening(long atNanos, int led) {}

  private final OpenLoad load = OpenLoad.on(Simulation.setup(3).cpuSlowness(1), 60, 20);
  private final SimNode starved = load.cluster.node(2);

  @ParameterizedTest
  @CsvSource({"0, 2", "3, 4"})
  void nodeThatIsSickWheneverItLeadsFailsOneTrialInFiveMinutes(int canLead, int mostAtRisk) {
    load.runFor(seconds(16));

    List<Sickening> spells = starveWhileItLeadsMoreThan(canLead, seconds(1_200));

    assertThat(spells).hasSizeBetween(3, 4);
    for (int i = 2; i < spells.size(); i++) {
      assertThat(spells.get(i).atNanos - spells.get(i - 1).atNanos).isGreaterThan(seconds(300));
      assertThat(spells.get(i).led).isLessThanOrEqualTo(mostAtRisk);
    }
  }

  @Test
  void firstTrialRisksOnePartitionFromEachPeer() {
    load.runFor(seconds(16));

    List<Sickening> spells = starveWhileItLeadsMoreThan(0, seconds(120));

    assertThat(spells).extracting(Sickening::led).containsExactly(20, 2);
  }

  @Test
  void nodeThatHasFailedATrialGetsEverythingBackOnceItsCauseHasEnded() {
    load.runFor(seconds(16));
    starveWhileItLeadsMoreThan(0, seconds(60));

    load.runFor(seconds(360));

    assertThat(load.partitionsLedBy(starved)).hasSize(20);
    assertThat(starved.core().replicaManager().disk().fitness()).isEqualTo(DiskReport.Fitness.FIT);
  }

  @Test
  void hostThatDelaysPacketsAndStallsALittleIsNotCalledDistant() {
    load.runFor(seconds(16));

    starved.host().setLagNanos(millis(25));
    starved.cpu().stutter(millis(12));
    load.runFor(seconds(7));

    assertThat(starved.core().replicaManager().sickness()).isEqualTo(Sickness.STALLING);
  }

  @Test
  void nodeThatIsOnlyLateHandsOffAndKeepsItsLinks() {
    load.runFor(seconds(16));

    starved.host().setLagNanos(millis(60));

    for (int tick = 0; tick < 200; tick++) {
      load.runFor(millis(25));
      assertThat(starved.core().peers().up()).containsExactly(1, 3);
    }
    assertThat(load.partitionsLedBy(starved)).isEmpty();
  }

  /** Returns each time that the node fell sick, with the most that it had led since the last. */
  private List<Sickening> starveWhileItLeadsMoreThan(int partitions, long nanos) {
    var spells = new ArrayList<Sickening>();
    boolean wasSick = false;
    int mostLed = 0;
    for (long end = load.cluster.nanos() + nanos; load.cluster.nanos() < end; ) {
      int led = load.partitionsLedBy(starved).size();
      if (led <= partitions) {
        starved.cpu().heal();
      } else if (!starved.cpu().isSick()) {
        starved.cpu().stutter(millis(40));
      }
      boolean isSick = starved.core().partitions().isSick();
      mostLed = wasSick ? 0 : Math.max(mostLed, led);
      if (isSick && !wasSick) {
        spells.add(new Sickening(load.cluster.nanos(), mostLed));
      }
      wasSick = isSick;
      load.runFor(millis(100));
    }
    starved.cpu().heal();
    return spells;
  }
}
