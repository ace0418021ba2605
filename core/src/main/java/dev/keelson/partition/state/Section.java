package dev.keelson.partition.state;

import org.jspecify.annotations.Nullable;

/**
 * One small state machine of a {@link PartitionState}. It owns its values, the commands that change
 * them, and its fields of the snapshot. A plain batch is applied without a call to this interface.
 *
 * <p>To add a section, list it in {@link PartitionState}, and add the reader of its commands to
 * {@link PartitionCommand#decode}.
 */
interface Section {
  /**
   * What an entry does. {@code inLog} runs when the entry is appended, and again after a truncation
   * that keeps the entry. {@code onCommit} runs once, after all earlier entries have been applied.
   */
  record Change(Runnable inLog, Runnable onCommit) {
    static Change onCommit(Runnable action) {
      return new Change(() -> {}, action);
    }
  }

  /**
   * What the command does as the entry at {@code index}, which is the next in the log. Null if the
   * command is another section's.
   */
  @Nullable Change changeBy(PartitionCommand command, long index);

  /** Names the section's tagged fields, with their committed values. */
  default void describe(SnapshotFields fields) {}

  /** Takes back what {@link Change#inLog} did for the entries that have not committed. */
  default void dropUncommitted() {}
}
