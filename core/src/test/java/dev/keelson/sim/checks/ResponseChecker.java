package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.DUPLICATE_MEANS_STORED;
import static dev.keelson.sim.checks.Invariant.EPOCHS_NEVER_FALL;
import static dev.keelson.sim.checks.Invariant.GAP_FREE_PREFIX;
import static dev.keelson.sim.checks.Invariant.NOTHING_VANISHES;
import static dev.keelson.sim.checks.Invariant.NO_DUPLICATE;
import static dev.keelson.sim.checks.Invariant.PRODUCER_ORDER;
import static dev.keelson.sim.checks.Invariant.REFUSED_MEANS_NOT_STORED;
import static dev.keelson.sim.checks.Invariant.SAVED_MEANS_COMMITTED;
import static dev.keelson.sim.checks.Invariant.SEQUENCE_ADVICE_IS_TRUE;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.state.ArchiveCommand;
import dev.keelson.partition.state.Payload;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.Publish.Sequence;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.network.SimNetwork;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks what clients are told about one partition against what is committed at that instant. */
public final class ResponseChecker {
  private static final int RECENT_EPOCHS = 8;

  private final PartitionHistory partition;
  private final Map<Sequence, Publish> stored = new HashMap<>();

  /**
   * Batches that were no longer retained when their producer began again. A node forwards a batch
   * again for up to half a minute, which only in a simulation is long enough for that.
   */
  private final Set<Publish> expired = new HashSet<>();

  /** The sequence number that each producer must store next. */
  private final Map<Long, Sequence> next = new HashMap<>();

  private final ForgettingChecker forgetting;
  private final ContentChecker contents = new ContentChecker();

  private final Map<Long, Publish> lastSavedVia = new HashMap<>();
  private final Map<Integer, Long> newestSavedSentNanos = new HashMap<>();
  private final Map<Integer, Long> newestLargeSavedSentNanos = new HashMap<>();
  private final Map<Long, Integer> highestEpochSent = new HashMap<>();
  private final Map<Integer, Integer> leaderByEpoch = new HashMap<>();
  private final TreeMap<Long, Integer> epochByTerm = new TreeMap<>();
  private long trimmedBelow;
  private long longestLogBytes;
  private long retentionBytes = Long.MAX_VALUE;

  ResponseChecker(PartitionHistory partition) {
    this.partition = partition;
    forgetting = new ForgettingChecker(partition);
  }

  public long endOffset() {
    return partition.lastCommitted().endOffset;
  }

  /** A leader has written a new entry. */
  void written(WrittenEntry written) {
    longestLogBytes = Math.max(longestLogBytes, written.endBytes);
    // Retention writes the same entries as a client's trim, but must keep to its limit. The
    // controller has no retention, and trims its own log.
    boolean isController = partition.partitionId == Cluster.CONTROLLER_PARTITION;
    long askedBelow = isController ? Long.MAX_VALUE : partition.settings.trimAskedBelow();
    trimmedBelow = Math.max(trimmedBelow, Math.min(written.startOffset, askedBelow));
  }

  long longestLogBytes() {
    return longestLogBytes;
  }

  /** From now on, retention may drop all but the newest {@code bytes}. */
  void mayKeepOnly(long bytes) {
    retentionBytes = Math.min(retentionBytes, bytes);
  }

  public void sent(Publish publish) {
    if (publish.sequence != null) {
      highestEpochSent.merge(publish.sequence.producer(), publish.sequence.epoch(), Math::max);
      publish.savedBefore = savedInEpoch(publish.sequence);
      publish.wasDropped = forgetting.isDropped(publish.sequence.producer());
      publish.wasLost = forgetting.isLost(publish.sequence.producer());
    }
  }

