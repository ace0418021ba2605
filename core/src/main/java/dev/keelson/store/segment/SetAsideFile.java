package dev.keelson.store.segment;

import dev.keelson.raft.Entry;
import dev.keelson.store.Store.SetAside;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A segment file that holds messages which a recovery has given up, or a snapshot has replaced. The
 * store never deletes a recovery's, and reads it only to repair another replica. No checkpoint
 * describes it, so its name says all that a reader needs.
 *
 * @param recoveryVersion 0 for a snapshot
 * @param fromOffset the first offset that was given up. The file may begin earlier.
 * @param cleanedOffset the file has no record that was replaced by one below this offset, or 0
 */
public record SetAsideFile(
    long log, long serial, long recoveryVersion, long fromOffset, long cleanedOffset) {
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideFile.class);
  private static final Pattern NAME =
      Pattern.compile(
          "stream(\\d{1,18})-(\\d{1,18})\\.set-aside-(\\d{1,18})-from-(\\d{1,18})"
              + "(?:-cleaned-(\\d{1,18}))?");

  /** Null if the name is not that of such a file. */
  public static @Nullable SetAsideFile named(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        ? new SetAsideFile(
            Long.parseLong(parts.group(1)),
            Long.parseLong(parts.group(2)),
            Long.parseLong(parts.group(3)),
            Long.parseLong(parts.group(4)),
            parts.group(5) == null ? 0 : Long.parseLong(parts.group(5)))
        : null;
  }

  public String name() {
    return "stream"
        + log
        + "-"
        + serial
        + ".set-aside-"
        + recoveryVersion
        + "-from-"
        + fromOffset
        + (cleanedOffset > 0 ? "-cleaned-" + cleanedOffset : "");
  }

  /**
   * The sound entries from {@code index} on, in the newest recovery's file that has that entry.
   * This blocks. An operator may move or delete the files at any time, so an error is not fatal.
   */
  public static List<Entry> find(Disk disk, long log, long index, int maxBytes) throws IOException {
    return find(
            disk,
            file -> file.log == log,
            header -> Long.compare(header.getLong(Segment.RECORD_HEADER_BYTES), index),
            maxBytes)
        .entries();
  }

  /** As {@link #find}, from the entry that holds {@code offset}, in one recovery's files. */
  public static SetAside findByOffset(
      Disk disk, long log, long recoveryVersion, long offset, int maxBytes) throws IOException {
    return find(
        disk,
        file ->
            file.log == log && file.recoveryVersion == recoveryVersion && file.fromOffset <= offset,
        header -> {
          long first = EntryBody.offset(header, Segment.RECORD_HEADER_BYTES);
          long end = first + EntryBody.records(header, Segment.RECORD_HEADER_BYTES);
          return end <= offset ? -1 : first > offset ? 1 : 0;
        },
        maxBytes);
  }

  /** {@code place} is negative for a header before the entry that is wanted, and 0 for its own. */
  private static SetAside find(
      Disk disk, Predicate<SetAsideFile> mayHaveIt, ToIntFunction<ByteBuffer> place, int maxBytes)
      throws IOException {
    List<SetAsideFile> newestFirst =
        disk.list().stream()
            .map(SetAsideFile::named)
            .filter(file -> file != null && mayHaveIt.test(file))
            .sorted(
                Comparator.comparingLong(SetAsideFile::recoveryVersion)
                    .thenComparingLong(SetAsideFile::fromOffset)
                    .thenComparingLong(SetAsideFile::cleanedOffset)
                    .reversed())
            .toList();
    for (SetAsideFile file : newestFirst) {
      try (Disk.File open = disk.open(file.name())) {
        List<Entry> entries = file.entriesFrom(open, place, maxBytes);
        if (!entries.isEmpty()) {
          return new SetAside(entries, file.cleanedOffset);
        }
      } catch (IOException e) {
        LOG.warn("{} cannot be read: {}", file.name(), e.toString());
      }
    }
    return new SetAside(List.of(), 0);
  }

  /** Steps from header to header, and reads and checks only the entries that it returns. */
  private List<Entry> entriesFrom(Disk.File file, ToIntFunction<ByteBuffer> place, int maxBytes)
      throws IOException {
    var entries = new ArrayList<Entry>();
    var header = ByteBuffer.allocate(Segment.RECORD_HEADER_BYTES + EntryBody.HEADER_BYTES);
    long size = file.size();
    for (long at = 0, bytes = 0; at + header.capacity() <= size && bytes < maxBytes; ) {
      file.read(header.clear(), at);
      int length = header.getInt(Integer.BYTES);
      int order = entries.isEmpty() ? place.applyAsInt(header) : 0;
      if (length < EntryBody.HEADER_BYTES || length > EntryBody.MAX_BYTES || order > 0) {
        break;
      } else if (order == 0) {
        var record = ByteBuffer.allocate(Segment.RECORD_HEADER_BYTES + length);
        file.read(record, at);
        if (!isSound(record.clear(), 0, length, new Checksum())) {
          break;
        }
        Entry entry = EntryBody.decode(record, Segment.RECORD_HEADER_BYTES, length);
        if (!entries.isEmpty() && entry.index() != entries.getLast().index() + 1) {
          break;
        }
        entries.add(entry);
        bytes += length;
      }
      at += Segment.RECORD_HEADER_BYTES + length;
    }
    return entries;
  }

  private boolean isSound(ByteBuffer contents, int at, int length, Checksum checksum) {
    return EntryBody.isOfKnownKind(contents, at + Segment.RECORD_HEADER_BYTES)
        && contents.getInt(at)
            == Segment.ofUnknownExtent(log, serial)
                .checksum(checksum, contents, at + Integer.BYTES, Integer.BYTES + length);
  }

  /**
   * Visits the entries whose messages were given up, and passes over damage.
   *
   * @return how many bytes were damaged
   */
  public int read(ByteBuffer contents, Consumer<Entry> visitor) {
    var checksum = new Checksum();
    int at = 0;
    int soundBytes = 0;
    while (at + Segment.RECORD_HEADER_BYTES + EntryBody.HEADER_BYTES <= contents.limit()) {
      int lengthAt = at + Integer.BYTES;
      int bodyAt = at + Segment.RECORD_HEADER_BYTES;
      int length = contents.getInt(lengthAt);
      if (length < EntryBody.HEADER_BYTES
          || length > Math.min(EntryBody.MAX_BYTES, contents.limit() - bodyAt)
          || !isSound(contents, at, length, checksum)) {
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
