package dev.keelson.chaos;

/** The promises that a chaos run checks. */
public enum Promise {
  /** An acknowledged message is in its stream, at the offset that was given. */
  SAVED_STAYS,
  /** A stream holds only what was sent to it, byte for byte. */
  NOTHING_INVENTED,
  /** No message is stored twice, however often a named producer sends it. */
  STORED_ONCE,
  /** A device hears "duplicate" when it repeats a saved message, and only if it could be one. */
  DUPLICATE_IS_TRUE,
  /** A message that was definitely refused is not stored, and an aborted one is not read. */
  REFUSED_IS_NOT_STORED,
  /** An idempotent producer's messages are stored in the order in which it sent them. */
  PRODUCER_ORDER,
  /** A message comes after all that anyone knew to be saved when it was first sent. */
  REAL_TIME_ORDER,
  /** Every reader gets the same messages at the same offsets, with no gap. */
  ONE_PREFIX,
  /** An end offset covers all that anyone knew to be saved, and nothing that is not saved. */
  END_OFFSET_IS_TRUE,
  /** A group's offset is one that it committed, and never older than one that was confirmed. */
  COMMIT_STAYS,
  /** A transaction takes effect whole or not at all. */
  TRANSACTION_IS_WHOLE,
  /** A reader of committed messages gets none whose commit has yet to be asked for. */
  OPEN_IS_NOT_READ,
  /** A producer commits nothing once its successor has started. */
  FENCED_COMMITS_NOTHING,
  /** A group that commits its offsets with its copies has copied just what is below them, once. */
  COPIED_ONCE,
  /** What a recovery gave up is in a returned stream, once a disk comes back with it. */
  GIVEN_UP_COMES_BACK,
  /** A device whose last messages were given up is told of a gap in its numbers. */
  LOSS_IS_TOLD,
  /** A stream that was created exists, one that was deleted does not, and no change is undone. */
  METADATA_STAYS,
  /** While no majority of disks works, no new message is acknowledged or read. */
  NO_MAJORITY_NO_ANSWER,
  /** Every client makes progress while a majority is healthy, and the cluster repairs itself. */
  PROGRESS,
  /** No client gets an error that it cannot go on from. */
  NO_FATAL_ERROR,
  /** No node exits unasked, or logs an error. */
  NO_CRASH,
  /** A node's process stays within its memory budget. */
  BOUNDED_MEMORY;

  record Breach(Promise promise, String evidence) {
    @Override
    public String toString() {
      return promise + ": " + evidence;
    }
  }
}
