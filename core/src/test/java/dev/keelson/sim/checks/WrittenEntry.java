package dev.keelson.sim.checks;

import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Membership;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An entry that some leader wrote. A partition's entries form a tree, and each replica's log is a
 * path in that tree.
 */
public final class WrittenEntry {
  private static final int MAX_HEADER_BYTES = 48;

  public final long index;
  public final long term;
  final Entry.Kind kind;
  final int records;
  final long timeMillis;

  /** Whether it only fills offsets that a recovery has given up. */
  final boolean isGap;

  /** Whether any entry up to this one has messages. A namesake begins with a gap. */
  private final boolean hasMessagesSoFar;

  /** An upper bound on the bytes that a store needs for the log up to this entry. */
  public final long endBytes;

  /** The offset after this entry's records. */
  public final long endOffset;

  /** Where the partition starts, once this entry has committed. */
  final long startOffset;

  /** Null unless it is a command. */
  @Nullable PartitionCommand command;

  /** The simulated time at which its leader wrote it. */
  public long writtenNanos;

  /** The process that wrote it. */
  final long author;

  /**
   * The newest membership up to this entry, or null while the partition's first voters are still in
   * force.
   */
  @Nullable Membership membership;

  /** The metadata version of the last recovery before it was written, or 0. */
  long recoveryVersion;

  /** Whether it is or follows the start of a restored partition. */
  boolean isRestored;

  /** Another entry with the same index. */
  @Nullable WrittenEntry rival;

  /** The simulated client's publish that this entry holds, if any. */
  @Nullable Publish publish;

  /** If this entry is a copy of a returned publish, that one's messages. Some may be left out. */
  Map<Long, SimBatches.Message> copied = Map.of();

  /** Null unless it is a transaction's batch or marker. Its records are then {@link #copied}. */
  @Nullable Transaction transaction;

  /** Null unless it is a marker. */
  @Nullable Boolean commits;

  /** The term of the leader that committed it, or 0. */
  long committedInTerm;

  /**
   * Whether the entry was written after its deleted topic's name had become free for a new topic.
   */
  boolean isAfterNameWasFreed;

  private final @Nullable WrittenEntry previous;
  private final int checksum;

  /** The root of the tree, which comes before a partition's first entry. */
  WrittenEntry() {
    index = 0;
    term = 0;
    kind = Entry.Kind.LEADER;
    records = 0;
    endBytes = 0;
    timeMillis = 0;
    isGap = false;
    hasMessagesSoFar = false;
    endOffset = 0;
    startOffset = 0;
    author = 0;
    membership = null;
    previous = null;
    checksum = 0;
  }

  WrittenEntry(Entry entry, WrittenEntry previous, long author, BooleanSupplier isNamesake) {
    this.previous = previous;
    this.author = author;
    recoveryVersion = previous.recoveryVersion;
    isRestored = previous.isRestored;
    index = entry.index();
    term = entry.term();
    kind = entry.kind();
    records = entry.records();
    endBytes = previous.endBytes + MAX_HEADER_BYTES + entry.payload().remaining();
    timeMillis = entry.timeMillis();
    isGap =
        kind == Entry.Kind.DATA
            && (recoveryVersion > 0
                || isRestored
                || (!previous.hasMessagesSoFar && isNamesake.getAsBoolean()))
            && Payload.messages(entry.payload()) == 0;
    hasMessagesSoFar = previous.hasMessagesSoFar || (records > 0 && !isGap);
    endOffset = previous.endOffset + records;
    command = kind == Entry.Kind.COMMAND ? PartitionCommand.decode(entry.payload()) : null;
    startOffset =
        command instanceof CleanupCommand.Trim trim
            ? Math.clamp(trim.offset(), previous.startOffset, endOffset)
            : command instanceof CleanupCommand.Untrim back
                ? Math.min(back.offset(), previous.startOffset)
                : previous.startOffset;
    checksum = checksum(entry.payload().duplicate());
    membership =
        kind == Entry.Kind.MEMBERSHIP
            ? Membership.decode(entry.payload().duplicate())
            : previous.membership;
  }

  long firstOffset() {
    return endOffset - records;
  }

  boolean isCommitted() {
    return committedInTerm > 0 || index == 0;
  }

  boolean hasContentOf(Entry entry) {
    return entry.term() == term
        && entry.kind() == kind
        && entry.records() == records
        && checksum(entry.payload().duplicate()) == checksum;
  }

  /**
   * This entry's ancestor whose index is {@code atMost}, or this entry if its own index is lower.
   */
  public WrittenEntry upTo(long atMost) {
    WrittenEntry at = this;
    while (at.index > atMost && at.previous != null) {
      at = at.previous;
    }
    return at;
  }

  WrittenEntry previous() {
    return upTo(index - 1);
  }

  boolean includes(WrittenEntry earlier) {
    return upTo(earlier.index).equals(earlier);
  }

  public static int checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  @Override
  public String toString() {
    Object detail = kind == Entry.Kind.MEMBERSHIP ? MemberIds.describe(membership) : publish;
    return "%d@%d %s%s".formatted(index, term, kind, detail == null ? "" : " " + detail);
  }
}
