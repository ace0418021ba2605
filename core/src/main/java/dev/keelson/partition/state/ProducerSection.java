package dev.keelson.partition.state;

import static dev.keelson.partition.state.ProducerStates.SEQUENCE_MASK;
import static java.util.Objects.requireNonNull;

import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerAnswer;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.partition.state.ProducerStates.Producer;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's producers: where each stands as of the committed entries, and at the end of the
 * log. So a new leader can check a retry against entries that have not committed yet.
 */
public final class ProducerSection implements Section {
  /** How many producers a partition may have: see {@link ProducerCommand.ProducersOf}. */
  public static final int MAX_PRODUCERS = ProducerStates.MAX_PRODUCERS;

  /** To look through so many uncommitted batches is cheaper than to index them. */
  private static final int MAX_SCANNED = 32;

  private static final int KINDS = 1;
  private static final int DROPPED_DEVICES = 16;
  private static final int DROPPED_PERIODS = 17;
  private static final int NOTES = 18;
  private static final int CHECKSUMS = 22;
  private static final int EARLIER_CHECKSUMS = 23;

  /** Where a producer stands after its newest uncommitted batch, which is at {@code index}. */
  private record Ahead(long index, Producer producer, boolean isNew) {}

  private final LogPosition log;
  private final LeaderEpochs epochs;
  private final RecentBatches batches;
  private final ProducerStates states = new ProducerStates();

  /**
   * Uncommitted batches are indexed by producer only when a batch is checked while there are many,
   * or its producer is new. So a follower never does it, and most leaders seldom.
   */
  private long firstUnindexed;

  private @Nullable Map<Long, Ahead> newestByProducer;
  private int newProducers;
  private long statesMillis;
  private long forgettingIndex;
  private long forgettingIdleIndex;

  /** Where the partition went on after its last recovery or restore. Only a leader needs it. */
  private long resumeOffset;

  ProducerSection(LogPosition log, LeaderEpochs epochs, RecentBatches batches) {
    this.log = log;
    this.epochs = epochs;
    this.batches = batches;
  }

  /**
   * The producers as of the applied index. Committed batches are recorded lazily, so only this
   * method may use the field.
   */
  ProducerStates saved() {
    states.setStart(log.startOffset());
    if (batches.first() < batches.firstUncommitted()) {
      setStatesTime(batches.committedAtMillis());
      for (long batch = batches.first(); batch < batches.firstUncommitted(); batch++) {
        recordProducerOf(batch, states);
      }
      batches.dropCommitted();
    }
    setStatesTime(log.serviceMillis());
    return states;
  }

  /** Until {@link #resume}, decoded producers must keep the time of their snapshot. */
  private void setStatesTime(long millis) {
    if (millis != statesMillis) {
      statesMillis = millis;
      states.setTime(millis);
    }
  }

  /** See {@link ProducerStates#resumeAt}. */
  void resume(long serviceMillis, boolean isOwn) {
    saved().resumeAt(serviceMillis, isOwn);
    statesMillis = serviceMillis;
  }

  @Override
  public @Nullable Change changeBy(PartitionCommand command, long index) {
    return command instanceof ProducerCommand own ? changeByOwn(own, index) : null;
  }

  private Change changeByOwn(ProducerCommand command, long index) {
    return switch (command) {
      case ProducerCommand.ForgetProducers(int kept) ->
          forgetMany(index, () -> saved().keepNewest(kept));
      case ProducerCommand.ForgetIdle(ForgottenBelow below) -> {
        ForgottenBelow within = below.atMost(log.logEndOffset());
        yield forgetMany(index, () -> saved().forgetBelow(within));
      }
      case ProducerCommand.ForgetProducer(long key) ->
          new Change(() -> forgettingIndex = index, () -> saved().forget(key));
      case ProducerCommand.RestartProducer(long key) ->
          Change.onCommit(() -> saved().restart(key, log.endOffset()));
      case ProducerCommand.ProducersOf(int user) -> Change.onCommit(() -> saved().declare(user));
    };
  }

