package dev.keelson.partition.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.KnownBug;
import dev.keelson.partition.Headers;
import dev.keelson.partition.Partitions;
import dev.keelson.raft.Entry;
import dev.keelson.record.RecordBatches;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.TooNewException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Hashing;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Cases that take too many messages or producers for a simulation, or that no simulated client
 * sends.
 */
class PartitionStateTest {

  private static final int BILLION = 1_000_000_000;

  private final PartitionState state = new PartitionState();
  private long lastIndex;

  @Test
  void sequenceNumbersWrapAndRetriesFromEitherSideAreKnown() {
    save(batch(1, 0, 0, BILLION));
    save(batch(1, 0, BILLION, BILLION));
    save(batch(1, 0, 2 * BILLION, Integer.MAX_VALUE - 2 * BILLION));
    save(batch(1, 0, Integer.MAX_VALUE, 3));
    append(batch(1, 0, 2, 1));
    long wrap = 1L << 31;

    assertThat(state.checkSequence(batch(1, 0, 3, 1))).isEqualTo(SequenceCheck.NEXT);
    assertThat(state.checkSequence(batch(1, 0, 2, 1)))
        .isEqualTo(new SequenceCheck.Repeat(wrap + 2, false));
    assertThat(state.checkSequence(batch(1, 0, 9, 1))).isEqualTo(new SequenceCheck.Early(3));
    state.commit(lastIndex);
    assertThat(state.checkSequence(batch(1, 0, Integer.MAX_VALUE, 3)))
        .isEqualTo(new SequenceCheck.Repeat(wrap - 1, true));
  }

  @Test
  void replicaThatARecoveryCutsBackStillHasItsEarlierBatchesCompared() {
    save(batch(1, 0, 0, 1));
    LogDigest survivors = state.logDigest();
    ByteBuffer givenUp = batch(1, 0, 1, 1);
    save(givenUp);
    var undo = state.new Undo();
    undo.see(new Entry(2, 1, Entry.Kind.DATA, 1, 0, givenUp));

    undo.rewindTo(1, 1);

    assertThat(state.reconcile(new LogDigest(0, survivors.sum() + 1))).isFalse();
    assertThat(state.reconcile(survivors)).isTrue();
  }

  /** An upgrade from 0.3.0 makes digests begin at different indexes. */
  @Test
  @KnownBug(id = "J19", failsWith = "the logs pass for the same")
  void leaderWithOtherBatchesIsFoundOutThoughItsDigestBeganElsewhere() {
    save(batch(1, 0, 0, 1));
    save(batch(1, 0, 1, 1));
    int checksumOfAnotherBatch = 12_345;

    assertThat(state.reconcile(new LogDigest(1, LogDigest.of(2, checksumOfAnotherBatch))))
        .as("the logs pass for the same")
        .isFalse();
  }

  @Test
  void newEpochFencesTheOldEvenIfThatHadJustWrappedToZero() {
    save(batch(1, 0, 0, Integer.MAX_VALUE));
    save(batch(1, 0, Integer.MAX_VALUE, 1));
    save(batch(1, 1, 0, 1));

    assertThat(state.checkSequence(batch(1, 0, 1, 1))).isEqualTo(new SequenceCheck.Fenced());
  }

  @Test
  void sequenceNumberFarBeyondAProducersFewIsNoDuplicate() {
    save(batch(1, 0, 0, 5));

    assertThat(state.checkSequence(batch(1, 0, Integer.MAX_VALUE, 1)))
        .isEqualTo(new SequenceCheck.Early(5));
  }

  @Test
  void retryThatIsCutDifferentlyIsSavedOnlyWhenAllOfItIs() {
    save(batch(1, 0, 0, 2));
    append(batch(1, 0, 2, 2));

    assertThat(state.checkSequence(batch(1, 0, 1, 2)))
        .isEqualTo(new SequenceCheck.Repeat(1, false));
    assertThat(state.checkSequence(batch(1, 0, 3, 2))).isEqualTo(new SequenceCheck.Overlap(4));
  }

