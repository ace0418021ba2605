package dev.keelson.partition.state;

import dev.keelson.archive.ArchiveIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which of a partition's messages the bucket has, as of the committed entries. */
final class ArchiveSection implements Section {
  private static final int ARCHIVE = 3;
  private static final int FILLER_END = 36;

  private final LogPosition log;
  private ArchiveIndex index = ArchiveIndex.EMPTY;
  private long fillerEnd;

  ArchiveSection(LogPosition log) {
    this.log = log;
  }

  ArchiveIndex index() {
    return index;
  }

  /**
   * Below this, objects may have empty batches in place of messages that were deleted before their
   * upload, and that some logs still have.
   */
  long fillerEndOffset() {
    return Math.min(fillerEnd, index.endOffset());
  }

  @Override
  public @Nullable Change changeBy(PartitionCommand command, long entryIndex) {
    return command instanceof ArchiveCommand own ? Change.onCommit(() -> apply(own)) : null;
  }

  private void apply(ArchiveCommand command) {
    if (command instanceof ArchiveCommand.Uploaded(var object, _)
        && object.name().firstOffset() < log.startOffset()) {
      fillerEnd = Math.max(fillerEnd, Math.min(log.startOffset(), object.endOffset()));
    }
    index = after(command);
  }

  private ArchiveIndex after(ArchiveCommand command) {
    return switch (command) {
      case ArchiveCommand.Uploaded(var object, long clockMillis) ->
          index.offer(object, clockMillis, log.serviceMillis());
      case ArchiveCommand.Archived(long nonce, _) -> index.confirm(nonce);
      case ArchiveCommand.Copied(long offset) ->
          index.inheriting(offset, index.inherited().endOffset());
      case ArchiveCommand.Floor(long offset) ->
          index.brokenBelow(Math.min(offset, log.startOffset()));
    };
  }

  /** Takes an index whose ages were measured by another node's clock. */
  void receive(ArchiveIndex received) {
    index = received.receivedAt(log.serviceMillis());
  }

  /** The index as it was before these, its last confirmations. */
  ArchiveIndex before(List<ArchiveCommand.Archived> confirmations) {
    ArchiveIndex earlier = index;
    for (ArchiveCommand.Archived confirmation : confirmations.reversed()) {
      earlier = earlier.withoutLast(confirmation.displaced());
    }
    return earlier;
  }

  void rewind(List<ArchiveCommand.Archived> confirmations) {
    index = before(confirmations);
  }

  @Override
  public void describe(SnapshotFields fields) {
    fields.tagged(
        ARCHIVE,
        index.readAt(log.serviceMillis()),
        ArchiveIndex.EMPTY,
        ArchiveIndex::write,
        in -> index = ArchiveIndex.read(in));
    fields.ignorable(
        FILLER_END, fillerEnd, 0L, (end, out) -> out.number(end), in -> fillerEnd = in.number());
  }
}
