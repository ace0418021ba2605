package dev.keelson.queue.host;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.queue.Queues;
import dev.keelson.sim.SimNode;
import org.junit.jupiter.api.Test;

/** Only a leader charges its room, but every replica, a spare too, holds the windows. */
class WindowMemoryTest {
  @Test
  void aNodeThatLeadsNoQueueCountsTheWindowsThatItHolds() {
    var rig = new QueueRig();
    SimNode follower = rig.cluster.followersOf(QueueRig.JOBS).getFirst();
    rig.cluster.runFor(seconds(2));
    long forOneBytes = follower.core().replicaManager().windowBytes();

    for (int i = 0; i < 50; i++) {
      rig.open("group " + i, rig.partition(), Queues.EARLIEST);
    }
    rig.cluster.runFor(seconds(2));

    assertThat(forOneBytes).isPositive();
    assertThat(follower.core().replicaManager().windowBytes())
        .isGreaterThan(forOneBytes + 50 * 200);
  }
}
