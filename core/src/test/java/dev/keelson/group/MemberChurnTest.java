package dev.keelson.group;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.AddPartitions;
import dev.keelson.sim.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Members start, stop and die while their coordinator fails in every way. {@link SimMember} checks
 * that no partition ever has two owners, that no acknowledged offset is lost, and that no member is
 * put out. At the end the partitions must be shared evenly. Search further with -Dseeds=1000.
 */
@Tag("long")
class MemberChurnTest {
  static final int PARTITIONS = 12;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void consumerProtocol(long seed) {
    new Run(seed, false).play();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void groupThatKeepsChangingProtocol(long seed) {
    new Run(seed, true).play();
  }

  @Test
  void sameSeedGivesTheSameRun() {
    assertThat(new Run(1, true).play()).isEqualTo(new Run(1, true).play());
  }

  private static final class Run {
    private final GroupCluster rig;
    private final SimMember.World world;
    private final boolean mixed;
    private final List<SimMember> members = new ArrayList<>();
    private int started;

    Run(long seed, boolean mixed) {
      this.rig = new GroupCluster(seed);
      this.world = new SimMember.World(rig, seed);
      this.mixed = mixed;
    }

    long play() {
      var topic = requireNonNull(rig.cluster.metadata().topic(GroupCluster.TOPIC));
      rig.cluster.submit(new AddPartitions(topic.id(), PARTITIONS));
      rig.cluster.runFor(seconds(1));
      for (int round = 0; round < 24; round++) {
        // Stretches of each protocol, so that the group has time to change type both ways.
        boolean classic = mixed && round / 6 % 2 == 0;
        changeMembers(classic);
        rig.cluster.runFor(world.random.nextLong(millis(world.random.nextBoolean() ? 30 : 900)));
        inflictFault();
        rig.cluster.runFor(world.random.nextLong(seconds(3)));
      }
      start(false, null);
      assertThat(rig.cluster.runUntil(this::isSharedEvenly, seconds(180))).as("settled").isTrue();
      int commits = world.commits;
      rig.cluster.runFor(seconds(1));
      assertThat(world.commits).isGreaterThan(commits);
      assertThat(world.handovers).isGreaterThan(PARTITIONS);
      return rig.cluster.fingerprint();
    }

    private void changeMembers(boolean classic) {
      members.removeIf(member -> member.stopped || member.stopping);
      if (members.size() > world.random.nextInt(1, 4)) {
        SimMember oldest = members.removeFirst();
        if (world.random.nextInt(12) == 0) {
          oldest.kill();
        } else {
          oldest.stop();
        }
        if (oldest.instance != null && !mixed && world.random.nextInt(4) > 0) {
          start(false, oldest.instance);
          return;
        }
      }
      start(classic, !mixed && world.random.nextInt(3) == 0 ? "static-" + started : null);
    }

    private void start(boolean classic, @Nullable String instance) {
      String memberId = "member-" + started++;
      members.add(
          classic ? new SimClassicMember(world) : new SimConsumerMember(world, memberId, instance));
    }

    private void inflictFault() {
      SimNode victim = rig.coordinator();
      long forNanos = world.random.nextLong(seconds(3));
      switch (world.random.nextInt(7)) {
        case 0 -> lasting(forNanos, victim::crash, victim::start);
        case 1 -> lasting(forNanos, victim::cutPower, victim::start);
        case 2 -> lasting(forNanos, victim::pause, victim::resume);
        case 3 -> lasting(forNanos, victim.host()::isolate, victim.host()::rejoin);
        case 4 -> lasting(forNanos, victim.disk()::freeze, victim.disk()::thaw);
        case 5 -> victim.host().resetConnections();
        default -> {
          rig.cluster.nodes().forEach(SimNode::cutPower);
          rig.cluster.nodes().forEach(SimNode::start);
          rig.findCoordinator();
        }
      }
    }

    private void lasting(long nanos, Runnable begin, Runnable end) {
      begin.run();
      rig.cluster.runFor(nanos);
      end.run();
    }

    private boolean isSharedEvenly() {
      var sizes = members.stream().mapToInt(member -> member.owned.size()).summaryStatistics();
      return sizes.getSum() == PARTITIONS && sizes.getMax() - sizes.getMin() <= 1;
    }
  }
}
