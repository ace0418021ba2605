package dev.keelson.store.segment;

import dev.keelson.raft.Entry;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.Store.SetAside;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.packing.BlockPlaces;
import dev.keelson.store.packing.FileStamp;
import dev.keelson.store.packing.PackedFile;
import dev.keelson.store.packing.Source;
import java.io.IOException;
import java.io.UncheckedIOException;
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
 * @param recoveryVersion 0 for a snapshot; or {@link #DISCARDED}
 * @param fromOffset the first offset that was given up. The file may begin earlier.
 * @param cleanedOffset the file has no record that was replaced by one below this offset, or 0
 */
public record SetAsideFile(
    long log,
    long serial,
    long recoveryVersion,
    long fromOffset,
    long cleanedOffset,
    long comparedVersion)
    implements SetAsideFiles.Name {
  /** The file's entries in their plain layout. */
  private record Contents(Source source, long size) {
    /** Where to go on after a header that is damaged. Only a packed file's blocks can say. */
    long entryAfter(long position) {
      return source instanceof PackedFile packed
          ? Math.min(size, packed.itemAfter(position))
          : size;
    }
  }

  /** Marks messages that a leader lacked. Only an operator reads such a file. */
  public static final long DISCARDED = -1;

  /** The order in which each log's messages were written. */
  public static final Comparator<SetAsideFile> ORDER =
      Comparator.comparingLong(SetAsideFile::log)
          .thenComparingLong(SetAsideFile::recoveryVersion)
          .thenComparingLong(SetAsideFile::fromOffset)
          .thenComparingLong(SetAsideFile::serial);

  private static final int HEADER_BYTES = Segment.RECORD_HEADER_BYTES + EntryBody.HEADER_BYTES;
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideFile.class);
  private static final Pattern NAME =
      Pattern.compile(
          "stream(\\d{1,18})-(\\d{1,18})\\.(?:set-aside-(\\d{1,18})|discarded)-from-(\\d{1,18})"
              + "(?:-cleaned-(\\d{1,18}))?(?:-returned-(\\d{1,18}))?(?:-until-(\\d{1,18}))?");

  public SetAsideFile(
      long log, long serial, long recoveryVersion, long fromOffset, long cleanedOffset) {
    this(log, serial, recoveryVersion, fromOffset, cleanedOffset, SetAsideFiles.NEVER_COMPARED);
  }

  public SetAsideFile comparedAt(long version) {
    return new SetAsideFile(log, serial, recoveryVersion, fromOffset, cleanedOffset, version);
  }

  /** In {@link #ORDER}, less those that are {@link #DISCARDED}. This blocks. */
  public static List<SetAsideFile> allOn(Disk disk) throws IOException {
    return disk.list().stream()
        .map(SetAsideFile::named)
        .filter(file -> file != null && file.recoveryVersion != DISCARDED)
        .sorted(ORDER)
        .toList();
  }

  /** Null if the name is not that of such a file. */
  public static @Nullable SetAsideFile named(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        ? new SetAsideFile(
            Long.parseLong(parts.group(1)),
            Long.parseLong(parts.group(2)),
            parts.group(3) == null ? DISCARDED : Long.parseLong(parts.group(3)),
            Long.parseLong(parts.group(4)),
            parts.group(5) == null ? 0 : Long.parseLong(parts.group(5)),
            parts.group(6) == null ? SetAsideFiles.NEVER_COMPARED : Long.parseLong(parts.group(6)))
        : null;
  }

  /** The name of a file that is to be deleted at this time in service. */
  public String nameUntil(long serviceMillis) {
    return name() + "-until-" + serviceMillis;
  }

  /** See {@link #nameUntil}. It is {@code Long.MAX_VALUE} for any other name. */
  public static long expiryOf(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches() && parts.group(7) != null
        ? Long.parseLong(parts.group(7))
        : Long.MAX_VALUE;
  }

  @Override
  public String name() {
    return "stream"
        + log
        + "-"
        + serial
        + (recoveryVersion == DISCARDED ? ".discarded" : ".set-aside-" + recoveryVersion)
        + "-from-"
        + fromOffset
        + (cleanedOffset > 0 ? "-cleaned-" + cleanedOffset : "")
        + (comparedVersion == SetAsideFiles.NEVER_COMPARED ? "" : "-returned-" + comparedVersion);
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
        allOn(disk).stream()
            .filter(mayHaveIt)
            .sorted(
                Comparator.comparingLong(SetAsideFile::recoveryVersion)
                    .thenComparingLong(SetAsideFile::fromOffset)
                    .thenComparingLong(SetAsideFile::cleanedOffset)
                    .reversed())
            .toList();
    for (SetAsideFile file : newestFirst) {
      try (Disk.File open = disk.open(file.name())) {
        List<Entry> entries =
            file.entriesFrom(file.contentsOf(open::read, open.size()), place, maxBytes);
        if (!entries.isEmpty()) {
          return new SetAside(entries, file.cleanedOffset);
        }
      } catch (IOException e) {
        LOG.warn("{} cannot be read: {}", file.name(), e.toString());
      }
    }
    return new SetAside(List.of(), 0);
  }

  /** Only the file itself says whether it is packed, and its beginning may be damaged. */
  private Contents contentsOf(Source file, long size) throws IOException {
    var plain = new Contents(file, size);
    var stamp = new FileStamp(serial, FileStamp.ANY_MARKER);
    long length =
        entriesFrom(plain, _ -> 0, 1).isEmpty() ? PackedFile.lengthOf(file, size, stamp) : -1;
    return length < 0
        ? plain
        : new Contents(
            new PackedFile(file, size, stamp, BlockPlaces.UNKNOWN, Source.EMPTY), length);
  }

  /** Steps from header to header, and reads and checks only the entries that it returns. */
  private List<Entry> entriesFrom(Contents contents, ToIntFunction<ByteBuffer> place, int maxBytes)
      throws IOException {
    var entries = new ArrayList<Entry>();
    var header = ByteBuffer.allocate(HEADER_BYTES);
    Source file = contents.source();
    long size = contents.size();
    for (long at = 0, bytes = 0; at + header.capacity() <= size && bytes < maxBytes; ) {
      file.read(header.clear(), at);
      int length = header.getInt(Integer.BYTES);
      long mostBytes = Math.min(EntryBody.MAX_BYTES, size - at - Segment.RECORD_HEADER_BYTES);
      if (length < EntryBody.HEADER_BYTES || length > mostBytes) {
        at = entries.isEmpty() ? contents.entryAfter(at) : size;
        continue;
      }
      int order = entries.isEmpty() ? place.applyAsInt(header) : 0;
      if (order > 0) {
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
   * Reads about {@code maxBytes} from {@code position} on, or one entry if that is longer. It gives
   * the entries whose messages were given up, and passes over damage. This blocks.
   */
  public SetAsideFiles.Part read(Source file, long size, long position, int maxBytes)
      throws IOException {
    return read(contentsOf(file, size), position, maxBytes);
  }

  private SetAsideFiles.Part read(Contents file, long position, int maxBytes) throws IOException {
    long leftBytes = Math.max(0, file.size() - position);
    var contents = ByteBuffer.allocate((int) Math.min(leftBytes, maxBytes));
    file.source().read(contents, position);
    contents.clear();

    var entries = new ArrayList<Entry>();
    var checksum = new Checksum();
    int at = 0;
    int soundBytes = 0;
    while (at + HEADER_BYTES <= contents.limit()) {
      int bodyAt = at + Segment.RECORD_HEADER_BYTES;
      int length = contents.getInt(at + Integer.BYTES);
      boolean isPlausible =
          length >= EntryBody.HEADER_BYTES
              && length <= Math.min(EntryBody.MAX_BYTES, leftBytes - bodyAt)
              && EntryBody.isOfKnownKind(contents, bodyAt);
      if (isPlausible && bodyAt + length > contents.limit()) {
        if (at == 0) {
          return read(file, position, bodyAt + length);
        }
        break;
      } else if (!isPlausible || !isSound(contents, at, length, checksum)) {
        at++;
        continue;
      }
      Entry entry = EntryBody.decode(contents, bodyAt, length);
      if (entry.records() > 0 && EntryBody.offset(contents, bodyAt) >= fromOffset) {
        entries.add(entry);
      }
      soundBytes += Segment.RECORD_HEADER_BYTES + length;
      at = bodyAt + length;
    }
    boolean isLast = at + HEADER_BYTES > leftBytes;
    return new SetAsideFiles.Part(
        entries, position + at, (isLast ? leftBytes : at) - soundBytes, isLast);
  }

  /**
   * Visits all that {@link #read} gives of a file that is in memory.
   *
   * @return how many bytes were damaged
   */
  public long read(ByteBuffer contents, Consumer<Entry> visitor) {
    Source source = (into, at) -> into.put(contents.slice((int) at, into.remaining()));
    var part = new SetAsideFiles.Part(List.of(), 0, 0, false);
    long damagedBytes = 0;
    try {
      Contents file = contentsOf(source, contents.limit());
      while (!part.isLast()) {
        part = read(file, part.nextPosition(), 1 << 20);
        part.entries().forEach(visitor);
        damagedBytes += part.damagedBytes();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return damagedBytes;
  }
}
