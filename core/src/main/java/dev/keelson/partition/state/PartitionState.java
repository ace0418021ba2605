package dev.keelson.partition.state;

import static dev.keelson.partition.state.ProducerStates.SEQUENCE_MASK;

import dev.keelson.partition.Partitions;
import dev.keelson.partition.state.LeaderEpochs.Epoch;
import dev.keelson.partition.state.ProducerStates.BatchStart;
import dev.keelson.partition.state.ProducerStates.Producer;
import dev.keelson.raft.Entry;
import dev.keelson.store.CleanupOffsets;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's replicated state: its offsets, epochs and producers. Each entry is summarized as it
 * is appended, and the summary is applied when it commits. So applying never reads the log, and a
 * new leader can check a retry against entries that have not committed yet.
 */
public final class PartitionState {
  private static final long OLDEST_RECOGNIZED = 1 << 30;

  /**
   * Stands where an encoded state has its start offset, and says that the offsets of compaction
   * come first. They are left out while they are 0, so that feature level 1 can read the state.
   */
  private static final long COMPACTED = -1;

  /** Where a batch stands in its producer's sequence. */
  public sealed interface SequenceCheck {
    SequenceCheck NEXT = new Next();

    record Next() implements SequenceCheck {}

    /** It is in the log already, and all of it has committed if it is {@code saved}. */
    record Repeat(long offset, boolean saved) implements SequenceCheck {}

    /** Some of its predecessors are missing, and may be on their way. */
    record Early(int expected) implements SequenceCheck {}

    /** It begins with messages that are in the log, and goes on past them. */
    record Overlap(int expected) implements SequenceCheck {}

    record Fenced() implements SequenceCheck {}
  }

  private sealed interface Summary {
    long index();
  }

  private record EpochStarted(long index, Epoch epoch) implements Summary {}

  private record Allowed(long index, CleanupOffsets offsets) implements Summary {}

  private record Forgot(long index, int kept) implements Summary {}

  /** The sequence number is as on the wire, where it wraps, until the batch is {@link #widened}. */
  private record Published(
      long index, long offset, int records, int bytes, long key, short epoch, long sequence)
      implements Summary {
    long nextSequence() {
      return sequence + records;
    }

    /**
     * Gives the batch its 64-bit sequence number. {@code next} is the producer's next sequence
     * number before this batch.
     */
    Published widened(long next) {
      return next == sequence || next < 0 || (next & SEQUENCE_MASK) != sequence
          ? this
          : new Published(index, offset, records, bytes, key, epoch, next);
    }
  }

  private final LeaderEpochs epochs = new LeaderEpochs();
  private final ProducerStates producers = new ProducerStates();

  /**
   * The uncommitted entries, the older of them indexed by producer. They are indexed only when a
   * batch has its sequence number checked, so a follower never does it, and a quiet partition's
   * leader seldom.
   */
  private final ArrayDeque<Summary> indexed = new ArrayDeque<>(0);

  private final ArrayDeque<Summary> unindexed = new ArrayDeque<>(1);
  private @Nullable Long2ObjectHashMap<Published> newestByProducer;
  private long appliedIndex;
  private CleanupOffsets cleanup = CleanupOffsets.NONE;
  private long endOffset;
  private long logEndOffset;
  private long uncommittedBytes;
  private long forgettingIndex;
  private Epoch logEpoch = epochs.last();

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

  /** The offset after the last committed message. */
  public long endOffset() {
    return endOffset;
  }

  public long logEndOffset() {
    return logEndOffset;
  }

  /** The newest epoch in the log, committed or not. */
  public Epoch logEpoch() {
    return logEpoch;
  }

  public long uncommittedBytes() {
    return uncommittedBytes;
  }

  public int producerCount() {
    return producers.count();
  }

  /** See {@link ProducerStates#lastOffsets}. */
  public List<Long> lastOffsetsOfProducers(int most) {
    return producers.lastOffsets(most);
  }

  /** Whether a command to forget producers is in the log, and has yet to commit. */
  public boolean isForgetting() {
    return forgettingIndex > appliedIndex;
  }

