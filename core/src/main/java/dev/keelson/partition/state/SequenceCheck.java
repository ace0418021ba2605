package dev.keelson.partition.state;

/** Where a batch stands in its producer's sequence. */
public sealed interface SequenceCheck {
  SequenceCheck NEXT = new Next();

  record Next() implements SequenceCheck {}

  /** It is in the log already, and all of it has committed if it is {@code saved}. */
  record Repeat(long offset, boolean saved) implements SequenceCheck {}

  /** Some of its predecessors are missing, and may be on their way. */
  record Early(int expected) implements SequenceCheck {}

  /**
   * It begins with messages that are in the log, and goes on past them. Or it only asks about
   * messages, and they are not all there.
   */
  record Overlap(int expected) implements SequenceCheck {}

  record Fenced() implements SequenceCheck {}
}