  void committed(WrittenEntry entry) {
    if (entry.command != null) {
      forgetting.committed(entry, entry.command);
    }
    Publish publish = entry.publish;
    if (publish == null) {
      return;
    }
    Sequence sequence = publish.sequence;
    if (sequence != null) {
      noteBeginning(sequence);
      forgetting.wrote(sequence.producer(), entry);
    }
    if ((publish.storedAt >= 0 && !expired.remove(publish))
        || (sequence != null && stored.containsKey(sequence))) {
      throw NO_DUPLICATE.broken("%s of %s was stored before".formatted(entry, partition));
    }
    if (isRefusal(publish.outcome()) || !publish.partition.equals(partition)) {
      throw REFUSED_MEANS_NOT_STORED.broken(
          "%s of %s was answered with %s".formatted(entry, partition, publish.outcome()));
    }
    publish.storedAt = entry.firstOffset();
    requireNoGapBefore(publish);
    if (sequence != null) {
      Sequence expected = next.get(sequence.producer());
      if (sequence.first() != savedInEpoch(sequence)
          || (expected != null && sequence.epoch() < expected.epoch())) {
        throw PRODUCER_ORDER.broken(
            "%s of %s comes where %s should".formatted(entry, partition, expected));
      }
      stored.put(sequence, publish);
      if (publish.isSelfNamed) {
        contents.committed(publish);
      }
      next.put(
          sequence.producer(),
          new Sequence(sequence.producer(), sequence.epoch(), sequence.first() + publish.records));
    }
  }

  /**
   * A producer whose last batch is no longer retained may go back: to 0, or to the end of the last
   * batch that compaction has left. No other producer may, and none may begin anywhere but at 0.
   */
  private void noteBeginning(Sequence sequence) {
    long producer = sequence.producer();
    if (!forgetting.mayBeLost(producer)) {
      return;
    }
    boolean mayGoOnHere =
        forgetting.mayGoOn(producer)
            && (sequence.first() == savedInEpoch(sequence)
                || (partition.compaction.mayBeCompacted()
                    && forgetting.hasExpected(producer, sequence.first())));
    int from = mayGoOnHere ? sequence.first() : 0;
    for (Sequence old : List.copyOf(stored.keySet())) {
      if (old.producer() == producer && old.first() >= from) {
        Publish earlier = Objects.requireNonNull(stored.remove(old));
        if (!LongStream.range(earlier.storedAt, earlier.storedAt + earlier.records)
            .allMatch(forgetting::mayBeGone)) {
          throw NO_DUPLICATE.broken(
              "%s of %s goes back past %s, which is retained"
                  .formatted(sequence, partition, earlier));
        }
        expired.add(earlier);
      }
    }
    next.put(producer, new Sequence(producer, sequence.epoch(), from));
  }

  /** A restored cluster may use the terms again that the old one's lost leaders had. */
  void forgetEpochsAfter(long term) {
    epochByTerm.tailMap(term, false).clear();
  }

  /** A recovery has taken back the last committed entry. */
  void givenUp(WrittenEntry entry) {
    lastSavedVia.clear();
    Publish publish = entry.publish;
    if (publish != null) {
      publish.storedByARivalAt = partition.mayHaveRivals() ? publish.storedAt : -1;
      publish.storedAt = -1;
      if (publish.sequence != null) {
        stored.remove(publish.sequence);
        if (publish.isSelfNamed) {
          contents.givenUp(publish);
        }
        forgetting.givenUp(publish.sequence.producer());
        next.put(publish.sequence.producer(), publish.sequence);
      }
    }
  }

  private void requireNoGapBefore(Publish publish) {
    Publish earlier = publish.appendedAfter;
    while (earlier != null && isRefusal(earlier.outcome())) {
      earlier = earlier.appendedAfter;
    }
    if (earlier != null && earlier.storedAt < 0) {
      throw Invariant.LEADERSHIP_LEAVES_NO_GAP.broken(
          "%s is in %s, but not %s, which got %s"
              .formatted(publish, partition, earlier, earlier.outcome()));
    }
  }

