package dev.keelson.store.wal;

import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A large entry that is written once, straight to its place in a segment. The write-ahead log's
 * files hold only this reference to it, as a frame of its own.
 */
record DirectEntry(long log, long commitIndex, long serial, long filePosition, int bodyBytes) {
  int recordBytes() {
    return WalRecord.APPEND_PREFIX_BYTES + bodyBytes;
  }

  Segment segment() {
    return Segment.ofUnknownExtent(log, serial);
  }

  void put(ByteBuffer into) {
    into.putLong(log).putLong(commitIndex).putLong(serial).putLong(filePosition).putInt(bodyBytes);
  }

  static DirectEntry parse(ByteBuffer in) {
    return new DirectEntry(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getInt());
  }

  /** Writes the entry whose record is at {@code position} in memory. The caller syncs it. */
  void write(Disk disk, WalMemory.View view, long position, ByteBuffer buffer) throws IOException {
    int size = Segment.RECORD_HEADER_BYTES + bodyBytes;
    ByteBuffer bytes = size <= buffer.capacity() ? buffer.clear() : ByteBuffer.allocate(size);
    view.copy(
        position + WalRecord.APPEND_PREFIX_BYTES, bodyBytes, bytes.putInt(0).putInt(bodyBytes));
    bytes.putInt(0, checksum(bytes)).flip();
    try (Disk.File file = disk.openOrCreate(segment().fileName())) {
      file.write(bytes, filePosition);
    }
  }

  /** The record that this stands for, or null if the segment does not hold the whole entry. */
  @Nullable ByteBuffer read(Disk disk) {
    var bytes = ByteBuffer.allocate(Segment.RECORD_HEADER_BYTES + bodyBytes);
    try (Disk.File file = disk.open(segment().fileName())) {
      file.read(bytes, filePosition);
    } catch (IOException missing) {
      return null;
    }
    if (bytes.hasRemaining() || bytes.getInt(0) != checksum(bytes)) {
      return null;
    }
    return WalRecord.Append.putPrefix(
            ByteBuffer.allocate(recordBytes()), log, commitIndex, bodyBytes)
        .put(bytes.position(Segment.RECORD_HEADER_BYTES))
        .flip();
  }

  private int checksum(ByteBuffer bytes) {
    return segment().checksum(new Checksum(), bytes, Integer.BYTES, Integer.BYTES + bodyBytes);
  }
}
