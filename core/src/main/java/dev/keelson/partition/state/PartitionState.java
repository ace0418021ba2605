package dev.keelson.partition.state;

import static dev.keelson.partition.state.ProducerStates.SEQUENCE_MASK;
import static java.util.Objects.requireNonNull;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.milestone.Milestones;
import dev.keelson.partition.state.LeaderEpochs.Epoch;
import dev.keelson.partition.state.ProducerStates.BatchStart;
import dev.keelson.partition.state.ProducerStates.Producer;
import dev.keelson.raft.Entry;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.CleanupOffsets;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's replicated state: its offsets, epochs and producers. Each entry is summarized as it
 * is appended, and the summary is applied when it commits. So applying never reads the log, and a
 * new leader can check a retry against entries that have not committed yet.
 */
public final class PartitionState {
  /**
   * Stands where an encoded state has its start offset, and says that the offsets of compaction
   * come first. They are left out while they are 0, so that feature level 1 can read the state.
   */
  private static final long COMPACTED = -1;

  /** Comes first from feature level 5 on, and says that a record of tagged sections comes last. */
  private static final long HAS_SECTIONS = -2;

  /** A follower records the producers of this many batches at once, unless it is asked sooner. */
  private static final int MAX_UNRECORDED = 12;

  private static final long IDLE_MILLIS = 10_000;

  // The tags of those sections.
  private static final int PRODUCER_KINDS = 1;
  private static final int ARCHIVE = 3;
  private static final int SPREAD = 5;
  private static final int ADMITS_SINCE = 6;
  private static final int TRANSACTIONS = 7;

  private static final int DIGEST = 10;
  private static final int APPEND_MARK = 15;
  private static final int DROPPED_DEVICES = 16;
  private static final int DROPPED_PERIODS = 17;
  private static final int PRODUCER_NOTES = 18;
  private static final int FENCES = 20;
  private static final int EARLIER_SPREADS = 21;
  private static final int MILESTONES = 25;
  private static final int SEAL = 30;

  private static final List<Integer> UNSPREAD = List.of(1);

  /** Where a batch stands in its producer's sequence. */
  public sealed interface SequenceCheck {
    SequenceCheck NEXT = new Next();

    record Next() implements SequenceCheck {}

    /** It is in the log already, and all of it has committed if it is {@code saved}. */
    record Repeat(long offset, boolean saved) implements SequenceCheck {}

    /** Some of its predecessors are missing, and may be on their way. */
    record Early(int expected) implements SequenceCheck {}

    /**
     * It begins with messages that are in the log, and goes on past them. Or it only asks about
     * messages, and they are not all there.
     */
    record Overlap(int expected) implements SequenceCheck {}

    record Fenced() implements SequenceCheck {}
  }

  /** An entry that is not a batch. */
  private sealed interface Summary {
    long index();
  }

  private record EpochStarted(long index, Epoch epoch) implements Summary {}

  private record Allowed(long index, CleanupOffsets offsets) implements Summary {}

  private record Ignored(long index) implements Summary {}

  private record Untrimmed(long index, long offset) implements Summary {}

  private record Forgot(long index, int kept) implements Summary {}

  private record ForgotIdle(long index, ForgottenBelow below) implements Summary {}

  private record ForgotOne(long index, long key) implements Summary {}

  private record Restarted(long index, long key) implements Summary {}

  private record Declared(long index, int user) implements Summary {}

  private record Indexed(long index, UnaryOperator<ArchiveIndex> change) implements Summary {}

  private record Spread(long index, List<Integer> spreads) implements Summary {}

  private record Raised(long index, Fences fences) implements Summary {}

  private record Passed(long index, Milestones milestones) implements Summary {}

  private record Admits(long index, long sinceVersion) implements Summary {}

  private record Sealed(long index, long hiddenAt) implements Summary {}

  /** Where a producer stands after its newest uncommitted batch, which is at {@code index}. */
  private record Ahead(long index, Producer producer, boolean isNew) {}

  private final LeaderEpochs epochs = new LeaderEpochs();
  private final ProducerStates producers = new ProducerStates();

  private final RecentBatches batches = new RecentBatches();
  private long firstUncommitted;

  /**
   * Uncommitted batches are indexed by producer only when a batch has its sequence number checked.
   * So a follower never does it, and a quiet partition's leader seldom.
   */
  private long firstUnindexed;

  private long committedAtMillis;
  private long producersMillis;

  /** The other uncommitted entries, or null if there are none. */
  private @Nullable ArrayDeque<Summary> summaries;

