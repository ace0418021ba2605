package dev.keelson.partition.produce;

import dev.keelson.partition.Partitions;
import dev.keelson.partition.archive.TieredLog;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.ProducerTrail;
import dev.keelson.partition.state.Unstamped;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks in a leader's log for producers that have been dropped from memory, so that a producer is
 * known for as long as its last batch is retained. It serves one term, and one kind of producer.
 *
 * <p>All who are waiting share one pass over the log below the offset at which their kind was
 * dropped. A Kafka client's retry has the timestamps of its original, so that pass begins at its
 * time. A self-named producer can be anywhere, as can any under LogAppendTime, so the first such
 * pass also fills a {@link KeyFilter}, which spares later newcomers the wait.
 */
final class ProducerRecall implements LogScans.Scan {
  private static final int MAX_QUESTIONS = 1_024;

  /** How far before a Kafka batch's time the batch that it follows is looked for. */
  private static final long LOOK_BACK_OFFSETS = 1_000_000;

  /**
   * What the log says of a producer.
   *
   * @param lastBatch the payload of its last batch, without the records; null if there is none
   * @param isOfCompactedTime whether compaction has passed messages as late as the batch in
   *     question
   */
  record Finding(@Nullable ByteBuffer lastBatch, boolean isOfCompactedTime) {
    static final Finding NOTHING = new Finding(null, false);

    /**
     * Whether a Kafka client's batch that is not in the log may have been compacted away. Under
     * LogAppendTime its time says nothing, so the epoch that was found is in doubt, and the next
     * few: each refusal makes the client send its other unanswered batches in a new one.
     */
    boolean mayHideOriginalOf(Replica replica, ByteBuffer payload) {
      return lastBatch != null
          && !Payload.isSelfNamed(payload)
          && !Payload.isTransactional(payload)
          && mayLackItsMark(lastBatch, replica)
          && replica.state().producers().isOfNewProducer(payload)
          && (Payload.wantsAppendTime(payload)
              ? Payload.producerEpoch(payload) - Payload.producerEpoch(lastBatch) < MAX_UNANSWERED
              : isOfCompactedTime);
    }

    /** Whether a self-named producer's last batch may have left both memory and the log. */
    boolean mayLackLaterBatches(Replica replica, ByteBuffer payload) {
      if (lastBatch != null) {
        return Payload.isSuperseded(lastBatch) || mayLackItsMark(lastBatch, replica);
      }
      PartitionState state = replica.state();
      return state.producers().forgottenBelow().of(true) > 0
          && state.producers().isOfNewProducer(payload)
          && (state.startOffset() > 0
              || (state.cleanup().compactBelow() > 0
                  && state.producers().mayHaveDroppedDevice(Payload.producerKey(payload))));
    }

    /**
     * Whether a device's batch is beyond the one that was found, and may still be a retry. The
     * device is then told that it is forgotten. A Kafka client would only send the batch again as
     * its first: see {@link #mayHideOriginalOf}.
     */
    boolean cannotJudge(Replica replica, ByteBuffer payload) {
      return lastBatch != null
          && Payload.isSelfNamed(payload)
          && Unstamped.spread(payload) <= 1
          && !Unstamped.isQuestion(payload)
          && Payload.sequence(payload) >= ProducerTrail.endingWith(lastBatch).next()
          && mayLackItsMark(lastBatch, replica);
    }

    /** Below level 6, compaction removed a producer's later batches and marked no earlier one. */
    private static boolean mayLackItsMark(ByteBuffer stored, Replica replica) {
      return Payload.baseOffset(stored) < replica.state().cleanup().compactBelow()
          && replica.predatesLevelSix();
    }
  }

  /** An idempotent client has no more batches than this in flight. */
  private static final int MAX_UNANSWERED = 5;

  /** The time of a batch that is looked for in the whole log. */
  private static final long ANY_TIME = Long.MIN_VALUE;

  private record Question(long key, long timeMillis, boolean looksBack, boolean isSpread) {}

  private final LogScans scans;
  private final KeyFilter filter;
  private final Replica replica;
  private final boolean isForSelfNamed;
  private final Runnable onFound;
  private final long term;
  private final Set<Question> waiting = new LinkedHashSet<>();
  private final Map<Question, Finding> answered = new HashMap<>();

  // The pass that is under way, if there are any such questions.
  private final Set<Question> sought = new LinkedHashSet<>();
  private final Map<Long, Finding> soFar = new HashMap<>();
  private long cursor;
  private boolean fillsFilter;
  private boolean isOfCompactedTime;

  /** Where the last whole pass ended. */
  private long answeredBelow;

  /** The filter has every producer of this kind with a batch below this offset. */
  private long filteredBelow;

  ProducerRecall(
      LogScans scans, KeyFilter filter, Replica replica, boolean isForSelfNamed, Runnable onFound) {
    this.scans = scans;
    this.filter = filter;
    this.replica = replica;
    this.isForSelfNamed = isForSelfNamed;
    this.onFound = onFound;
    term = replica.raft().term();
  }

  /** Null until the log has been read. {@code onFound} then runs, and the caller asks again. */
  @Nullable Finding find(ByteBuffer payload) {
    Question question = questionOf(payload);
    if ((isForSelfNamed && !replica.state().producers().mayHaveDroppedDevice(question.key))
        || (filteredBelow >= end() && !filter.mayHave(replica.partitionId(), question.key))) {
      return Finding.NOTHING;
    }
    Finding finding = answeredBelow >= end() ? answered.get(question) : null;
    if (finding == null && !sought.contains(question) && waiting.size() < MAX_QUESTIONS) {
      waiting.add(question);
      beginPass();
    }
    ByteBuffer last = finding == null ? null : finding.lastBatch;
    boolean hasExpired =
        last != null && Payload.baseOffset(last) + Payload.records(last) <= start();
    return hasExpired ? Finding.NOTHING : finding;
  }

