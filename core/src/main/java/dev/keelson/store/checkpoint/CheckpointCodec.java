package dev.keelson.store.checkpoint;

import dev.keelson.schema.Feature;
import dev.keelson.store.CleanerMarks;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.log.AgeNotes;
import dev.keelson.store.log.LogChanges;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.Retained;
import dev.keelson.store.log.Tail;
import dev.keelson.store.log.Terms;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.Packing;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import dev.keelson.store.wal.WalFrame;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a checkpoint's sections, and of the whole file that folders have below level 5.
 * Reading trusts no length.
 */
public final class CheckpointCodec {
  /** A long entry is written in pieces, since a full heap has no room for a copy of it. */
  private static final int MAX_PIECE_BYTES = 64 << 10;

  /**
   * A checkpoint that has been read. Its own list of log images is empty: the logs are in {@code
   * logs}, ready for the write-ahead log to be replayed on them.
   */
  public record Loaded(Checkpoint checkpoint, FolderFingerprint fingerprint, List<LogState> logs) {}

  /** The bytes were read, and are not those of a checkpoint. */
  static final class DamagedException extends IOException {}

  /**
   * Comes where a log's number of terms would, if the log has retained data. So the layout of all
   * other logs is that of the releases before compaction.
   */
  private static final int HAS_RETAINED_DATA = -1;

  private CheckpointCodec() {}

  private static void putAges(Map<String, byte[]> notes, long logId, byte[] ages) {
    if (ages.length > 0) {
      notes.put(AgeNotes.keyOf(logId), ages);
    }
  }

  static void writeSection(
      Checkpoint checkpoint, FolderFingerprint fingerprint, int level, DataOutputStream out)
      throws IOException {
    writeNode(out, checkpoint, fingerprint, checkpoint.notes());
    out.writeInt(checkpoint.deletedLogs().size());
    for (long id : checkpoint.deletedLogs()) {
      out.writeLong(id);
    }
    out.writeInt(checkpoint.logs().size());
    var scratch = new ByteArrayOutputStream();
    for (LogChanges.Change log : checkpoint.logs()) {
      out.writeLong(log.image().id());
      if (log.image().snapshot().state().length > LogChanges.MAX_COMPARED_BYTES) {
        Patch.writeWhole(to -> writeHead(to, log.image(), level), out);
      } else {
        Patch.write(
            headOf(log.previous(), level, scratch), headOf(log.image(), level, scratch), out);
      }
      write(out, log.image().tail());
    }
  }

  /** All of a log but its tail. */
  private static void writeHead(DataOutputStream out, LogState.Image log, int level)
      throws IOException {
    write(out, AgeNotes.of(log));
    writeLog(out, log, level);
  }

  private static byte[] headOf(
      LogState.@Nullable Image log, int level, ByteArrayOutputStream scratch) throws IOException {
    scratch.reset();
    if (log != null) {
      writeHead(new DataOutputStream(scratch), log, level);
    }
    return scratch.toByteArray();
  }

  private static void writeNode(
      DataOutputStream out,
      Checkpoint checkpoint,
      FolderFingerprint fingerprint,
      Map<String, byte[]> notes)
      throws IOException {
    WalFrame.Place from = checkpoint.replayFrom();
    write(out, fingerprint.number(), fingerprint.stamp());
    out.writeInt(checkpoint.incarnation());

    write(out, checkpoint.position(), checkpoint.salt(), checkpoint.walFileBytes());
    write(out, from.position(), from.file(), from.offset(), checkpoint.nextSegmentSerial());
    write(out, checkpoint.serviceMillis());
    out.writeInt(notes.size());
    for (Map.Entry<String, byte[]> note : notes.entrySet()) {
      write(out, note.getKey().getBytes(StandardCharsets.UTF_8));
      write(out, note.getValue());
    }
  }

  private static void writeLog(DataOutputStream out, LogState.Image log, int level)
      throws IOException {
    Base base = log.base();
    write(out, log.id(), log.generation(), base.index(), base.term(), base.offset());
    write(out, log.commitIndex(), log.snapshot().index());
    write(out, log.snapshot().state());
    if (log.retained().exists()) {
      out.writeInt(HAS_RETAINED_DATA);
      write(out, log.retained());
    }
    List<Terms.Run> runs = log.terms().runs();
    out.writeInt(runs.size());
    for (Terms.Run run : runs) {
      write(out, run.firstIndex(), run.term());
    }
    writeSegments(out, log.segments(), level >= Feature.COMMAND_BYTES.level());
  }

  private static void write(DataOutputStream out, Bodies tail) throws IOException {
    out.writeInt(tail.count());
    ByteBuffer piece = ByteBuffer.allocate(0);
    for (int i = 0; i < tail.count(); i++) {
      out.writeInt(tail.length(i));
      for (int from = 0; from < tail.length(i); from += MAX_PIECE_BYTES) {
        int bytes = Math.min(MAX_PIECE_BYTES, tail.length(i) - from);
        piece = bytes <= piece.capacity() ? piece.clear() : ByteBuffer.allocate(bytes);
        tail.copy(i, from, bytes, piece);
        out.write(piece.array(), 0, bytes);
      }
    }
  }

