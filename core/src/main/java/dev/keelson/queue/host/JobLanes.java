package dev.keelson.queue.host;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The lanes of the groups whose polls one shard runs. Clients choose the groups' names, so lanes
 * and the polls' seats in them are charged to a room. A lane that nobody uses is forgotten: at once
 * if it knows nothing, and otherwise after a while, or when the room is full.
 */
final class JobLanes {
  private static final long IDLE_NANOS = Nanos.seconds(30);
  private static final long BETWEEN_EVICTIONS_NANOS = Nanos.millis(100);

  /** With its watch or its probe under way. */
  private static final int LANE_BYTES = 1 << 10;

  /** One poll's place in one lane. */
  private static final int SEAT_BYTES = 96;

  /** A poll that needs no more is never refused, since its connection's charge covers as much. */
  private static final int SURE_BYTES = 2 << 10;

  private final Loop loop;
  private final QueueCalls calls;
  private final QueueRoom room;
  private final Map<String, Map<Long, JobLane>> byGroup = new HashMap<>();
  private long turn;
  private long mayEvictAtNanos = Long.MIN_VALUE;
  private boolean isSweepDue;

  JobLanes(Loop loop, QueueCalls calls, QueueRoom room) {
    this.loop = loop;
    this.calls = calls;
    this.room = room;
  }

  long nextTurn() {
    return ++turn;
  }

  /** Seats a poll, which must {@link #leave}. Null if there is no room. */
  @Nullable List<JobLane> join(String group, List<Long> partitionIds) {
    if (room.isFull() && loop.nanos() >= mayEvictAtNanos) {
      mayEvictAtNanos = loop.nanos() + BETWEEN_EVICTIONS_NANOS;
      forgetUnusedFor(0);
    }
    if (room.isFull() && !isSure(group, partitionIds)) {
      return null;
    }
    sweepLater();
    var lanes = new ArrayList<JobLane>(partitionIds.size());
    long call = nextTurn();
    for (Long partitionId : partitionIds) {
      JobLane lane = laneOf(group, partitionId);
      if (lane.listedAtTurn != call) {
        lane.listedAtTurn = call;
        lane.polls++;
        lanes.add(lane);
      }
    }
    room.charge((long) SEAT_BYTES * lanes.size());
    return lanes;
  }

  private boolean isSure(String group, List<Long> partitionIds) {
    return partitionIds.size() <= SURE_BYTES / SEAT_BYTES
        && byGroup.getOrDefault(group, Map.of()).keySet().containsAll(partitionIds);
  }

  private JobLane laneOf(String group, Long partitionId) {
    return byGroup
        .computeIfAbsent(group, _ -> new HashMap<>())
        .computeIfAbsent(
            partitionId,
            id -> {
              room.charge(LANE_BYTES);
              return new JobLane(loop, calls, group, id, this::forgetIfUseless);
            });
  }

  void leave(List<JobLane> lanes) {
    room.charge((long) -SEAT_BYTES * lanes.size());
    for (JobLane lane : lanes) {
      lane.polls--;
      lane.usedAtNanos = loop.nanos();
      forgetIfUseless(lane);
    }
  }

  private void forgetIfUseless(JobLane lane) {
    if (lane.isUnsure() && lane.isUnused()) {
      forget(lane);
    }
  }

  private void forget(JobLane lane) {
    Map<Long, JobLane> known = byGroup.get(lane.group);
    if (known != null && known.remove(lane.partitionId, lane)) {
      room.charge(-LANE_BYTES);
      if (known.isEmpty()) {
        byGroup.remove(lane.group);
      }
    }
  }

  private void forgetUnusedFor(long nanos) {
    byGroup.values().stream()
        .flatMap(lanes -> lanes.values().stream())
        .filter(lane -> lane.isUnused() && loop.nanos() - lane.usedAtNanos >= nanos)
        .toList()
        .forEach(this::forget);
  }

  private void sweepLater() {
    if (!isSweepDue) {
      isSweepDue = true;
      loop.schedule(IDLE_NANOS, this::sweep);
    }
  }

  private void sweep() {
    isSweepDue = false;
    forgetUnusedFor(IDLE_NANOS);
    if (!byGroup.isEmpty()) {
      sweepLater();
    }
  }
}
