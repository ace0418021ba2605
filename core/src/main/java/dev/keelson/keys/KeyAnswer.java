package dev.keelson.keys;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one call has found in a stream.
 *
 * @param messages the oldest first. A search for the latest has that one, and only once it is
 *     complete.
 * @param alsoIn the other partitions in which a search for the latest has met the key
 * @param troubled the partition that has the {@code ending}
 * @param cursor null if a search from the end could not find the end
 * @param wasRewound a recovery has taken the search back, so messages may come again
 * @param missedExpired messages expired before the search came to them
 */
public record KeyAnswer(
    Ending ending,
    int troubled,
    List<KeyMessage> messages,
    List<Integer> alsoIn,
    @Nullable KeyCursor cursor,
    boolean wasRewound,
    boolean missedExpired) {}
