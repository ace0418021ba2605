package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.LeaderHandle;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream is deleted and made again, under readers that know only its name. */
class NamesakeTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final Operator operator = new Operator(cluster);

  @Test
  void everyLeaderEpochOfADeletedStreamEndsAtTheStartOfItsNamesake() {
    var epochs = new ArrayList<Integer>();
    for (int life = 0; life < 3; life++) {
      epochs.add(leadership().epoch());
      SimNode leader = cluster.leaderOf("scans");
      leader.crash();
      cluster.runFor(seconds(3));
      epochs.add(leadership().epoch());
      leader.start();
      cluster.runFor(seconds(3));
      makeAgain();
      operator.save("scans", "first");

      var ends = new ArrayList<Long>();
      for (int epoch : epochs) {
        assertThat(leadership().epoch()).isGreaterThan(epoch);
        leadership().reader().endOfEpoch(epoch, end -> ends.add(requireNonNull(end).endOffset()));
      }
      assertThat(ends).hasSameSizeAs(epochs).containsOnly(0L);
    }
  }

  private void makeAgain() {
    var id = requireNonNull(cluster.metadata().topic("scans")).id();
    cluster.submit(new Command.DeleteTopics(List.of(id)));
    cluster.runFor(seconds(3));
    cluster.withStream("scans");
  }

  private LeaderHandle leadership() {
    return requireNonNull(cluster.leaderOf("scans").leadership(cluster.partitionOf("scans")));
  }
}