  /**
   * After a snapshot is installed, the log is refilled with entries that the state already
   * includes.
   */
  public void appended(Entry entry) {
    if (entry.index() > appliedIndex) {
      ByteBuffer payload = entry.payload();
      switch (entry.kind()) {
        case DATA -> add(summarize(entry));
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
    };
  }

  private Published summarize(Entry entry) {
    ByteBuffer payload = entry.payload();
    return new Published(
        entry.index(),
        logEndOffset,
        entry.records(),
        payload.remaining(),
        Payload.producerKey(payload),
        Payload.producerEpoch(payload),
        Payload.sequence(payload));
  }

  private void add(Summary summary) {
    unindexed.addLast(summary);
    switch (summary) {
      case Published batch -> {
        logEndOffset += batch.records;
        uncommittedBytes += batch.bytes;
      }
      case EpochStarted opened -> logEpoch = opened.epoch;
      case Forgot forgot -> forgettingIndex = forgot.index;
      case Allowed _ -> {}
    }
  }

  /** Truncation is rare, so what was derived from the summaries is simply derived again. */
  public void truncateAfter(long index) {
    var kept =
        Stream.concat(indexed.stream(), unindexed.stream())
            .filter(summary -> summary.index() <= index)
            .toList();
    indexed.clear();
    unindexed.clear();
    newestByProducer = null;
    logEndOffset = endOffset;
    uncommittedBytes = 0;
    forgettingIndex = 0;
    logEpoch = epochs.last();
    kept.forEach(this::add);
  }

  /**
   * Takes back applied entries, which only a recovery asks for. It must first see them, in order.
   */
  public final class Undo {
    private final Map<Long, BatchStart> firstByProducer = new HashMap<>();
    private long seenIndex;
    private boolean isInexact;

    public void see(Entry entry) {
      ByteBuffer payload = entry.payload();
      seenIndex = entry.index();
      isInexact |=
          entry.kind() == Entry.Kind.COMMAND
              || (entry.kind() == Entry.Kind.DATA
                  && Payload.producerEpoch(payload) > 0
                  && Payload.sequence(payload) == 0);
      if (entry.kind() == Entry.Kind.DATA && producers.get(Payload.producerKey(payload)) != null) {
        firstByProducer.putIfAbsent(
            Payload.producerKey(payload),
            new BatchStart(Payload.producerEpoch(payload), Payload.sequence(payload)));
      }
    }

    /**
     * False if one of the entries destroyed what came before it, or damage hides one. A command may
     * have deleted messages or forgotten producers, and a producer's new epoch replaces its last.
     * This replica would lead without them.
     */
    public boolean isPossible() {
      return !isInexact && seenIndex >= appliedIndex;
    }

    /** Goes back to the entry {@code index}, whose messages end at {@code offset}. */
    public void rewindTo(long index, long offset) {
      appliedIndex = index;
      endOffset = offset;
      epochs.rewind(offset);
      producers.rewind(offset, firstByProducer);
      truncateAfter(index);
    }
  }

  public void commit(long index) {
    commit(indexed, index);
    commit(unindexed, index);
    appliedIndex = Math.max(appliedIndex, index);
  }

  private void commit(ArrayDeque<Summary> uncommitted, long index) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().index() <= index) {
      switch (uncommitted.removeFirst()) {
        case Published batch -> apply(batch);
        case EpochStarted opened -> epochs.add(opened.epoch);
        case Forgot forgot -> producers.keepNewest(forgot.kept);
        case Allowed allowed -> cleanup = cleanup.max(allowed.offsets);
      }
    }
  }

  private void apply(Published batch) {
    endOffset += batch.records;
    uncommittedBytes -= batch.bytes;
    if (batch.key != Partitions.NO_PRODUCER) {
      int sequence = (int) (batch.sequence & SEQUENCE_MASK);
      producers.record(batch.key, batch.epoch, sequence, batch.records, batch.offset);
      Published newest = newestUncommitted(batch.key);
      if (newest != null && newest.index == batch.index) {
        newestByProducer().remove(batch.key);
      }
    }
  }

  /**
   * A producer, and each of its epochs, must start at 0 and leave no gap. That is what makes every
   * lower sequence number a known duplicate, however old.
   */
  public SequenceCheck checkSequence(ByteBuffer payload) {
    long key = Payload.producerKey(payload);
    if (key == Partitions.NO_PRODUCER) {
      return SequenceCheck.NEXT;
    }
    indexUncommitted();
    short epoch = Payload.producerEpoch(payload);
    long next = nextSequence(key, epoch);
    if (next < 0) {
      return new SequenceCheck.Fenced();
    }
    int expected = (int) (next & SEQUENCE_MASK);
    int behind = (expected - Payload.sequence(payload)) & SEQUENCE_MASK;
    if (behind == 0) {
      return SequenceCheck.NEXT;
    } else if (behind > Math.min(next, OLDEST_RECOGNIZED)) {
      return new SequenceCheck.Early(expected);
    } else if (behind < Payload.records(payload)) {
      return new SequenceCheck.Overlap(expected);
    }
    return repeat(key, epoch, next - behind, Payload.records(payload));
  }

  private void indexUncommitted() {
    while (!unindexed.isEmpty()) {
      Summary summary = unindexed.removeFirst();
      if (summary instanceof Published batch && batch.key != Partitions.NO_PRODUCER) {
        Published widened = batch.widened(nextSequence(batch.key, batch.epoch));
        newestByProducer().put(batch.key, widened);
        summary = widened;
      }
      indexed.addLast(summary);
    }
  }

  private @Nullable Published newestUncommitted(long key) {
    return newestByProducer == null ? null : newestByProducer.get(key);
  }

  private Long2ObjectHashMap<Published> newestByProducer() {
    if (newestByProducer == null) {
      newestByProducer = new Long2ObjectHashMap<>();
    }
    return newestByProducer;
  }

  /** The producer's next sequence number in that epoch, or -1 if it has gone on to a later one. */
  private long nextSequence(long key, short epoch) {
    Published newest = newestUncommitted(key);
    if (newest != null) {
      return epoch == newest.epoch ? newest.nextSequence() : epoch > newest.epoch ? 0 : -1;
    }
    Producer known = producers.get(key);
    return known == null || epoch > known.epoch
        ? 0
        : epoch == known.epoch ? known.nextSequence : -1;
  }

  private SequenceCheck repeat(long key, short epoch, long sequence, int records) {
    Producer known = producers.get(key);
    boolean begunSaved = known != null && known.epoch == epoch && sequence < known.nextSequence;
    long offset = known != null && begunSaved ? known.offsetOf(sequence) : -1;
    if (known != null && begunSaved && sequence + records <= known.nextSequence) {
      return new SequenceCheck.Repeat(offset, true);
    }
    Published first = uncommittedHolding(key, epoch, sequence);
    return new SequenceCheck.Repeat(
        first == null ? offset : first.offset + sequence - first.sequence, false);
  }

  private @Nullable Published uncommittedHolding(long key, short epoch, long sequence) {
    for (Summary summary : indexed.reversed()) {
      if (summary instanceof Published batch
          && batch.key == key
          && batch.epoch == epoch
          && batch.sequence <= sequence) {
        return batch;
      }
    }
    return null;
  }

  public int encodedBytes() {
    return (isCompacted() ? 40 : 16) + epochs.encodedBytes() + producers.encodedBytes();
  }

  private boolean isCompacted() {
    return cleanup.compactBelow() > 0 || cleanup.purgeBelow() > 0;
  }

  /** Writes the state as of the applied index. */
  public ByteBuffer encode(ByteBuffer out) {
    if (isCompacted()) {
      out.putLong(COMPACTED).putLong(cleanup.compactBelow()).putLong(cleanup.purgeBelow());
    }
    out.putLong(cleanup.startOffset()).putLong(endOffset);
    epochs.encode(out);
    producers.encode(out);
    return out;
  }

  public static PartitionState decode(long index, ByteBuffer in) {
    var state = new PartitionState();
    state.appliedIndex = index;
    long first = in.getLong();
    long compactBelow = first == COMPACTED ? in.getLong() : 0;
    long purgeBelow = first == COMPACTED ? in.getLong() : 0;
    long startOffset = first == COMPACTED ? in.getLong() : first;
    state.cleanup = new CleanupOffsets(startOffset, compactBelow, purgeBelow);
    state.endOffset = in.getLong();
    state.epochs.decode(in);
    state.producers.decode(in);
    state.truncateAfter(index);
    return state;
  }
}
