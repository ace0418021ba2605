package dev.keelson.store.checkpoint;

import dev.keelson.store.CleanerMarks;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.log.AgeNotes;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.Retained;
import dev.keelson.store.log.Terms;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import dev.keelson.store.wal.WalFrame;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/** The layout of a checkpoint. Reading trusts no length until the checksum at the end is seen. */
public final class CheckpointCodec {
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

  static void write(Checkpoint checkpoint, FolderFingerprint fingerprint, OutputStream stream)
      throws IOException {
    CRC32C crc = new CRC32C();
    DataOutputStream out = new DataOutputStream(new CheckedOutputStream(stream, crc));
    WalFrame.Place from = checkpoint.replayFrom();
    write(out, fingerprint.number(), fingerprint.stamp());
    out.writeInt(checkpoint.incarnation());

    write(out, checkpoint.position(), checkpoint.salt(), checkpoint.walFileBytes());
    write(out, from.position(), from.file(), from.offset(), checkpoint.nextSegmentSerial());
    write(out, checkpoint.serviceMillis());
    Map<String, byte[]> notes = AgeNotes.addedTo(checkpoint.notes(), checkpoint.logs());
    out.writeInt(notes.size());
    for (Map.Entry<String, byte[]> note : notes.entrySet()) {
      write(out, note.getKey().getBytes(StandardCharsets.UTF_8));
      write(out, note.getValue());
    }
    out.writeInt(checkpoint.logs().size());
    for (LogState.Image log : checkpoint.logs()) {
      write(out, log);
    }
    out.writeInt((int) crc.getValue());
  }

  private static void write(DataOutputStream out, LogState.Image log) throws IOException {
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
    write(out, log.segments());
    Bodies tail = log.tail();
    out.writeInt(tail.count());
    ByteBuffer body = ByteBuffer.allocate(0);
    for (int i = 0; i < tail.count(); i++) {
      body = tail.length(i) <= body.capacity() ? body.clear() : ByteBuffer.allocate(tail.length(i));
      tail.copy(i, body);
      out.writeInt(tail.length(i));
      out.write(body.array(), 0, tail.length(i));
    }
  }

  private static void write(DataOutputStream out, Retained retained) throws IOException {
    List<Segment> segments = retained.segments();
    write(
        out,
        retained.isMissing() ? retained.missingFromOffset() : segments.getFirst().firstOffset());
    write(out, segments);
    write(out, retained.marks().cleanedOffset(), retained.marks().purgedOffset());
    write(out, retained.agingOffset(), retained.agingSinceMillis());
  }

  private static void write(DataOutputStream out, List<Segment> segments) throws IOException {
    out.writeInt(segments.size());
    for (Segment segment : segments) {
      Point end = segment.end();
      write(out, segment.serial(), end.position(), end.index(), end.offset(), end.maxTimeMillis());
      write(out, segment.start().position(), segment.createdMillis(), segment.writtenMillis());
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
            readNotes(in),
            List.of());
    List<LogState> logs = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      LogState log = readLog(in);
      require(
          log.allSegments().stream()
              .allMatch(each -> each.serial() < checkpoint.nextSegmentSerial()));
      logs.add(log);
    }
    require((int) crc.getValue() == in.readInt());
    WalFrame.Place from = checkpoint.replayFrom();
    require(
        Checksum.arePlausible(
            checkpoint.position(), from.position(), from.offset(), checkpoint.nextSegmentSerial()));
    return new Loaded(checkpoint, fingerprint, logs);
  }

  private static Map<String, byte[]> readNotes(DataInputStream in) throws IOException {
    Map<String, byte[]> notes = new TreeMap<>();
    for (int left = in.readInt(); left > 0; left--) {
      notes.put(new String(readBytes(in), StandardCharsets.UTF_8), readBytes(in));
    }
    return notes;
  }

  private static LogState readLog(DataInputStream in) throws IOException {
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
    for (int left = in.readInt(); left > 0; left--) {
      require(log.appendRecovered(ByteBuffer.wrap(readBytes(in))));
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
      long serial = in.readLong();
      Point end = new Point(in.readLong(), in.readLong(), in.readLong(), in.readLong());
      require(Checksum.arePlausible(serial, end.position(), end.index(), end.offset()));
      Point start = new Point(in.readLong(), index, offset, Long.MIN_VALUE);
      require(start.position() >= 0 && end.position() > start.position());
      require(end.index() > index && end.offset() >= offset);
      segments.add(new Segment(log, serial, start, end, in.readLong(), in.readLong()));
      index = areRetained ? firstIndex : end.index();
      offset = end.offset();
    }
    return segments;
  }

  /** The array grows as bytes arrive, so a wild length costs no more than the file's size. */
  private static byte[] readBytes(DataInputStream in) throws IOException {
    int length = in.readInt();
    require(length >= 0);
    byte[] bytes = in.readNBytes(length);
    require(bytes.length == length);
    return bytes;
  }

  private static void require(boolean sound) throws IOException {
    if (!sound) {
      throw new DamagedException();
    }
  }
}
