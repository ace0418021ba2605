package dev.keelson.cluster.controller;

import static dev.keelson.cluster.metadata.ValueFamily.ARCHIVE;
import static dev.keelson.cluster.metadata.ValueFamily.DEAD_NODES;
import static dev.keelson.cluster.metadata.ValueFamily.ERASED;
import static dev.keelson.cluster.metadata.ValueFamily.ONLY;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.controller.ControllerRequest.Ends;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Change.PendingDeletion;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.PendingDeletions;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.placement.NameEnds;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;

/** Decides which nodes a deletion waits for: see {@link PendingDeletions}. It serves one delta. */
final class DeletionRules {
  /** A report rewrites each record that names its node, so the records are kept short. */
  private static final int NODES_PER_RECORD = 8;

  private final MetadataDelta delta;
  private final IntPredicate isUp;
  private final boolean hasBucket;
  private final List<PendingDeletion> added = new ArrayList<>();
  private final List<Integer> retired = new ArrayList<>();
  private final List<Integer> released = new ArrayList<>();
  private boolean accountsAreAwaited;

  /** With {@code hasBucket}, streams are hidden even before the cluster has first reached it. */
  DeletionRules(MetadataDelta delta, IntPredicate isUp, boolean hasBucket) {
    this.hasBucket = hasBucket;
    this.delta = delta;
    this.isUp = isUp;
  }

  /** The word that a node is dead lapses if the node is seen again. */
  void begin(IntPredicate isKnownToBeUp) {
    for (String name : DEAD_NODES.names(delta.committed())) {
      int node = Integer.parseInt(name);
      if (isKnownToBeUp.test(node)) {
        forgetDeath(node);
      }
    }
  }

  /**
   * Hides, erases or deletes a stream. Its name stays reserved until its replicas, which serve its
   * messages, and the groups' replicas, which serve its offsets, have heard of that.
   */
  void delete(Topic topic, boolean erases, long wallMillis) {
    var nodes = formerProcesses();
    addHolders(topic, nodes);
    List<Integer> dead = nodes.stream().filter(this::isDeclaredDead).toList();
    new NameEnds(delta).onLeaving(topic, !dead.isEmpty());
    Topic groups = delta.topic(Topic.GROUPS);
    if (groups != null) {
      addHolders(groups, nodes);
    }
    if (erases) {
      erase(topic, delta);
    } else if (hasBucket || ARCHIVE.has(delta, ONLY)) {
      var deletion =
          new Topic.Deletion(
              delta.version(), wallMillis, UsedName.firstEpochFor(topic.name(), delta));
      delta.add(new Change.TopicPut(topic.withDeletion(deletion)));
    } else {
      drop(topic, delta);
    }
    // A TopicDeleted makes its own record of the holders, dead or not.
    dead.forEach(node -> delta.add(new Change.Checkpointed(node, delta.version())));
    await(Hash.of(topic.name()), nodes);
  }

  /** Deletes a stream's replicas, and leaves its objects to their grace. */
  static void drop(Topic topic, MetadataDelta delta) {
    delta.add(new Change.TopicDeleted(topic.id()));
    ReturnedStreams.onDeletion(topic, delta);
    PausedCleanup.onDeletion(delta, topic);
  }

  /** Deletes a stream's replicas, and its objects as soon as the bucket allows. */
  static void erase(Topic topic, MetadataDelta delta) {
    drop(topic, delta);
    if (ARCHIVE.has(delta, ONLY)) {
      topic.partitionIds().forEach(id -> delta.add(ERASED.put(id, true)));
    }
  }

  /**
   * A node that is down when its replica is moved away may still take itself for the leader, so a
   * later deletion of the stream waits for it too.
   */
  void settled(Placement moved) {
    Topic topic = delta.committed().topicOf(moved.partitionId());
    if (topic == null || topic.settings().internal()) {
      return;
    }
    var known = pending().awaitedFor(topic.name(), delta.version());
    var nodes = new TreeSet<Integer>();
    List<ReplicaSlot> staying = moved.settled().allSlots();
    moved.allSlots().stream()
        .filter(slot -> !staying.contains(slot))
        .map(ReplicaSlot::node)
        .filter(node -> !isUp.test(node) && !known.contains(node))
        .forEach(nodes::add);
    await(Hash.of(topic.name()), nodes);
  }

  /** Any node lets users in. */
  void accountChanged() {
    if (!accountsAreAwaited) {
      accountsAreAwaited = true;
      var nodes = formerProcesses();
      delta.nodes().forEach(node -> nodes.add(node.id()));
      await(PendingDeletions.ACCOUNTS, nodes);
    }
  }

  /** A removed node that has not heard of its removal goes on as before. */
  void remove(Node node) {
    boolean isDead = isDeclaredDead(node.id());
    forgetDeath(node.id());
    delta.add(new Change.NodePut(node.withState(Node.State.REMOVED)));
    if (!isDead) {
      retire(node.id(), node.id());
    }
  }

