package dev.keelson.keys;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one call has found in a stream.
 *
 * @param messages the oldest first. A search for the latest has none until it is complete. It then
 *     has the key's last message in each partition, the likeliest first. Past the first, some may
 *     lack their content.
 * @param certainty whether the first message is the latest, if that was the question
 * @param troubled the partition that has the {@code ending}
 * @param cursor null if a search from the end could not find the end
 * @param wasRewound a recovery has taken the search back, so messages may come again
 * @param missedExpired messages expired before the search came to them
 */
public record KeyAnswer(
    Ending ending,
    int troubled,
    List<KeyMessage> messages,
    Certainty certainty,
    @Nullable KeyCursor cursor,
    boolean wasRewound,
    boolean missedExpired) {
  /** Partitions have no common order, and a message that has been removed leaves no trace. */
  public enum Certainty {
    CERTAIN,
    /**
     * Nothing shows that the key was ever in another partition. But one was not searched, or may
     * have removed a later message.
     */
    IF_KEY_STAYED,
    /** The key is in several partitions, or added ones have moved it. */
    AMBIGUOUS
  }

  public boolean isAmbiguous() {
    return certainty == Certainty.AMBIGUOUS;
  }
}
