package dev.keelson.sim.checks;

/** What is checked in every simulation, whether it is a scripted test or a random run. */
public enum Invariant {
  ONE_LEADER_PER_TERM,
  /** Two logs that hold an entry of one index and term are the same up to it. */
  LOGS_MATCH,
  /** A new leader has everything that was committed in an earlier term. */
  LEADER_HAS_ALL_COMMITTED,
  /** The voters that elected a leader had durable term ceilings no lower than the leader's term. */
  VOTES_STAY_UNDER_CEILINGS,
  COMMITTED_NEVER_CHANGES,
  /** No follower reports that it and its leader disagree on what is committed. */
  NO_DIVERGENCE_IS_REPORTED,
  /**
   * At the instant of a commit, the entry is of the leader's term and has been fsynced by a
   * majority. A copy that a rollback has since destroyed counts only while the leader is still
   * linked to the process that fsynced it. A copy whose member is gone for good, as after a wipe,
   * still counts.
   */
  COMMITTED_IS_DURABLE_ON_MAJORITY,
  /**
   * Each saved message stays fsynced on a majority of the voters by which the last commit was
   * counted, unless it is trimmed or in the bucket. A lost disk counts for what it held.
   */
  SAVED_STAYS_ON_MAJORITY,
  /** No rack has a majority of the voters, unless a placement has given one rack a majority. */
  SAVED_IS_IN_TWO_RACKS,
  /** At most one vote lacks history, and no whole log is deleted that such a vote stands in for. */
  SPARE_TAKES_NO_LOGS_PLACE,
  /**
   * Membership changes by one voter, or by one step of a joint swap, at a time, and only after the
   * previous change of voters has committed. A change that lets any other majority decide also
   * waits until an entry of the leader's term has.
   */
  MEMBERSHIP_CHANGES_SINGLY,
  /** What a store calls durable is found by recovery from the synced bytes alone. */
  DURABLE_SURVIVES_POWER_CUT,
  /** Recovery yields a prefix of some leader's log, and calls nothing committed that is not. */
  RECOVERY_YIELDS_A_PREFIX,
  /** A node keeps its incarnation unless its disk was tampered with. */
  NO_FALSE_AMNESIA,
  /** A node whose disk went back in time finds out, when a peer can tell it. */
  ROLLBACK_IS_NOTICED,
  DAMAGE_IS_NEVER_SERVED,
  SAVED_MEANS_COMMITTED,
  DUPLICATE_MEANS_STORED,
  REFUSED_MEANS_NOT_STORED,
  /** A producer that is told what comes next, or that it is fenced, is told the truth. */
  SEQUENCE_ADVICE_IS_TRUE,
  NO_DUPLICATE,
  PRODUCER_ORDER,
  /** No producer is forgotten before it has been idle for the stated time. */
  RECENT_PRODUCER_IS_KEPT,
  /**
   * Publishes through one node keep their order, unless the node has answered one of them with an
   * unknown outcome.
   */
  CALLS_KEEP_THEIR_ORDER,
  /** An append within a leadership is saved only after every earlier one that was not refused. */
  LEADERSHIP_LEAVES_NO_GAP,
  ANSWERED_ONCE_IN_TIME,
  /**
   * Readers get consecutive committed batches, exactly as they were published, but for compaction.
   */
  GAP_FREE_PREFIX,
  /** Nothing is out of range unless it is beyond the end, trimmed, or let go by retention. */
  NOTHING_VANISHES,
  /** Whatever a replica has dropped or skipped, short of the partition's start, the bucket has. */
  EVERY_MESSAGE_HAS_A_PLACE,

  /**
   * While the status is healthy, a restore would find all that it needs, and all that is a minute
   * old.
   */
  HEALTHY_BACKUP_RESTORES,
  /**
   * No replica is allowed to delete a message, unless a client has trimmed it or it was beyond the
   * limits of some settings while those were still the controller's.
   */
  EXPIRY_GOES_BY_CURRENT_SETTINGS,
  /**
   * A stream comes to keep less only by a value that was given to it. A default reaches it only at
   * its creation, and a reset never makes it keep less.
   */
  ONLY_AN_OPERATOR_KEEPS_LESS,
  /** Every leader starts the partition at the offset that its log has committed. */
  LEADERS_AGREE_ON_THE_START,
  /** Compaction removes only tombstones, and records that a later one of their key has replaced. */
  LATEST_VALUE_SURVIVES,
  /** No replica holds a value without the tombstone that deleted it. */
  DELETED_KEY_STAYS_DELETED,
  /**
   * A consumer that has read a value gets the tombstone that deletes it, if it comes that far
   * within {@code delete.retention.ms}, whoever leads by then.
   */
  CONSUMER_SEES_DELETION,
  CONFIRMED_END_IS_CURRENT,
  /** An epoch has one leader, and epochs never fall along a partition. */
  EPOCHS_NEVER_FALL,
  /** Every node has the same metadata at the same version, and it reflects every answer. */
  METADATA_AGREES,
  /**
   * Once a deleted topic's name is free, its partitions commit nothing that they append from then
   * on, unless one of their voters was removed while it still ran.
   */
  FREE_NAME_SAVES_NOTHING,
  MEMORY_IS_BOUNDED,
  /** No code throws, and no node leaves service unless its disk failed. */
  NO_UNEXPECTED_FAILURE,
  /**
   * A partition with a healthy, connected majority saves a fresh publish in time, whatever else is
   * broken, through any healthy node that can reach it. See {@link Liveness}.
   */
  PROGRESS,
  /**
   * Once all is healed, every replica is complete and on its assigned node, and no deleted topic's
   * name is still reserved.
   */
  CONVERGENCE,
  /** No reader sees a message of a transaction that was not asked to commit. */
  NO_ABORTED_READ,

  /**
   * A reader sees each message of a transaction once, or none. If its commit was acknowledged, it
   * sees them.
   */
  TRANSACTIONS_ARE_WHOLE,

  /** No publish is acknowledged that was sent after its producer's successor had begun. */
  FENCED_WRITES_NOTHING,

  /**
   * A group's stable offset and a compacted table are those of the last committed transaction, so
   * each step commits once.
   */
  STEPS_COMMIT_ONCE,

  /**
   * Each saved job is accepted, or has a dead letter, or is deleted by retention. The dead and the
   * expired are counted.
   */
  EVERY_JOB_ENDS,

  /** A partition that promptly saves jobs through a node also delivers them through that node. */
  DUE_JOBS_ARE_DELIVERED,

  /** Once an acceptance is answered, the group is never given that job again. */
  ACCEPTED_STAYS_ACCEPTED,

  /** A token acknowledges nothing once its job has been delivered again. */
  LATE_TOKEN_IS_REFUSED,

  /** Even for a job that kills each worker that takes it. */
  DELIVERIES_ARE_BOUNDED,

  /** A slow disk, a hand-off or a spare fails no token's acknowledgment, and uses no delivery. */
  HAND_OFF_COSTS_NO_JOB,

  /** A cluster with nothing to do sends only heartbeats. */
  QUIET;

  /** An error, so that no handler in the code under test can take it for bad input. */
  public static final class Violation extends AssertionError {
    private Violation(Invariant invariant, String detail) {
      super(invariant + ": " + detail);
    }
  }

  public Violation broken(String detail) {
    return new Violation(this, detail);
  }
}