  private @Nullable Map<Long, Ahead> newestByProducer;
  private int newProducers;
  private long appliedIndex;
  private CleanupOffsets cleanup = CleanupOffsets.NONE;
  private ArchiveIndex archive = ArchiveIndex.EMPTY;
  private @Nullable PartitionTransactions transactions;
  private long serviceMillis;
  private long endOffset;
  private long logEndOffset;
  private long uncommittedBytes;
  private long digestSinceIndex;
  private long digestSum;
  private long uncommittedDigestSum;
  private long admitsSince;

  /** Where the partition went on after its last recovery or restore. Only a leader needs it. */
  private long resumeOffset;

  private long logAdmitsSince;
  private long sealedAt;
  private long logSealedAt;
  private Fences fences = Fences.NONE;
  private Fences logFences = Fences.NONE;
  private Milestones milestones = Milestones.NONE;
  private Milestones logMilestones = Milestones.NONE;
  private long forgettingIndex;
  private long forgettingIdleIndex;
  private ForgottenBelow forgetsAheadBelow = ForgottenBelow.NOBODY;

  private List<Integer> spreads = UNSPREAD;
  private List<Integer> logSpreads = UNSPREAD;
  private Epoch logEpoch = epochs.last();

  /** The producers as of the applied index. Only this method may use the field. */
  private ProducerStates producers() {
    producers.setStart(startOffset());
    if (batches.first() < firstUncommitted) {
      setProducersTime(committedAtMillis);
      for (long batch = batches.first(); batch < firstUncommitted; batch++) {
        recordProducerOf(batch, producers);
      }
      batches.dropBefore(firstUncommitted);
    }
    setProducersTime(serviceMillis);
    return producers;
  }

  /** Until {@link #resumeAt}, decoded producers must keep the time of their snapshot. */
  private void setProducersTime(long millis) {
    if (millis != producersMillis) {
      producersMillis = millis;
      producers.setTime(millis);
    }
  }

  /** Gives back the memory that only a busy partition needs, if this one has become idle. */
  public void shrinkIfIdle(long nowMillis) {
    if (nowMillis - committedAtMillis > IDLE_MILLIS) {
      batches.shrink();
    }
  }

  public LeaderEpochs epochs() {
    return epochs;
  }

  public long appliedIndex() {
    return appliedIndex;
  }

  /** What the committed entries allow to be deleted. */
  public CleanupOffsets cleanup() {
    return cleanup;
  }

  public long startOffset() {
    return cleanup.startOffset();
  }

  public ArchiveIndex archive() {
    return archive;
  }

  /** The offset from which every replica needs the messages in its own log. */
  public long unarchivedOffset() {
    return Math.max(startOffset(), archive.endOffset());
  }

  /** How far the start could go back with no gap, and no value whose tombstone has gone. */
  public long lowestStartOffset() {
    return archive.endOffset() < startOffset()
        ? startOffset()
        : Math.max(archive.unbrokenFrom(), cleanup.compactBelow());
  }

  /** The offset after the last committed message. */
  public long endOffset() {
    return endOffset;
  }

  /** Where the oldest open transaction begins, or {@link Long#MAX_VALUE}. */
  public long firstOpenOffset() {
    return transactions == null ? Long.MAX_VALUE : transactions.firstOpenOffset();
  }

  /** Every transaction that begins below this offset has ended. */
  public long stableOffset() {
    return Math.min(endOffset, firstOpenOffset());
  }

  /** The oldest first. */
  public List<Transaction.Open> openTransactions() {
    return transactions == null ? List.of() : transactions.open();
  }

  public boolean hasHadTransactions() {
    return transactions != null;
  }

  /**
   * Whether a batch whose first number is in the log is of another transaction than the batch that
   * has it. librdkafka may use an aborted batch's numbers again.
   */
  public boolean isOfAnotherTransaction(ByteBuffer payload) {
    return Payload.isTransactional(payload)
        && (transactions == null || !transactions.hasBegunBy(payload));
  }

  public RecentAborts aborts() {
    return transactions == null ? RecentAborts.NONE : transactions.aborts();
  }

  /** Keeps to an equal share of the aborts that a node remembers for so many replicas. */
  public void shareAbortsAmong(int replicas) {
    if (transactions != null) {
      transactions.shareAbortsAmong(replicas);
    }
  }

  /**
   * For a state that was not made from its log. A transaction below the offset counts only if a
   * marker commits it.
   */
  public void forgetTransactionsBelow(long offset) {
    transactions = new PartitionTransactions(new RecentAborts(List.of(), offset, offset));
  }

  public long logEndOffset() {
    return logEndOffset;
  }

  /** The newest epoch in the log, committed or not. */
  public Epoch logEpoch() {
    return logEpoch;
  }