  private Change forgetMany(long index, Runnable onCommit) {
    return new Change(
        () -> {
          forgettingIndex = index;
          forgettingIdleIndex = index;
        },
        onCommit);
  }

  /** See {@link PartitionState#forgetBelow}. */
  void forgetAhead(ForgottenBelow below) {
    if (below.exceeds(saved().forgottenBelow())) {
      saved().forgetBelow(below.atMost(log.endOffset()));
    }
  }

  @Override
  public void dropUncommitted() {
    firstUnindexed = batches.firstUncommitted();
    newestByProducer = null;
    newProducers = 0;
    forgettingIndex = 0;
    forgettingIdleIndex = 0;
  }

  @Override
  public void describe(SnapshotFields fields) {
    ProducerStates all = saved();
    fields.tagged(KINDS, all, null, ProducerStates::encodeKinds, all::decodeKinds);
    fields.ignorable(
        DROPPED_DEVICES,
        all.dropped(),
        null,
        DroppedDevices::write,
        in -> all.setDropped(DroppedDevices.read(in)));
    fields.ignorable(
        DROPPED_PERIODS,
        all.droppedPeriods(),
        null,
        (periods, out) -> out.bytes(ByteBuffer.wrap(periods.toByteArray())),
        in -> all.setDroppedPeriods(BitSet.valueOf(in.bytes())));
    fields.ignorable(
        NOTES, all.encodesNotes(), false, (_, out) -> all.encodeNotes(out), all::decodeNotes);
    fields.ignorable(
        CHECKSUMS,
        all.encodesChecksums(),
        false,
        (_, out) -> all.encodeChecksums(out),
        all::decodeChecksums);
    fields.ignorable(
        EARLIER_CHECKSUMS,
        all.encodesEarlierChecksums(),
        false,
        (_, out) -> all.encodeEarlierChecksums(out),
        all::decodeEarlierChecksums);
  }

  public void setResumeOffset(long offset) {
    resumeOffset = offset;
  }

  /** On a leader this includes those whose first batches have yet to commit. */
  public int count() {
    return saved().count() + newProducers;
  }

  /** The memory that they take, counted in idle producers. */
  public int weight() {
    return saved().weight() + newProducers;
  }

  /** Every new producer whose first batch has yet to commit is counted as this user's. */
  public int countOf(int user) {
    return saved().countOf(user) + newProducers;
  }

  /** See {@link ProducerStates#forEachUser}. */
  public int forEachUser(IntConsumer visitor) {
    return saved().forEachUser(visitor);
  }

  /** Whether even an anonymous user's next producer needs a {@link ProducerCommand.ProducersOf}. */
  public boolean mustDeclare() {
    return saved().isOfNamedUsers() || count() >= ProducerStates.REMEMBERED;
  }

  /** See {@link ProducerStates#mayHaveDropped}. */
  public boolean mayHaveDroppedDevice(long key) {
    return saved().mayHaveDropped(key);
  }

  /** Whether a Kafka producer has left memory that got its ID at about the same time as this. */
  public boolean hasDroppedFromPeriodOf(long producerId) {
    return saved().hasDroppedFromPeriodOf(producerId);
  }

  public ForgottenBelow forgottenBelow() {
    return saved().forgottenBelow();
  }

  /** See {@link ProducerStates#dropEarlierBatches}. */
  public void dropEarlierBatches(int idleSeconds) {
    saved().dropEarlierBatches(idleSeconds);
  }

