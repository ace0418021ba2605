package dev.keelson.partition.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.milestone.Milestones;
import dev.keelson.partition.state.LeaderEpochs.Epoch;
import dev.keelson.partition.state.ProducerStates.BatchStart;
import dev.keelson.raft.Entry;
import dev.keelson.store.CleanupOffsets;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A partition's replicated state. This class follows the log: it counts the batches, and passes
 * each other entry to its {@link Section}. An entry is summarized as it is appended, and the
 * summary is applied when it commits, so applying never reads the log.
 */
public final class PartitionState implements LogPosition {
  /** Comes first from feature level 5 on, and says that a record of tagged fields comes last. */
  private static final long HAS_FIELDS = -2;

  /** A follower records the producers of this many batches at once, unless it is asked sooner. */
  private static final int MAX_UNRECORDED = 12;

  private static final long IDLE_MILLIS = 10_000;

  private static final int TRANSACTIONS = 7;
  private static final int DIGEST = 10;

  /** Release 0.5.0 wrote this field when it appended a returned stream. */
  private static final int APPEND_MARK = 15;

  /** An uncommitted entry that is not a batch. */
  private record Pending(long index, Section.Change change) {}

  private final RecentBatches batches = new RecentBatches();
  private final LeaderEpochs epochs = new LeaderEpochs();
  private final ProducerSection producers = new ProducerSection(this, epochs, batches);
  private final ArchiveSection archiveSection = new ArchiveSection(this);
  private final CleanupSection cleanupSection = new CleanupSection(this, archiveSection);
  private final GateSection gateSection = new GateSection();
  private final MilestoneSection milestoneSection = new MilestoneSection(this);
  private final QueueSection queueSection = new QueueSection(this);

  /** Null until the partition has a transaction. */
  private @Nullable PartitionTransactions transactions;

  /** Null if there are none. */
  private @Nullable ArrayDeque<Pending> pending;

  private long appliedIndex;
  private long serviceMillis;
  private long endOffset;
  private long logEndOffset;
  private long uncommittedBytes;
  private long digestSinceIndex;
  private long digestSum;
  private long uncommittedDigestSum;
  private Epoch logEpoch = epochs.last();
  private ForgottenBelow forgetsAheadBelow = ForgottenBelow.NOBODY;

  private List<Section> sections() {
    return List.of(
        queueSection, cleanupSection, producers, archiveSection, gateSection, milestoneSection);
  }

  /** Gives back the memory that only a busy partition needs, if this one has become idle. */
  public void shrinkIfIdle(long nowMillis) {
    queueSection.forgetOldRequests(nowMillis);
    if (nowMillis - batches.committedAtMillis() > IDLE_MILLIS) {
      batches.shrink();
    }
  }

  public LeaderEpochs epochs() {
    return epochs;
  }

  public ProducerSection producers() {
    return producers;
  }

