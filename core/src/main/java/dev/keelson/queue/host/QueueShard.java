package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.queue.QueueCounts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The queues of the partitions that one shard leads. Without any, it has no timer. */
final class QueueShard {
  private static final long TICK_NANOS = Nanos.millis(100);
  private static final int TICKS_PER_COUNT = 10;

  private final Loop loop;
  private final Partitions partitions;
  private final Cluster cluster;
  private final QueueRoom room;
  private final DeadLetters.Desk desk;
  private final Sessions sessions;
  private final Map<Long, LedPartition> led = new LinkedHashMap<>();
  private volatile List<QueueCounts> counts = List.of();
  private boolean isTicking;
  private long ticks;

  QueueShard(
      Loop loop,
      Partitions partitions,
      Cluster cluster,
      QueueRoom room,
      DeadLetters.Desk desk,
      Sessions sessions) {
    this.sessions = sessions;
    this.loop = loop;
    this.partitions = partitions;
    this.cluster = cluster;
    this.room = room;
    this.desk = desk;
  }

  /** Locks must end, and dead letters go out, even if no worker asks the new leader. */
  void onLeadership(LeaderHandle leadership) {
    if (!leadership.isOver() && leadership.queues().hasHadQueues()) {
      partitionOf(leadership.partitionId());
    }
  }

  /** {@code outlet} is null if this node asks. */
  void serve(
      long partitionId, QueueRequest request, @Nullable Outlet outlet, Consumer<QueueReply> reply) {
    if (request instanceof QueueRequest.WhichHaveEnded(var holders)) {
      reply.accept(
          new QueueReply.EndedSessions(holders.stream().filter(sessions::hasEnded).toList()));
      return;
    } else if (request instanceof QueueRequest.HowFarSaved(long fromMillis)) {
      partitions.findSavedHere(
          partitionId, fromMillis, offset -> reply.accept(new QueueReply.SavedBelow(offset)));
      return;
    }
    LedPartition partition = partitionOf(partitionId);
    if (partition == null) {
      reply.accept(QueueReply.NOT_HERE);
    } else {
      partition.serve(request, outlet, reply);
    }
  }

  private @Nullable LedPartition partitionOf(long partitionId) {
    LedPartition found = led.get(partitionId);
    if (found != null && !found.isOver()) {
      return found;
    } else if (found != null) {
      led.remove(partitionId);
      found.close();
    }
    LeaderHandle leadership = partitions.leadership(partitionId);
    if (leadership == null || leadership.isOver() || partitionId == Cluster.CONTROLLER_PARTITION) {
      return null;
    }
    var started = new LedPartition(loop, leadership, partitions, cluster, room, desk, sessions);
    led.put(partitionId, started);
    tickLater();
    return started;
  }

  private void tickLater() {
    if (!isTicking && !led.isEmpty()) {
      isTicking = true;
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    isTicking = false;
    led.values().removeIf(LedPartition::tick);
    if (++ticks % TICKS_PER_COUNT == 0 || led.isEmpty()) {
      var all = new ArrayList<QueueCounts>();
      led.forEach(
          (partitionId, partition) -> {
            if (!cluster.metadata().isHidden(partitionId)) {
              partition.addCounts(all);
            }
          });
      counts = all;
    }
    tickLater();
  }

  /** Any loop may ask. */
  List<QueueCounts> counts() {
    return counts;
  }
}