  /**
   * The next entry that would drop from memory those who have been idle for so long, or null if
   * there are none. A self-named producer is costly to find in the log again, so it stays while its
   * last batch is retained. Only if room {@code isRunningOut} do the oldest eighth go all the same.
   *
   * <p>Those who last wrote before a recovery must all be idle. A replica that was cut back may not
   * know in which order they wrote, and would forget others than the leader meant.
   *
   * @param recoveryEpoch the lowest leader epoch since the last recovery, or 0
   */
  public @Nullable PartitionCommand forgetIdle(
      long idleMillis, int recoveryEpoch, boolean isRunningOut) {
    indexUncommitted();
    long idle = Math.min(saved().idleBelow(idleMillis), log.endOffset());
    for (long key : newestByProducer().keySet()) {
      idle = Math.min(idle, saved().lastOffsetOf(key));
    }
    if (idle < startOf(recoveryEpoch)) {
      return null;
    }
    int count = saved().count();
    var below = new ForgottenBelow(idle, Math.min(idle, log.startOffset()));
    int most = count - Math.ceilDiv(count, 8);
    if (isRunningOut && saved().countKeptBy(below) > most) {
      below = new ForgottenBelow(idle, Math.min(idle, saved().offsetThatKeeps(most)));
    }
    return saved().countKeptBy(below) == count ? null : new ProducerCommand.ForgetIdle(below);
  }

  /** Null if none of the producer's batches has committed, or it is not in memory. */
  public @Nullable ProducerTrail trailOf(long key) {
    return saved().trailOf(key);
  }

  /** Whether the producer has a batch in the log that is of another epoch than this one. */
  public boolean isOfAnotherEpoch(ByteBuffer payload) {
    Producer producer = inLog(Payload.producerKey(payload));
    return producer != null && producer.epoch() != Payload.producerEpoch(payload);
  }

  /** Whether all of the producer's batches have committed. */
  public boolean isSettled(long key) {
    indexUncommitted();
    return newestUncommitted(key) == null;
  }

  /** Is told where a producer stands. */
  public interface PositionVisitor {
    void visit(long key, short epoch, int next);
  }

  /** Visits the {@code most} latest producers. */
  public void forLatest(int most, PositionVisitor visitor) {
    saved()
        .forEachFrom(
            saved().offsetThatKeeps(most), (key, at) -> visitor.visit(key, at.epoch(), at.next()));
  }

  private long startOf(int epoch) {
    return epoch == 0 ? 0 : epochs.endOf(epoch - 1, log.endOffset()).endOffset();
  }

  /** See {@link ProducerStates#lastOffsets}. */
  public List<Long> lastOffsets(int most) {
    return saved().lastOffsets(most);
  }

  /** Whether a command to forget producers is in the log, and has yet to commit. */
  public boolean isForgetting() {
    return forgettingIndex > log.appliedIndex();
  }

  /** As {@link #isForgetting}, for a command from {@link #forgetIdle}. */
  public boolean isForgettingIdle() {
    return forgettingIdleIndex > log.appliedIndex();
  }

  private void recordProducerOf(long batch, ProducerStates all) {
    long key = batches.key(batch);
    if (key != Partitions.NO_PRODUCER) {
      all.record(
          key,
          batches.isSelfNamed(batch),
          batches.period(batch),
          batches.checksumOfContent(batch),
          batches.epoch(batch),
          batches.sequence(batch),
          batches.records(batch),
          batches.offset(batch));
      Ahead newest = newestUncommitted(key);
      if (newest != null && newest.index == batches.index(batch)) {
        newestByProducer().remove(key);
        newestByProducer = newestByProducer().isEmpty() ? null : newestByProducer;
      } else if (newest != null && newest.isNew) {
        newestByProducer().put(key, new Ahead(newest.index, newest.producer, false));
      }
      newProducers -= newest != null && newest.isNew ? 1 : 0;
    }
  }

  /** Whether the batch has a producer, and no other batch of that producer is in memory. */
  public boolean isOfNewProducer(ByteBuffer payload) {
    return isNewProducer(Payload.producerKey(payload));
  }

  /**
   * Whether only the log can say if the batch is saved. Memory has nothing of a producer that has
   * left it, and of a Kafka client that has returned, only the numbers since then.
   */
  public boolean isBeyondMemory(ByteBuffer payload) {
    if (isOfNewProducer(payload)) {
      return true;
    }
    Producer producer = inLog(Payload.producerKey(payload));
    return producer != null
        && !Payload.isSelfNamed(payload)
        && producer.epoch() == Payload.producerEpoch(payload)
        && producer.isBeforeKnown(Payload.sequence(payload));
  }