  /** A batch that its leader stamped is stored under a time that its retry does not tell. */
  private Question questionOf(ByteBuffer payload) {
    long key = Payload.producerKey(payload);
    return isForSelfNamed || Payload.wantsAppendTime(payload)
        ? new Question(key, ANY_TIME, false, Unstamped.spread(payload) > 1)
        : new Question(
            key, Payload.firstTimeMillis(payload), Payload.sequence(payload) != 0, false);
  }

  private void beginPass() {
    if (!sought.isEmpty()) {
      return;
    }
    waiting.stream().filter(this::isOpen).forEach(sought::add);
    waiting.clear();
    sought.forEach(question -> soFar.put(question.key, Finding.NOTHING));
    fillsFilter = sought.stream().anyMatch(question -> question.timeMillis == ANY_TIME);
    isOfCompactedTime = fillsFilter;
    if (fillsFilter) {
      boolean mayBeEarlier =
          soFar.keySet().stream().anyMatch(key -> filter.mayHave(replica.partitionId(), key));
      readFrom(mayBeEarlier ? 0 : filteredBelow);
    } else if (!sought.isEmpty()) {
      long timeMillis = sought.stream().mapToLong(Question::timeMillis).min().orElseThrow();
      tiered()
          .findByTime(
              timeMillis,
              end(),
              then -> log().findByTime(timeMillis, start(), then),
              this::readFromTime);
    }
  }

  /** A Kafka client that is back in memory may still retry a batch from before it left. */
  private boolean isOpen(Question question) {
    return !isForSelfNamed
        || (replica.state().producers().isNewProducer(question.key)
            && (filteredBelow < end() || filter.mayHave(replica.partitionId(), question.key)));
  }

  private void readFromTime(Read read) {
    if (read instanceof Read.Entries(long firstOffset, var entries) && isWanted()) {
      isOfCompactedTime =
          !entries.isEmpty() && firstOffset < replica.state().cleanup().compactBelow();
      long back = sought.stream().anyMatch(Question::looksBack) ? LOOK_BACK_OFFSETS : 0;
      cursor = (entries.isEmpty() ? end() : Math.min(firstOffset, end())) - back;
      goOn();
    } else if (isWanted()) {
      endPass();
    }
  }

  @Override
  public void accept(List<ByteBuffer> payloads) {
    for (ByteBuffer stored : payloads) {
      long key = Payload.producerKey(stored);
      soFar.computeIfPresent(key, (_, _) -> findingOf(stored));
      if (isForSelfNamed && Payload.isSuperseded(stored)) {
        noteSuperseded(stored);
      } else if (fillsFilter && isOfThisKind(stored)) {
        filter.add(replica.partitionId(), key);
      }
      cursor = Payload.baseOffset(stored) + Payload.records(stored);
    }
    if (fillsFilter) {
      filteredBelow = Math.max(filteredBelow, cursor);
    }
    if (payloads.isEmpty() && cursor >= start()) {
      endPass(); // Damage. The producers will ask again, and a peer will repair it.
    } else {
      goOn();
    }
  }

  /**
   * Where numbers are spread, a partition takes any number from a producer that it does not know.
   * So an earlier batch is better than none. The mark has lost the sign of the producer's key.
   */
  private void noteSuperseded(ByteBuffer stored) {
    long id = Payload.producerId(stored);
    for (long key : new long[] {id, id | Long.MIN_VALUE}) {
      filter.add(replica.partitionId(), key);
      if (sought.contains(new Question(key, ANY_TIME, false, true))) {
        soFar.put(key, findingOf(stored));
      }
    }
  }

  private Finding findingOf(ByteBuffer stored) {
    return new Finding(Payload.headerOf(stored), isOfCompactedTime);
  }

  private boolean isOfThisKind(ByteBuffer stored) {
    return Payload.producerKey(stored) != Partitions.NO_PRODUCER
        && Payload.isSelfNamed(stored) == isForSelfNamed;
  }

  private void goOn() {
    if (Math.max(cursor, start()) >= end()) {
      answerAll();
    } else if (sought.stream().anyMatch(this::isOpen)) {
      readFrom(cursor);
    } else {
      endPass();
    }
  }

  private void readFrom(long offset) {
    cursor = Math.max(offset, start());
    scans.request(this);
  }

  private void answerAll() {
    if (answeredBelow < end() || answered.size() > MAX_QUESTIONS) {
      answered.clear();
    }
    answered.keySet().removeIf(question -> !isOpen(question));
    answeredBelow = end();
    sought.forEach(
        question -> answered.put(question, soFar.getOrDefault(question.key, Finding.NOTHING)));
    onFound.run();
    endPass();
  }

  private void endPass() {
    sought.clear();
    soFar.clear();
    beginPass();
  }

  private long start() {
    return Math.max(tiered().startOffset(), replica.state().startOffset());
  }

  private long end() {
    return Math.min(
        replica.state().producers().forgottenBelow().of(isForSelfNamed),
        replica.state().endOffset());
  }

  @Override
  public StoredLog log() {
    return replica.log();
  }

  @Override
  public TieredLog tiered() {
    return replica.tiered();
  }

  @Override
  public long cursor() {
    return cursor;
  }

  /** A pass serves everybody, so it has turns of its own. */
  @Override
  public long owner() {
    return Long.MIN_VALUE + replica.partitionId();
  }

  @Override
  public boolean isWanted() {
    return !replica.isDeleted() && replica.raft().term() == term;
  }
}
