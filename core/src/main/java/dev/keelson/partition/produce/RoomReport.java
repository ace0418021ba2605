package dev.keelson.partition.produce;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Which new producers a node has no room for. It tells the leaders of its partitions.
 *
 * @param free how many more it can remember; negative while that is over half of its room
 * @param users those who have their share
 * @param streams those that have their share, each by the id of its first partition
 */
record RoomReport(long free, SortedSet<Long> users, SortedSet<Long> streams) {
  static final RoomReport AMPLE = new RoomReport(-1, new TreeSet<>(), new TreeSet<>());

  /**
   * A user or a stream may take two thirds of the room that the others leave. So one alone can use
   * most of it, and some is always left for the next.
   */
  static boolean hasItsShare(long held, long free) {
    return restOfShare(held, free) == 0;
  }

  static long restOfShare(long held, long free) {
    return Math.max(0, Math.ceilDiv(2 * free - held, 3));
  }

  static RoomReport of(long free, Map<Long, Long> byUser, Map<Long, Long> byStream) {
    return new RoomReport(free, withTheirShare(byUser, free), withTheirShare(byStream, free));
  }

  private static SortedSet<Long> withTheirShare(Map<Long, Long> held, long free) {
    var found = new TreeSet<Long>();
    held.forEach(
        (holder, count) -> {
          if (free > 0 && hasItsShare(count, free)) {
            found.add(holder);
          }
        });
    return found;
  }

  boolean isShort() {
    return free >= 0;
  }

  boolean refusesAnybody() {
    return free == 0 || !users.isEmpty() || !streams.isEmpty();
  }

  boolean refuses(long user, long stream) {
    return free == 0 || users.contains(user) || streams.contains(stream);
  }

  ByteBuffer encode() {
    var out = ByteBuffer.allocate(16 + Long.BYTES * (users.size() + streams.size())).putLong(free);
    out.putInt(users.size());
    users.forEach(out::putLong);
    out.putInt(streams.size());
    streams.forEach(out::putLong);
    return out.flip();
  }

  static RoomReport decode(ByteBuffer in) {
    return new RoomReport(in.getLong(), decodeSet(in), decodeSet(in));
  }

  private static SortedSet<Long> decodeSet(ByteBuffer in) {
    var set = new TreeSet<Long>();
    for (int count = in.getInt(); count > 0; count--) {
      set.add(in.getLong());
    }
    return set;
  }
}
