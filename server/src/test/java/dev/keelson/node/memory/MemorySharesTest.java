package dev.keelson.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.coordinator.RoomPart;
import dev.keelson.coordinator.SharedRoom;
import dev.keelson.coordinator.StateAccount;
import dev.keelson.core.Core;
import dev.keelson.kafka.budget.RequestBudget;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.node.Peers;
import dev.keelson.sim.Simulation;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.packing.Compressor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shares of a node's memory must add up, when all are full at once. */
class MemorySharesTest {
  @ParameterizedTest
  @ValueSource(longs = {256, 300, 512, 640, 1024, 2048, 8192, 16_384})
  void stateAndEveryBudgetFitInTheHeap(long mib) {
    var memory = new Memory(mib << 20);
    for (int most : new int[] {0, memory.maxReplicas() / 2, memory.maxReplicas()}) {
      for (long groupBytes : new long[] {0, memory.groupBytes()}) {
        int replicas = Math.min(most, roomForReplicas(memory, groupBytes, false));
        assertThat(mostHeapBytes(memory, replicas, groupBytes, false))
            .isLessThanOrEqualTo(memory.heapBytes());
      }
    }
    int archived = roomForReplicas(memory, memory.groupBytes(), true);
    assertThat(mostHeapBytes(memory, archived, memory.groupBytes(), true))
        .isLessThanOrEqualTo(memory.heapBytes());
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 300, 512, 640, 2048, 8192})
  void replicasReachTheirLimitUnlessOtherStateCameFirst(long mib) {
    var memory = new Memory(mib << 20);
    var division = new MemoryDivision(memory);

    assertThat(roomForReplicas(memory, memory.groupBytes() / 2, false))
        .isGreaterThanOrEqualTo(memory.maxReplicas());
    assertThat(roomForReplicas(memory, memory.groupBytes() / 2, true))
        .isGreaterThanOrEqualTo(memory.maxArchivedReplicas());
    assertThat(division.roomForReplicas(division.maxProducers(), 2 * memory.groupBytes(), false))
        .isLessThan(memory.maxReplicas());
  }

  private static int roomForReplicas(Memory memory, long otherBytes, boolean hasArchive) {
    return new MemoryDivision(memory).roomForReplicas(20_000, otherBytes, hasArchive);
  }

  @ParameterizedTest
  @ValueSource(longs = {640, 2048, 8192, 16_384})
  void everyOtherRoomFitsBesideAThousandReplicas(long mib) {
    var memory = new Memory(mib << 20);

    assertThat(mostHeapBytes(memory, 1_000, allRoomsBytes(memory), false))
        .isLessThanOrEqualTo(memory.heapBytes());
  }

  /** Some replicas and producers come first, then every room is filled, and then more come. */
  @ParameterizedTest
  @ValueSource(longs = {256, 640, 8192})
  void allRoomsFitInTheHeapAtOnce(long mib) {
    var memory = new Memory(mib << 20);
    var division = new MemoryDivision(memory);
    Core core = Simulation.ofNodes(1).node(1).core();
    for (int first : new int[] {0, memory.maxReplicas() / 2, memory.maxReplicas()}) {
      for (boolean hasProducers : new boolean[] {false, true}) {
        List<Filler> fillers = fillers(memory);
        var account =
            new StateAccount(
                core.peers(), core.cluster(), fillers.stream().map(Filler::room).toList());
        division.update(first, 0, 0, account.keptBytes());
        long producers = hasProducers ? division.maxProducers() : 0;
        for (int round = 0; round < 200; round++) {
          account.divide(division.roomsBytes(first, producers, 0));
          fillers.forEach(Filler::grow);
        }
        long roomsBytes = fillers.stream().mapToLong(Filler::peakBytes).sum();
        int more = division.roomForReplicas(Math.max(20_000, producers), roomsBytes, false);
        int replicas = Math.clamp(more, first, memory.maxReplicas());

        assertThat(fillers).allMatch(filler -> filler.usedBytes >= filler.fullBytes / 32);
        assertThat(mostHeapBytes(memory, replicas, roomsBytes, false, producers))
            .as("with every room full")
            .isLessThanOrEqualTo(memory.heapBytes());
      }
    }
  }

  /** Takes what its room allows, and at most a hundredth of it between two counts. */
  private static final class Filler {
    final long fullBytes;
    final double peak;
    final long sureBytes;
    final RoomPart part = new RoomPart(this::usedBytes);
    long usedBytes;

    Filler(long fullBytes, double peak) {
      this(fullBytes, peak, 0);
    }

    Filler(long fullBytes, double peak, long sureBytes) {
      this.sureBytes = sureBytes;
      this.fullBytes = fullBytes;
      this.peak = peak;
    }

    long usedBytes() {
      return usedBytes;
    }

    SharedRoom room() {
      return SharedRoom.ofNode(fullBytes, peak, part).withSure(sureBytes);
    }

    void grow() {
      usedBytes = Math.clamp(part.limitBytes(fullBytes), usedBytes, usedBytes + fullBytes / 100);
    }

    long peakBytes() {
      return (long) (peak * (double) usedBytes) + sureBytes;
    }
  }

  /** As the node's parts open them. */
  private static List<Filler> fillers(Memory memory) {
    return List.of(
        new Filler(memory.groupBytes(), 9.0 / 8),
        new Filler(memory.transactionBytes(), 1, memory.transactionBytes() / 2),
        new Filler(memory.mqttStateBytes(), 1.5),
        new Filler(memory.queueBytes(), 1.5),
        new Filler(memory.queueBytes(), 1),
        new Filler(memory.tokenBytes(), 1));
  }

  @Test
  void whatThreadsKeepLeavesTwoOfTheLargestMessagesTheirRoom() {
    assertThat(bytesForMessagesInTransit()).isGreaterThan(2L * Partitions.MAX_BATCH_BYTES);
  }

  /** A publish that waits, and a read from a segment for each follower, can each hold one. */
  @Test
  @KnownBug(id = "SG9", failsWith = "for three copies")
  void whatThreadsKeepLeavesRoomForTheCopiesOfTheLargestMessage() {
    assertThat(bytesForMessagesInTransit())
        .as("for three copies")
        .isGreaterThan(3L * Partitions.MAX_BATCH_BYTES);
  }

  /** Each thread that packs has a compressor's two arrays, and a buffer for what it packs. */
  private static long bytesForMessagesInTransit() {
    StoreSettings store = StoreSettings.of(1, new Memory(Memory.MIN_BYTES).storeBytes());
    long flushBytes =
        DiskWorkers.FLUSH_THREADS * (store.chunkBytes() / 2 + 2L * store.blockBytes());
    long logBytes = 3L * Compressor.MAX_BYTES;
    long idleBytes = 21 << 20;
    return Memory.UNCOUNTED_HEAP_BYTES
        - (idleBytes + flushBytes + logBytes + Memory.MIN_KEPT_BUFFER_BYTES);
  }

  /** All state but replicas and producers, as {@code Listeners} counts it. */
  private static long allRoomsBytes(Memory memory) {
    return memory.groupBytes()
        + memory.transactionBytes()
        + memory.queueBytes() * 5 / 2
        + memory.mqttStateBytes() * 7 / 5
        + memory.tokenBytes();
  }

  /** Producers take what the other state leaves them, and every budget then takes what it may. */
  private static long mostHeapBytes(
      Memory memory, int replicas, long roomsBytes, boolean hasArchive) {
    return mostHeapBytes(memory, replicas, roomsBytes, hasArchive, 0);
  }

  private static long mostHeapBytes(
      Memory memory, int replicas, long roomsBytes, boolean hasArchive, long earlierProducers) {
    var division = new MemoryDivision(memory);
    var shares = new ArrayList<>(shares(memory, division.heap()));
    long otherBytes = roomsBytes;
    if (hasArchive) {
      shares.add(division.heap().share(memory.archiveBytes()));
      otherBytes += memory.archiveStateBytes(replicas);
    }
    division.update(replicas, 0, otherBytes, 0);
    long producers = Math.max(earlierProducers, division.maxProducersForRepairs());
    assertThat(producers).isGreaterThanOrEqualTo(division.maxProducers());
    division.update(replicas, producers, otherBytes, 0);

    long bytes =
        replicas * Memory.USED_REPLICA_BYTES + otherBytes + producers * Memory.PRODUCER_BYTES;
    for (MemoryAccount.Share share : shares) {
      share.charge(share.limitBytes());
      assertThat(share.usedBytes()).isPositive();
      bytes += share.usedBytes();
    }
    // The archive's floor is in its state, and has now been counted twice.
    long twiceBytes = hasArchive ? memory.archiveBytes() / MemoryAccount.CEILING_PER_FLOOR : 0;
    return Memory.UNCOUNTED_HEAP_BYTES + bytes - twiceBytes;
  }

  @ParameterizedTest
  @ValueSource(longs = {640, 2048})
  void onANodeWithLittleStateAnyOneBudgetReachesItsCeiling(long mib) {
    var memory = new Memory(mib << 20);
    var division = new MemoryDivision(memory);
    division.update(1_000, 30_000, 1 << 20, 0);

    assertThat(shares(memory, division.heap()))
        .allMatch(share -> share.limitBytes() == share.ceilingBytes());
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 300, 640, 16_384})
  void aNodeWithAnArchiveRunsFewerReplicasToMakeRoomForIt(long mib) {
    var memory = new Memory(mib << 20);
    int replicas = memory.maxArchivedReplicas();

    assertThat(replicas).isGreaterThan(2_500);
    assertThat(replicas * Memory.REPLICA_BYTES + memory.archiveStateBytes(replicas))
        .isLessThanOrEqualTo((memory.maxReplicas() + 1) * Memory.REPLICA_BYTES);
  }

  @Test
  void aDefaultNodeRunsFiftyThousandReplicas() {
    assertThat(new Memory(640L << 20).maxReplicas()).isEqualTo(51_200);
  }

  @Test
  void connectionsMustGiveBackWhatStateGrowsInto() {
    var memory = new Memory(640L << 20);
    var division = new MemoryDivision(memory);
    division.heap().lastingShare(memory.connectionBytes()).charge(memory.connectionBytes());
    assertThat(division.heap().isOvercommitted()).isFalse();

    division.update(memory.maxReplicas(), 0, 0, 0);

    assertThat(division.heap().isOvercommitted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 640, 2048, 16_384})
  void directBuffersStayBelowTheLimitThatTheLauncherSets(long mib) throws IOException {
    assertThat(Files.readString(Path.of("bin/keelson")))
        .contains("direct_mib=$((half_mib * 9 / 8 + 288))");
    var memory = new Memory(mib << 20);

    assertThat(mostDirectBytes(memory)).isLessThan(memory.heapBytes() * 9 / 8 + (288 << 20));
  }

  /** The JVM itself takes all of the 250 MB that promise 11 allows beyond {@code --memory}. */
  @ParameterizedTest
  @ValueSource(longs = {512, 640, 2048, 16_384})
  void floodsOfLargeMessagesStayWithinTheDirectHalfOfTheMemory(long mib) {
    var memory = new Memory(mib << 20);

    assertThat(directBytesInAFlood(memory, 4 << 20)).isLessThanOrEqualTo(memory.totalBytes() / 2);
  }

  @Test
  @KnownBug(id = "N30", failsWith = "with two links backed up")
  void linksThatAreBackedUpStayWithinTheDirectHalfOfTheMemory() {
    var memory = new Memory(384L << 20);

    assertThat(directBytesInAFlood(memory, 2 * Peers.MAX_QUEUED_BYTES))
        .as("with two links backed up")
        .isLessThanOrEqualTo(memory.totalBytes() / 2);
  }

  /** Every budget takes what it may, and is then overdrawn as far as it can be. */
  private static long directBytesInAFlood(Memory memory, long linkBytes) {
    var division = new MemoryDivision(memory);
    long kafkaBytes = memory.kafkaListenerBytes();
    var shares =
        Stream.of(
                kafkaBytes,
                kafkaBytes,
                memory.httpListenerBytes() * 5 / 4,
                memory.mqttListenerBytes(),
                memory.mqttListenerBytes())
            .map(division.direct()::share)
            .toList();
    division.updateDirect(linkBytes);
    shares.forEach(share -> share.charge(share.limitBytes()));
    long finishersBytes =
        kafkaBytes / 2 + Math.max(kafkaBytes / 4, RequestBudget.maxSendBytes(kafkaBytes));

    return memory.storeBytes()
        + StoreSettings.of(1, memory.storeBytes()).cleanerMapBytes()
        + shares.stream().mapToLong(MemoryAccount.Share::usedBytes).sum()
        + finishersBytes
        + 2L * Partitions.MAX_BATCH_BYTES
        + memory.connectionBufferBytes()
        + linkBytes;
  }

  private static long mostDirectBytes(Memory memory) {
    long largestBytes = Partitions.MAX_BATCH_BYTES;
    // The ceiling for requests, and finishers of three sizes, the largest 16 MiB beyond its
    // quarter.
    long kafkaRequestBytes = memory.kafkaListenerBytes() * 9 / 4 + (18 << 20);
    long kafkaAnswerBytes = memory.kafkaListenerBytes() * 3 / 2 + largestBytes;
    long httpAnswerBytes = memory.httpListenerBytes() * 3 / 2 + 2 * largestBytes;
    // With the others at their ceilings, MQTT has only its floors and a packet in each direction.
    long mqttBytes = 2 * (memory.mqttListenerBytes() / MemoryAccount.CEILING_PER_FLOOR + (1 << 20));
    long packedFrameBytes = 3L * largestBytes / 2;
    long linkBytes = 2 * Peers.MAX_QUEUED_BYTES;
    // Each of eight shards has a read buffer, and may keep one read more than the budget allows.
    long shardBytes = 8 * 2 * (256 << 10);

    return memory.storeBytes()
        + StoreSettings.of(1, memory.storeBytes()).cleanerMapBytes()
        + kafkaRequestBytes
        + kafkaAnswerBytes
        + httpAnswerBytes
        + mqttBytes
        + packedFrameBytes
        + memory.connectionBufferBytes()
        + linkBytes
        + shardBytes;
  }

  /** As the node's parts open them. */
  private static List<MemoryAccount.Share> shares(Memory memory, MemoryAccount account) {
    return List.of(
        account.lastingShare(memory.connectionBytes()),
        account.lastingShare(memory.kafkaListenerBytes() * 5 / 4),
        account.share(memory.kafkaListenerBytes()),
        account.share(memory.unansweredBytes() * 3 / 2),
        account.share(memory.httpListenerBytes()),
        account.share(memory.httpListenerBytes() * 3 / 2),
        account.share(memory.groupBytes() / 2),
        account.share(memory.mqttListenerBytes()),
        account.share(memory.mqttListenerBytes()),
        account.lastingShare(2 * memory.mqttListenerBytes()),
        account.share(memory.keyFilterBytes()),
        account.share(memory.keyFilterBytes() / 2),
        account.share(memory.keyFilterBytes() / 4),
        account.share(memory.keyFilterBytes() / 4),
        account.share(memory.connectionBufferBytes()),
        account.share(memory.unauthenticatedClientBytes()),
        account.share(memory.unauthenticatedPeerBytes()));
  }
}
