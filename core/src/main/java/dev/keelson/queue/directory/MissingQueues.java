package dev.keelson.queue.directory;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.Queues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the partitions that lack a queue which their stream's other partitions have: one was added,
 * or a restore or a recovery lost it, or it had no room. Their jobs must be counted, and alerts
 * must fire, even while no worker asks.
 */
final class MissingQueues {
  interface Opener {
    void openMissing(String group, Topic stream, Consumer<Boolean> isComplete);
  }

  private static final long LOOK_NANOS = Nanos.seconds(1);
  private static final long RETRY_NANOS = Nanos.seconds(15);

  /** The leaders of so many partitions look after a stream, since one may be what is missing. */
  private static final int KEEPERS = 2;

  private static final int MAX_PER_ROUND = 32;

  /** It changes when a partition is added, recovered or restored. */
  private record Shape(String group, long firstPartitionId, int partitions, long recoveries) {}

  private record Due(Shape shape, Topic stream) {}

  private final Loop loop;
  private final Cluster cluster;
  private final Queues queues;
  private final Opener opener;

  /** When to look again. It has only queues that this node leads. */
  private Map<Shape, Long> dueAtNanos = new HashMap<>();

  MissingQueues(Loop loop, Cluster cluster, Queues queues, Opener opener) {
    this.loop = loop;
    this.cluster = cluster;
    this.queues = queues;
    this.opener = opener;
  }

  void start() {
    loop.schedule(LOOK_NANOS, this::look);
  }

  private void look() {
    Metadata metadata = cluster.metadata();
    Map<Shape, Long> before = dueAtNanos;
    dueAtNanos = new HashMap<>();
    List<Due> due = new ArrayList<>();
    for (QueueCounts led : queues.ledHere()) {
      Topic stream = metadata.topicOf(led.partitionId());
      if (stream != null
          && stream.partitions() > 1
          && stream.numberOf(led.partitionId()) < KEEPERS) {
        var shape =
            new Shape(
                led.group(),
                stream.partitionId(0),
                stream.partitions(),
                recoveriesOf(stream, metadata));
        long atNanos = before.getOrDefault(shape, loop.nanos());
        if (dueAtNanos.put(shape, atNanos) == null
            && atNanos <= loop.nanos()
            && due.size() < MAX_PER_ROUND) {
          due.add(new Due(shape, stream));
        }
      }
    }
    Fanout.<Due, Boolean>each(due, this::complete, _ -> start());
  }

  private void complete(Due due, Consumer<Boolean> done) {
    opener.openMissing(
        due.shape.group,
        due.stream,
        isComplete -> {
          dueAtNanos.put(due.shape, isComplete ? Long.MAX_VALUE : loop.nanos() + RETRY_NANOS);
          done.accept(isComplete);
        });
  }

  private static long recoveriesOf(Topic stream, Metadata metadata) {
    long sum = 0;
    for (long id : stream.partitionIds()) {
      Placement placement = metadata.placement(id);
      sum += placement == null ? 0 : placement.recovery().version();
    }
    return sum;
  }
}
