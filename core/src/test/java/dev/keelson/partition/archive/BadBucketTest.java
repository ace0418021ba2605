package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static dev.keelson.partition.archive.TieredStream.healthOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.archive.ObjectName;
import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.partition.ReadResult;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams whose bucket stalls, lies, or is not the same for all. */
@Tag("long")
class BadBucketTest {
  private final TieredStream stream = new TieredStream(3).withHistory(300);
  private final Simulation cluster = stream.cluster;
  private final SimBucket bucket = stream.bucket;

  @Test
  void aStalledBucketDelaysNoPublishElectionOrRecentRead() {
    bucket.stall();
    stream.publish(100);
    stream.leader().crash();
    cluster.runFor(seconds(1));

    Publish publish = cluster.publish(NAME, "after the election");
    cluster.runFor(millis(10));
    assertThat(publish.isSaved()).isTrue();
    for (int offset = 0; offset < 300; offset++) {
      cluster.read(stream.leader(), stream.partitionId, offset, 1 << 20, 0, _ -> {});
    }
    long askedNanos = cluster.nanos();
    assertThat(stream.read(300)).isInstanceOf(ReadResult.Batches.class);
    assertThat(cluster.nanos() - askedNanos).isLessThan(millis(10));
  }

  @Test
  void aSearchForATimeThatIsStillOnTheDiskNeedsNoBucket() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    long timeMillis = cluster.wallMillis();
    stream.publish(1_500);
    bucket.stall();
    stream.leader().crash();
    cluster.runFor(seconds(30));