  /** The newest {@link PartitionCommand.KeysSpread} in the log, committed or not, or else 1. */
  public int logSpread() {
    return logSpreads.getLast();
  }

  /** 1, and then each {@link #logSpread} that the log has had. */
  public List<Integer> logSpreads() {
    return logSpreads;
  }

  private static List<Integer> followedBy(List<Integer> spreads, int last) {
    return Stream.concat(spreads.stream(), Stream.of(last)).distinct().toList();
  }

  /** The newest {@link PartitionCommand.AdmitSince} in the log, committed or not. */
  public long admitsSince() {
    return logAdmitsSince;
  }

  /** Those of the whole log, committed or not. */
  public Fences fences() {
    return logFences;
  }

  public Milestones milestones() {
    return milestones;
  }

  /** Those of the whole log, committed or not. */
  public Milestones logMilestones() {
    return logMilestones;
  }

  /** The last committed {@link PartitionCommand.Seal}, or 0. */
  public long sealedAt() {
    return sealedAt;
  }

  /** As {@link #sealedAt}, committed or not. */
  public long logSealedAt() {
    return logSealedAt;
  }

  /** The digest of the whole log, committed or not. */
  public LogDigest logDigest() {
    return new LogDigest(digestSinceIndex, digestSum + uncommittedDigestSum);
  }

  /**
   * Whether the applied entries can be those of which a leader has this digest. A digest that began
   * at another index shows nothing, and is adopted so that the next one will.
   */
  public boolean reconcile(LogDigest leaders) {
    if (leaders.sinceIndex() != digestSinceIndex) {
      setDigest(leaders);
    }
    return leaders.sum() == digestSum;
  }

  private void setDigest(LogDigest digest) {
    digestSinceIndex = digest.sinceIndex();
    digestSum = digest.sum();
  }

  public long uncommittedBytes() {
    return uncommittedBytes;
  }

  /** How many producers a partition may have: see {@link PartitionCommand.ProducersOf}. */
  public static final int MAX_PRODUCERS = ProducerStates.MAX_PRODUCERS;

  /** On a leader this includes those whose first batches have yet to commit. */
  public int producerCount() {
    return producers().count() + newProducers;
  }

  /** The memory that they take, counted in idle producers. */
  public int producerWeight() {
    return producers().weight() + newProducers;
  }

  /** Those that have yet to commit are taken for this user's. */
  public int producersOf(int user) {
    return producers().countOf(user) + newProducers;
  }

  /** See {@link ProducerStates#forEachUser}. */
  public int forEachProducersUser(IntConsumer visitor) {
    return producers().forEachUser(visitor);
  }

  /** Whether the log must say whose even the next producer of nobody is. */
  public boolean mustDeclareProducers() {
    return producers().isOfNamedUsers() || producerCount() >= ProducerStates.REMEMBERED;
  }

  /** See {@link ProducerStates#mayHaveDropped}. */
  public boolean mayHaveDroppedDevice(long key) {
    return producers().mayHaveDropped(key);
  }

  /** Whether a Kafka producer has left memory that got its ID at about the same time as this. */
  public boolean hasDroppedFromPeriodOf(long producerId) {
    return producers().hasDroppedFromPeriodOf(producerId);
  }

  public ForgottenBelow producersForgottenBelow() {
    return producers().forgottenBelow();
  }

  /**
   * Entries that have committed elsewhere forget these producers. So none of them is remembered
   * from now until the state gets there. {@link ForgottenBelow#NOBODY} calls that off.
   */
  public void forgetBelow(ForgottenBelow below) {
    forgetsAheadBelow = below;
    forgetAhead();
  }

  private void forgetAhead() {
    if (forgetsAheadBelow.exceeds(ForgottenBelow.NOBODY)
        && forgetsAheadBelow.exceeds(producers().forgottenBelow())) {
      producers().forgetBelow(forgetsAheadBelow.atMost(endOffset));
    }
  }

  /** Producers and archived messages age by the store's clock. */
  public void setTime(long serviceMillis) {
    this.serviceMillis = serviceMillis;
  }

  /** See {@link ProducerStates#resumeAt}. */
  public void resumeAt(long serviceMillis, boolean isOwn) {
    producers().resumeAt(serviceMillis, isOwn);
    producersMillis = serviceMillis;
    this.serviceMillis = serviceMillis;
    archive = isOwn ? archive : archive.receivedAt(serviceMillis);
  }

  /** See {@link ProducerStates#dropEarlierBatches}. */
  public void dropEarlierBatches(int idleSeconds) {
    producers().dropEarlierBatches(idleSeconds);
  }

