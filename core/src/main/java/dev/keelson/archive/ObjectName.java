package dev.keelson.archive;

import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An object's name in its partition's folder. No name is written twice, and names sort by their
 * last offset.
 *
 * @param history the version of the partition's last recovery at the time of the upload, or 0
 * @param nonce drawn for each attempt: see {@link #nonceAfter}
 */
public record ObjectName(long firstOffset, long endOffset, long history, long nonce) {
  private static final Pattern TEXT =
      Pattern.compile("([0-8]\\d{18})-(\\d{1,18})-([0-9a-f]{1,16})-([0-9a-f]{16})");

  /** Null for a name that Keelson did not give. */
  public static @Nullable ObjectName parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? new ObjectName(
            Long.parseLong(parts.group(2)),
            Long.parseLong(parts.group(1)),
            Long.parseUnsignedLong(parts.group(3), 16),
            Long.parseUnsignedLong(parts.group(4), 16))
        : null;
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%019d-%d-%x-%016x", endOffset, firstOffset, history, nonce);
  }

  /**
   * Random bits, and 16 bits each of their own hash and of the previous nonce's. So a listing shows
   * where an orphan stands in the place of a missing object. The nonces of 0.4.0 are all random.
   */
  public static long nonceAfter(ObjectName previous, int randomBits) {
    return (long) randomBits << 32 | shortHash(randomBits) << 16 | shortHash(previous.nonce);
  }

  /** Whether the nonce says that this object was uploaded to continue another than that one. */
  public boolean skips(ObjectName previous) {
    long expected = nonceAfter(previous, (int) (nonce >> 32));
    return nonce != expected && nonce >> 16 == expected >> 16;
  }

  private static long shortHash(long bits) {
    return (bits * 0x9e3779b97f4a7c15L) >>> 48;
  }

  /** What to list after, to get the objects that end after the offset. */
  public static String beforeAllEndingAfter(long offset) {
    return String.format(Locale.ROOT, "%019d", offset + 1);
  }

  /** Blocks. The first object in a partition's folder that ends after the offset. */
  public static Optional<ObjectName> firstEndingAfter(long offset, Bucket bucket, String folder)
      throws IOException {
    return bucket.list(folder, beforeAllEndingAfter(offset)).stream()
        .map(ObjectName::parse)
        .filter(Objects::nonNull)
        .findFirst();
  }
}
