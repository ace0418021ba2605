package dev.keelson.chaos.keys;

/** What the guides promise of reads by key, and of compaction. */
enum KeyPromise {
  /** An answer has only what was sent with that key, unchanged, and always at the same place. */
  ANSWER_IS_GENUINE,
  /** The latest message is no older than any known to be saved before the question. */
  LATEST_IS_FRESH,
  /** A key whose latest message is a tombstone is reported as deleted. */
  TOMBSTONE_COUNTS,
  /** An answer that names several partitions is ambiguous, and none has doubts for no reason. */
  AMBIGUITY_IS_TRUE,
  /** A history has each message once, in its partition's order, and only those asked for. */
  HISTORY_IS_EXACT,
  /** A history skips nothing, and one that is complete has all that was saved before. */
  HISTORY_IS_WHOLE
}
