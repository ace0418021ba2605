package dev.keelson.store.segment;

import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.segment.Segment.Point;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A segment's sparse index, for one job on a disk thread. Slot k holds the point before the entry
 * that covers byte (k + 1) × stride, so whoever passes over an entry can write its slots. The file
 * is only a hint, which no checkpoint syncs: a bad slot makes a search start earlier, until it is
 * rebuilt. The first few slots are left empty, so a small segment has no such file.
 */
final class SegmentIndex {
  private static final int POINT_BYTES = 32;
  private static final int SLOT_BYTES = POINT_BYTES + Integer.BYTES;

  /** Scanning the little that lies before this slot costs less than keeping a second file. */
  private static final int FIRST_SLOT = 7;

  private final Disk disk;
  private final Segment segment;
  private final int strideBytes;
  private final Checksum checksum = new Checksum();
  private final List<Point> passed = new ArrayList<>();
  private long firstPassedSlot;
  private boolean damaged;

  SegmentIndex(Disk disk, Segment segment, int strideBytes) {
    this.disk = disk;
    this.segment = segment;
    this.strideBytes = strideBytes;
  }

  /**
   * The point in the last sound slot that passes {@code early}. If a point passes, all points
   * before it must pass too.
   */
  Point seek(Predicate<Point> early) {
    Point[] best = {segment.start()};
    int slots = (int) ((segment.bytes() - 1) / strideBytes);
    if (slots <= FIRST_SLOT) {
      return best[0];
    }
    try (Disk.File file = disk.open(segment.indexName())) {
      BinarySearch.last(
          slots,
          slot -> {
            if (slot < FIRST_SLOT || (slot + 1L) * strideBytes < segment.start().position()) {
              return true;
            }
            Point point = parse(read(file, slot, 1));
            damaged |= point == null;
            if (point == null || !early.test(point)) {
              return false;
            }
            best[0] = point;
            return true;
          });
      if (damaged) {
        // The search turned back at a bad slot, and there may be damage between here and the goal.
        ByteBuffer all = read(file, 0, (int) Math.min(slots, file.size() / SLOT_BYTES));
        for (int at = 0; at + SLOT_BYTES <= all.limit(); at += SLOT_BYTES) {
          Point point = parse(all.slice(at, SLOT_BYTES));
          if (point != null && point.position() > best[0].position() && early.test(point)) {
            best[0] = point;
          }
        }
      }
    } catch (IOException unreadable) {
      damaged = true;
    }
    return best[0];
  }

  /** The length of the file, which is not made while this is 0, for a segment of so many bytes. */
  static long fileBytes(long segmentBytes, int strideBytes) {
    long slots = (segmentBytes - 1) / strideBytes;
    return slots <= FIRST_SLOT ? 0 : slots * SLOT_BYTES;
  }

  /** Whether a search has met a bad slot. */
  boolean isDamaged() {
    return damaged;
  }

  /**
   * Collects the slots of the entry between two points, for {@link #write}. Entries must be passed
   * in order, with no gaps.
   */
  void pass(Point before, Point after) {
    long multiple = Math.max(FIRST_SLOT + 1, Math.ceilDiv(before.position(), strideBytes));
    if (passed.isEmpty()) {
      firstPassedSlot = multiple - 1;
    }
    for (; multiple * strideBytes < after.position(); multiple++) {
      passed.add(before);
    }
  }

  /** Writes the slots of the entries passed. */
  void write() throws IOException {
    if (!passed.isEmpty()) {
      try (Disk.File file = disk.openHints(segment.indexName())) {
        file.write(passedSlots(), firstPassedSlot * SLOT_BYTES);
      }
    }
  }

  /** As {@link #write}, unless the file has those slots already. */
  void writeIfDifferent() throws IOException {
    if (!passed.isEmpty()) {
      try (Disk.File file = disk.openHints(segment.indexName())) {
        ByteBuffer slots = passedSlots();
        if (!read(file, firstPassedSlot, passed.size()).equals(slots)) {
          file.write(slots, firstPassedSlot * SLOT_BYTES);
        }
      }
    }
  }

  private ByteBuffer passedSlots() {
    ByteBuffer slots = ByteBuffer.allocate(passed.size() * SLOT_BYTES);
    for (Point point : passed) {
      slots.putLong(point.position()).putLong(point.index());
      slots.putLong(point.offset()).putLong(point.maxTimeMillis());
      slots.putInt(segment.checksum(checksum, slots, slots.position() - POINT_BYTES, POINT_BYTES));
    }
    return slots.flip();
  }

  private @Nullable Point parse(ByteBuffer bytes) {
    if (bytes.limit() < SLOT_BYTES
        || bytes.getInt(POINT_BYTES) != segment.checksum(checksum, bytes, 0, POINT_BYTES)) {
      return null;
    }
    Point point = new Point(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    return point.position() >= 0 && point.position() < segment.bytes() ? point : null;
  }

  private static ByteBuffer read(Disk.File file, long firstSlot, int slots) {
    ByteBuffer bytes = ByteBuffer.allocate(slots * SLOT_BYTES);
    try {
      file.read(bytes, firstSlot * SLOT_BYTES);
      return bytes.flip();
    } catch (IOException unreadable) {
      return bytes.limit(0);
    }
  }
}
