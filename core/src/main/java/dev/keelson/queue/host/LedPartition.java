package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.window.QueueWindow;
import dev.keelson.queue.QueueCounts;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A partition's queues, for as long as this node leads it without a break. */
final class LedPartition {
  private final LeaderHandle leadership;
  private final LedQueue.Shared shared;
  private final Map<String, LedQueue> queues = new TreeMap<>();
  private final Runnable watcher = this::onGrowth;
  private boolean isFindingOldest;
  private boolean isDormant;
  private long dormantBytes;

  LedPartition(
      Loop loop,
      LeaderHandle leadership,
      Partitions partitions,
      Cluster cluster,
      QueueRoom room,
      DeadLetters.Desk desk,
      Sessions sessions) {
    this.leadership = leadership;
    shared =
        new LedQueue.Shared(
            loop, leadership, partitions, cluster, room, desk, sessions, this::hasRoomFor);
    loadQueues();
    leadership.watch(watcher);
  }

  private void loadQueues() {
    leadership
        .queues()
        .copyWindows()
        .forEach((group, window) -> queues.put(group, new LedQueue(group, window, shared)));
  }

  private List<QueueWindow> windows() {
    return queues.values().stream().map(LedQueue::window).filter(Objects::nonNull).toList();
  }

  private boolean hasRoomFor(String user) {
    return shared.room().admits(user, windows().stream().map(QueueWindow::owner).toList());
  }

  /** While its stream is deleted, and may be restored, the partition has no {@link LedQueue}s. */
  private void followHiding() {
    boolean isHidden = shared.cluster().metadata().isHidden(leadership.partitionId());
    if (isHidden && !isDormant && queues.values().stream().allMatch(LedQueue::isSettled)) {
      isDormant = true;
      chargeDormant(QueueRoom.bytesForHidden(windows()));
      queues.values().forEach(LedQueue::close);
      queues.clear();
    } else if (!isHidden && isDormant && !isOver()) {
      isDormant = false;
      chargeDormant(0);
      loadQueues();
    }
  }

  private void chargeDormant(long bytes) {
    shared.room().charge(bytes - dormantBytes);
    dormantBytes = bytes;
  }

  boolean isOver() {
    return leadership.isOver();
  }

  private void onGrowth() {
    queues.values().forEach(isOver() ? LedQueue::close : LedQueue::notifyWatchers);
  }

  void serve(QueueRequest request, @Nullable Outlet outlet, Consumer<QueueReply> reply) {
    if (isDormant) {
      reply.accept(QueueReply.NOT_HERE);
      return;
    }
    switch (request) {
      case QueueRequest.LockJobs lock -> queueOf(lock.group()).submit(lock, outlet, reply);
      case QueueRequest.Change change -> queueOf(change.group()).submit(change, null, reply);
      case QueueRequest.Watch watch -> queueOf(watch.group()).watch(watch.waitNanos(), reply);
      case QueueRequest.Describe(var group) ->
          describe(wanted(group).iterator(), new ArrayList<>(), reply);
      case QueueRequest.WhichHaveEnded _, QueueRequest.HowFarSaved _ ->
          throw new IllegalArgumentException("not for a leader");
    }
  }

  private LedQueue queueOf(String group) {
    LedQueue found = queues.get(group);
    if (found == null) {
      found = new LedQueue(group, null, shared);
      queues.put(group, found);
    }
    return found;
  }

  private List<LedQueue> wanted(@Nullable String group) {
    return group == null ? List.copyOf(queues.values()) : List.of(queueOf(group));
  }

  private void describe(
      Iterator<LedQueue> left, List<QueueCounts> found, Consumer<QueueReply> reply) {
    if (!left.hasNext()) {
      leadership.readIndex(
          leads -> reply.accept(leads ? new QueueReply.Described(found) : QueueReply.NOT_HERE));
      return;
    }
    left.next()
        .describe(
            counts -> {
              if (counts == null) {
                reply.accept(QueueReply.NOT_HERE);
              } else {
                found.addAll(counts);
                describe(left, found, reply);
              }
            });
  }

  /** Returns whether there is nothing left to do here. It is then closed. */
  boolean tick() {
    queues.values().removeIf(LedQueue::isUnused);
    followHiding();
    if (isOver() || (queues.isEmpty() && !isDormant)) {
      close();
      return true;
    }
    queues.values().forEach(LedQueue::tick);
    return false;
  }

  void close() {
    chargeDormant(0);
    leadership.reader().unwatch(watcher);
    queues.values().forEach(LedQueue::close);
  }

  /** For the metrics, which wait for no disk. */
  void addCounts(List<QueueCounts> all) {
    if (!isFindingOldest) {
      isFindingOldest = true;
      findOldest(wanted(null).iterator());
    }
    queues.values().forEach(queue -> all.addAll(queue.counts()));
  }

  private void findOldest(Iterator<LedQueue> left) {
    if (left.hasNext()) {
      left.next().findOldest(() -> findOldest(left));
    } else {
      isFindingOldest = false;
    }
  }
}