  @Test
  void producerThatWroteLongestAgoIsForgottenFirst() {
    save(batch(1, 0, 0, 1));
    for (int other = 2; other <= ProducerStates.REMEMBERED * 11 / 10; other++) {
      save(batch(other, 0, 0, 1));
      if (other == ProducerStates.REMEMBERED) {
        save(batch(1, 0, 1, 1));
      }
    }

    assertThat(state.checkSequence(batch(1, 0, 0, 1))).isEqualTo(new SequenceCheck.Repeat(0, true));
    assertThat(state.checkSequence(batch(2, 0, 1, 1))).isEqualTo(new SequenceCheck.Early(0));
    assertThat(state.producers().count()).isGreaterThanOrEqualTo(ProducerStates.REMEMBERED);
  }

  @Test
  void declaredLogForgetsNobodyByItselfAndItsSnapshotStaysSmall() {
    append(Entry.Kind.COMMAND, 0, new ProducerCommand.ProducersOf(3).encode());
    for (int producer = 1; producer <= ProducerStates.MAX_PRODUCERS; producer++) {
      save(batch(producer, 0, 0, 1));
      save(batch(producer, 0, 1, 1));
    }

    PartitionState copy = copyOf(state);

    assertThat(state.encode(0, 0).position()).isLessThan(Partitions.MAX_BATCH_BYTES + 1024);
    assertThat(copy.producers().countOf(3)).isEqualTo(ProducerStates.MAX_PRODUCERS);
    assertThat(copy.checkSequence(batch(1, 0, 1, 1))).isEqualTo(new SequenceCheck.Repeat(1, true));
  }

  /** Such keys all fall into one corner of a hash table that has no secret. */
  @Test
  void chosenKeysCostNoMoreThanOthers() {
    long[] chosen =
        LongStream.iterate(1, key -> key + 1)
            .filter(key -> Hashing.hash(key, (1 << 17) - 1) < 1_024)
            .limit(40_000)
            .toArray();
    long[] ordinary = LongStream.rangeClosed(1, chosen.length).toArray();

    long ordinaryNanos = cpuNanosToRemember(ordinary);

    assertThat(cpuNanosToRemember(chosen)).isLessThan(10 * ordinaryNanos + 200_000_000);
  }

