package dev.keelson.store.segment;

import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.UnreadablePages;
import dev.keelson.store.packing.BlockPlaces;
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
 * rebuilt. The first few slots are left empty, so a small segment has no such file. A packed
 * segment's slots also say where the block of their point lies in its file.
 */
final class SegmentIndex {
  private static final int POINT_BYTES = 32;

  /** Scanning the little that lies before this slot costs less than keeping a second file. */
  private static final int FIRST_SLOT = 7;

  /** A search reads about a page at once, since each read can cost a volume an operation. */
  private static final int SLOTS_PER_READ = 128;

  private final Disk disk;
  private final Segment segment;
  private final int strideBytes;
  private final int slotBytes;
  private final Checksum checksum = new Checksum();
  private final List<Point> passed = new ArrayList<>();
  private long firstPassedSlot;
  private boolean damaged;
  private long hint;
  private ByteBuffer page = ByteBuffer.allocate(0);
  private int pageSlot = -1;

  SegmentIndex(Disk disk, Segment segment, int strideBytes) {
    this.disk = disk;
    this.segment = segment;
    this.strideBytes = strideBytes;
    this.slotBytes = slotBytesOf(segment);
  }

  private static int slotBytesOf(Segment segment) {
    return POINT_BYTES + (segment.isPacked() ? Long.BYTES : 0) + Integer.BYTES;
  }

  /** Where in a packed segment's file to look for the point that {@link #seek} last gave. */
  long hint() {
    return hint;
  }

  /** As {@link #hint}, for any point. */
  long hintFor(Point point) {
    if (segment.isPacked() && point.position() > 0) {
      seek(other -> other.position() <= point.position());
    }
    return hint;
  }

  /**
   * The point in the last sound slot that passes {@code early}. If a point passes, all points
   * before it must pass too.
   */
  Point seek(Predicate<Point> early) {
    Point[] best = {segment.start()};
    hint = 0;
    pageSlot = -1;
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
            ByteBuffer bytes = slotAt(file, slot, slots);
            Point point = parse(bytes);
            damaged |= point == null;
            if (point == null || !early.test(point)) {
              return false;
            }
            best[0] = point;
            hint = hintIn(bytes, 0);
            return true;
          });
      if (damaged) {
        // The search turned back at a bad slot, and there may be damage between here and the goal.
        ByteBuffer all = read(file, 0, (int) Math.min(slots, file.size() / slotBytes));
        for (int at = 0; at + slotBytes <= all.limit(); at += slotBytes) {
          Point point = parse(all.slice(at, slotBytes));
          if (point != null && point.position() > best[0].position() && early.test(point)) {
            best[0] = point;
            hint = hintIn(all, at);
          }
        }
      }
    } catch (IOException unreadable) {
      damaged = true;
    }
    return best[0];
  }

  private ByteBuffer slotAt(Disk.File file, int slot, int slots) {
    int first = slot - slot % SLOTS_PER_READ;
    if (first != pageSlot) {
      page = read(file, first, Math.min(SLOTS_PER_READ, slots - first));
      pageSlot = first;
    }
    int at = Math.min(page.limit(), (slot - first) * slotBytes);
    return page.slice(at, Math.min(slotBytes, page.limit() - at));
  }

  private long hintIn(ByteBuffer slots, int at) {
    return segment.isPacked() ? slots.getLong(at + POINT_BYTES) : 0;
  }

  /**
   * The length of the file, which is not made while this is 0, once a segment has so many bytes.
   */
  static long fileBytes(Segment segment, long segmentBytes, int strideBytes) {
    long slots = (segmentBytes - 1) / strideBytes;
    return slots <= FIRST_SLOT ? 0 : slots * slotBytesOf(segment);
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
  void write(BlockPlaces places) throws IOException {
    if (!passed.isEmpty()) {
      try (Disk.File file = disk.openHints(segment.indexName())) {
        new UnreadablePages(disk, file).overwrite(passedSlots(places), firstPassedSlot * slotBytes);
      }
    }
  }

  /** As {@link #write}, unless the file has those slots already. */
  void writeIfDifferent(BlockPlaces places) throws IOException {
    if (!passed.isEmpty()) {
      try (Disk.File file = disk.openHints(segment.indexName())) {
        ByteBuffer slots = passedSlots(places);
        if (!read(file, firstPassedSlot, passed.size()).equals(slots)) {
          new UnreadablePages(disk, file).overwrite(slots, firstPassedSlot * slotBytes);
        }
      }
    }
  }

  private ByteBuffer passedSlots(BlockPlaces places) {
    ByteBuffer slots = ByteBuffer.allocate(passed.size() * slotBytes);
    for (Point point : passed) {
      slots.putLong(point.position()).putLong(point.index());
      slots.putLong(point.offset()).putLong(point.maxTimeMillis());
      if (segment.isPacked()) {
        slots.putLong(places.before(point.position()));
      }
      int bytes = slotBytes - Integer.BYTES;
      slots.putInt(segment.checksum(checksum, slots, slots.position() - bytes, bytes));
    }
    return slots.flip();
  }

  private @Nullable Point parse(ByteBuffer bytes) {
    int checked = slotBytes - Integer.BYTES;
    if (bytes.limit() < slotBytes
        || bytes.getInt(checked) != segment.checksum(checksum, bytes, 0, checked)) {
      return null;
    }
    Point point = new Point(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    return point.position() >= 0 && point.position() < segment.bytes() ? point : null;
  }

  private ByteBuffer read(Disk.File file, long firstSlot, int slots) {
    ByteBuffer bytes = ByteBuffer.allocate(slots * slotBytes);
    try {
      file.read(bytes, firstSlot * slotBytes);
      return bytes.flip();
    } catch (IOException unreadable) {
      return bytes.limit(0);
    }
  }
}
