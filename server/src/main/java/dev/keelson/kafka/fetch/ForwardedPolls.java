package dev.keelson.kafka.fetch;

import static java.util.Objects.requireNonNull;

import dev.keelson.kafka.routing.ForwardedReader;
import dev.keelson.partition.PartitionReader.Isolation;
import java.util.HashMap;
import java.util.Map;

/**
 * One session's long polls at other nodes. A poll cannot be called off, and so may outlive its
 * cursor and its session. There is at most one for each partition, which the next cursor inherits,
 * and it is charged until it ends.
 */
final class ForwardedPolls {
  /** Where a poll's heap is charged. */
  interface Room {
    boolean tryChargePoll();

    void releasePoll();
  }

  private final Room room;

  /** The cursor that each partition's poll will wake. */
  private final Map<Long, FetchCursor> waiting = new HashMap<>();

  ForwardedPolls(Room room) {
    this.room = room;
  }

  /** Calls {@link FetchCursor#onMore} once the partition has grown. False if there is no room. */
  boolean await(
      FetchCursor cursor, ForwardedReader reader, long offset, int maxBytes, Isolation isolation) {
    long partitionId = reader.partitionId();
    if (waiting.replace(partitionId, cursor) != null) {
      return true;
    } else if (!room.tryChargePoll()) {
      return false;
    }
    waiting.put(partitionId, cursor);
    reader.awaitMore(
        offset,
        maxBytes,
        isolation,
        result -> {
          room.releasePoll();
          requireNonNull(waiting.remove(partitionId)).onMore(reader, offset, result);
        });
    return true;
  }
}
