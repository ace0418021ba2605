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
  public static final ProducerQuestion CLOSE = new ProducerQuestion(Kind.CLOSE, NO_NUMBER);
  public static final ProducerQuestion DEVICES = new ProducerQuestion(Kind.DEVICES, NO_NUMBER);

  // The answers to DEVICES.
  public static final int NO_DEVICE = 0;
  public static final int DEVICE = 1;
  public static final int DEVICE_WITH_BATCH = 2;

  /**
   * The answer is a {@link ProducerAnswer.Value}, unless a kind says otherwise. Those that are
   * about no producer need feature level 8.
   */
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
    HAS_NUMBER,

    /**
     * As {@link #MESSAGES_FROM}, but at most, and with those that have been removed. It is {@link
     * #NO_NUMBER} if the log cannot tell. It needs feature level 8.
     */
    MOST_MESSAGES_FROM,

    /**
     * About no producer. The answer is 0, once the log has committed that it takes no batch of a
     * lower spread than the asker's.
     */
    CLOSE,

    /**
     * About no producer. Whether any self-named one is remembered, and whether the last batch of
     * one was stored side by side with others. It closes nothing.
     */
    DEVICES
  }

  public boolean isAboutNoProducer() {
    return kind == Kind.CLOSE || kind == Kind.DEVICES;
  }

  /** Whether the answer needs a search of the log, and not just what is in memory. */
  public boolean searchesLog() {
    return kind == Kind.MESSAGES_FROM || kind == Kind.HAS_NUMBER || kind == Kind.MOST_MESSAGES_FROM;
  }
}