  private void requireCallOrder(Publish saved) {
    Publish other = lastSavedVia.put(saved.via, saved);
    if (other != null && (other.id < saved.id) != (other.storedAt < saved.storedAt)) {
      throw Invariant.CALLS_KEEP_THEIR_ORDER.broken(
          "%s has %s at %d and %s at %d"
              .formatted(partition, other, other.storedAt, saved, saved.storedAt));
    }
  }

  /**
   * Whether the node has said that a batch which was sent since then is saved.
   *
   * @param large whether to count only batches that do not fit in one packet
   */
  boolean hasSavedThrough(SimNode node, long sinceNanos, boolean large) {
    var newest = large ? newestLargeSavedSentNanos : newestSavedSentNanos;
    return newest.getOrDefault(node.id(), -1L) >= sinceNanos;
  }

  public void check(SimNode node, Publish publish, Outcome outcome) {
    if (publish.sequence == null && publish.via > 0 && publish.storedAt >= 0 && publish.isSaved()) {
      requireCallOrder(publish);
    }
    Sequence sequence = publish.sequence;
    Publish original = sequence == null || publish.storedAt >= 0 ? publish : stored.get(sequence);
    long storedAt = original == null ? -1 : original.storedAt;
    if (original != null && publish.isSaved()) {
      newestSavedSentNanos.merge(node.id(), original.sentNanos(), Math::max);
      if (original.sizeBytes > SimNetwork.MTU_BYTES) {
        newestLargeSavedSentNanos.merge(node.id(), original.sentNanos(), Math::max);
      }
    }
    Invariant broken =
        switch (outcome) {
          case Outcome.Saved(long offset, _) ->
              offset >= 0 && (offset == storedAt || offset == publish.storedByARivalAt)
                  ? null
                  : SAVED_MEANS_COMMITTED;
          case Outcome.Duplicate(long offset, _) ->
              sequence != null && isTrueDuplicate(publish, storedAt, offset)
                  ? null
                  : DUPLICATE_MEANS_STORED;
          case Outcome.OutOfSequence(int expected) ->
              sequence != null && isTrueAdvice(publish, sequence, expected)
                  ? null
                  : SEQUENCE_ADVICE_IS_TRUE;
          case Outcome.Reused(int number, int following) ->
              sequence != null
                      && contents.differsAt(publish, number)
                      && isTrueNext(publish, sequence, following)
                  ? null
                  : SEQUENCE_ADVICE_IS_TRUE;
          case Outcome.Used _ when !publish.isSelfNamed ->
              storedAt >= 0 && forgetting.mayBeGone(storedAt) ? null : SEQUENCE_ADVICE_IS_TRUE;
          case Outcome.Used(int following) ->
              sequence != null
                      && contents.mayLackAny(publish, forgetting::mayBeGone)
                      && isTrueNext(publish, sequence, following)
                  ? null
                  : SEQUENCE_ADVICE_IS_TRUE;
          case Outcome.Refused(Outcome.Reason reason) ->
              reason != Outcome.Reason.FENCED || (sequence != null && isSuperseded(sequence))
                  ? null
                  : SEQUENCE_ADVICE_IS_TRUE;
          case Outcome.Unknown _ -> null;
        };
    if (sequence != null
        && outcome instanceof Outcome.OutOfSequence
        && forgetting.wasLostThroughout(publish)) {
      forgetting.toldToBeginAgain(sequence.producer());
    }
    if (isRefusal(outcome) && publish.storedAt >= 0) {
      broken = REFUSED_MEANS_NOT_STORED;
    }
    if (broken != null) {
      throw broken.broken(
          "%s to %s was answered with %s; it is stored at %d, and its producer is at %s"
              .formatted(
                  publish,
                  partition,
                  outcome,
                  storedAt,
                  sequence == null ? null : next.get(sequence.producer())));
    }
  }

