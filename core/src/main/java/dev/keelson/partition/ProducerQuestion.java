package dev.keelson.partition;

/**
 * What a node can ask a partition about a self-named producer whose numbers are spread over a
 * stream's partitions. Where they are not spread, only {@link #NEXT} may be asked.
 *
 * @param number the producer's number that the question is about, if its kind has one
 */
public record ProducerQuestion(Kind kind, int number) {
  public static final int NO_NUMBER = Integer.MAX_VALUE;

  public static final ProducerQuestion NEXT = new ProducerQuestion(Kind.NEXT, NO_NUMBER);
  public static final ProducerQuestion NEXT_IF_NONE_IS_MISSING =
      new ProducerQuestion(Kind.NEXT_IF_NONE_IS_MISSING, NO_NUMBER);
  public static final ProducerQuestion MOST_MESSAGES =
      new ProducerQuestion(Kind.MOST_MESSAGES, NO_NUMBER);
  public static final ProducerQuestion LEAST_MESSAGES =
      new ProducerQuestion(Kind.LEAST_MESSAGES, NO_NUMBER);

  /** The answer is a {@link ProducerAnswer.Value}, unless a kind says otherwise. */
  public enum Kind {
    /** Its next number here, or {@link ProducerAnswer.AtLeast} if later ones may be forgotten. */
    NEXT,

    /**
     * Its next number, if all lower ones are saved in the stream. The answer is 0 if the producer
     * has not written here since a recovery or a restore, and may be {@link
     * ProducerAnswer.Unfinished}.
     */
    NEXT_IF_NONE_IS_MISSING,

    /** How many of its messages have committed here, at most. */
    MOST_MESSAGES,

    /** How many of its messages have committed here, at least. */
    LEAST_MESSAGES,

    /**
     * How many of its messages the log has from the number on, at least. The producer must have
     * passed that number here.
     */
    MESSAGES_FROM,

    /** 1 if a message with the number is found, and else 0. The producer must have passed it. */
    HAS_NUMBER
  }

  /** Whether the answer needs a search of the log, and not just what is in memory. */
  public boolean searchesLog() {
    return kind == Kind.MESSAGES_FROM || kind == Kind.HAS_NUMBER;
  }
}
