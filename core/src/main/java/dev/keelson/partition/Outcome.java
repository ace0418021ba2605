package dev.keelson.partition;

/** What became of a published batch. */
public sealed interface Outcome {
  /**
   * Fsynced on a majority.
   *
   * @param offset that of the first record
   * @param appendMillis the time that the leader gave the batch, or -1 if it kept the producer's
   */
  record Saved(long offset, long appendMillis) implements Outcome {
    public Saved(long offset) {
      this(offset, -1);
    }
  }

  /**
   * Saved earlier, all of it.
   *
   * @param offset -1 if that was too many batches ago to recall
   * @param perhapsOfItself this node had to forward the batch twice, so the earlier copy may have
   *     come from this same call
   */
  record Duplicate(long offset, boolean perhapsOfItself) implements Outcome {
    public Duplicate(long offset) {
      this(offset, false);
    }
  }

  /**
   * Not stored: it does not start at the producer's next sequence number. All before {@code
   * expected} are saved; it is 0 for a producer, or an epoch, that the partition does not know.
   */
  record OutOfSequence(int expected) implements Outcome {}

  /**
   * Not stored: a self-named producer has used the number {@code sequence} for a different message.
   *
   * @param next its first unused number
   */
  record Reused(int sequence, int next) implements Outcome {
    /**
     * From one of several partitions: the producer has passed the number here, and no message here
     * has it. So one with another key has, unless the message was lost.
     *
     * @param inARow of how many of the batch's messages that is true, from this one on
     */
    public static Reused missing(int sequence, int inARow) {
      return new Reused(sequence, 1 - inARow);
    }

    /** 0 unless this is a case of {@link #missing}. */
    public int missingInARow() {
      return Math.max(0, 1 - next);
    }
  }

  /**
   * Not stored by this attempt: a self-named producer has used the batch's first number, but not
   * all the messages are there to compare. Or a Kafka client may have sent the batch before, under
   * numbers that no longer tell. It may be a retry or not.
   *
   * @param next its first unused number
   */
  record Used(int next) implements Outcome {}

  /** Certainly not stored by this attempt. */
  record Refused(Reason reason) implements Outcome {}

  /** It may or may not be stored, now or later. Only a retry with the same sequence is safe. */
  record Unknown() implements Outcome {}

  /** The ordinal is sent between nodes. */
  enum Reason {
    /** No leader could be reached in time. */
    NO_LEADER,
    /** This partition has too much waiting, as when it has no healthy majority. */
    OVERLOADED,
    DISK_FULL,
    /** The producer has since used a higher epoch. */
    FENCED,
    /** The producer is new to the partition, and there is no room to remember it. */
    TOO_MANY_PRODUCERS,
    /** The partition has seen a higher fence in the sender's lane. */
    SUPERSEDED
  }
}