  /** Once a producer is lost, its numbers may stand for new messages. */
  private boolean isTrueDuplicate(Publish publish, long storedAt, long offset) {
    if (forgetting.wasLostThroughout(publish)) {
      return false;
    } else if (publish.isSelfNamed) {
      return contents.hasSaved(publish, publish.records)
          && (offset == -1 || contents.beginsAt(publish, offset));
    }
    return (storedAt >= 0 && (offset == storedAt || offset == -1))
        || (forgetting.mayBeLostDuring(publish)
            && expired.stream()
                .anyMatch(
                    old ->
                        Objects.equals(old.sequence, publish.sequence)
                            && (offset == old.storedAt || offset == -1)));
  }

  private boolean isTrueAdvice(Publish publish, Sequence sequence, int expected) {
    int overlap = expected - sequence.first();
    Publish original = stored.get(sequence);
    // A Kafka producer that has gone on after it was dropped has no earlier batch vouched for.
    boolean isOutOfSequence =
        overlap < 0
            || (publish.isSelfNamed
                ? overlap < publish.records && contents.hasSaved(publish, overlap)
                : original == null
                    ? forgetting.mayBeLostDuring(publish)
                    : forgetting.isOld(original));
    return overlap != 0 && isOutOfSequence && isTrueNext(publish, sequence, expected);
  }

  /**
   * The sequence number that a refusal says is next must have been the right one at some instant
   * between the request and its answer.
   */
  private boolean isTrueNext(Publish publish, Sequence sequence, int expected) {
    if (forgetting.wasLostThroughout(publish)) {
      return expected == 0;
    } else if (forgetting.mayBeLostDuring(publish)) {
      return forgetting.hasExpected(sequence.producer(), expected);
    }
    return expected >= publish.savedBefore
        && (expected <= savedInEpoch(sequence) || isSuperseded(sequence));
  }

  private boolean isSuperseded(Sequence sequence) {
    return highestEpochSent.getOrDefault(sequence.producer(), 0) > sequence.epoch();
  }

  private int savedInEpoch(Sequence sequence) {
    Sequence expected = next.get(sequence.producer());
    return expected != null && expected.epoch() == sequence.epoch() ? expected.first() : 0;
  }

  private static boolean isRefusal(@Nullable Outcome outcome) {
    return outcome instanceof Outcome.Refused
        || outcome instanceof Outcome.OutOfSequence
        || outcome instanceof Outcome.Reused
        || outcome instanceof Outcome.Used;
  }

  /** {@code endAtCall} is where the partition ended when the read was asked for. */
  public void checkRead(long offset, long endAtCall, ReadResult result) {
    switch (result) {
      case ReadResult.Batches(var batches, long startOffset, long endOffset, _, _, _) -> {
        checkRange(startOffset, endOffset);
        long nextOffset = offset;
        for (ByteBuffer batch : batches) {
          boolean isMadeUp =
              (nextOffset < startOffset || !partition.compaction.mayBeCompacted())
                  && nextOffset < endOffset()
                  && partition.holding(nextOffset).isGap
                  && SimBatches.epochOf(batch) < 0;
          if (!isMadeUp && isFiller(nextOffset, batch)) {
            nextOffset = Payload.endOffsetOfBatch(batch);
          } else {
            nextOffset = isMadeUp ? checkJump(nextOffset, batch) : checkBatch(nextOffset, batch);
          }
        }
      }
      case ReadResult.OutOfRange(long startOffset, long endOffset, _) -> {
        checkRange(startOffset, endOffset);
        if (offset >= startOffset && offset <= endAtCall) {
          throw NOTHING_VANISHES.broken(
              "offset %d of %s, which ends at %d, got %s"
                  .formatted(offset, partition, endAtCall, result));
        }
      }
      case ReadResult.Unavailable _ -> {}
    }
  }

  /** For a read whose end offset a client takes for the end of the partition. */
  public void checkEndIsCurrent(long endAtCall, ReadResult result) {
    if (result instanceof ReadResult.Batches read && read.endOffset() < endAtCall) {
      throw Invariant.CONFIRMED_END_IS_CURRENT.broken(
          "a read says that %s ends at %d, but it had reached %d"
              .formatted(partition, read.endOffset(), endAtCall));
    }
  }