  /**
   * The next entry that would drop from memory those who have been idle for so long, or null if
   * there are none. A self-named producer is dear to find in the log again, so it stays while its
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
    long idle = Math.min(producers().idleBelow(idleMillis), endOffset);
    for (long key : newestByProducer().keySet()) {
      idle = Math.min(idle, producers().lastOffsetOf(key));
    }
    if (idle < startOf(recoveryEpoch)) {
      return null;
    }
    int count = producers().count();
    var below = new ForgottenBelow(idle, Math.min(idle, startOffset()));
    int most = count - Math.ceilDiv(count, 8);
    if (isRunningOut && producers().countKeptBy(below) > most) {
      below = new ForgottenBelow(idle, Math.min(idle, producers().offsetThatKeeps(most)));
    }
    return producers().countKeptBy(below) == count ? null : new PartitionCommand.ForgetIdle(below);
  }

  /** Null if none of the producer's batches has committed, or it is not in memory. */
  public @Nullable ProducerTrail trailOf(long key) {
    return producers().trailOf(key);
  }

  /** Is told where a producer stands. */
  public interface PositionVisitor {
    void visit(long key, short epoch, int next);
  }

  /** Visits the {@code most} latest producers. */
  public void forLatestProducers(int most, PositionVisitor visitor) {
    producers()
        .forEachFrom(
            producers().offsetThatKeeps(most),
            (key, at) -> visitor.visit(key, at.epoch(), at.next()));
  }

  private long startOf(int epoch) {
    return epoch == 0 ? 0 : epochs.endOf(epoch - 1, endOffset).endOffset();
  }

  /** See {@link ProducerStates#lastOffsets}. */
  public List<Long> lastOffsetsOfProducers(int most) {
    return producers().lastOffsets(most);
  }

  /** Whether a command to forget producers is in the log, and has yet to commit. */
  public boolean isForgetting() {
    return forgettingIndex > appliedIndex;
  }

  /** As {@link #isForgetting}, for a command from {@link #forgetIdle}. */
  public boolean isForgettingIdle() {
    return forgettingIdleIndex > appliedIndex;
  }

  /**
   * After a snapshot is installed, the log is refilled with entries that the state already
   * includes.
   */
  public void appended(Entry entry) {
    if (entry.index() > appliedIndex) {
      ByteBuffer payload = entry.payload();
      switch (entry.kind()) {
        case DATA -> addBatch(entry);
        case LEADER -> add(new EpochStarted(entry.index(), Epoch.decode(payload.duplicate())));
        case COMMAND -> add(summarize(entry.index(), PartitionCommand.decode(payload)));
        case MEMBERSHIP -> {}
      }
    }
  }

  private Summary summarize(long index, PartitionCommand command) {
    return switch (command) {
      case PartitionCommand.Trim(long offset) ->
          new Allowed(index, new CleanupOffsets(Math.min(offset, logEndOffset), 0, 0));
      case PartitionCommand.Compact(long offset) ->
          new Allowed(index, new CleanupOffsets(0, Math.min(offset, logEndOffset), 0));
      case PartitionCommand.Purge(long offset) ->
          new Allowed(index, new CleanupOffsets(0, 0, Math.min(offset, logEndOffset)));
      case PartitionCommand.ForgetProducers(int kept) -> new Forgot(index, kept);
      case PartitionCommand.ForgetIdle(ForgottenBelow below) ->
          new ForgotIdle(index, below.atMost(logEndOffset));
      case PartitionCommand.RaiseFence(long fence) -> new Raised(index, logFences.with(fence));
      case PartitionCommand.Passed(var milestone) ->
          new Passed(index, logMilestones.with(milestone, logEndOffset));
      case PartitionCommand.Seal(long hiddenAt) -> new Sealed(index, hiddenAt);
      case PartitionCommand.AdmitSince(long version) -> new Admits(index, version);
      case PartitionCommand.ForgetProducer(long key) -> new ForgotOne(index, key);
      case PartitionCommand.RestartProducer(long key) -> new Restarted(index, key);
      case PartitionCommand.ProducersOf(int user) -> new Declared(index, user);
      case PartitionCommand.KeysSpread(int partitions) ->
          new Spread(index, followedBy(logSpreads, partitions));
      case PartitionCommand.Uploaded(var object, long clockMillis) ->
          new Indexed(index, before -> before.offer(object, clockMillis, serviceMillis));
      case PartitionCommand.Appended _ -> new Ignored(index);
      case PartitionCommand.Untrim(long offset) -> new Untrimmed(index, offset);
      case PartitionCommand.Floor(long offset) ->
          new Indexed(index, before -> before.brokenBelow(Math.min(offset, startOffset())));
      case PartitionCommand.Copied(long offset) ->
          new Indexed(index, before -> before.inheriting(offset, before.inherited().endOffset()));
      case PartitionCommand.Archived(long nonce, _) ->
          new Indexed(index, before -> before.confirm(nonce));
    };
  }

