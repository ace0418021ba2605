package dev.keelson.store.segment;

import dev.keelson.raft.Entry;
import dev.keelson.store.disk.Checksum;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A segment file that holds messages which a recovery has given up. The store neither reads nor
 * deletes it. No checkpoint describes it, so its name says all that a reader needs.
 *
 * @param fromOffset the first offset that was given up. The file may begin earlier.
 */
public record SetAsideFile(long log, long serial, long recoveryVersion, long fromOffset) {
  private static final Pattern NAME =
      Pattern.compile("stream(\\d{1,18})-(\\d{1,18})\\.set-aside-(\\d{1,18})-from-(\\d{1,18})");

  /** Null if the name is not that of such a file. */
  public static @Nullable SetAsideFile named(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        ? new SetAsideFile(
            Long.parseLong(parts.group(1)),
            Long.parseLong(parts.group(2)),
            Long.parseLong(parts.group(3)),
            Long.parseLong(parts.group(4)))
        : null;
  }

  public String name() {
    return "stream" + log + "-" + serial + ".set-aside-" + recoveryVersion + "-from-" + fromOffset;
  }

  /**
   * Visits the entries whose messages were given up, and passes over damage.
   *
   * @return how many bytes were damaged
   */
  public int read(ByteBuffer contents, Consumer<Entry> visitor) {
    Segment segment = Segment.ofUnknownExtent(log, serial);
    var checksum = new Checksum();
    int at = 0;
    int soundBytes = 0;
    while (at + Segment.RECORD_HEADER_BYTES + EntryBody.HEADER_BYTES <= contents.limit()) {
      int lengthAt = at + Integer.BYTES;
      int bodyAt = at + Segment.RECORD_HEADER_BYTES;
      int length = contents.getInt(lengthAt);
      if (length < EntryBody.HEADER_BYTES
          || length > Math.min(EntryBody.MAX_BYTES, contents.limit() - bodyAt)
          || !EntryBody.isOfKnownKind(contents, bodyAt)
          || contents.getInt(at)
              != segment.checksum(checksum, contents, lengthAt, Integer.BYTES + length)) {
        at++;
        continue;
      }
      Entry entry = EntryBody.decode(contents, bodyAt, length);
      if (entry.records() > 0 && EntryBody.offset(contents, bodyAt) >= fromOffset) {
        visitor.accept(entry);
      }
      soundBytes += Segment.RECORD_HEADER_BYTES + length;
      at = bodyAt + length;
    }
    return contents.limit() - soundBytes;
  }
}