  public boolean isNewProducer(long key) {
    return key != Partitions.NO_PRODUCER && inLog(key) == null;
  }

  /**
   * Answers a question that does not {@linkplain ProducerQuestion#searchesLog search the log}.
   *
   * @param recalled the producer's last batch from before it left memory
   * @param mayLackLater whether the partition may have forgotten later batches
   */
  public ProducerAnswer answer(
      ProducerQuestion question, long key, @Nullable ByteBuffer recalled, boolean mayLackLater) {
    Producer producer = recalled == null ? inLog(key) : Producer.endingWith(recalled);
    int next = producer == null ? 0 : producer.next();
    return switch (question.kind()) {
      case NEXT -> mayLackLater ? new ProducerAnswer.AtLeast(next) : new ProducerAnswer.Value(next);
      case NEXT_IF_NONE_IS_MISSING -> {
        if (resumeOffset > 0
            && (recalled == null ? saved().lastOffsetOf(key) : Payload.baseOffset(recalled))
                < resumeOffset) {
          yield new ProducerAnswer.Value(0);
        }
        boolean isUnfinished = producer != null && producer.epoch() == SpreadNumbers.SIDE_BY_SIDE;
        yield isUnfinished ? new ProducerAnswer.Unfinished() : new ProducerAnswer.Value(next);
      }
      case MOST_MESSAGES -> new ProducerAnswer.Value(saved().mostMessagesOf(key));
      case LEAST_MESSAGES -> new ProducerAnswer.Value(saved().leastMessagesOf(key));
      case DEVICES -> new ProducerAnswer.Value(devices());
      case CLOSE -> new ProducerAnswer.Value(0);
      case MESSAGES_FROM, HAS_NUMBER, MOST_MESSAGES_FROM ->
          throw new IllegalArgumentException(question + " needs the log");
    };
  }

  private int devices() {
    if (saved().hasDeviceThat(each -> each.epoch() == SpreadNumbers.SIDE_BY_SIDE)) {
      return ProducerQuestion.DEVICE_WITH_BATCH;
    }
    return saved().hasDeviceThat(_ -> true) ? ProducerQuestion.DEVICE : ProducerQuestion.NO_DEVICE;
  }

  /** {@code spread} is {@link Gates#spread} at the end of the log. */
  SequenceCheck checkSequence(ByteBuffer payload, @Nullable ByteBuffer recalled, int spread) {
    long key = Payload.producerKey(payload);
    if (key == Partitions.NO_PRODUCER) {
      return SequenceCheck.NEXT;
    } else if (Unstamped.spread(payload) > 0 && Unstamped.spread(payload) < spread) {
      return new SequenceCheck.Fenced();
    } else if (Unstamped.spread(payload) > 1) {
      Producer found = recalled == null ? null : Producer.endingWith(recalled);
      return found == null
          ? SpreadNumbers.check(payload, inLog(key), saved().get(key))
          : SpreadNumbers.check(payload, found, found);
    }
    SequenceCheck check = checkSequence(key, payload, recalled);
    if (!Unstamped.isQuestion(payload)) {
      return check;
    }
    // A question is neither appended, nor kept waiting for its predecessors.
    return switch (check) {
      case SequenceCheck.Next _ -> new SequenceCheck.Overlap(Payload.sequence(payload));
      case SequenceCheck.Early(int expected) -> new SequenceCheck.Overlap(expected);
      default -> check;
    };
  }

