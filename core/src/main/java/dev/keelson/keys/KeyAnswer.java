package dev.keelson.keys;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one call has found in a stream.
 *
 * @param messages the oldest first. A search for the latest has none until it is complete. It then
 *     has the key's last message in each partition, the likeliest first. Past the first, some may
 *     lack their content.
 * @param isAmbiguous the first message may not be the latest
 * @param troubled the partition that has the {@code ending}
 * @param cursor null if a search from the end could not find the end
 * @param wasRewound a recovery has taken the search back, so messages may come again
 * @param missedExpired messages expired before the search came to them
 */
public record KeyAnswer(
    Ending ending,
    int troubled,
    List<KeyMessage> messages,
    boolean isAmbiguous,
    @Nullable KeyCursor cursor,
    boolean wasRewound,
    boolean missedExpired) {}
