package dev.keelson.partition.state;

/** Where a {@link PartitionState} stands, for the sections that need to know. */
interface LogPosition {
  long appliedIndex();

  long startOffset();

  /** The offset after the last committed message. */
  long endOffset();

  long logEndOffset();

  /** The store's clock. */
  long serviceMillis();
}
