package dev.keelson.cluster.controller;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.gossip.NodeHealth;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which nodes still have their disks, before partitions are put on them. A partition's
 * first voters are the disks that its nodes last registered. If most of those are gone it can never
 * elect, and nothing can show later that it had saved nothing. It belongs to the control loop.
 */
public final class RollCall {
  /** Each may need a connection, and its handshake takes the control loop's time. */
  private static final int MAX_CALLS_AT_ONCE = 32;

  private static final long ANSWER_WITHIN_NANOS = Nanos.seconds(1);

  /** For how long a node that did not answer is passed over, unless it answers a later call. */
  private static final long ABSENT_FOR_NANOS = Nanos.seconds(1);

  /** A call to a node with no link takes a connection, so its answer serves a run of commands. */
  private static final long PROBE_GOOD_FOR_NANOS = Nanos.millis(200);

  /** What a command would create: so many replicas of each partition, on these nodes if any. */
  private record Need(int replicas, List<List<Integer>> placedOn) {}

  private record Waiter(int tolerated, Runnable done) {}

  private final Loop loop;
  private final Peers peers;
  private final MetadataCache cache;
  private final NodeHealth health;
  private final List<Waiter> nextWaiters = new ArrayList<>();
  private Set<Integer> absent = new HashSet<>();
  private long absentUntilNanos;
  private final Map<Integer, Long> probedUntilNanos = new HashMap<>();
  private boolean isCalling;

  public RollCall(Loop loop, Peers peers, MetadataCache cache, NodeHealth health) {
    this.loop = loop;
    this.peers = peers;
    this.cache = cache;
    this.health = health;
  }

  /** Whether the node may be taken to run, on the disk that it has registered. */
  boolean isPresent(int id) {
    return health.isUp(id) && !(absent.contains(id) && loop.nanos() < absentUntilNanos);
  }

  boolean isNeededFor(Command command) {
    return !needsOf(command).isEmpty();
  }

  /** Whether each new partition can be given a majority of nodes that are present. */
  boolean allows(Command command) {
    List<Node> active = Placer.active(cache.metadata());
    long present = active.stream().filter(node -> isPresent(node.id())).count();
    return needsOf(command).stream()
        .allMatch(
            need ->
                need.placedOn.isEmpty()
                    ? need.replicas > active.size() || present > need.replicas / 2
                    : need.placedOn.stream().allMatch(this::hasMajority));
  }

  /** An assignment that is not valid is left for {@link ControllerLogic} to refuse. */
  private boolean hasMajority(List<Integer> nodes) {
    return nodes.isEmpty()
        || nodes.stream().anyMatch(id -> cache.metadata().node(id) == null)
        || nodes.stream().filter(this::isPresent).count() > nodes.size() / 2;
  }

  private List<Need> needsOf(Command command) {
    Metadata metadata = cache.metadata();
    if (command instanceof Command.CreateTopics create && !create.validateOnly()) {
      int usual = Placer.defaultReplicas(metadata);
      return create.topics().stream()
          .filter(topic -> metadata.topic(topic.name()) == null)
          .map(topic -> new Need(topic.replicasGiven(usual), topic.placedOn()))
          .toList();
    }
    if (command instanceof Command.AddPartitions add && !add.validateOnly()) {
      Topic topic = metadata.topic(add.topic());
      Placement first = topic == null ? null : metadata.placement(topic.partitionId(0));
      if (topic != null && first != null && add.total() > topic.partitions()) {
        return List.of(new Need(first.slots().size(), add.placedOn()));
      }
    }
    return List.of();
  }

  /**
   * Calls back, later, after a call that began after now. It does not wait for the last nodes if
   * they are too few to be a majority of any of the command's partitions.
   */
  void call(Command command, Runnable done) {
    int fewest = needsOf(command).stream().mapToInt(Need::replicas).min().orElse(1);
    nextWaiters.add(new Waiter((fewest - 1) / 2, done));
    loop.atCycleEnd(this::beginIfDue);
  }

  private void beginIfDue() {
    if (!isCalling && !nextWaiters.isEmpty()) {
      isCalling = true;
      var round = new Round(List.copyOf(nextWaiters));
      nextWaiters.clear();
      round.begin();
    }
  }

  private final class Round {
    private final List<Waiter> waiters;
    private final int tolerated;
    private final Set<Integer> unheard = new HashSet<>();
    private final Queue<Node> uncalled = new ArrayDeque<>();
    private int calls;
    private boolean isOver;

    Round(List<Waiter> waiters) {
      this.waiters = waiters;
      tolerated = waiters.stream().mapToInt(Waiter::tolerated).min().orElse(0);
    }

    void begin() {
      for (Node node : Placer.active(cache.metadata())) {
        int id = node.id();
        if (id != peers.self()
            && (peers.isUp(id) || loop.nanos() >= probedUntilNanos.getOrDefault(id, 0L))) {
          unheard.add(id);
          uncalled.add(node);
        }
      }
      proceed();
    }

    /** It opens no link: each would have to be watched, and would slow the next failover. */
    private void call(Node node) {
      int id = node.id();
      if (peers.isUp(id)) {
        calls++;
        peers
            .rpc()
            .call(
                id,
                Service.PROBE,
                ByteBuffer.allocate(0),
                ANSWER_WITHIN_NANOS,
                ByteBuffer::remaining,
                answer -> answered(node, answer == null ? null : peers.incarnationOf(id)));
      } else if (health.isUp(id)) {
        calls++;
        peers
            .duplicateIds()
            .probe(
                id,
                node.peer(),
                ANSWER_WITHIN_NANOS,
                hello -> {
                  if (hello != null && hello.incarnation() == node.incarnation()) {
                    probedUntilNanos.put(id, loop.nanos() + PROBE_GOOD_FOR_NANOS);
                  }
                  answered(node, hello == null ? null : hello.incarnation());
                });
      }
    }

    private void answered(Node node, @Nullable Integer incarnation) {
      calls--;
      if (!isOver && Objects.equals(incarnation, node.incarnation())) {
        unheard.remove(node.id());
      }
      proceed();
    }

    private void proceed() {
      while (!isOver && calls < MAX_CALLS_AT_ONCE && !uncalled.isEmpty()) {
        call(uncalled.remove());
      }
      if (!isOver && (calls == 0 || unheard.size() <= tolerated)) {
        isOver = true;
        isCalling = false;
        if (unheard.size() > tolerated) {
          absent = unheard;
          absentUntilNanos = loop.nanos() + ABSENT_FOR_NANOS;
        } else {
          absent.retainAll(unheard); // An earlier round's commands may be yet to be decided.
        }
        waiters.forEach(waiter -> waiter.done.run());
        beginIfDue();
      }
    }
  }
}
