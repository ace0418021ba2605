package dev.keelson.coordinator;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ServiceClock;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.transport.PeerRpc;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's coordinators of one kind: one for each of some partitions, for as long as this node
 * leads it. Any loop may call, unless a method says otherwise.
 */
public final class CoordinatorHost<C extends HostedCoordinator> {
  /** Has a coordinator carry out a request. */
  public interface Handler<C, Q, R> {
    void serve(C coordinator, Q request, Consumer<R> asker);
  }

  private record Running<C>(CoordinatorRuntime runtime, C coordinator) {}

  private final Loops loops;
  private final Partitions partitions;
  private final Cluster cluster;
  private final Supplier<List<Long>> partitionIds;
  private final int batchesInFlight;
  private final Function<CoordinatorRuntime, C> factory;

  /** Each entry belongs to its partition's shard. */
  private final Map<Long, Running<C>> running = new ConcurrentSkipListMap<>();

  /** Each ticks on its own shard, so no lease or session runs out while that shard stands still. */
  private final Map<Loop, ServiceClock> clocks = new ConcurrentHashMap<>();

  /** {@code batchesInFlight} is for each coordinator's {@link dev.keelson.record.ChangeLog}. */
  public CoordinatorHost(
      Loop control,
      Partitions partitions,
      Cluster cluster,
      Supplier<List<Long>> partitionIds,
      int batchesInFlight,
      Function<CoordinatorRuntime, C> factory) {
    this.loops = control.loops();
    this.partitions = partitions;
    this.cluster = cluster;
    this.partitionIds = partitionIds;
    this.batchesInFlight = batchesInFlight;
    this.factory = factory;
    partitions.onLeadership(
        leadership -> {
          if (partitionIds.get().contains(leadership.partitionId())) {
            startIfLed(leadership.partitionId());
          }
        });
    // A node may come to lead a partition before its metadata names the topic.
    control.every(Nanos.seconds(1), () -> partitionIds.get().forEach(this::startIfLed));
  }

  private void startIfLed(long partitionId) {
    if (partitions.leadership(partitionId) != null && runningFor(partitionId) == null) {
      loops.shardOf(partitionId).execute(() -> coordinatorOf(partitionId));
    }
  }

  private @Nullable C runningFor(long partitionId) {
    Running<C> found = running.get(partitionId);
    return found == null || found.runtime.leadership.isOver() ? null : found.coordinator;
  }

  /**
   * The partition's coordinator, which is started if need be, or null if this node does not lead.
   * Only for the partition's shard.
   */
  public @Nullable C coordinatorOf(long partitionId) {
    C found = runningFor(partitionId);
    if (found != null) {
      return found;
    }
    LeaderHandle leadership = partitions.leadership(partitionId);
    Placement placement = cluster.metadata().placement(partitionId);
    if (leadership == null
        || leadership.isOver()
        || placement == null
        || !partitionIds.get().contains(partitionId)) {
      return null;
    }
    Loop shard = loops.shardOf(partitionId);
    var clock = new StateClock(clocks.computeIfAbsent(shard, _ -> new ServiceClock(shard, 0)));
    var runtime =
        new CoordinatorRuntime(
            shard, leadership, placement.recovery(), clock, partitions, cluster, batchesInFlight);
    var started = new Running<>(runtime, factory.apply(runtime));
    running.put(partitionId, started);
    runtime.start(started.coordinator, () -> running.remove(partitionId, started));
    return started.coordinator;
  }

  /** Answers the {@link LeaderCalls} of all nodes. Only for start-up. */
  public <Q, R> void serve(
      Function<Loop, PeerRpc> rpcs, Protocol<Q, R> protocol, Handler<C, Q, R> handler) {
    for (Loop shard : loops.shards()) {
      protocol.serve(
          rpcs.apply(shard),
          (_, partitionId, request, asker) -> {
            C coordinator = coordinatorOf(partitionId);
            if (coordinator == null) {
              asker.accept(protocol.notHere());
            } else {
              handler.serve(coordinator, request, asker);
            }
          });
    }
  }

  /** In the order of their partitions. Only what any loop may ask of them can be used. */
  public Stream<C> all() {
    return running.values().stream().map(Running::coordinator);
  }

  /** Visits each coordinator later, on its own shard, and returns how many there are. */
  public int visit(Consumer<C> visitor) {
    List<Running<C>> all = List.copyOf(running.values());
    all.forEach(each -> each.runtime.loop.execute(() -> visitor.accept(each.coordinator)));
    return all.size();
  }

  /** The heap that their state takes. */
  public long usedBytes() {
    return all().mapToLong(HostedCoordinator::usedBytes).sum();
  }

  /** Their room on this node. One that is still loading has yet to show how much it holds. */
  public SharedRoom room(long fullBytes, double peak) {
    return new SharedRoom(
        fullBytes,
        peak,
        0,
        partitionIds,
        () -> {
          var parts = new TreeMap<Long, RoomPart>();
          running.forEach(
              (partitionId, each) -> {
                if (each.runtime.isLoaded()) {
                  parts.put(partitionId, each.runtime.room);
                }
              });
          return parts;
        });
  }

  /** The share of its room that the fullest has in use. */
  public double fullness() {
    return all().mapToDouble(HostedCoordinator::fullness).max().orElse(0);
  }

  /** The clocks by which their state ages, for tests that make days pass. */
  public Collection<ServiceClock> clocks() {
    return clocks.values();
  }
}