  public QueueSection queues() {
    return queueSection;
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  /** What the committed entries allow to be deleted. */
  public CleanupOffsets cleanup() {
    return cleanupSection.offsets();
  }

  @Override
  public long startOffset() {
    return cleanup().startOffset();
  }

  public ArchiveIndex archive() {
    return archiveSection.index();
  }

  /** The offset from which every replica needs the messages in its own log. */
  public long unarchivedOffset() {
    return Math.max(startOffset(), archive().endOffset());
  }

  /**
   * Messages below this are read from the bucket even if the log has them, so that those which an
   * undone deletion shows do not depend on the replica. A compacted log overrules the bucket.
   */
  public long bucketOnlyBelow() {
    return cleanup().compactBelow() > startOffset() ? 0 : archiveSection.fillerEndOffset();
  }

  /** See {@link CleanupSection#lowestStartOffset}. */
  public long lowestStartOffset() {
    return cleanupSection.lowestStartOffset();
  }

  @Override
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
  private void forgetTransactionsBelow(long offset) {
    transactions = new PartitionTransactions(new RecentAborts(List.of(), offset, offset));
  }

  @Override
  public long logEndOffset() {
    return logEndOffset;
  }

  /** The newest epoch in the log, committed or not. */
  public Epoch logEpoch() {
    return logEpoch;
  }

  public Gates gates() {
    return gateSection.committed();
  }

  /** Those of the whole log, committed or not. */
  public Gates logGates() {
    return gateSection.inLog();
  }

  public Milestones milestones() {
    return milestoneSection.committed();
  }

  /** Those of the whole log, committed or not. */
  public Milestones logMilestones() {
    return milestoneSection.inLog();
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

  /** False if the next commits can apply nothing but batches. */
  public boolean hasUncommittedCommands() {
    return pending != null;
  }

  public long uncommittedBytes() {
    return uncommittedBytes;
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
    if (forgetsAheadBelow.exceeds(ForgottenBelow.NOBODY)) {
      producers.forgetAhead(forgetsAheadBelow);
    }
  }

  @Override
  public long serviceMillis() {
    return serviceMillis;
  }

  /** Producers and archived messages age by the store's clock. */
  public void setTime(long serviceMillis) {
    this.serviceMillis = serviceMillis;
  }

  /** See {@link ProducerStates#resumeAt}. */
  public void resumeAt(long serviceMillis, boolean isOwn) {
    producers.resume(serviceMillis, isOwn);
    queueSection.restartLocks(serviceMillis);
    this.serviceMillis = serviceMillis;
    if (!isOwn) {
      archiveSection.receive(archive());
    }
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
    return producers.checkSequence(payload, recalled, logGates().spread());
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
        case LEADER -> add(entry.index(), startOf(Epoch.decode(payload.duplicate())));
        case COMMAND ->
            add(entry.index(), changeBy(PartitionCommand.decode(payload), entry.index()));
        case MEMBERSHIP -> {}
      }
    }
  }

  private Section.Change changeBy(PartitionCommand command, long index) {
    for (Section section : sections()) {
      Section.Change change = section.changeBy(command, index);
      if (change != null) {
        return change;
      }
    }
    if (command instanceof PartitionCommand.Appended) {
      return Section.Change.onCommit(() -> {});
    }
    throw new AssertionError("no section takes " + command);
  }

  private Section.Change startOf(Epoch epoch) {
    return new Section.Change(() -> logEpoch = epoch, () -> epochs.add(epoch));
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

  private void add(long index, Section.Change change) {
    pending = pending == null ? new ArrayDeque<>(1) : pending;
    pending.addLast(new Pending(index, change));
    change.inLog().run();
  }

  /** Truncation is rare, so all that follows from uncommitted entries is simply derived again. */
  public void truncateAfter(long index) {
    List<Pending> kept =
        pending == null ? List.of() : pending.stream().filter(each -> each.index <= index).toList();
    pending = null;
    logEndOffset = endOffset;
    uncommittedBytes = 0;
    uncommittedDigestSum = 0;
    logEpoch = epochs.last();
    sections().forEach(Section::dropUncommitted);
    long batch = batches.firstUncommitted();
    for (; batch < batches.end() && batches.index(batch) <= index; batch++) {
      countUncommitted(batch);
    }
    batches.dropFrom(batch);
    kept.forEach(each -> add(each.index, each.change));
    if (transactions != null) {
      transactions.truncateAfter(index);
    }
  }

  /**
   * Takes back applied entries, which only a recovery asks for. It must first see them, in order.
   */
  public final class Undo {
    private final Map<Long, BatchStart> firstByProducer = new HashMap<>();
    private final List<ArchiveCommand.Archived> confirmations = new ArrayList<>();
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
        PartitionCommand command = PartitionCommand.decode(payload);
        isInexact |= !command.canBeUndone();
        if (command instanceof ArchiveCommand.Archived confirmation) {
          confirmations.add(confirmation);
        }
      }
      isInexact |=
          entry.kind() == Entry.Kind.DATA
              && (Payload.isTransactional(payload)
                  || (logGates().spread() > 1 && Payload.isSelfNamed(payload))
                  || (Payload.producerEpoch(payload) > 0 && Payload.sequence(payload) == 0));
      if (entry.kind() == Entry.Kind.DATA
          && producers.saved().get(Payload.producerKey(payload)) != null) {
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
              || logStartOffset
                  <= Math.max(startOffset(), archiveSection.before(confirmations).endOffset()));
    }