  private void addBatch(Entry entry) {
    if (Payload.isTransactional(entry.payload())) {
      noteTransactional(entry);
    }
    batches.add(entry, logEndOffset);
    countUncommitted(batches.end() - 1);
  }

  private void countUncommitted(long batch) {
    logEndOffset += batches.records(batch);
    uncommittedBytes += batches.bytes(batch);
    uncommittedDigestSum += batches.digest(batch);
  }

  private void noteTransactional(Entry entry) {
    if (transactions == null) {
      forgetTransactionsBelow(0);
    }
    requireNonNull(transactions).appended(entry.index(), logEndOffset, entry.payload());
  }

  private void add(Summary summary) {
    summaries = summaries == null ? new ArrayDeque<>(1) : summaries;
    summaries.addLast(summary);
    switch (summary) {
      case EpochStarted opened -> logEpoch = opened.epoch;
      case Raised raised -> logFences = raised.fences;
      case Passed passed -> logMilestones = passed.milestones;
      case Sealed sealed -> logSealedAt = sealed.hiddenAt;
      case Admits admits -> logAdmitsSince = admits.sinceVersion;
      case Forgot _, ForgotIdle _ -> {
        forgettingIndex = summary.index();
        forgettingIdleIndex = summary.index();
      }
      case ForgotOne forgot -> forgettingIndex = forgot.index;
      case Spread raised -> logSpreads = raised.spreads;
      case Allowed _, Untrimmed _, Ignored _, Restarted _, Declared _, Indexed _ -> {}
    }
  }

  /** Truncation is rare, so what was derived from the summaries is simply derived again. */
  public void truncateAfter(long index) {
    List<Summary> kept =
        summaries == null
            ? List.of()
            : summaries.stream().filter(summary -> summary.index() <= index).toList();
    summaries = null;
    firstUnindexed = firstUncommitted;
    newestByProducer = null;
    newProducers = 0;
    logEndOffset = endOffset;
    logAdmitsSince = admitsSince;
    logSealedAt = sealedAt;
    logFences = fences;
    logMilestones = milestones;
    uncommittedBytes = 0;
    uncommittedDigestSum = 0;
    forgettingIndex = 0;
    forgettingIdleIndex = 0;
    logEpoch = epochs.last();
    logSpreads = spreads;
    long batch = firstUncommitted;
    for (; batch < batches.end() && batches.index(batch) <= index; batch++) {
      countUncommitted(batch);
    }
    batches.dropFrom(batch);
    kept.forEach(this::add);
    if (transactions != null) {
      transactions.truncateAfter(index);
    }
  }

  /**
   * Takes back applied entries, which only a recovery asks for. It must first see them, in order.
   */
  public final class Undo {
    private final Map<Long, BatchStart> firstByProducer = new HashMap<>();
    private final List<PartitionCommand.Archived> confirmations = new ArrayList<>();
    private long seenIndex;
    private long seenDigestSum;
    private boolean isInexact;

    public void see(Entry entry) {
      ByteBuffer payload = entry.payload();
      seenIndex = entry.index();
      if (entry.kind() == Entry.Kind.DATA) {
        seenDigestSum += LogDigest.of(entry.index(), Payload.batchChecksum(payload));
      }
      if (entry.kind() == Entry.Kind.COMMAND) {
        switch (PartitionCommand.decode(payload)) {
          case PartitionCommand.Appended _ -> {}
          case PartitionCommand.Copied _ -> {} // The copies are there in any history.
          case PartitionCommand.Archived confirmation -> confirmations.add(confirmation);
          case PartitionCommand.Uploaded _ -> {} // The new history will never confirm it.
          case PartitionCommand.Passed _ -> {} // It holds for the new history too.
          default -> isInexact = true;
        }
      }
      isInexact |=
          entry.kind() == Entry.Kind.DATA
              && (Payload.isTransactional(payload)
                  || (logSpread() > 1 && Payload.isSelfNamed(payload))
                  || (Payload.producerEpoch(payload) > 0 && Payload.sequence(payload) == 0));
      if (entry.kind() == Entry.Kind.DATA
          && producers().get(Payload.producerKey(payload)) != null) {
        firstByProducer.putIfAbsent(
            Payload.producerKey(payload),
            new BatchStart(Payload.producerEpoch(payload), Payload.sequence(payload)));
      }
    }