  private static void write(DataOutputStream out, Retained retained) throws IOException {
    List<Segment> segments = retained.segments();
    write(
        out,
        retained.isMissing() ? retained.missingFromOffset() : segments.getFirst().firstOffset());
    writeSegments(out, segments, false);
    write(out, retained.marks().cleanedOffset(), retained.marks().purgedOffset());
    write(out, retained.agingOffset(), retained.agingSinceMillis());
  }

  /**
   * A packed segment has its serial inverted, and three more fields. One with a count of its
   * commands has its start inverted, and that count last.
   */
  private static void writeSegments(
      DataOutputStream out, List<Segment> segments, boolean countsCommands) throws IOException {
    out.writeInt(segments.size());
    for (Segment segment : segments) {
      Point end = segment.end();
      Packing packing = segment.packing();
      write(out, packing == null ? segment.serial() : ~segment.serial());
      write(out, end.position(), end.index(), end.offset(), end.maxTimeMillis());
      boolean hasCount = countsCommands && segment.commandBytes() > 0;
      long start = segment.start().position();
      write(out, hasCount ? ~start : start, segment.createdMillis(), segment.writtenMillis());
      if (packing != null) {
        out.writeInt(packing.marker());
        out.writeLong(packing.fileBytes());
        out.writeBoolean(packing.isCut());
      }
      if (hasCount) {
        out.writeLong(segment.commandBytes());
      }
    }
  }

  private static void write(DataOutputStream out, long... values) throws IOException {
    for (long value : values) {
      out.writeLong(value);
    }
  }

