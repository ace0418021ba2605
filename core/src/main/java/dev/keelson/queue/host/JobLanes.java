package dev.keelson.queue.host;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The lanes of the groups whose polls one shard runs. A lane that nobody uses is forgotten. */
final class JobLanes {
  private static final long IDLE_NANOS = Nanos.seconds(30);

  private final Loop loop;
  private final QueueCalls calls;
  private final Map<String, Map<Long, JobLane>> byGroup = new HashMap<>();
  private long turn;

  JobLanes(Loop loop, QueueCalls calls) {
    this.loop = loop;
    this.calls = calls;
  }

  long nextTurn() {
    return ++turn;
  }

  List<JobLane> of(String group, List<Long> partitionIds) {
    if (byGroup.isEmpty()) {
      loop.schedule(IDLE_NANOS, this::forgetIdle);
    }
    Map<Long, JobLane> known = byGroup.computeIfAbsent(group, _ -> new HashMap<>());
    var lanes = new ArrayList<JobLane>(partitionIds.size());
    long call = nextTurn();
    for (Long partitionId : partitionIds) {
      JobLane lane = known.computeIfAbsent(partitionId, id -> new JobLane(loop, calls, group, id));
      lane.usedAtNanos = loop.nanos();
      if (lane.listedAtTurn != call) {
        lane.listedAtTurn = call;
        lanes.add(lane);
      }
    }
    return lanes;
  }

  private void forgetIdle() {
    for (Map<Long, JobLane> lanes : byGroup.values()) {
      lanes
          .values()
          .removeIf(lane -> !lane.hasParked() && loop.nanos() - lane.usedAtNanos > IDLE_NANOS);
    }
    byGroup.values().removeIf(Map::isEmpty);
    if (!byGroup.isEmpty()) {
      loop.schedule(IDLE_NANOS, this::forgetIdle);
    }
  }
}