    /**
     * False if one of the entries destroyed what came before it, or damage hides one. A command may
     * have deleted messages or forgotten producers, a marker closes a transaction, and a producer's
     * new epoch replaces its last. Numbers that are spread over partitions have gaps, so they
     * cannot be counted back. This replica would lead without them. Nor may its log have dropped
     * what will no longer count as archived.
     */
    public boolean isPossible(long logStartOffset) {
      return !isInexact
          && seenIndex >= appliedIndex
          && (confirmations.isEmpty()
              || logStartOffset <= Math.max(startOffset(), earlierArchive().endOffset()));
    }

    private ArchiveIndex earlierArchive() {
      ArchiveIndex earlier = archive;
      for (PartitionCommand.Archived confirmation : confirmations.reversed()) {
        earlier = earlier.withoutLast(confirmation.displaced());
      }
      return earlier;
    }

    /** Goes back to the entry {@code index}, whose messages end at {@code offset}. */
    public void rewindTo(long index, long offset) {
      appliedIndex = index;
      endOffset = offset;
      setDigest(
          index < digestSinceIndex
              ? new LogDigest(index, 0)
              : new LogDigest(digestSinceIndex, digestSum - seenDigestSum));
      archive = earlierArchive();
      epochs.rewind(offset);
      milestones = milestones.cutAt(offset);
      producers().rewind(offset, firstByProducer);
      truncateAfter(index);
    }
  }

  public void setResumeOffset(long offset) {
    resumeOffset = offset;
  }

  /** Makes a state from a backup that of a partition which has just the messages between these. */
  public void restoreTo(
      long startOffset, long offset, ArchiveIndex objects, boolean transactionsGoOn) {
    boolean keepsOpenOnes = transactionsGoOn && offset >= endOffset;
    if (offset < endOffset) {
      new Undo().rewindTo(appliedIndex, offset);
    }
    // A backup has the tombstones of all the values in it, and they have yet to be purged again.
    cleanup = new CleanupOffsets(startOffset, Math.min(cleanup.compactBelow(), offset), 0);
    archive = objects.receivedAt(serviceMillis);
    sealedAt = 0;
    logSealedAt = 0;

    if (transactions != null && !keepsOpenOnes) {
      forgetTransactionsBelow(offset);
    }
  }

  public void commit(long index) {
    if (summaries != null) {
      commit(summaries, index);
    }
    commitBatches(index);
    if (transactions != null) {
      transactions.commit(index);
    }
    appliedIndex = Math.max(appliedIndex, index);
    forgetAhead();
  }

