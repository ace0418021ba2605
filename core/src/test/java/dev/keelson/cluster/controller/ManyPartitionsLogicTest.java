package dev.keelson.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.cluster.placement.Rebalance;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The controller's decisions about more partitions than a simulated cluster could run. */
class ManyPartitionsLogicTest {
  /** Those of a node with --memory 2g. */
  private static final int MAX_REPLICAS = 163_840;

  private final ControllerRig rig = new ControllerRig(0);

  private void apply(List<Change> changes) {
    var delta = new MetadataUpdate.Delta(rig.cache.version() + 1, rig.cache.version(), changes);
    rig.cache.accept(delta, delta.encode());
  }

  private Verdict create(int partitions) {
    var topic =
        new Command.NewTopic("t" + rig.cache.version(), partitions, 3, TopicSettings.DEFAULT);
    return rig.submit(new Command.CreateTopics(List.of(topic))).getFirst();
  }

  private int fill() {
    Verdict verdict;
    do {
      verdict = create(10_000);
    } while (verdict == Verdict.DONE);
    assertThat(verdict).isIn(Verdict.NO_CAPACITY, Verdict.TOO_LARGE);
    return rig.metadata().partitionCount();
  }

  @Test
  void roomGrowsWithTheMemoryOfTheSmallestNodeAndAFullClusterStillTakesUsers() {
    rig.register(1, 12, 51_200);
    assertThat(fill()).isEqualTo(160_000);
    assertThat(Room.of(rig.metadata()).replicasPercent()).isBetween(90, 100);
    assertThat(rig.submit(new Command.PutValue("u/ann/1", ByteBuffer.allocate(100), false)))
        .containsExactly(Verdict.DONE);

    rig.register(1, 11, MAX_REPLICAS);
    assertThat(fill()).isLessThan(190_000);

    rig.register(12, 12, MAX_REPLICAS);
    assertThat(fill()).isGreaterThan(440_000);
  }

  @Test
  void revocationsNewPasswordsAndStartsAreTakenWhenTheRoomHasShrunkBelowTheSize() {
    rig.register(1, 12, 51_200);
    assertThat(put("u/ann/1", ByteBuffer.allocate(100))).isEqualTo(Verdict.DONE);
    fill();
    rig.register(12, 12, 20_000);
    assertThat(Room.of(rig.metadata()).metadataPercent()).isGreaterThan(100);

    assertThat(put("u/bob/1", ByteBuffer.allocate(100))).isEqualTo(Verdict.TOO_LARGE);
    assertThat(put("u/ann/1", ByteBuffer.allocate(120))).isEqualTo(Verdict.DONE);
    assertThat(put("r/trucks:7/all", ByteBuffer.allocate(0))).isEqualTo(Verdict.DONE);
    assertThat(put("a/ann/2/3/3/2/payroll", ByteBuffer.allocate(0))).isEqualTo(Verdict.DONE);
    assertThat(
            put(
                RecordedStart.STARTS.key(3),
                RecordedStart.STARTS.encode(new RecordedStart(0, 1, 1))))
        .isEqualTo(Verdict.DONE);
  }

  private Verdict put(String key, ByteBuffer value) {
    return rig.submit(new Command.PutValue(key, value, false)).getFirst();
  }

  @Test
  void samplesOfLaterVersionsReachOtherPartitions() {
    rig.register(1, 6, MAX_REPLICAS);
    create(8_000);
    var seen = new HashSet<Long>();

    for (int version = 0; version < 40; version++) {
      apply(List.of());
      rig.metadata().samplePlacements().forEach(each -> seen.add(each.partitionId()));
    }

    assertThat(seen.size()).isGreaterThan(6_000);
  }

  @Test
  void plansOverSamplesGiveNewNodesTheirShareAndEmptyADrainedOne() {
    rig.register(1, 6, MAX_REPLICAS);
    create(20_000);
    assertThat(IntStream.rangeClosed(1, 6).map(rig.metadata()::partitionsOn))
        .allMatch(held -> Math.abs(held - 10_000) < 100);

    rig.register(7, 10, MAX_REPLICAS);
    rig.submit(new Command.DrainNode(6));
    int copies = 0;
    for (boolean isDone = false; !isDone; ) {
      var delta = new MetadataDelta(rig.metadata(), rig.cache.version() + 1);
      List<Rebalance.Move> plan =
          Rebalance.plan(new Placer(_ -> true).layout(3, delta), _ -> true, _ -> true);
      for (Rebalance.Move move : plan) {
        Placement moving = move.stepTo(move.to(), delta.version());
        copies += moving.joining().size();
        delta.add(new Change.Placed(moving.settled()));
      }
      apply(delta.changes());
      assertThat(plan.size()).isLessThanOrEqualTo(3_072);
      assertThat(copies).isLessThan(35_000);
      isDone = plan.isEmpty();
    }

    assertThat(rig.metadata().partitionsOn(6)).isZero();
    assertThat(IntStream.rangeClosed(1, 10).filter(id -> id != 6).map(rig.metadata()::partitionsOn))
        .allMatch(held -> Math.abs(held - 6_667) < 700);
  }
}