    assertThat(stream.findByTime(timeMillis)).hasValue(300);
    assertThat(stream.findByTime(0)).isEmpty();
  }

  @Test
  void whileTheBucketFailsNothingIsDroppedAndTheLeaderSaysHowFarBehindItIs() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, 10_000);
    stream.publish(100);
    cluster.runFor(seconds(2));
    bucket.failures = 1;
    stream.publish(1);
    cluster.runFor(seconds(60));

    assertThat(cluster.nodes()).allMatch(node -> stream.logOf(node).startOffset() == 300);
    assertThat(healthOf(stream.leader()).problem()).isEqualTo("the bucket is down");
    assertThat(healthOf(stream.leader()).behindMillis()).isBetween(59_000L, 61_000L);

    bucket.heal();
    stream.withHistory(0).assertWhole();
    assertThat(healthOf(stream.leader()).problem()).isNull();
    assertThat(healthOf(stream.leader()).behindMillis()).isZero();
  }

  @Test
  void aStalledBucketTakesBoundedMemoryAndThreads() {
    cluster.withStreams("s", 60);
    bucket.stall();
    for (int i = 0; i < 3_000; i++) {
      cluster.publish("s" + i % 60, " ".repeat(500));
      cluster.read(stream.leader(), stream.partitionId, i % 300, 1 << 20, 0, _ -> {});
      cluster.runFor(millis(10));
    }

    MemoryAccount.Share memory =
        requireNonNull(stream.leader().core().archive()).client().settings().memory();
    assertThat(memory.usedBytes()).isBetween(1L, memory.ceilingBytes());
    assertThat(bucket.stalledJobs()).isLessThan(100);
    bucket.heal();
    cluster.await("all memory to come back", () -> memory.usedBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"head", "block", "short", "missing", "swapped"})
  void aBadObjectIsNeverServedAndHidesNoOther(String how) {
    String key = stream.keys().get(8); // The ninth stands for the eight before it.
    byte[] sound = requireNonNull(bucket.objects.get(key));
    byte[] bad = sound.clone();
    bucket.objects.put(key, bad);
    switch (how) {
      case "head" -> bad[20] ^= 1;
      case "block" -> bad[bad.length - 20] ^= 1;
      case "short" -> bucket.objects.put(key, Arrays.copyOf(bad, bad.length - 1));
      case "missing" -> bucket.hidden.add(key);
      default -> bucket.objects.put(key, requireNonNull(bucket.objects.get(stream.keys().get(3))));
    }
    cluster.runFor(seconds(15));

    ObjectName name = SimBucket.nameIn(key);
    assertThat(stream.read(name.endOffset() - 1)).isInstanceOf(ReadResult.Unavailable.class);
    assertThat(healthOf(stream.leader()).damage()).contains(key);
    assertThat(List.of(0L, name.firstOffset() - 1, name.endOffset()))
        .allMatch(offset -> stream.read(offset) instanceof ReadResult.Batches);
    bucket.objects.put(key, sound);
    bucket.hidden.clear();
    stream.assertWhole();
  }

  @Test
  void aBucketThatIsSlowerThanAReadersPatienceStillGetsItToTheEnd() {
    bucket.latencyNanos = seconds(3);

    stream.assertWhole();
  }

  @Test
  void aPausedUploadersObjectIsCollectedOnceAnotherHasItsPlace() {
    bucket.stall();
    stream.publish(30);
    SimNode uploader = stream.leader();
    uploader.pause();
    cluster.runFor(seconds(3));
    bucket.heal();
    Supplier<Long> rivals =
        () ->
            stream.keys().stream()
                .filter(key -> SimBucket.nameIn(key).firstOffset() == 300)
                .count();
    cluster.await("both uploads", () -> rivals.get() == 2);
    cluster.await("the orphan to go", () -> rivals.get() == 1);
    uploader.resume();

    stream.withHistory(0).assertWhole();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeWithAnotherBucketOrNoneSaysSoAndDropsNothing(boolean hasAnother) {
    var other = new SimBucket(cluster.scheduler);
    SimNode odd = stream.leader();
    odd.useBucket(hasAnother ? other : null);
    odd.restart();
    cluster.runFor(seconds(1));
    cluster.await("it to lead again", () -> stream.leader().equals(odd));
    stream.publish(100);
    cluster.runFor(seconds(10));

    assertThat(healthOf(odd).problem())
        .contains("sim://bucket", hasAnother ? "not the cluster's archive" : "without --archive");
    assertThat(other.objects).isEmpty();
    assertThat(stream.logOf(odd).startOffset()).isEqualTo(300);
    assertThat(stream.read(0)).isInstanceOf(ReadResult.Unavailable.class);
    assertThat(stream.findByTime(0)).isEmpty();

    odd.useBucket(bucket);
    odd.restart();
    stream.assertWhole();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeWithAnotherBucketOrNoneLeavesItsPartitionsToOthersUntilThatIsMended(
      boolean hasAnother) {
    SimNode odd = stream.leader();
    odd.useBucket(hasAnother ? new SimBucket(cluster.scheduler) : null);
    odd.restart();
    cluster.runFor(seconds(40));

    assertThat(stream.leader()).isNotEqualTo(odd);
    assertThat(cluster.leaderOf(Cluster.CONTROLLER_PARTITION)).isNotEqualTo(odd);
    stream.assertWhole();

    odd.useBucket(bucket);
    odd.restart();
    cluster.await("it to lead again", () -> odd.leadership(stream.partitionId) != null);
  }

  @Test
  void anObjectWrittenWhileTheFolderIsUnmountedIsNeverNamed() {
    var markers = new TreeMap<>(bucket.objects);
    markers.keySet().removeIf(key -> !key.contains("/marker-"));
    var strays = new ArrayList<String>();
    bucket.beforePut =
        key -> {
          if (key.contains("/partitions/")) {
            markers.keySet().forEach(bucket.objects::remove);
            strays.add(key);
          }
        };
    stream.publish(20);
    cluster.runFor(seconds(20));

    bucket.beforePut = _ -> {};
    bucket.objects.putAll(markers);
    strays.forEach(bucket.objects::remove);
    assertThat(strays).isNotEmpty();
    stream.withHistory(0).assertWhole();
  }

  @Test
  void aCopyOfTheClusterOnTheSamePrefixStopsAllDeletion() {
    byte[] signature = ByteBuffer.allocate(16).putLong(42).putLong(~42L).array();
    cluster.world.every(
        millis(600),
        () -> bucket.objects.replaceAll((key, own) -> key.contains("/nodes/") ? signature : own));
    cluster.runFor(seconds(2));
    List<String> keys = stream.keys();
    cluster.trimBefore(stream.partitionId, 300);
    cluster.runFor(seconds(20));

    assertThat(stream.keys()).isEqualTo(keys);
    assertThat(healthOf(stream.leader()).problem()).contains("another process writes there");
  }

  @Test
  void whatARecoveryGaveUpComesBackFromTheBucket() {
    SimNode survivor = cluster.followersOf(NAME).getFirst();
    survivor.crash();
    stream.withHistory(100);
    cluster.nodes().stream().filter(SimNode::isRunning).forEach(SimNode::wipe);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(5));

    var operator = new Operator(cluster);
    operator.recover(survivor);
    operator.awaitWhole();
    cluster.runFor(seconds(60));

    assertThat(operator.readAll(stream.partitionId)).isEqualTo(stream.texts.subList(0, 300));
    assertThat(operator.returnedOf(NAME)).isEqualTo(stream.texts.subList(300, 400));
  }
}
