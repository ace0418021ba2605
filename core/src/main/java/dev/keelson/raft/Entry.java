package dev.keelson.raft;

import java.nio.ByteBuffer;

/**
 * One entry of a replicated log.
 *
 * @param records how many offsets the entry takes up; 0 unless it is {@link Kind#DATA}
 * @param timeMillis the newest timestamp among its records; 0 if it has none
 * @param payload the bytes from position to limit. Readers use absolute gets, so it can be shared.
 */
public record Entry(
    long index, long term, Kind kind, int records, long timeMillis, ByteBuffer payload) {

  /** The ordinal is stored and sent, so new kinds go at the end. */
  public enum Kind {
    /** Published messages. */
    DATA,
    /** The first entry of a leader's term. */
    LEADER,
    /** A new {@code Membership}, in force as soon as it is in the log. */
    MEMBERSHIP,
    /** Anything else that the {@link StateMachine} is to apply. It takes up no offsets. */
    COMMAND
  }
}
