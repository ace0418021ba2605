package dev.keelson.mqtt.deliver;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Spreads;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loops;
import dev.keelson.mqtt.feed.Feeds;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.record.Home;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds whether a stretch of a partition has a key that added partitions have moved away. A node
 * reads each partition for one search at a time, and the next serves all who have asked meanwhile.
 * A partition's searches belong to its shard.
 */
public final class MovedKeySearch {
  private record Request(long fromOffset, long endOffset, Consumer<Boolean> mayHaveOne) {}

  private final Cluster cluster;
  private final Loops loops;
  private final Feeds feeds;

  /** For each partition that is being read, those who wait for the next search. */
  private final Map<Long, List<Request>> waiting = new ConcurrentHashMap<>();

  public MovedKeySearch(Loops loops, Cluster cluster, Feeds feeds) {
    this.cluster = cluster;
    this.loops = loops;
    this.feeds = feeds;
  }

  /** Any loop may call. The answer is also true if the stretch could not be read. */
  void search(long partitionId, long fromOffset, long endOffset, Consumer<Boolean> mayHaveOne) {
    var request = new Request(fromOffset, endOffset, mayHaveOne);
    loops
        .shardOf(partitionId)
        .execute(
            () -> {
              List<Request> others = waiting.get(partitionId);
              if (others == null) {
                begin(partitionId, List.of(request));
              } else {
                others.add(request);
              }
            });
  }

  private void begin(long partitionId, List<Request> requests) {
    waiting.put(partitionId, new ArrayList<>());
    long first = requests.stream().mapToLong(Request::fromOffset).min().orElseThrow();
    readOn(partitionId, new ArrayList<>(requests), first);
  }

  private void readOn(long partitionId, List<Request> open, long offset) {
    if (open.isEmpty()) {
      List<Request> next = waiting.remove(partitionId);
      if (next != null && !next.isEmpty()) {
        begin(partitionId, next);
      }
      return;
    }
    Topic known = cluster.metadata().topicOf(partitionId);
    feeds
        .reads()
        .read(
            known == null ? "" : known.name(),
            partitionId,
            offset,
            Isolation.STORED,
            (page, next) -> {
              long lastMoved = next <= offset ? Long.MAX_VALUE : lastMovedOf(partitionId, page);
              open.removeIf(each -> settles(each, lastMoved, next));
              readOn(partitionId, open, next);
            });
  }

  private static boolean settles(Request request, long lastMovedOffset, long readBelow) {
    boolean isFound = lastMovedOffset >= request.fromOffset;
    boolean isSettled = isFound || readBelow >= request.endOffset;
    if (isSettled) {
      request.mayHaveOne.accept(isFound);
    }
    return isSettled;
  }

  /** The offset of the last message whose key one spread has here, and a later one has not. */
  private long lastMovedOf(long partitionId, List<StoredMessage> page) {
    Metadata metadata = cluster.metadata();
    Topic stream = metadata.topicOf(partitionId);
    if (stream == null) {
      return Long.MAX_VALUE;
    }
    var spreads = Spreads.of(metadata, stream);
    for (StoredMessage stored : page.reversed()) {
      byte[] key = Utils.toNullableArray(stored.place().keyBytes());
      if (spreads.stream()
          .map(spread -> stream.partitionId(Home.of(key, spread).partition()))
          .dropWhile(id -> id != partitionId)
          .anyMatch(id -> id != partitionId)) {
        return stored.offset();
      }
    }
    return -1;
  }
}