  private void commit(ArrayDeque<Summary> uncommitted, long index) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().index() <= index) {
      commitBatches(uncommitted.getFirst().index());
      switch (uncommitted.removeFirst()) {
        case EpochStarted opened -> epochs.add(opened.epoch);
        case Raised raised -> {
          fences = raised.fences;
        }
        case Passed passed -> {
          milestones = passed.milestones;
        }
        case Admits admits -> {
          admitsSince = admits.sinceVersion;
        }
        case Sealed sealed -> {
          sealedAt = sealed.hiddenAt;
        }
        case Forgot forgot -> producers().keepNewest(forgot.kept);
        case ForgotIdle forgot -> producers().forgetBelow(forgot.below);
        case ForgotOne forgot -> producers().forget(forgot.key);
        case Restarted restarted -> producers().restart(restarted.key, endOffset);
        case Declared declared -> producers().declare(declared.user);
        case Spread raised -> {
          spreads = raised.spreads;
        }
        case Ignored _ -> {}
        case Untrimmed lowered ->
            cleanup =
                new CleanupOffsets(
                    Math.min(startOffset(), Math.max(lowered.offset, lowestStartOffset())),
                    cleanup.compactBelow(),
                    cleanup.purgeBelow());
        case Allowed allowed -> cleanup = cleanup.max(allowed.offsets);
        case Indexed step -> {
          archive = step.change.apply(archive);
        }
      }
    }
    summaries = uncommitted.isEmpty() ? null : uncommitted;
  }

  private void commitBatches(long index) {
    while (firstUncommitted < batches.end() && batches.index(firstUncommitted) <= index) {
      if (serviceMillis / 1000 != committedAtMillis / 1000) {
        producers(); // Ages are kept in whole seconds.
      }
      long batch = firstUncommitted++;
      long digest = batches.digest(batch);
      endOffset += batches.records(batch);
      uncommittedBytes -= batches.bytes(batch);
      uncommittedDigestSum -= digest;
      digestSum += digest;
      committedAtMillis = serviceMillis;
    }
    if (firstUncommitted - batches.first() >= MAX_UNRECORDED) {
      producers();
    }
  }

  private void recordProducerOf(long batch, ProducerStates all) {
    long key = batches.key(batch);
    if (key != Partitions.NO_PRODUCER) {
      all.record(
          key,
          batches.isSelfNamed(batch),
          batches.note(batch),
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
    if (key == Partitions.NO_PRODUCER) {
      return false;
    }
    indexUncommitted();
    return inLog(key) == null;
  }

  /**
   * A producer, and each of its epochs, must start at 0 and leave no gap. That is what makes every
   * lower sequence number a known duplicate, however old. If a leader lets a producer begin
   * elsewhere, the numbers before its beginning count as ahead.
   */
  public SequenceCheck checkSequence(ByteBuffer payload) {
    return checkSequence(payload, null);
  }

  /** {@code recalled} is the producer's last batch from before it left memory. */
  public SequenceCheck checkSequence(ByteBuffer payload, @Nullable ByteBuffer recalled) {
    long key = Payload.producerKey(payload);
    if (key == Partitions.NO_PRODUCER) {
      return SequenceCheck.NEXT;
    } else if (Payload.spread(payload) > 0 && Payload.spread(payload) < logSpread()) {
      return new SequenceCheck.Fenced();
    } else if (Payload.spread(payload) > 1) {
      ProducerQuestion question = ProducerQuestion.in(payload);
      if (question == ProducerQuestion.MOST_MESSAGES) {
        return new SequenceCheck.Overlap(producers().mostMessagesOf(key));
      } else if (question == ProducerQuestion.LEAST_MESSAGES) {
        return new SequenceCheck.Overlap(producers().leastMessagesOf(key));
      }
      indexUncommitted();
      Producer found = recalled == null ? null : Producer.endingWith(recalled);
      return found == null
          ? SpreadNumbers.check(
              payload,
              inLog(key),
              producers().get(key),
              resumeOffset > 0
                  && !Payload.hasRecords(payload)
                  && producers().lastOffsetOf(key) < resumeOffset)
          : SpreadNumbers.check(
              payload, found, found, Payload.baseOffset(requireNonNull(recalled)) < resumeOffset);
    }
    SequenceCheck check = checkSequence(key, payload, recalled);
    if (!Payload.isQuestion(payload)) {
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
    indexUncommitted();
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
    ProducerStates saved = producers();
    for (long batch = Math.max(firstUnindexed, firstUncommitted); batch < batches.end(); batch++) {
      long key = batches.key(batch);
      if (key != Partitions.NO_PRODUCER) {
        Ahead newest = newestUncommitted(key);
        Producer before = newest == null ? saved.get(key) : newest.producer;
        Producer after =
            Producer.after(
                before, batches.epoch(batch), batches.sequence(batch), batches.records(batch));
        boolean isNew = newest == null ? before == null : newest.isNew;
        newestByProducer().put(key, new Ahead(batches.index(batch), after, isNew));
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

  /** Where the producer stands at the end of the log. */
  private @Nullable Producer inLog(long key) {
    Ahead newest = newestUncommitted(key);
    return newest == null ? producers().get(key) : newest.producer;
  }

  private SequenceCheck repeat(long key, short epoch, int sequence, int records) {
    Producer saved = producers().get(key);
    int behind = saved == null || saved.epoch() != epoch ? 0 : saved.behind(sequence);
    if (saved != null && behind > 0 && behind <= saved.known()) {
      long offset = requireNonNull(trailOf(key)).offsetOf(sequence);
      return new SequenceCheck.Repeat(offset, behind >= records);
    }
    return new SequenceCheck.Repeat(uncommittedOffsetOf(key, epoch, sequence), false);
  }

  private long uncommittedOffsetOf(long key, short epoch, int sequence) {
    for (long batch = batches.end() - 1; batch >= firstUncommitted; batch--) {
      if (batches.key(batch) == key && batches.epoch(batch) == epoch) {
        int within = (sequence - batches.sequence(batch)) & SEQUENCE_MASK;
        if (within < batches.records(batch)) {
          return batches.offset(batch) + within;
        }
      }
    }
    return -1;
  }

  private boolean isCompacted() {
    return cleanup.compactBelow() > 0 || cleanup.purgeBelow() > 0;
  }

  /**
   * Writes the state as of the applied index. The buffer's position is at the state's end.
   *
   * @param before how many bytes to leave in front, for the caller
   * @param after how many to leave behind
   */
  public ByteBuffer encode(int before, int after) {
    var sections = new Encoder();
    sections.tagged(PRODUCER_KINDS, producers(), null, all -> all.encodeKinds(sections));
    sections.tagged(
        ARCHIVE, archive.readAt(serviceMillis), ArchiveIndex.EMPTY, index -> index.write(sections));
    sections.tagged(SPREAD, spreads.getLast(), 1, sections::number);
    sections.tagged(ADMITS_SINCE, admitsSince, 0L, sections::number);
    sections.tagged(TRANSACTIONS, transactions, null, all -> all.write(sections));

    var digest = new LogDigest(digestSinceIndex, digestSum);
    sections.tagged(DIGEST, digest, null, each -> each.write(sections));
    sections.ignorable(DROPPED_DEVICES, producers().dropped(), null, all -> all.write(sections));
    sections.ignorable(
        DROPPED_PERIODS,
        producers().droppedPeriods(),
        null,
        all -> sections.bytes(ByteBuffer.wrap(all.toByteArray())));
    sections.ignorable(
        PRODUCER_NOTES, producers().encodesNotes(), false, _ -> producers().encodeNotes(sections));
    sections.tagged(FENCES, fences, Fences.NONE, all -> all.write(sections));
    List<Integer> earlier = spreads.subList(0, Math.max(1, spreads.size() - 1));
    sections.ignorable(
        EARLIER_SPREADS, earlier, UNSPREAD, all -> sections.list(all, sections::number));
    sections.tagged(MILESTONES, milestones, Milestones.NONE, all -> all.write(sections));
    sections.tagged(SEAL, sealedAt, 0L, sections::number).end();
    int offsets = 8 + (isCompacted() ? 40 : 16);
    int rest = epochs.encodedBytes() + producers().encodedBytes() + sections.written().remaining();
    ByteBuffer out = ByteBuffer.allocate(before + offsets + rest + after).position(before);
    out.putLong(HAS_SECTIONS);
    if (isCompacted()) {
      out.putLong(COMPACTED).putLong(cleanup.compactBelow()).putLong(cleanup.purgeBelow());
    }
    out.putLong(cleanup.startOffset()).putLong(endOffset);
    epochs.encode(out);
    producers().encode(out);
    return out.put(sections.written());
  }

  /** Release 0.5.0 wrote these three numbers when it appended a returned stream. */
  private static List<Long> skipAppendMark(Decoder in) {
    return in.end(List.of(in.number(), in.number(), in.number()));
  }

  public static PartitionState decode(long index, ByteBuffer in) {
    var state = new PartitionState();
    state.appliedIndex = index;
    state.digestSinceIndex = index;
    long first = in.getLong();
    boolean hasSections = first == HAS_SECTIONS;
    first = hasSections ? in.getLong() : first;
    long compactBelow = first == COMPACTED ? in.getLong() : 0;
    long purgeBelow = first == COMPACTED ? in.getLong() : 0;
    long startOffset = first == COMPACTED ? in.getLong() : first;
    state.cleanup = new CleanupOffsets(startOffset, compactBelow, purgeBelow);
    state.endOffset = in.getLong();
    state.epochs.decode(in);
    state.producers().decode(in);
    if (hasSections) {
      var sections = new Decoder(in);
      sections.tagged(PRODUCER_KINDS, () -> state.producers().decodeKinds(sections));
      state.archive =
          sections.tagged(ARCHIVE, () -> ArchiveIndex.read(sections), ArchiveIndex.EMPTY);
      int spread = sections.tagged(SPREAD, sections::integer, 1);
      state.admitsSince = sections.tagged(ADMITS_SINCE, sections::number, 0L);
      state.transactions =
          sections.tagged(TRANSACTIONS, () -> PartitionTransactions.read(sections));

      state.setDigest(sections.tagged(DIGEST, () -> LogDigest.read(sections), state.logDigest()));
      sections.tagged(APPEND_MARK, () -> skipAppendMark(sections));
      state
          .producers()
          .setDropped(sections.tagged(DROPPED_DEVICES, () -> DroppedDevices.read(sections)));
      state
          .producers()
          .setDroppedPeriods(
              sections.tagged(DROPPED_PERIODS, () -> BitSet.valueOf(sections.bytes())));
      sections.tagged(PRODUCER_NOTES, () -> state.producers().decodeNotes(sections));
      state.fences = sections.tagged(FENCES, () -> Fences.read(sections), Fences.NONE);
      List<Integer> earlier =
          sections.tagged(EARLIER_SPREADS, () -> sections.list(sections::integer), UNSPREAD);
      state.spreads = spread == 1 ? UNSPREAD : followedBy(earlier, spread);
      state.milestones =
          sections.tagged(MILESTONES, () -> Milestones.read(sections), Milestones.NONE);
      state.sealedAt = sections.tagged(SEAL, sections::number, 0L);
      sections.end();
      in.position(in.limit() - sections.rest().remaining());
    }
    state.truncateAfter(index);
    return state;
  }
}
