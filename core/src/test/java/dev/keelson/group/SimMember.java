package dev.keelson.group;

import static dev.keelson.group.GroupCluster.GROUP;
import static dev.keelson.group.GroupCluster.TOPIC;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A consumer process that runs by itself in the simulator. It commits in the partitions that it
 * owns, and checks two things: that nobody else owns a partition that it takes, and that it resumes
 * from an offset no lower than any that was acknowledged. A subclass speaks one of the protocols.
 */
abstract class SimMember {
  /** What all the members of a run have in common. */
  static final class World {
    final GroupCluster rig;
    final SplittableRandom random;
    final Map<Integer, SimMember> owners = new HashMap<>();
    private final Map<Integer, Long> acknowledged = new HashMap<>();
    private long lastOffset;
    int handovers;
    int commits;

    World(GroupCluster rig, long seed) {
      this.rig = rig;
      this.random = new SplittableRandom(seed);
    }

    SimNode anyNode() {
      return rig.cluster.node(random.nextInt(1, 4));
    }
  }

  static final long PATIENT_NANOS = seconds(12);

  final World world;
  final @Nullable String instance;
  final SortedSet<Integer> owned = new TreeSet<>();
  SimNode via;
  String memberId = "";
  int epoch;
  boolean stopping;
  boolean stopped;

  SimMember(World world, @Nullable String instance) {
    this.world = world;
    this.instance = instance;
    this.via = world.anyNode();
    after(millis(50), this::commitOften);
  }

  /** Gives up its partitions and says goodbye. */
  void stop() {
    stopping = true;
  }

  void kill() {
    release(owned);
    stopped = true;
  }

  void take(Collection<Integer> partitions) {
    for (int partition : partitions) {
      if (owned.add(partition)) {
        assertThat(world.owners.put(partition, this)).as("the owner of %d", partition).isNull();
        world.handovers++;
        resume(partition, world.acknowledged.getOrDefault(partition, -1L));
      }
    }
  }

  void release(Collection<Integer> partitions) {
    for (int partition : List.copyOf(partitions)) {
      owned.remove(partition);
      world.owners.remove(partition, this);
    }
  }

  private void resume(int partition, long atLeast) {
    if (via.isRunning()) {
      var _ =
          new ScriptedConsumer(world.rig, via)
              .fetch(partition)
              .thenAccept(
                  offset ->
                      after(
                          0,
                          () -> {
                            if (offset != ScriptedConsumer.REFUSED) {
                              assertThat(offset)
                                  .as("offset of %d", partition)
                                  .isGreaterThanOrEqualTo(atLeast);
                            }
                          }));
    }
  }

  private void commitOften() {
    Runnable again = () -> after(world.random.nextLong(millis(300)), this::commitOften);
    if (owned.isEmpty()) {
      again.run();
      return;
    }
    long offset = ++world.lastOffset;
    var topic = new OffsetCommitRequestTopic().setName(TOPIC);
    for (int partition : owned) {
      var position = new OffsetCommitRequestPartition().setPartitionIndex(partition);
      topic.partitions().add(position.setCommittedOffset(offset));
    }
    var request = new OffsetCommitRequestData().setGroupId(GROUP).setTopics(List.of(topic));
    request.setMemberId(memberId).setGroupInstanceId(instance).setGenerationIdOrMemberEpoch(epoch);
    send(
        request,
        9,
        PATIENT_NANOS,
        _ -> new OffsetCommitResponseData(),
        response -> {
          response.topics().stream()
              .flatMap(answered -> answered.partitions().stream())
              .filter(partition -> partition.errorCode() == Errors.NONE.code())
              .forEach(partition -> acknowledged(partition.partitionIndex(), offset));
          again.run();
        });
  }

  private void acknowledged(int partition, long offset) {
    world.acknowledged.merge(partition, offset, Math::max);
    world.commits++;
  }

  /** A request that times out is not withdrawn, and may be carried out later. */
  <R extends ApiMessage> void send(
      ApiMessage request,
      int version,
      long timeoutNanos,
      Function<Errors, R> failure,
      Consumer<R> done) {
    var outcome = new CompletableFuture<R>();
    var _ = outcome.thenAccept(response -> after(0, () -> done.accept(response)));
    if (via.isRunning()) {
      var _ = world.rig.call(via, request, version, failure).thenAccept(outcome::complete);
    }
    long waitNanos = via.isRunning() ? timeoutNanos : millis(100);
    after(waitNanos, () -> outcome.complete(failure.apply(Errors.NOT_COORDINATOR)));
  }

  final void after(long delayNanos, Runnable task) {
    world.rig.cluster.after(
        delayNanos,
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }

  /** No fault lasts as long as a session, so a member that runs must never be put out. */
  static void assertRetriable(Errors error) {
    assertThat(error).isIn(Errors.NOT_COORDINATOR, Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  static List<Integer> minus(Collection<Integer> all, Collection<Integer> some) {
    var rest = new ArrayList<>(all);
    rest.removeAll(some);
    return rest;
  }
}
