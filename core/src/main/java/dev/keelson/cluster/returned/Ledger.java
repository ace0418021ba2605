package dev.keelson.cluster.returned;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.RecoveryPoint.Cut;
import dev.keelson.record.RecordBatches;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which messages of one partition have been returned. It outlives the returned stream, so a replica
 * that comes back after the operator has deleted that does not bring them again.
 *
 * <p>This is a working copy of a value in the metadata. The controller takes it back only if the
 * value has not changed meanwhile.
 */
public final class Ledger {
  private static final long NOT_APPENDING = -1;

  /** These leave room in a value for {@link OlderCopies}. */
  private static final int MAX_COPIES = 120;

  private static final int MAX_UNCLAIMED = 2 * Chunks.MAX_BATCHES;

  /**
   * Offsets that one leader wrote. Two leaders can have had one epoch, but not one term.
   *
   * @param term 0 for compacted data, which keeps no terms
   */
  record Span(long partitionId, int epoch, long term, long fromOffset, long endOffset) {
    boolean covers(Span other) {
      return partitionId == other.partitionId
          && epoch == other.epoch
          && (term == other.term || term == 0 || other.term == 0)
          && fromOffset < other.endOffset
          && other.endOffset <= endOffset;
    }

    boolean isShortenedBy(Cut cut) {
      return epoch < cut.epoch() && cut.savedOffset() < endOffset;
    }

    Span withOffsets(long from, long end) {
      return new Span(partitionId, epoch, term, from, end);
    }

    Encoder write(Encoder out) {
      return out.number(partitionId)
          .number(epoch)
          .number(term)
          .number(fromOffset)
          .number(endOffset)
          .end();
    }

    static Span read(Decoder in) {
      return in.end(new Span(in.number(), in.integer(), in.number(), in.number(), in.number()));
    }
  }

  private final String key;
  private final long returnedPartitionId;
  private final List<Copy> copies = new ArrayList<>();

  /** As many as fit in the value. What is forgotten may be returned twice. */
  private final List<OlderCopies> older = new ArrayList<>();

  /** The fingerprints of batches that the returned partition has, and that no copy accounts for. */
  private final List<Long> unclaimed = new ArrayList<>();

  private long revision;

  /** The version of the last recovery that took messages from a returned partition; or 0. */
  long lossVersion;

  /** About the version at which a lost commit marker was last written to the origin again; or 0. */
  long markVersion;

  /** The copies and the unclaimed batches account for the returned partition up to this offset. */
  private long endOffset;

  /** How much of that release 0.5.0 or older has appended to the origin; or NOT_APPENDING. */
  private long appendedOffset = NOT_APPENDING;

  /** Where the origin's partition ended when {@link #appendedOffset} was recorded. */
  private long originOffset;

  Ledger(Metadata metadata, long originPartitionId, long returnedPartitionId) {
    this(metadata, metadata::placement, originPartitionId, returnedPartitionId);
  }

  private Ledger(
      ValueFamily.Values values,
      LongFunction<@Nullable Placement> placements,
      long originPartitionId,
      long returnedPartitionId) {
    this.key = ValueFamily.LEDGERS.key(originPartitionId);
    this.returnedPartitionId = returnedPartitionId;
    ByteBuffer stored = values.value(key);
    if (stored == null) {
      return;
    }
    var in = new Decoder(stored);
    revision = in.number();
    lossVersion = in.number();
    copies.addAll(in.list(() -> Copy.read(in)));
    unclaimed.addAll(in.list(in::bits));
    boolean isOfThisPartition = in.number() == returnedPartitionId;
    long[] offsets = {in.number(), in.number(), in.number()};
    if (isOfThisPartition) {
      endOffset = offsets[0];
      appendedOffset = offsets[1];
      originOffset = offsets[2];
    }
    markVersion = in.tagged(1, in::number, 0L);
    older.addAll(in.tagged(2, () -> in.list(() -> OlderCopies.read(in)), List.of()));
    in.end();
    older.removeIf(
        group ->
            isLost(group.target(), recoveryOf(placements.apply(group.target().partitionId()))));
    copies.replaceAll(copy -> after(recoveryOf(placements.apply(copy.to().partitionId())), copy));
    for (Cut cut : recoveryOf(placements.apply(returnedPartitionId)).cuts()) {
      if (cut.savedOffset() < endOffset && endOffset < cut.resumeOffset()) {
        // What the survivor had beyond this is found by catchUp, and claimed as it comes again.
        unclaimed.clear();
        endOffset = appendedOffset == NOT_APPENDING ? cut.savedOffset() : endOffset;
      }
    }
  }