  /** A search by time must skip no batch that is late enough and still kept. */
  public void checkSearch(long timeMillis, long endAtCall, ReadResult result) {
    if (result instanceof ReadResult.Batches(var batches, long startOffset, _, _, _, _)) {
      long found = batches.isEmpty() ? endAtCall : SimBatches.offsetOf(batches.getFirst());
      checkRead(found, endAtCall, result);
      for (long offset = startOffset;
          offset < found;
          offset = partition.holding(offset).endOffset) {
        if (partition.holding(offset).timeMillis >= timeMillis
            && !partition.holding(offset).isGap
            && !LongStream.range(offset, partition.holding(offset).endOffset)
                .allMatch(partition.compaction::isRemovable)) {
          throw NOTHING_VANISHES.broken(
              "a search of %s by time finds %d, and skips %d".formatted(partition, found, offset));
        }
      }
    }
  }

  /** Whether the batch is empty, and its offsets had been deleted when they were first uploaded. */
  private boolean isFiller(long offset, ByteBuffer batch) {
    long endOffset = Payload.endOffsetOfBatch(batch);
    if (partition.compaction.mayBeCompacted()
        || SimBatches.epochOf(batch) >= 0
        || endOffset <= offset
        || !SimBatches.messages(batch).isEmpty()) {
      return false;
    }
    for (WrittenEntry at = partition.lastCommitted(); at.index > 0; at = at.previous()) {
      if (at.command instanceof ArchiveCommand.Uploaded(var object, _)
          && object.name().firstOffset() <= offset) {
        return endOffset <= Math.min(object.endOffset(), at.startOffset);
      }
    }
    return false;
  }

  /**
   * Any other empty batch may stand for a recovery's jump, which has been deleted or left out of a
   * copy, and for nothing else.
   */
  private long checkJump(long offset, ByteBuffer batch) {
    long endOffset = Payload.endOffsetOfBatch(batch);
    if (endOffset <= offset) {
      throw NOTHING_VANISHES.broken(
          "a read of %s at %d gets no further".formatted(partition, offset));
    }
    for (long at = offset; at < endOffset; at = partition.holding(at).endOffset) {
      if (!partition.holding(at).isGap || !SimBatches.messages(batch).isEmpty()) {
        throw NOTHING_VANISHES.broken(
            "a read of %s at %d passes over offset %d".formatted(partition, offset, at));
      }
    }
    return endOffset;
  }

  private long checkBatch(long offset, ByteBuffer batch) {
    if (partition.compaction.mayBeCompacted()) {
      long endOffset = partition.compaction.checkBatch(offset, batch);
      if (!SimBatches.messages(batch).isEmpty()) {
        checkEpoch(partition.holding(endOffset - 1).term, SimBatches.epochOf(batch));
      }
      return endOffset;
    }
    WrittenEntry entry = partition.holding(offset);
    if (offset >= endOffset()
        || SimBatches.offsetOf(batch) != entry.firstOffset()
        || (entry.publish != null && entry.publish.checksum != SimBatches.checksum(batch))) {
      throw GAP_FREE_PREFIX.broken(
          "offset %d of %s is in %s, but the batch read differs, and says that it is at %d"
              .formatted(offset, partition, entry, SimBatches.offsetOf(batch)));
    }
    checkEpoch(entry.term, SimBatches.epochOf(batch));
    return entry.endOffset;
  }

  private void checkRange(long startOffset, long endOffset) {
    if (endOffset > endOffset() || startOffset > endOffset) {
      throw GAP_FREE_PREFIX.broken(
          "%s ends at %d, but was said to span %d to %d"
              .formatted(partition, endOffset(), startOffset, endOffset));
    }
    // As in Kafka, what is not yet committed counts towards a limit on size.
    if (startOffset > Math.max(trimmedBelow, endOfFirstGap())
        && longestLogBytes - partition.holding(startOffset - 1).endBytes < retentionBytes) {
      throw NOTHING_VANISHES.broken("%s was said to start at %d".formatted(partition, startOffset));
    }
  }