    /** Goes back to the entry {@code index}, whose messages end at {@code offset}. */
    public void rewindTo(long index, long offset) {
      appliedIndex = index;
      endOffset = offset;
      setDigest(
          index < digestSinceIndex
              ? new LogDigest(index, 0)
              : new LogDigest(digestSinceIndex, digestSum - seenDigestSum));
      archiveSection.rewind(confirmations);
      epochs.rewind(offset);
      milestoneSection.rewind(offset);
      producers.saved().rewind(offset, firstByProducer);
      truncateAfter(index);
    }
  }

  /** Turns a backup's state into that of a partition which has only the messages between these. */
  public void restoreTo(
      long startOffset, long offset, ArchiveIndex objects, boolean transactionsGoOn) {
    boolean keepsOpenOnes = transactionsGoOn && offset >= endOffset;
    if (offset < endOffset) {
      new Undo().rewindTo(appliedIndex, offset);
    }
    cleanupSection.restore(startOffset, offset);
    archiveSection.receive(objects);
    gateSection.unseal();
    queueSection.cutAt(offset);
    if (transactions != null && !keepsOpenOnes) {
      forgetTransactionsBelow(offset);
    }
  }

  public void commit(long index) {
    if (pending != null) {
      commit(pending, index);
    }
    commitBatches(index);
    if (transactions != null) {
      transactions.commit(index);
    }
    appliedIndex = Math.max(appliedIndex, index);
    forgetAhead();
  }

  private void commit(ArrayDeque<Pending> uncommitted, long index) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().index <= index) {
      commitBatches(uncommitted.getFirst().index);
      uncommitted.removeFirst().change.onCommit().run();
    }
    pending = uncommitted.isEmpty() ? null : uncommitted;
  }

  private void commitBatches(long index) {
    while (batches.firstUncommitted() < batches.end()
        && batches.index(batches.firstUncommitted()) <= index) {
      if (serviceMillis / 1000 != batches.committedAtMillis() / 1000) {
        producers.saved(); // Ages are kept in whole seconds.
      }
      long batch = batches.commitNext(serviceMillis);
      long digest = batches.digest(batch);
      endOffset += batches.records(batch);
      uncommittedBytes -= batches.bytes(batch);
      uncommittedDigestSum -= digest;
      digestSum += digest;
    }
    if (batches.firstUncommitted() - batches.first() >= MAX_UNRECORDED) {
      producers.saved();
    }
  }

  private SnapshotFields fields() {
    var fields = new SnapshotFields();
    fields.tagged(
        TRANSACTIONS,
        transactions,
        null,
        PartitionTransactions::write,
        in -> transactions = PartitionTransactions.read(in));
    fields.tagged(
        DIGEST,
        new LogDigest(digestSinceIndex, digestSum),
        null,
        LogDigest::write,
        in -> setDigest(LogDigest.read(in)));
    fields.retired(APPEND_MARK);
    sections().forEach(section -> section.describe(fields));
    return fields;
  }

  /**
   * Writes the state as of the applied index. The buffer's position is at the state's end.
   *
   * @param before how many bytes to leave in front, for the caller
   * @param after how many to leave behind
   */
  public ByteBuffer encode(int before, int after) {
    ByteBuffer fields = fields().write();
    int fixed =
        16
            + cleanupSection.encodedBytes()
            + epochs.encodedBytes()
            + producers.saved().encodedBytes();
    ByteBuffer out =
        ByteBuffer.allocate(before + fixed + fields.remaining() + after).position(before);
    cleanupSection.encode(out.putLong(HAS_FIELDS));
    epochs.encode(out.putLong(endOffset));
    producers.saved().encode(out);
    return out.put(fields);
  }

  public static PartitionState decode(long index, ByteBuffer in) {
    var state = new PartitionState();
    state.appliedIndex = index;
    state.digestSinceIndex = index;
    long first = in.getLong();
    boolean hasFields = first == HAS_FIELDS;
    state.cleanupSection.decode(hasFields ? in.getLong() : first, in);
    state.endOffset = in.getLong();
    state.epochs.decode(in);
    state.producers.saved().decode(in);
    if (hasFields) {
      state.fields().read(in);
    }
    state.truncateAfter(index);
    return state;
  }
}