  private static long cpuNanosToRemember(long[] keys) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    var fresh = new PartitionState();
    for (int i = 0; i < keys.length; i++) {
      ByteBuffer payload = batch(keys[i], 0, 0, 1);
      assertThat(fresh.checkSequence(payload)).isEqualTo(SequenceCheck.NEXT);
      fresh.appended(new Entry(i + 1, 1, Entry.Kind.DATA, 1, 0, payload));
    }
    fresh.commit(keys.length);
    assertThat(copyOf(fresh).producers().count()).isEqualTo(keys.length);
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }

  @Test
  void snapshotKeepsTheOffsetsOfEightBatchesAcrossAWrap() {
    save(batch(1, 2, 0, Integer.MAX_VALUE - 9));
    for (int i = -10; i < 10; i += 2) {
      save(batch(1, 2, i & Integer.MAX_VALUE, 2));
    }

    PartitionState copy = copyOf(copyOf(state));

    for (int i = -10; i < 10; i++) {
      assertThat(copy.checkSequence(batch(1, 2, i & Integer.MAX_VALUE, 1)))
          .isEqualTo(new SequenceCheck.Repeat(i < -6 ? -1 : (1L << 31) + i, true));
    }
    assertThat(copy.checkSequence(batch(1, 2, 10, 1))).isEqualTo(SequenceCheck.NEXT);
  }

  @Test
  void agesCarryOverToANodeWithAnotherClock() {
    state.setTime(1_000_000);
    save(batch(1, 0, 0, 1));
    state.setTime(1_050_000);
    save(batch(2, 0, 0, 1));
    PartitionState copy = copyOf(state);
    copy.resumeAt(9_000_000, false);
    assertThat(copy.producers().forgetIdle(60_000, 0, false)).isNull();

    copy.setTime(9_020_000);

    assertThat(copy.producers().forgetIdle(60_000, 0, false))
        .isEqualTo(new ProducerCommand.ForgetIdle(new ForgottenBelow(1, 0)));
  }

  @Test
  void idleProducerWithABatchThatHasYetToCommitIsKept() {
    save(batch(2, 0, 0, 1));
    save(batch(1, 0, 0, 1));
    append(batch(1, 0, 1, 1));
    state.setTime(100_000);

    assertThat(state.producers().forgetIdle(60_000, 0, false))
        .isEqualTo(new ProducerCommand.ForgetIdle(new ForgottenBelow(1, 0)));
  }

  /** Such a log has no entry that says when. It forgets as soon as it has too many. */
  @Test
  void followerThatForgetsAheadOfAnUndeclaredLogEndsAsItsLeaderDoes() {
    int producers = ProducerStates.MAX_UNDECLARED + 100;
    IntStream.rangeClosed(1, producers).forEach(producer -> save(batch(producer, 0, 0, 1)));
    var follower = new PartitionState();
    for (int index = 1; index <= producers; index++) {
      follower.appended(new Entry(index, 1, Entry.Kind.DATA, 1, 0, batch(index, 0, 0, 1)));
      follower.commit(index);
      if (index == 1_000) {
        follower.forgetBelow(state.producers().forgottenBelow());
      }
    }

    assertThat(follower.producers().count()).isEqualTo(state.producers().count());
  }

  @Test
  void followerThatRestartsWhileItCatchesUpForgetsEachProducerThatItsLeaderIsAskedAbout() {
    int producers = ProducerStates.MAX_UNDECLARED + 100;
    IntStream.rangeClosed(1, producers).forEach(producer -> save(batch(producer, 0, 0, 1)));
    var follower = new PartitionState();
    for (int index = 1; index <= producers; index++) {
      follower.appended(new Entry(index, 1, Entry.Kind.DATA, 1, 0, batch(index, 0, 0, 1)));
      follower.commit(index);
      if (index == 1_000) {
        follower.forgetBelow(state.producers().forgottenBelow());
        follower = copyOf(follower);
      }
    }

    assertThat(follower.producers().count()).isGreaterThan(state.producers().count());

    for (int producer = 1; producer <= producers; producer++) {
      if (state.producers().isOfNewProducer(batch(producer, 0, 1, 1))) {
        forget(follower, producer);
      }
    }

    assertThat(follower.producers().count()).isEqualTo(state.producers().count());
  }

  /** The entry that was to forget the producer on the other replicas is given up. */
  @Test
  void followerThatForgotAheadOfARecoveryAgreesWithOneThatDidNotOnceTheLogSaysSo() {
    save(batch(1, 0, 0, 3));
    PartitionState other = copyOf(state);

    state.forgetBelow(ForgottenBelow.both(1_000));
    state.forgetBelow(ForgottenBelow.both(0));
    forget(state, 1);
    forget(other, 1);

    assertThat(state.producers().count()).isEqualTo(other.producers().count()).isZero();
  }

  /** A recovery may make it the leader, and it would tell its followers to forget new producers. */
  @Test
  void followerThatForgetsAheadClaimsNothingOfOffsetsThatItLacks() {
    save(batch(1, 0, 0, 3));

    state.forgetBelow(ForgottenBelow.both(1_000));

    assertThat(state.producers().count()).isZero();
    assertThat(copyOf(state).producers().forgottenBelow().issued()).isLessThanOrEqualTo(3);
    assertThat(state.producers().forgottenBelow().issued()).isEqualTo(3);
  }

  @Test
  void partitionThatHasForgottenAllItsProducersKnowsItAfterARestart() {
    save(batch(1, 0, 0, 3));

    state.forgetBelow(ForgottenBelow.both(3));

    assertThat(copyOf(state).producers().forgottenBelow().issued()).isEqualTo(3);
  }

  @Test
  void idleDeviceStaysInMemoryUntilItsLastMessageIsDeleted() {
    save(devicesBatch(1, 0));
    save(batch(2, 0, 0, 1));
    PartitionState restarted = copyOf(state);
    restarted.setTime(100_000);
    apply(restarted, requireNonNull(restarted.producers().forgetIdle(60_000, 0, false)));
    assertThat(restarted.producers().isNewProducer(1)).isFalse();
    assertThat(copyOf(restarted).producers().forgottenBelow()).isEqualTo(new ForgottenBelow(2, 0));

    apply(restarted, new CleanupCommand.Trim(1));
    apply(restarted, requireNonNull(restarted.producers().forgetIdle(60_000, 0, false)));

    assertThat(restarted.producers().count()).isZero();
  }

  @Test
  void oldestEighthOfIdleDevicesLeaveMemoryWhenRoomIsRunningOut() {
    IntStream.rangeClosed(1, 80).forEach(device -> save(devicesBatch(device, 0)));
    assertThat(state.producers().forgetIdle(60_000, 0, true)).isNull();
    state.setTime(100_000);

    assertThat(state.producers().forgetIdle(60_000, 0, true))
        .isEqualTo(new ProducerCommand.ForgetIdle(new ForgottenBelow(80, 10)));
  }

  @Test
  void snapshotOfLevel4IsRead() {
    save(devicesBatch(9, 0));
    ByteBuffer epochs = ByteBuffer.allocate(state.epochs().encodedBytes());
    state.epochs().encode(epochs);
    ByteBuffer level4 = ByteBuffer.allocate(200).putLong(0).putLong(1).put(epochs.flip());
    level4.putInt(-1).putInt(-1).putLong(0).putInt(0).putInt(1);
    level4.putLong(9).putInt(1).putInt(1).putInt(0).putInt(0).putInt(1).putLong(0).put((byte) 0);

    PartitionState read = PartitionState.decode(1, level4.flip());

    assertThat(read.checkSequence(devicesBatch(9, 0))).isEqualTo(new SequenceCheck.Repeat(0, true));
    assertThat(read.checkSequence(devicesBatch(9, 1))).isEqualTo(SequenceCheck.NEXT);
  }

  @Test
  void snapshotSaysFromWhichPeriodsProducersHaveLeftMemory() {
    long dropped = 7L << 51;
    long kept = 8L << 51;
    save(Payload.of(1, Headers.batch(dropped, 0, 0, 1)));
    save(Payload.of(2, Headers.batch(kept, 0, 0, 1)));
    PartitionState restarted = copyOf(state);
    apply(restarted, new ProducerCommand.ForgetIdle(ForgottenBelow.both(1)));

    assertThat(copyOf(restarted).producers().hasDroppedFromPeriodOf(dropped)).isTrue();
    assertThat(copyOf(restarted).producers().hasDroppedFromPeriodOf(kept)).isFalse();
  }

  @Test
  void snapshotSectionOfALaterReleaseIsSkippedOnlyIfItIsIgnorable() {
    save(devicesBatch(9, 0));
    var hint = new Encoder();
    var needed = new Encoder();
    ByteBuffer withHint = withSection(hint.ignorable(99, "hint", null, hint::text));
    ByteBuffer withNeeded = withSection(needed.tagged(99, "needed", null, needed::text));

    assertThat(PartitionState.decode(1, withHint).producers().trailOf(9))
        .isEqualTo(copyOf(state).producers().trailOf(9));
    assertThat(withHint.getLong()).as("what follows the state").isEqualTo(42);
    assertThatThrownBy(() -> PartitionState.decode(1, withNeeded))
        .isInstanceOf(TooNewException.class);
  }

  @Test
  void theMarksOfAnAppendByRelease050AreReadAndChangeNothing() {
    var mark = new Encoder();
    mark.tagged(15, 7L, null, id -> mark.number(id).number(500).number(900).end());
    ByteBuffer snapshot = withSection(mark);

    PartitionState opened = PartitionState.decode(0, snapshot);
    apply(opened, new PartitionCommand.Appended(7, 1_000));

    assertThat(snapshot.getLong()).as("what follows the state").isEqualTo(42);
    assertThat(opened.encode(0, 0).flip()).isEqualTo(state.encode(0, 0).flip());
  }

  private ByteBuffer withSection(Encoder section) {
    ByteBuffer out = state.encode(0, 100);
    return out.position(out.position() - 1).put(section.end().written()).putLong(42).flip();
  }

  @Test
  void commandsOfLevel4KeepTheirNineBytesAndLaterOnesHaveAnyLength() {
    var idle = new ProducerCommand.ForgetIdle(new ForgottenBelow(1L << 50, 1L << 40));

    assertThat(new CleanupCommand.Purge(5).encode())
        .isEqualTo(ByteBuffer.allocate(9).put((byte) 3).putLong(5).flip());
    assertThat(idle.encode().remaining()).isGreaterThan(9);
    assertThat(PartitionCommand.decode(idle.encode())).isEqualTo(idle);
    assertThatThrownBy(() -> PartitionCommand.decode(ByteBuffer.wrap(new byte[] {99, 0})))
        .isInstanceOf(TooNewException.class);
  }

  private static ByteBuffer devicesBatch(long device, int sequence) {
    return Payload.of(
        device, RecordBatches.buildIdempotent(device, sequence, new SimpleRecord(new byte[1])));
  }

  private static void apply(PartitionState replica, PartitionCommand command) {
    long index = replica.appliedIndex() + 1;
    replica.appended(new Entry(index, 1, Entry.Kind.COMMAND, 0, 0, command.encode()));
    replica.commit(index);
  }

  private static void forget(PartitionState replica, long producer) {
    long index = replica.appliedIndex() + 1;
    var command = new ProducerCommand.ForgetProducer(producer);
    replica.appended(new Entry(index, 1, Entry.Kind.COMMAND, 0, 0, command.encode()));
    assertThat(replica.producers().isForgetting()).isTrue();
    replica.commit(index);
  }

  private static PartitionState copyOf(PartitionState original) {
    var out = original.encode(0, 0);
    assertThat(out.hasRemaining()).isFalse();
    return PartitionState.decode(original.appliedIndex(), out.flip());
  }

  @Test
  void trimNeverMovesTheStartBackNorBeyondTheEnd() {
    save(batch(1, 0, 0, 10));

    assertThat(startAfterTrimBefore(6)).isEqualTo(6);
    assertThat(startAfterTrimBefore(3)).isEqualTo(6);
    assertThat(startAfterTrimBefore(99)).isEqualTo(10);
  }

  @Test
  void truncatedEntriesLeaveNothingBehind() {
    append(batch(1, 0, 0, 1));
    append(Entry.Kind.COMMAND, 0, new ProducerCommand.ForgetProducers(0).encode());

    state.truncateAfter(0);

    assertThat(state.producers().isForgetting()).isFalse();
    assertThat(state.uncommittedBytes()).isZero();
  }

  /** A producer writes 12 batches in epoch 0 and 12 in epoch 1, so each offset is one batch. */
  @ParameterizedTest
  @CsvSource({"0,24", "5,24", "12,24", "14,24", "20,24", "5,5", "14,14", "14,15"})
  void undoneBatchIsNeverCalledADuplicate(int kept, int readableBelow) {
    List<ByteBuffer> batches =
        IntStream.range(0, 24).mapToObj(i -> batch(1, i / 12, i % 12, 1)).toList();
    batches.forEach(this::save);

    var undo = state.new Undo();
    for (int i = kept; i < readableBelow; i++) {
      undo.see(new Entry(i + 1, 1, Entry.Kind.DATA, 1, 0, batches.get(i)));
    }
    undo.rewindTo(kept, kept);

    assertThat(batches.subList(kept, 24))
        .noneMatch(batch -> state.checkSequence(batch) instanceof SequenceCheck.Repeat);
  }

  private long startAfterTrimBefore(long offset) {
    append(Entry.Kind.COMMAND, 0, new CleanupCommand.Trim(offset).encode());
    state.commit(lastIndex);
    return state.startOffset();
  }

  private void save(ByteBuffer payload) {
    append(payload);
    state.commit(lastIndex);
  }

  private void append(ByteBuffer payload) {
    append(Entry.Kind.DATA, Payload.records(payload), payload);
  }

  private void append(Entry.Kind kind, int records, ByteBuffer payload) {
    state.appended(new Entry(++lastIndex, 1, kind, records, 0, payload));
  }

  private static ByteBuffer batch(long producer, int epoch, int sequence, int records) {
    return Payload.of(producer, Headers.batch(producer, epoch, sequence, records));
  }
}