  /**
   * A process that is replaced at another address may only be cut off. One whose address has been
   * taken over has ended.
   */
  void registered(Node known, Node node) {
    boolean mayStillRun =
        known.incarnation() != node.incarnation()
            && !known.peer().equals(node.peer())
            && !isDeclaredDead(node.id())
            && (known.state() != Node.State.REMOVED || formerProcesses().contains(node.id()));
    if (mayStillRun) {
      retire(node.id(), PendingDeletions.predecessorOf(node.id()));
    }
    forgetDeath(node.id());
  }

  void checkpointed(ControllerRequest.Checkpointed report) {
    Node node = delta.node(report.node());
    if ((node != null && report.incarnation() != node.incarnation())
        || !pending().awaits(report.node(), report.version())) {
      return;
    }
    // A node that has saved its own removal serves nobody, and will hear of nothing more.
    boolean hasLeft =
        node != null
            && node.state() == Node.State.REMOVED
            && pending().formerProcesses(report.version()).contains(node.id());
    release(report.node(), hasLeft ? delta.version() : report.version(), report.ends());
  }

  /** The word is taken for the processes that were replaced under this id, if any are awaited. */
  Verdict declareDead(int id) {
    int predecessor = PendingDeletions.predecessorOf(id);
    Node node = delta.node(id);
    if (pending().awaits(predecessor, delta.version())) {
      release(predecessor, delta.version(), Ends.UNKNOWN);
    } else if (node == null && !pending().awaits(id, delta.version())) {
      return Verdict.NOT_FOUND;
    } else if (node == null || node.state() == Node.State.REMOVED) {
      release(id, delta.version(), Ends.UNKNOWN);
    } else if (isUp.test(id)) {
      return Verdict.NODE_IS_UP;
    } else {
      release(id, delta.version(), Ends.UNKNOWN);
      delta.add(DEAD_NODES.put(id, true));
    }
    return Verdict.DONE;
  }

  /**
   * Has all that waits for a node, and every later deletion, wait for its former process. Only the
   * operator's word may end that wait.
   */
  private void retire(int node, int formerProcess) {
    var waiting = new ArrayList<>(pending().waitingFor(node));
    added.stream().filter(deletion -> deletion.nodes().contains(node)).forEach(waiting::add);
    var only = List.of(formerProcess);
    waiting.stream()
        .map(deletion -> new PendingDeletion(deletion.nameHash(), deletion.version(), only, 1))
        .distinct()
        .forEach(this::add);
    add(new PendingDeletion(PendingDeletions.FORMER_PROCESSES, delta.version(), only, 1));
    retired.add(formerProcess);
  }

  private void noteEnds(int node, long version, Ends reported) {
    var ends = new NameEnds(delta);
    pending().waitingFor(node).stream()
        .filter(deletion -> deletion.version() <= Math.min(version, reported.unknownUpTo()))
        .map(PendingDeletion::nameHash)
        .filter(nameHash -> PendingDeletions.isOfDeletedStream(nameHash, delta.committed()))
        .distinct()
        .forEach(ends::raiseByAGuess);
    reported.byNameHash().forEach(ends::raise);
    ends.store();
  }

  private void release(int node, long version, Ends ends) {
    noteEnds(node, version, ends);
    // What is added later in this delta must not wait for a process that will never report again.
    if (version == delta.version()) {
      released.add(node);
    }
    delta.add(new Change.Checkpointed(node, version));
  }

  private Set<Integer> formerProcesses() {
    var found = new TreeSet<>(pending().formerProcesses(delta.version()));
    found.removeAll(released);
    found.addAll(retired);
    return found;
  }

  private void addHolders(Topic topic, Collection<Integer> nodes) {
    for (long partitionId : topic.partitionIds()) {
      requireNonNull(delta.placement(partitionId))
          .allSlots()
          .forEach(slot -> nodes.add(slot.node()));
    }
  }

  private void await(long nameHash, Collection<Integer> nodes) {
    nodes.stream()
        .filter(node -> !isDeclaredDead(node))
        .gather(Gatherers.windowFixed(NODES_PER_RECORD))
        .forEach(some -> add(new PendingDeletion(nameHash, delta.version(), some, 1)));
  }

  private void add(PendingDeletion deletion) {
    added.add(deletion);
    delta.add(deletion);
  }

  private boolean isDeclaredDead(int node) {
    return DEAD_NODES.has(delta, node);
  }

  private void forgetDeath(int node) {
    if (isDeclaredDead(node)) {
      delta.add(DEAD_NODES.delete(node));
    }
  }

  private PendingDeletions pending() {
    return delta.committed().pendingDeletions();
  }
}
