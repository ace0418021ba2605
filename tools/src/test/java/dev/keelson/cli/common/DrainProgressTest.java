package dev.keelson.cli.common;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.status.NodeStatus.Disk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DrainProgressTest {
  private final DrainProgress progress = new DrainProgress(1);

  @Test
  void unfinishedCopiesCountTowardsTheTimeLeft() {
    assertThat(progress.describe(9, Map.of(1, disk(500, 0), 2, disk(70, 0)), seconds(5)))
        .isEqualTo("9 replicas left, with 500.0 GB to copy");
    assertThat(progress.describe(8, Map.of(1, disk(490, 0), 2, disk(90, 10)), seconds(55)))
        .isEqualTo("8 replicas left, with 480.0 GB to copy: about 20 minutes");
  }

  @Test
  void smallReplicasTakeTimeThoughTheBytesHaveGone() {
    progress.describe(2_000, Map.of(1, disk(1, 0)), 0);

    assertThat(progress.describe(1_990, Map.of(1, disk(0, 0)), seconds(10)))
        .isEqualTo("1,990 replicas left: about 21 seconds");
  }

  @Test
  void aNodeThatIsDownIsJudgedByItsNumberOfReplicas() {
    assertThat(progress.describe(90, Map.of(2, disk(90, 10)), 0)).isEqualTo("90 replicas left");
    assertThat(progress.describe(60, Map.of(2, disk(90, 10)), seconds(10)))
        .isEqualTo("60 replicas left: about 20 seconds");
  }

  @Test
  void aDrainThatStandsStillGivesNoTime() {
    progress.describe(90, Map.of(), 0);

    assertThat(progress.describe(4, Map.of(), seconds(10))).contains("about");
    assertThat(progress.describe(4, Map.of(), seconds(20))).isEqualTo("4 replicas left");
  }

  @Test
  void aDrainThatMayWaitForASpareSaysSo() {
    assertThat(DrainProgress.besideSpares("4 replicas left", List.of()))
        .isEqualTo("4 replicas left");
    assertThat(DrainProgress.besideSpares("4 replicas left", List.of(6)))
        .startsWith("4 replicas left. Spares vote in place of node 6.")
        .endsWith("or drain node 6 too.");
  }

  private static Disk disk(long storedGigabytes, long copiedGigabytes) {
    return new Disk(
        Fitness.FIT, 2, 0, 0, storedGigabytes * 1_000_000_000, copiedGigabytes * 1_000_000_000);
  }
}
