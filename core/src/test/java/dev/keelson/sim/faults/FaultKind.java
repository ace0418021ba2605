package dev.keelson.sim.faults;

/** What can be done to a node. Each random run uses only some, so that none masks the others. */
public enum FaultKind {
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
  /** About half of all disks freeze or turn slow together. */
  MANY_SLOW_DISKS,
  /** A freeze and then a power cut, which loses all that the node did in between. */
  FREEZE_THEN_POWER_CUT,
  FAILED_SYNC,
  FULL_DISK,
  ISOLATION,
  SPLIT,
  BROKEN_LINK,
  ONE_WAY_PARTITION,
  /** A split in which one node still reaches both sides. */
  BRIDGE,
  /** One connection stalls, in one direction or both. New ones work. */
  STALLED_CONNECTION,
  /** The data connections of a node or a link stall, while heartbeats pass. New ones work. */
  STALLED_DATA,
  /** As {@link #STALLED_DATA}, but new data connections stall too. */
  BLOCKED_DATA,
  LARGE_PACKETS_LOST,
  LAG,
  /** A share of the packets that a node sends is lost. */
  LOSSY,
  /** A node stands still again and again. */
  STUTTER,
  /** One of a node's loops stands still again and again, while the others go on. */
  STALLED_LOOP,
  STARVED_CPU,
  /** A rack is cut off from the others. In a cluster without racks, every third node is. */
  RACK_CUT,
  CONNECTION_RESET,
  WIPED_DISK,
  /** A copied folder or a rolled-back volume, while all else is healed for a moment. */
  OLD_DISK,
  /** An old folder is copied back, whatever else is broken. */
  COPIED_FOLDER,
  /** A volume goes back to a snapshot, whatever else is broken. */
  ROLLED_BACK_VOLUME,
  /** Damage to the write-ahead log or a checkpoint, which are read only at a start. */
  DAMAGED_LOG,
  /** A power cut, of one node or all, and a flipped bit in the last write that one had synced. */
  DAMAGED_LAST_WRITE,
  /** Damage to a segment or its index. */
  DAMAGED_SEGMENT;

  /**
   * Whether the fault destroys durable data. Only a minority of a partition's replicas may suffer
   * such a fault.
   */
  public boolean lies() {
    return compareTo(WIPED_DISK) >= 0;
  }
}