  private static void write(DataOutputStream out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  /** Throws if the input is not a whole, sound checkpoint. */
  static Loaded read(InputStream stream) throws IOException {
    CRC32C crc = new CRC32C();
    DataInputStream in = new DataInputStream(new CheckedInputStream(stream, crc));
    Loaded loaded = readNode(in, new TreeMap<>());
    for (int left = in.readInt(); left > 0; left--) {
      add(loaded, readLog(in, () -> readTail(in)));
    }
    require((int) crc.getValue() == in.readInt());
    return loaded;
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Encoded(byte[] head, Queue<ByteBuffer> tail) {}

  /** Applies sections in turn. Their checksums have been checked, and there is one at least. */
  static Loaded readSections(DataInputStream in, int count) throws IOException {
    Map<String, byte[]> notes = new TreeMap<>();
    NavigableMap<Long, Encoded> logs = new TreeMap<>();
    Loaded loaded = readSection(in, notes, logs);
    for (int left = count - 1; left > 0; left--) {
      loaded = readSection(in, notes, logs);
    }
    while (!logs.isEmpty()) {
      Map.Entry<Long, Encoded> log = logs.pollFirstEntry();
      var head = new DataInputStream(new ByteArrayInputStream(log.getValue().head()));
      putAges(notes, log.getKey(), readBytes(head));
      add(loaded, readLog(head, log.getValue()::tail));
    }
    return loaded;
  }

  private static Loaded readSection(
      DataInputStream in, Map<String, byte[]> notes, Map<Long, Encoded> logs) throws IOException {
    in.skipNBytes(Long.BYTES);
    Loaded loaded = readNode(in, notes);
    for (int left = in.readInt(); left > 0; left--) {
      logs.remove(in.readLong());
    }
    for (int left = in.readInt(); left > 0; left--) {
      long id = in.readLong();
      Encoded old = logs.remove(id);
      byte[] head = Patch.apply(old == null ? new byte[0] : old.head(), in);
      logs.put(id, new Encoded(head, readTail(in)));
    }
    in.skipNBytes(Integer.BYTES);
    return loaded;
  }

  /** Adds to {@code notes}, which become the result's. It has no logs yet. */
  private static Loaded readNode(DataInputStream in, Map<String, byte[]> notes) throws IOException {
    FolderFingerprint fingerprint = new FolderFingerprint(in.readLong(), in.readLong());
    Checkpoint checkpoint =
        new Checkpoint(
            in.readInt(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            new WalFrame.Place(in.readLong(), (int) in.readLong(), in.readLong()),
            in.readLong(),
            in.readLong(),
            notes,
            List.of(),
            List.of());
    WalFrame.Place from = checkpoint.replayFrom();
    require(
        Checksum.arePlausible(
            checkpoint.position(), from.position(), from.offset(), checkpoint.nextSegmentSerial()));
    for (int left = in.readInt(); left > 0; left--) {
      notes.put(new String(readBytes(in), StandardCharsets.UTF_8), readBytes(in));
    }
    return new Loaded(checkpoint, fingerprint, new ArrayList<>());
  }

  private static void add(Loaded loaded, LogState log) throws IOException {
    long nextSerial = loaded.checkpoint().nextSegmentSerial();
    require(log.allSegments().stream().allMatch(each -> each.serial() < nextSerial));
    loaded.logs().add(log);
  }

  private interface TailSource {
    Queue<ByteBuffer> read() throws IOException;
  }

  private static Queue<ByteBuffer> readTail(DataInputStream in) throws IOException {
    Queue<ByteBuffer> bodies = new ArrayDeque<>(0);
    for (int left = in.readInt(); left > 0; left--) {
      bodies.add(Tail.offHeap(ByteBuffer.wrap(readBytes(in))));
    }
    return bodies;
  }

  private static LogState readLog(DataInputStream in, TailSource tail) throws IOException {
    long id = in.readLong();
    long generation = in.readLong();
    Base base = new Base(in.readLong(), in.readLong(), in.readLong());
    long commitIndex = in.readLong();
    Snapshot snapshot = new Snapshot(in.readLong(), readBytes(in));
    int runCount = in.readInt();
    Retained retained = Retained.NONE;
    if (runCount == HAS_RETAINED_DATA) {
      retained = readRetained(in, id, base);
      runCount = in.readInt();
    }
    List<Terms.Run> runs = new ArrayList<>();
    for (int left = runCount; left > 0; left--) {
      Terms.Run run = new Terms.Run(in.readLong(), in.readLong());
      require(runs.isEmpty() || run.firstIndex() > runs.getLast().firstIndex());
      runs.add(run);
    }
    require(Checksum.arePlausible(base.index(), base.offset(), snapshot.index()));
    require(!runs.isEmpty() && runs.getFirst().firstIndex() <= base.index());
    List<Segment> segments = readSegments(in, id, base.index() + 1, base.offset(), false);
    LogState log = new LogState(id, generation, base, snapshot, new Terms(runs), segments);
    log.setRetained(retained);
    for (Queue<ByteBuffer> bodies = tail.read(); !bodies.isEmpty(); ) {
      require(log.appendRecovered(bodies.remove()));
    }
    require(commitIndex <= log.lastIndex());
    log.commit(commitIndex);
    return log;
  }

  private static Retained readRetained(DataInputStream in, long log, Base base) throws IOException {
    long startOffset = in.readLong();
    require(startOffset >= 0 && startOffset < base.offset());
    List<Segment> segments = readSegments(in, log, 1, startOffset, true);
    require(segments.isEmpty() || segments.getLast().end().offset() == base.offset());
    var marks = new CleanerMarks(in.readLong(), in.readLong());
    require(marks.areSafe() && marks.cleanedOffset() <= base.offset());
    return new Retained(
        List.copyOf(segments),
        segments.isEmpty() ? startOffset : -1,
        marks,
        in.readLong(),
        in.readLong());
  }

  /** Each segment of retained data begins at the first index again. */
  private static List<Segment> readSegments(
      DataInputStream in, long log, long firstIndex, long firstOffset, boolean areRetained)
      throws IOException {
    List<Segment> segments = new ArrayList<>();
    long index = firstIndex;
    long offset = firstOffset;
    for (int left = in.readInt(); left > 0; left--) {
      long first = in.readLong();
      long serial = first < 0 ? ~first : first;
      Point end = new Point(in.readLong(), in.readLong(), in.readLong(), in.readLong());
      require(Checksum.arePlausible(serial, end.position(), end.index(), end.offset()));
      long from = in.readLong();
      Point start = new Point(from < 0 ? ~from : from, index, offset, Long.MIN_VALUE);
      require(end.position() > start.position());
      require(end.index() > index && end.offset() >= offset);
      segments.add(
          new Segment(
              log,
              serial,
              start,
              end,
              in.readLong(),
              in.readLong(),
              first < 0 ? readPacking(in) : null,
              from < 0 ? in.readLong() : 0));
      require(segments.getLast().commandBytes() >= 0 && segments.getLast().messageBytes() >= 0);
      index = areRetained ? firstIndex : end.index();
      offset = end.offset();
    }
    return segments;
  }

  private static Packing readPacking(DataInputStream in) throws IOException {
    var packing = new Packing(in.readInt(), in.readLong(), in.readBoolean(), 0);
    require(packing.marker() < 0 && Checksum.arePlausible(packing.fileBytes()));
    return packing;
  }

  /** The array grows as bytes arrive, so a wild length costs no more than the file's size. */
  static byte[] readBytes(DataInputStream in) throws IOException {
    int length = in.readInt();
    require(length >= 0);
    byte[] bytes = in.readNBytes(length);
    require(bytes.length == length);
    return bytes;
  }

  static void require(boolean sound) throws IOException {
    if (!sound) {
      throw new DamagedException();
    }
  }
}
