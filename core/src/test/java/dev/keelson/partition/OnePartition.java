package dev.keelson.partition;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a test about a disk that loses data: a partition's first leader, a stale follower
 * that is kept from some message, and a follower whose disk is suspect. There are three nodes,
 * unless the test forms another cluster.
 */
public abstract class OnePartition {
  static final String PARCEL = "parcel 7 left the depot";
  static final long FOR_EVER_NANOS = seconds(1L << 30);

  public Simulation cluster;
  public SimNode leader;
  public SimNode stale;
  public SimNode suspect;

  public OnePartition() {
    form(Simulation.setup(3));
  }

  public final void form(Setup setup) {
    cluster = setup.start().withStream("scans");
    leader = cluster.leaderOf("scans");
    stale = cluster.followersOf("scans").getFirst();
    suspect = cluster.followersOf("scans").getLast();
  }

  public final long partitionId() {
    return cluster.partitionOf("scans");
  }

  final @Nullable SimNode leaderNow() {
    return cluster.currentLeaderOf(partitionId());
  }

  public final void saveParcelVia(SimNode node) {
    cluster.await("the publish", cluster.publish(node, "scans", PARCEL)::isSaved);
  }

  /** The leader is paused, and only it has the parcel. The others must not elect without it. */
  final void assertNothingIsLostIfTheLeaderReturnsAfter(long awayNanos) {
    cluster.runFor(awayNanos);
    assertThat(cluster.electionsOf("scans")).isEqualTo(1);
    leader.resume();
    cluster.runFor(seconds(10));
    leader.cutPower();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }
}
