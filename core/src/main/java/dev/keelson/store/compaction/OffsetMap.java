package dev.keelson.store.compaction;

import java.nio.ByteBuffer;

/**
 * The newest offset of each key within a range of offsets, in a fixed amount of memory. A slot
 * holds 96 bits of the key's digest, and the offset's distance from the start of the range. So ten
 * billion searches among seven million keys take one key for another once in 10^12 times.
 */
final class OffsetMap {
  private static final int SLOT_BYTES = 16;

  private static final int KEY_LOW = Long.BYTES;

  /** Holds the distance plus one, so that 0 marks a free slot. */
  private static final int DISTANCE = KEY_LOW + Integer.BYTES;

  private final ByteBuffer memory;
  private final long fromOffset;
  private final int slots;
  private int room;

  /** Uses, and so clears, only as much of the memory as a key and a writer for each offset need. */
  OffsetMap(ByteBuffer memory, long fromOffset, long toOffset) {
    this.memory = memory;
    this.fromOffset = fromOffset;
    this.slots = Math.clamp(3 * (toOffset - fromOffset), 2, memory.capacity() / SLOT_BYTES);
    this.room = (int) (slots * 4L / 5);
    for (int slot = 0; slot < slots; slot++) {
      memory.putInt(slot * SLOT_BYTES + DISTANCE, 0);
    }
  }

  /** False if the map is full: it has no slot for a new key, or the offset is too far on. */
  boolean put(long keyHigh, long keyLow, long offset) {
    int at = find(keyHigh, keyLow);
    boolean isNew = memory.getInt(at + DISTANCE) == 0;
    if ((isNew && room == 0) || offset - fromOffset >= Integer.MAX_VALUE) {
      return false;
    }
    room -= isNew ? 1 : 0;
    memory.putLong(at, keyHigh).putInt(at + KEY_LOW, (int) keyLow);
    memory.putInt(at + DISTANCE, (int) (offset - fromOffset + 1));
    return true;
  }

  /** -1 for a key that was not put. */
  long get(long keyHigh, long keyLow) {
    int distance = memory.getInt(find(keyHigh, keyLow) + DISTANCE);
    return distance == 0 ? -1 : fromOffset + distance - 1;
  }

  private int find(long keyHigh, long keyLow) {
    int slot = (int) (((keyLow >>> Integer.SIZE) * slots) >>> Integer.SIZE);
    for (; ; slot = slot + 1 < slots ? slot + 1 : 0) {
      int at = slot * SLOT_BYTES;
      if (memory.getInt(at + DISTANCE) == 0
          || (memory.getLong(at) == keyHigh && memory.getInt(at + KEY_LOW) == (int) keyLow)) {
        return at;
      }
    }
  }
}
