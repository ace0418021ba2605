package dev.keelson.sim;

/** What can be done to a node. Each random run uses only some, so that none masks the others. */
enum Fault {
  CRASH,
  POWER_CUT,
  POWER_CUT_EVERYWHERE,
  /** A crash, a start from the page cache, and then a power cut. */
  CRASH_THEN_POWER_CUT,
  DEATH_DURING_RECOVERY,
  GRACEFUL_LEAVE,
  PAUSE,
  CLOCK_JUMP,
  SLOW_DISK,
  SPIKY_DISK,
  FROZEN_DISK,
  FROZEN_EVERYWHERE,
  /** A freeze and then a power cut, which loses all that the node did in between. */
  FREEZE_THEN_POWER_CUT,
  FAILED_SYNC,
  FULL_DISK,
  ISOLATION,
  SPLIT,
  BROKEN_LINK,
  ONE_WAY_PARTITION,
  LAG,
  CONNECTION_RESET,
  WIPED_DISK,
  OLD_DISK,
  /** Damage to the write-ahead log or a checkpoint, which are read only at a start. */
  DAMAGED_LOG,
  /** A power cut, of one node or all, and a flipped bit in the last write that one had synced. */
  DAMAGED_LAST_WRITE,
  /** Damage to a segment or its index. */
  DAMAGED_SEGMENT;

  /** Whether it destroys what was durable, which only a minority of a stream can be allowed. */
  boolean lies() {
    return compareTo(WIPED_DISK) >= 0;
  }
}