  /** No message was ever below this offset, as in a stream whose name has been used before. */
  private long endOfFirstGap() {
    long offset = 0;
    while (offset < endOffset() && partition.holding(offset).isGap) {
      offset = partition.holding(offset).endOffset;
    }
    return offset;
  }

  /** A leadership begins inside the commit of its leader's first entry. */
  public void leadershipBegan(SimNode node, LeaderHandle leadership, long term) {
    Integer leader = leaderByEpoch.putIfAbsent(leadership.epoch(), node.id());
    if (leader != null && leader != node.id() && !partition.mayHaveRivals()) {
      throw EPOCHS_NEVER_FALL.broken(
          "n%d and %s both led epoch %d of %s"
              .formatted(leader, node, leadership.epoch(), partition));
    }
    checkEpoch(term, leadership.epoch());
    partition.settings.checkStart(leadership.startOffset(), node);
  }

  /**
   * A consumer that has read up to some offset must be told exactly where that epoch ended, and at
   * once if the epoch is too recent to have been forgotten.
   */
  public void checkEndOfEpoch(SimNode node, LeaderHandle leadership, long offset) {
    Integer epoch =
        offset < leadership.endOffset() ? epochByTerm.get(partition.holding(offset).term) : null;
    if (epoch == null) {
      return;
    }
    var answered = new AtomicBoolean();
    ask(leadership, offset, epoch, answered::set);
    if (answered.get()) {
      return;
    } else if (leadership.epoch() - epoch < RECENT_EPOCHS) {
      throw EPOCHS_NEVER_FALL.broken(
          "%s does not know where epoch %d of %s ended".formatted(node, epoch, partition));
    }
    askUntilAnswered(node, leadership, offset, epoch);
  }

  /** A read of the log can fail, but the node owes an answer for as long as it leads. */
  private void askUntilAnswered(SimNode node, LeaderHandle leadership, long offset, int epoch) {
    node.<Boolean>request(
        (_, reply) ->
            node.loop().schedule(Nanos.millis(100), () -> ask(leadership, offset, epoch, reply)),
        true,
        answered -> {
          if (!answered && !leadership.isOver()) {
            askUntilAnswered(node, leadership, offset, epoch);
          }
        });
  }

  private void ask(LeaderHandle leadership, long offset, int epoch, Consumer<Boolean> answered) {
    leadership
        .reader()
        .endOfEpoch(
            epoch,
            end -> {
              if (end != null) {
                checkEndOfEpoch(leadership, offset, epoch, end);
              }
              answered.accept(end != null);
            });
  }

  private void checkEndOfEpoch(
      LeaderHandle leadership, long offset, int epoch, PartitionReader.EpochEnd end) {
    long endOffset = end.endOffset();
    int last = epochByTerm.getOrDefault(partition.holding(endOffset - 1).term, epoch);
    int following =
        endOffset < leadership.endOffset()
            ? epochByTerm.getOrDefault(partition.holding(endOffset).term, Integer.MAX_VALUE)
            : Integer.MAX_VALUE;
    if (end.epoch() != epoch || endOffset <= offset || last != epoch || following <= epoch) {
      throw EPOCHS_NEVER_FALL.broken(
          "offset %d of %s is in epoch %d, whose end is given as %s"
              .formatted(offset, partition, epoch, end));
    }
  }

  private void checkEpoch(long term, int epoch) {
    var before = epochByTerm.floorEntry(term);
    var after = epochByTerm.ceilingEntry(term);
    if (!partition.mayHaveRivals()
        && ((before != null && before.getValue() > epoch)
            || (after != null && after.getValue() < epoch))) {
      throw EPOCHS_NEVER_FALL.broken(
          "term %d of %s has epoch %d, between %s and %s"
              .formatted(term, partition, epoch, before, after));
    }
    epochByTerm.put(term, epoch);
  }
}