  private SequenceCheck checkSequence(long key, ByteBuffer payload, @Nullable ByteBuffer recalled) {
    short epoch = Payload.producerEpoch(payload);
    int sequence = Payload.sequence(payload) & SEQUENCE_MASK;
    Producer inMemory = inLog(key);
    Producer producer = recalled == null ? inMemory : Producer.endingWith(recalled);
    if (inMemory != null
        && recalled != null
        && !Producer.endingWith(recalled).hasSaved(epoch, sequence, Payload.records(payload))) {
      return checkSequence(key, payload, null);
    } else if (producer == null || epoch > producer.epoch()) {
      return sequence == 0 ? SequenceCheck.NEXT : new SequenceCheck.Early(0);
    } else if (epoch < producer.epoch()) {
      return new SequenceCheck.Fenced();
    }
    int behind = producer.behind(sequence);
    if (behind == 0) {
      return SequenceCheck.NEXT;
    } else if (Payload.isSelfNamed(payload)
        ? sequence > producer.next()
        : behind > producer.known()) {
      return new SequenceCheck.Early(producer.next());
    } else if (behind < Payload.records(payload)) {
      return new SequenceCheck.Overlap(producer.next());
    } else if (recalled != null) {
      return new SequenceCheck.Repeat(ProducerTrail.endingWith(recalled).offsetOf(sequence), true);
    }
    return repeat(key, epoch, sequence, Payload.records(payload));
  }

  private void indexUncommitted() {
    ProducerStates saved = saved();
    for (long batch = Math.max(firstUnindexed, batches.firstUncommitted());
        batch < batches.end();
        batch++) {
      long key = batches.key(batch);
      if (key != Partitions.NO_PRODUCER) {
        Ahead newest = newestUncommitted(key);
        Producer before = newest == null ? saved.get(key) : newest.producer;
        boolean isNew = newest == null ? before == null : newest.isNew;
        newestByProducer().put(key, new Ahead(batches.index(batch), after(before, batch), isNew));
        newProducers += before == null ? 1 : 0;
      }
    }
    firstUnindexed = batches.end();
  }

  private @Nullable Ahead newestUncommitted(long key) {
    return newestByProducer == null ? null : newestByProducer.get(key);
  }

  private Map<Long, Ahead> newestByProducer() {
    if (newestByProducer == null) {
      newestByProducer = new HashMap<>(2);
    }
    return newestByProducer;
  }

  /**
   * Where the producer stands at the end of the log. If it is new, {@link #count} then includes all
   * the other new ones.
   */
  private @Nullable Producer inLog(long key) {
    Producer producer = saved().get(key);
    if (producer == null || batches.end() - batches.firstUncommitted() > MAX_SCANNED) {
      indexUncommitted();
      Ahead newest = newestUncommitted(key);
      return newest == null ? producer : newest.producer;
    }
    for (long batch = batches.firstUncommitted(); batch < batches.end(); batch++) {
      if (batches.key(batch) == key) {
        producer = after(producer, batch);
      }
    }
    return producer;
  }

  private Producer after(@Nullable Producer before, long batch) {
    return Producer.after(
        before, batches.epoch(batch), batches.sequence(batch), batches.records(batch));
  }

  private SequenceCheck repeat(long key, short epoch, int sequence, int records) {
    Producer saved = saved().get(key);
    int behind = saved == null || saved.epoch() != epoch ? 0 : saved.behind(sequence);
    if (saved != null && behind > 0 && behind <= saved.known()) {
      long offset = requireNonNull(trailOf(key)).offsetOf(sequence);
      return new SequenceCheck.Repeat(offset, behind >= records);
    }
    return new SequenceCheck.Repeat(uncommittedOffsetOf(key, epoch, sequence), false);
  }

  private long uncommittedOffsetOf(long key, short epoch, int sequence) {
    for (long batch = batches.end() - 1; batch >= batches.firstUncommitted(); batch--) {
      if (batches.key(batch) == key && batches.epoch(batch) == epoch) {
        int within = (sequence - batches.sequence(batch)) & SEQUENCE_MASK;
        if (within < batches.records(batch)) {
          return batches.offset(batch) + within;
        }
      }
    }
    return -1;
  }
}
