package dev.keelson.partition.state;

import dev.keelson.store.CleanupOffsets;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's committed entries allow to be deleted. It is older than tagged fields, so it
 * has a fixed place at the start of a snapshot.
 */
final class CleanupSection implements Section {
  /**
   * Stands where a snapshot has its start offset, and says that the offsets of compaction come
   * first. They are left out while they are 0.
   */
  private static final long COMPACTED = -1;

  private final LogPosition log;
  private final ArchiveSection archive;
  private CleanupOffsets offsets = CleanupOffsets.NONE;

  CleanupSection(LogPosition log, ArchiveSection archive) {
    this.log = log;
    this.archive = archive;
  }

  CleanupOffsets offsets() {
    return offsets;
  }

  /** How far the start could go back with no gap, and no value whose tombstone has gone. */
  long lowestStartOffset() {
    return archive.index().endOffset() < offsets.startOffset()
        ? offsets.startOffset()
        : Math.max(archive.index().unbrokenFrom(), offsets.compactBelow());
  }

  @Override
  public @Nullable Change changeBy(PartitionCommand command, long index) {
    return command instanceof CleanupCommand own ? changeByOwn(own, log.logEndOffset()) : null;
  }

  /** No command reaches beyond {@code end}, where the log ends when the command is appended. */
  private Change changeByOwn(CleanupCommand command, long end) {
    return switch (command) {
      case CleanupCommand.Trim(long offset) ->
          allow(new CleanupOffsets(Math.min(offset, end), 0, 0));
      case CleanupCommand.Compact(long offset) ->
          allow(new CleanupOffsets(0, Math.min(offset, end), 0));
      case CleanupCommand.Purge(long offset) ->
          allow(new CleanupOffsets(0, 0, Math.min(offset, end)));
      case CleanupCommand.Untrim(long offset) ->
          Change.onCommit(() -> lowerStart(Math.max(offset, lowestStartOffset())));
    };
  }

  private Change allow(CleanupOffsets more) {
    return Change.onCommit(() -> offsets = offsets.max(more));
  }

  private void lowerStart(long offset) {
    offsets =
        new CleanupOffsets(
            Math.min(offsets.startOffset(), offset), offsets.compactBelow(), offsets.purgeBelow());
  }

  /** A backup has the tombstones of all the values in it, and they have yet to be purged again. */
  void restore(long startOffset, long endOffset) {
    offsets = new CleanupOffsets(startOffset, Math.min(offsets.compactBelow(), endOffset), 0);
  }

  private boolean isCompacted() {
    return offsets.compactBelow() > 0 || offsets.purgeBelow() > 0;
  }

  int encodedBytes() {
    return isCompacted() ? 32 : 8;
  }

  void encode(ByteBuffer out) {
    if (isCompacted()) {
      out.putLong(COMPACTED).putLong(offsets.compactBelow()).putLong(offsets.purgeBelow());
    }
    out.putLong(offsets.startOffset());
  }

  /** {@code first} is the number that has been read already. */
  void decode(long first, ByteBuffer in) {
    long compactBelow = first == COMPACTED ? in.getLong() : 0;
    long purgeBelow = first == COMPACTED ? in.getLong() : 0;
    offsets =
        new CleanupOffsets(first == COMPACTED ? in.getLong() : first, compactBelow, purgeBelow);
  }
}