  /**
   * Revises the ledgers of a returned stream, so that messages that nobody can have read there are
   * returned again. Those are what its recoveries have given up, which only its placements tell,
   * and what a ledger on its way would add, which now becomes stale.
   */
  public static void beforeDeletionOf(Topic topic, MetadataDelta delta) {
    TopicSettings.Origin returnedFrom = topic.settings().returnedFrom();
    Topic origin = returnedFrom == null ? null : delta.topic(returnedFrom.id());
    for (int i = 0; origin != null && i < origin.partitions(); i++) {
      var ledger = new Ledger(delta, delta::placement, origin.partitionId(i), topic.partitionId(i));
      delta.add(ValueFamily.LEDGERS.put(origin.partitionId(i), ledger.nextRevision().value()));
    }
  }

  private static RecoveryPoint recoveryOf(@Nullable Placement placement) {
    return placement == null ? RecoveryPoint.NONE : placement.recovery();
  }

  private Copy after(RecoveryPoint recovery, Copy copy) {
    if (isLost(copy.to(), recovery)) {
      for (Cut cut : recovery.cuts()) {
        copy = copy.to().isShortenedBy(cut) ? copy.after(cut) : copy;
      }
    }
    return copy;
  }

  /** Whether a returned partition may have lost some of these offsets, which is then noted. */
  private boolean isLost(Span returned, RecoveryPoint recovery) {
    boolean isLost = recovery.cuts().stream().anyMatch(returned::isShortenedBy);
    lossVersion = isLost ? Math.max(lossVersion, recovery.version()) : lossVersion;
    return isLost;
  }

  /** The command that stores this as the next revision. */
  Command.PutValue nextRevision() {
    revision++;
    ByteBuffer value = encode();
    while (value.remaining() > Command.MAX_VALUE_BYTES && !older.isEmpty()) {
      OlderCopies.shorten(older);
      value = encode();
    }
    return new Command.PutValue(key, value, false);
  }

  private ByteBuffer encode() {
    var out = new Encoder().number(revision).number(lossVersion);
    out.list(copies, copy -> copy.write(out)).list(unclaimed, out::bits);
    out.number(returnedPartitionId).number(endOffset).number(appendedOffset).number(originOffset);
    out.ignorable(1, markVersion, 0L, out::number);
    out.ignorable(2, older, List.of(), _ -> out.list(older, group -> group.write(out)));
    return out.end().written();
  }

  boolean hasAppendBegun() {
    return appendedOffset != NOT_APPENDING;
  }

  /**
   * For each partition of a returned stream, the offset below which an unfinished append has copied
   * all messages to the origin. It may have copied one chunk more.
   */
  public static List<Long> appendedOffsets(Topic returned, Topic origin, Metadata metadata) {
    return IntStream.range(0, returned.partitions())
        .mapToObj(i -> new Ledger(metadata, origin.partitionId(i), returned.partitionId(i)))
        .map(ledger -> Math.max(0, ledger.appendedOffset))
        .toList();
  }

  /** Reads what the returned partition has beyond {@link #endOffset}. */
  void catchUp(Attempt attempt, Runnable done) {
    attempt.read(
        returnedPartitionId,
        endOffset,
        page -> {
          page.batches().forEach(batch -> unclaimed.add(Chunks.fingerprintOf(batch)));
          keepLast(unclaimed, MAX_UNCLAIMED);
          endOffset = page.nextOffset();
          if (page.isLast()) {
            done.run();
          } else {
            catchUp(attempt, done);
          }
        });
  }

  boolean hasUnclaimed(ByteBuffer batch) {
    return unclaimed.contains(Chunks.fingerprintOf(batch));
  }

  boolean has(Span span) {
    Span first = firstPlaceOf(span);
    return copies.stream().anyMatch(copy -> copy.has(first))
        || older.stream().anyMatch(group -> group.has(first));
  }

  /** What a returned partition lost can come back from its own disks, and from its origin's. */
  private Span firstPlaceOf(Span span) {
    return copies.stream()
        .filter(copy -> copy.knowsSourceOf(span))
        .map(copy -> copy.sourceOf(span))
        .findFirst()
        .orElse(span);
  }

  /**
   * Records a batch, and tells whether the returned partition's leader of that epoch must save it
   * before this is stored.
   */
  boolean add(Span span, ByteBuffer batch, int epoch) {
    if (has(span)) {
      return false;
    }
    long start = endOffset;
    // Batches with the same bytes can stand for each other, so each claims any one of them.
    boolean isNew = !unclaimed.remove(Long.valueOf(Chunks.fingerprintOf(batch)));
    if (isNew) {
      endOffset += RecordBatches.offsetAfter(batch) - RecordBatches.view(batch).baseOffset();
    }
    var copy =
        new Copy(firstPlaceOf(span), new Span(returnedPartitionId, epoch, 0, start, endOffset));
    Optional<Copy> before = copies.stream().filter(known -> known.isFollowedBy(copy)).findFirst();
    before.ifPresent(copies::remove);
    copies.add(before.map(known -> known.joinedWith(copy)).orElse(copy));
    if (copies.size() > MAX_COPIES) {
      OlderCopies.add(copies.removeFirst(), older);
    }
    return isNew;
  }

  private static void keepLast(List<?> list, int count) {
    list.subList(0, Math.max(0, list.size() - count)).clear();
  }
}
