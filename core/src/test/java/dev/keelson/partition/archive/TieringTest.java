package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.checks.WrittenEntry;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Streams whose history is in a bucket that works. */
@Tag("long")
class TieringTest {
  @Test
  void aReaderCrossesFromTheBucketToTheDisk() {
    var stream = new TieredStream(3).withHistory(1_500);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(50);

    assertThat(stream.keys()).as("enough for an index of three levels").hasSizeGreaterThan(73);
    stream.assertWhole();
  }

  @Test
  void historyOutlivesAPowerCutOfTheWholeCluster() {
    var stream = new TieredStream(3).withHistory(200);
    stream.cluster.nodes().forEach(SimNode::cutPower);
    stream.cluster.nodes().forEach(SimNode::start);

    stream.assertWhole();
  }

  @Test
  void withNoLocalRetentionEverythingIsUploadedAndNothingDropped() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(100);
    stream.cluster.runFor(seconds(2));

    assertThat(SimBucket.nameIn(stream.keys().getLast()).endOffset()).isEqualTo(100);
    assertThat(stream.logOf(stream.leader()).startOffset()).isZero();
  }

  @Test
  void aLimitOnLocalBytesKeepsThatMuchOnEachNode() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.set(TopicSetting.LOCAL_RETENTION_BYTES, 40_000);
    stream.publish(500);
    stream.cluster.runFor(seconds(20));

    assertThat(stream.cluster.nodes())
        .allSatisfy(node -> assertThat(stream.logOf(node).sizeBytes()).isBetween(40_000L, 55_000L));
    stream.assertWhole();
  }

  @Test
  void aFullDiskDropsArchivedMessagesThatItWouldOtherwiseKeep() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.cluster.nodes().forEach(node -> node.disk().setCapacityBytes(8 << 20));
    SimProducer producer = stream.cluster.producer(NAME).sendSteadily(50, 4_000);
    stream.cluster.runFor(seconds(80));
    producer.stop();

    stream.cluster.await("twice what a disk holds to be saved", () -> producer.unsaved() == 0);
    assertThat(stream.cluster.readAll(NAME)).hasSizeGreaterThan(3_700);
    assertThat(stream.startOffset()).isZero();
  }

  @Test
  void aSearchByTimeFindsTheFirstSuchMessageThoughClocksDisagree() {
    var stream = new TieredStream(3);
    var random = new SplittableRandom(1);
    long[] times =
        LongStream.range(0, 1_200)
            .map(i -> 10 * i + random.nextLong(i % 97 == 0 ? 4_000 : 50))
            .toArray();
    times[7] = 1_000_000;
    for (int i = 0; i < times.length; i++) {
      if (i == 1_100) {
        stream.withHistory(0).set(TopicSetting.LOCAL_RETENTION_MS, -2);
      }
      stream.publish(null, times[i], "scan " + i + " ".repeat(300));
      stream.cluster.runFor(millis(20));
    }
    assertThat(stream.findByTime(999_999)).hasValue(7);
    stream.cluster.trimBefore(stream.partitionId, 8);
    stream.cluster.runFor(seconds(1));

    for (long time = 0; time < 11_990; time += 37) {
      long sought = time;
      int first =
          IntStream.range(8, times.length)
              .filter(i -> times[i] >= sought)
              .findFirst()
              .orElseThrow();
      assertThat(stream.findByTime(time)).as("time %d", time).hasValue(first);
    }
  }

  @Test
  void retentionByAgeDeletesObjectsOnTimeAndThenAfterTheGrace() {
    var stream = new TieredStream(3).withHistory(1_000);
    stream.set(TopicSetting.RETENTION_MS, 60_000);
    stream.leader().restart();
    stream.cluster.await("half to expire", () -> stream.startOffset() > 500);

    WrittenEntry newestGone =
        stream.cluster.history.of(stream.partitionId).holding(stream.startOffset() - 1);
    assertThat(stream.cluster.nanos() - newestGone.writtenNanos)
        .isBetween(seconds(60), seconds(63));
    assertThat(SimBucket.nameIn(stream.keys().getFirst()).endOffset()).isLessThan(500);
    stream.cluster.await("an empty bucket", () -> stream.keys().isEmpty());
  }

  @Test
  void retentionBySizeCountsNoByteTwice() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, 5_000);
    stream.set(TopicSetting.RETENTION_BYTES, 200_000);
    stream.publish(1_000);
    stream.leader().restart();
    stream.cluster.runFor(seconds(3));

    assertThat(stream.cluster.readAll(NAME)).as("batches of 400 bytes").hasSizeBetween(490, 540);
  }

  @Test
  void aDeletedStreamsObjectsGoAfterTheGrace() {
    var stream = new TieredStream(3).withHistory(200);
    List<String> keys = stream.keys();
    stream.cluster.submit(new Command.DeleteTopics(List.of(stream.topicId())));

    stream.cluster.runFor(millis(1_900));
    assertThat(stream.keys()).isEqualTo(keys);
    stream.cluster.runFor(seconds(3));
    assertThat(stream.keys()).isEmpty();
  }

  @Test
  void aRetryIsComparedWithItsOriginalInTheBucket() {
    var stream = new TieredStream(3);
    for (int number = 0; number < 20; number++) {
      stream.publish(new Publish.Sequence(7, 0, number), 1, "reading " + number);
    }
    stream.withHistory(100);

    assertThat(stream.publish(new Publish.Sequence(7, 0, 3), 1, "reading 3"))
        .isInstanceOf(Outcome.Duplicate.class);
    assertThat(stream.publish(new Publish.Sequence(7, 0, 3), 1, "another"))
        .isInstanceOf(Outcome.Reused.class);
  }

  @Test
  void aDeletedKeyStaysDeletedWhenATieredStreamBecomesCompacted() {
    var stream = new TieredStream(3);
    stream.publish(null, 1, "key:a=1");
    stream.withHistory(0);
    stream.set(TopicSetting.DELETE_RETENTION_MS, 0);
    stream.set(TopicSetting.SEGMENT_MS, 100);
    stream.set(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO, 0);
    stream.set(TopicSetting.CLEANUP_POLICY, "compact");
    for (String text : List.of("key:a=", "key:b=1", "key:b=2", "key:c=1")) {
      stream.publish(null, 1, text);
      stream.cluster.runFor(seconds(10));
    }

    assertThat(stream.cluster.readAll(NAME))
        .containsExactly("key:a=1", "key:a=", "key:b=2", "key:c=1");
  }

  @Test
  void aMovedReplicaCopiesOnlyWhatTheBucketLacks() {
    var stream = new TieredStream(4);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(500);
    List<SimNode> before = stream.cluster.replicasOf(NAME);
    SimNode spare =
        stream.cluster.nodes().stream()
            .filter(node -> !before.contains(node))
            .findFirst()
            .orElseThrow();

    var nodes = List.of(spare.id(), before.get(0).id(), before.get(1).id());
    stream.cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(stream.partitionId, nodes))));
    stream.cluster.await("the new replica to lead", () -> stream.leader().equals(spare));

    assertThat(stream.logOf(spare).startOffset()).isGreaterThan(450);
    assertThat(stream.logOf(before.getFirst()).startOffset()).isZero();
    stream.cluster.runFor(seconds(10));
    stream.assertWhole();
  }

  @Test
  void aWipedNodeCopiesOnlyWhatTheBucketLacks() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(500);
    SimNode wiped = stream.cluster.followersOf(NAME).getFirst();
    wiped.wipe();
    wiped.start();
    new Operator(stream.cluster).awaitWhole();

    assertThat(stream.logOf(wiped).startOffset()).isGreaterThan(450);
  }

  @Test
  void aFollowerThatWasAwayWhileTheLogMovedOnSetsNothingAside() {
    var stream = new TieredStream(3);
    stream.publish(50);
    SimNode away = stream.cluster.followersOf(NAME).getFirst();
    away.crash();
    stream.withHistory(100);
    away.start();
    new Operator(stream.cluster).awaitWhole();

    assertThat(stream.logOf(away).startOffset()).isEqualTo(150);
    assertThat(Operator.discardedOn(away)).isEmpty();
  }

  @Test
  void aFullDiskDropsAnArchivedSegmentThatIsItsLogsOnlyOne() {
    var stream = new TieredStream(3);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(5);
    stream.cluster.runFor(seconds(70));
    SimNode follower = stream.cluster.followersOf(NAME).getFirst();

    follower.disk().setCapacityBytes(follower.disk().usedBytes() + (64 << 10));
    stream.cluster.runFor(seconds(30));

    assertThat(stream.logOf(follower).startOffset()).isEqualTo(5);
    stream.assertWhole();
  }

  @Test
  void aFollowerThatFilledUpWhileTheBucketWasDownCatchesUp() {
    var stream = new TieredStream(3);
    SimNode follower = stream.cluster.followersOf(NAME).getFirst();
    follower.disk().setCapacityBytes(8 << 20);
    stream.bucket.failures = 1;
    SimProducer producer = stream.cluster.producer(NAME).sendSteadily(50, 4_000);
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.cluster.runFor(seconds(80));
    producer.stop();

    stream.bucket.heal();
    stream.cluster.runFor(seconds(40));

    assertThat(stream.logOf(follower).durableIndex())
        .as("its durable index")
        .isEqualTo(stream.logOf(stream.leader()).durableIndex());
  }

  @Test
  void whatOnlyTheBucketHasIsReportedAtItsPackedSize() {
    var stream = new TieredStream(3);
    for (int i = 0; i < 10; i++) {
      stream.publish(null, stream.cluster.wallMillis(), " ".repeat(20_000));
    }
    stream.withHistory(1);
    var described = new ArrayList<ReplicaManager.Description>();
    SimNode leader = stream.leader();
    leader.loop().execute(() -> leader.core().replicaManager().describeReplicas(described::add));
    stream.cluster.await("a description", () -> !described.isEmpty());
    long storedBytes =
        stream.keys().stream()
            .mapToLong(key -> requireNonNull(stream.bucket.objects.get(key)).length)
            .sum();

    assertThat(
            described.getFirst().replicas().stream().mapToLong(ReplicaStatus::archivedBytes).sum())
        .as("the size that is reported")
        .isBetween(1L, 2 * storedBytes);
  }
}
