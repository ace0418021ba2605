package dev.keelson.http.page;

import dev.keelson.partition.ReadHistory;
import org.jspecify.annotations.Nullable;

/**
 * Tells a reader that, because of a recovery, what it has read from {@code safeOffset} on may not
 * be what the partition has there.
 *
 * @param rewound whether the reader has been taken back there
 */
public record RecoveryNotice(long safeOffset, boolean rewound) {
  /** Null if all that lies before the position is certain to be of this history. */
  public static @Nullable RecoveryNotice of(
      Position position, boolean resumesEvents, ReadHistory history, long start, long end) {
    long offset = position.offset();
    long shared =
        position.isBare()
            ? history.sharedWithReaderAt(offset)
            : history.sharedWith(position.historyId(), position.epoch());
    if (offset <= shared) {
      return null;
    }
    // No page gives an offset within a jump, but for the end while the jump is being saved. Any
    // other bare offset may be this history's own, and its reader would be sent round for ever.
    boolean rewinds =
        !position.isBare()
            || resumesEvents
            || (history.afterJumps(offset) > offset && offset != end);
    // Going back does not hide that messages beyond the reader's offset have expired.
    return new RecoveryNotice(Math.max(shared, Math.min(start, offset)), rewinds);
  }

  String json() {
    return "{\"safeOffset\":" + safeOffset + ",\"rewound\":" + rewound + "}";
  }
}
