package dev.keelson.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.Change.Receipt;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Node.State;
import dev.keelson.stream.Assignment.Seat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The controller's rules: what each request comes to, given the draft so far. */
final class Decider {
  private static final int USUAL_REPLICAS = 3;
  private static final int MAX_REPLICAS = 7;
  private static final int UNCOUNTED = -1;

  /** A snapshot is one batch of the controller's stream, with room left for nodes and receipts. */
  private static final long MAX_METADATA_BYTES = 6 << 20;

  private final Draft draft;
  private final Placer placer;
  private final IntPredicate isUp;
  private final RandomGenerator random;
  private int nodesInService = UNCOUNTED;
  private int widestCreated;

  Decider(Draft draft, Placer placer, IntPredicate isUp, RandomGenerator random) {
    this.isUp = isUp;
    this.draft = draft;
    this.placer = placer;
    this.random = random;
  }

  Reply decide(Request request) {
    switch (request) {
      case Request.Submit submit -> {
        return decideOnce(submit);
      }
      case Request.Register(var nodes) -> {
        nodes.forEach(this::register);
        return new Reply.Decided(
            draft.versionSoFar(), nodes.stream().map(_ -> Verdict.DONE).toList());
      }
      case Request.Settled(var arrivals) -> arrivals.forEach(this::settle);
      case Request.Saved(int node, long version) -> {
        if (draft.committed().remnants().awaits(node, version)) {
          draft.add(new Change.Saved(node, version));
        }
      }
    }
    return new Reply.Decided(draft.versionSoFar(), List.of(Verdict.DONE));
  }

  private Reply decideOnce(Request.Submit submit) {
    Receipt receipt = draft.receipt(submit.id());
    if (receipt != null) {
      return new Reply.Decided(receipt.version(), receipt.verdicts());
    }
    if (submit.repeated() && draft.committed().receiptsForgottenUpTo() > submit.sinceVersion()) {
      return new Reply.Forgotten();
    }
    if (submit.command() instanceof Command.CreateTopics create
        && (awaitsFounders()
            || create.topics().stream().map(NewTopic::name).anyMatch(this::isAboutToBeFree))) {
      return new Reply.NotNow();
    }
    int changesBefore = draft.changes().size();
    List<Verdict> verdicts = carryOut(submit.command());
    // A refusal needs a receipt only if an earlier sending may still arrive, and fare better.
    if (draft.changes().size() > changesBefore || submit.repeated()) {
      draft.add(new Receipt(submit.id(), draft.version(), verdicts));
    }
    return new Reply.Decided(draft.versionSoFar(), verdicts);
  }

  /** In a cluster's first moments, a topic must not get fewer replicas than it would just after. */
  private boolean awaitsFounders() {
    Placement controller = requireNonNull(draft.placement(Cluster.CONTROLLER_STREAM));
    Metadata committed = draft.committed();
    return nodesInService() < USUAL_REPLICAS
        && controller.replicas().stream().anyMatch(node -> committed.node(node) == null);
  }

  private boolean isHeld(String name) {
    return draft.topic(name) == null
        && (draft.committed().topic(name) != null || !remnantsOf(name).isEmpty());
  }

  /** Nodes that are up will soon say that they have dropped their replicas. */
  private boolean isAboutToBeFree(String name) {
    return isHeld(name)
        && remnantsOf(name).stream()
            .allMatch(
                r -> r.nodes().stream().filter(node -> !isUp.test(node)).count() < r.enough());
  }

  private Set<Change.Remnant> remnantsOf(String name) {
    return draft.committed().remnants().of(name);
  }

  private List<Verdict> carryOut(Command command) {
    return switch (command) {
      case Command.CreateTopics(var topics, boolean validateOnly) ->
          topics.stream().map(topic -> create(topic, validateOnly)).toList();
      case Command.DeleteTopics(var topics) -> topics.stream().map(this::delete).toList();
      case Command.AddPartitions(UUID topic, int total) -> List.of(addPartitions(topic, total));
      case Command.AlterSettings alter -> List.of(alter(alter));
      case Command.DrainNode(int node) -> List.of(drain(node));
      case Command.ResumeNode(int node) -> List.of(resume(node));
      case Command.RemoveNode(int node) -> List.of(remove(node));
      case Command.PutValue(var key, var value, boolean onlyIfAbsent) ->
          List.of(putValue(key, value, onlyIfAbsent));
      case Command.Recover(var orders) -> orders.stream().map(this::recover).toList();
      case Command.DeleteValue(String key) ->
          List.of(draft.hasValue(key) ? done(new Change.ValueDeleted(key)) : Verdict.NOT_FOUND);
    };
  }

  private Verdict create(NewTopic topic, boolean validateOnly) {
    int replicas =
        topic.replicas() == NewTopic.DEFAULT_REPLICAS
            ? Math.clamp(nodesInService(), 1, USUAL_REPLICAS)
            : topic.replicas();
    if (!Topic.isValidName(topic.name())) {
      return Verdict.INVALID_NAME;
    } else if (draft.topic(topic.name()) != null) {
      return Verdict.ALREADY_EXISTS;
    } else if (isHeld(topic.name())) {
      return Verdict.BEING_DELETED;
    } else if (!topic.settings().isValid()) {
      return Verdict.INVALID_SETTINGS;
    }
    Verdict verdict = judgeNewStreams(topic.partitions(), replicas, topic.settings());
    if (verdict != Verdict.DONE || validateOnly) {
      return verdict;
    }
    // Kafka reserves the lowest ids, and avoids those whose base 64 starts with a dash.
    var id = new UUID(random.nextLong(1, Long.MAX_VALUE), random.nextLong());
    return grow(
        new Topic(topic.name(), id, List.of(), topic.settings()), topic.partitions(), replicas);
  }

  private Verdict addPartitions(UUID id, int total) {
    Topic topic = draft.topic(id);
    if (topic == null) {
      return Verdict.NOT_FOUND;
    }
    int replicas = requireNonNull(draft.placement(topic.stream(0))).seats().size();
    Verdict verdict =
        judgeNewStreams((long) total - topic.partitions(), replicas, topic.settings());
    return verdict == Verdict.DONE ? grow(topic, total, replicas) : verdict;
  }

  private Verdict judgeNewStreams(long count, int replicas, TopicSettings settings) {
    if (count < 1) {
      return Verdict.INVALID_PARTITIONS;
    } else if (replicas < 1 || replicas > MAX_REPLICAS) {
      return Verdict.INVALID_REPLICAS;
    } else if (replicas > nodesInService()) {
      return Verdict.NOT_ENOUGH_NODES;
    }
    if (count > Command.MAX_ITEMS || !fits(count * Metadata.sizeBytesOfStream(replicas))) {
      return Verdict.TOO_LARGE;
    }
    // Keelson's own topics are small, and consumer groups must work in a cluster that is full.
    return settings.internal() || new Capacity(draft, isUp).fitsNewStreams(count, replicas)
        ? Verdict.DONE
        : Verdict.NO_CAPACITY;
  }

  /** The nodes of each new stream, or null if one of the streams finds no room. */
  private @Nullable List<List<Integer>> place(int count, int replicas, TopicSettings settings) {
    var capacity = new Capacity(draft, isUp);
    var placed = new ArrayList<List<Integer>>();
    boolean asChosen = true;
    while (placed.size() < count) {
      List<Integer> chosen = placer.place(replicas, draft);
      List<Integer> nodes = settings.internal() ? chosen : capacity.reserve(chosen);
      if (nodes == null) {
        placer.forget();
        return null;
      }
      asChosen &= nodes.equals(chosen);
      placed.add(nodes);
    }
    if (!asChosen) {
      draft.upsetLayouts();
    }
    return placed;
  }

  private Verdict grow(Topic topic, int partitions, int replicas) {
    List<List<Integer>> placed = place(partitions - topic.partitions(), replicas, topic.settings());
    if (placed == null) {
      return Verdict.NO_CAPACITY;
    }
    widestCreated = Math.max(widestCreated, replicas);
    var streams = new ArrayList<>(topic.streams());
    for (List<Integer> nodes : placed) {
      List<Seat> seats = nodes.stream().map(node -> new Seat(node, draft.version())).toList();
      List<Long> founders =
          seats.stream()
              .map(seat -> seat.member(requireNonNull(draft.node(seat.node())).incarnation()))
              .toList();
      long stream = draft.nextStream();
      streams.add(stream);
      draft.add(
          new Change.Placed(new Placement(stream, draft.version(), seats, List.of(), founders)));
    }
    var grown = new Topic(topic.name(), topic.id(), List.copyOf(streams), topic.settings());
    return done(new Change.TopicPut(grown));
  }

  private Verdict delete(UUID id) {
    return draft.topic(id) == null ? Verdict.NOT_FOUND : done(new Change.TopicDeleted(id));
  }

  private Verdict alter(Command.AlterSettings alter) {
    Topic topic = draft.topic(alter.topic());
    if (topic == null) {
      return Verdict.NOT_FOUND;
    }
    TopicSettings old = topic.settings();
    var settings =
        new TopicSettings(
            requireNonNullElse(alter.retentionMillis(), old.retentionMillis()),
            requireNonNullElse(alter.retentionBytes(), old.retentionBytes()),
            requireNonNullElse(alter.maxMessageBytes(), old.maxMessageBytes()),
            old.internal());
    return settings.isValid()
        ? done(new Change.TopicPut(new Topic(topic.name(), topic.id(), topic.streams(), settings)))
        : Verdict.INVALID_SETTINGS;
  }

  private Verdict drain(int id) {
    Node node = draft.node(id);
    if (node == null || node.state() == State.REMOVED) {
      return Verdict.NOT_FOUND;
    } else if (node.state() == State.DRAINING) {
      return Verdict.DONE;
    }
    long others =
        draft.committed().nodes().stream()
            .map(other -> requireNonNull(draft.node(other.id())))
            .filter(other -> other.id() != id && other.state() == State.ACTIVE)
            .count();
    // Even a node that holds nothing may be where an earlier drain has to move its replicas.
    boolean stranded =
        widestCreated > others
            || draft.committed().placements().stream().anyMatch(p -> p.seats().size() > others);
    nodesInService = UNCOUNTED;
    if (stranded) {
      return Verdict.NOT_ENOUGH_NODES;
    }
    return new Capacity(draft, isUp).canDoWithout(id)
        ? done(new Change.NodePut(node.in(State.DRAINING)))
        : Verdict.NO_CAPACITY;
  }

  private Verdict resume(int id) {
    Node node = draft.node(id);
    if (node == null || node.state() == State.REMOVED) {
      return Verdict.NOT_FOUND;
    }
    return node.state() == State.DRAINING
        ? done(new Change.NodePut(node.in(State.ACTIVE)))
        : Verdict.DONE;
  }

  private Verdict remove(int id) {
    Node node = draft.node(id);
    if (node == null || node.state() == State.REMOVED) {
      return Verdict.NOT_FOUND;
    }
    // Placement goes by the committed state, so only that keeps this draft's streams off the node.
    boolean drained =
        node.state() == State.DRAINING
            && node.equals(draft.committed().node(id))
            && draft.committed().streamsOn(id) == 0;
    return drained ? done(new Change.NodePut(node.in(State.REMOVED))) : Verdict.NOT_DRAINED;
  }

  private Verdict recover(RecoveryOrder order) {
    Placement old = draft.placement(order.stream());
    boolean stands =
        old != null
            && old.stream() != Cluster.CONTROLLER_STREAM
            && old.holders().equals(order.holders())
            && order.nodes().stream()
                .map(draft::node)
                .allMatch(node -> node != null && node.state() != State.REMOVED);
    return old != null && stands
        ? done(new Change.Placed(order.placementAt(draft.version(), old.recovery().version())))
        : Verdict.NOT_FOUND;
  }

  private Verdict putValue(String key, ByteBuffer value, boolean onlyIfAbsent) {
    if (onlyIfAbsent && draft.hasValue(key)) {
      return Verdict.ALREADY_EXISTS;
    }
    boolean fits =
        Math.max(key.length(), value.remaining()) <= Command.MAX_VALUE_BYTES
            && fits(Metadata.sizeBytesOfValue(key, value));
    return fits ? done(new Change.ValuePut(key, value)) : Verdict.TOO_LARGE;
  }

  private void register(Node node) {
    Node known = draft.node(node.id());
    State state =
        known == null
            ? State.ACTIVE
            : switch (known.state()) {
              case ACTIVE, AWAY -> State.ACTIVE;
              case DRAINING -> State.DRAINING;
              case REMOVED ->
                  known.incarnation() == node.incarnation() ? State.REMOVED : State.ACTIVE;
            };
    if (!node.in(state).equals(known)) {
      draft.add(new Change.NodePut(node.in(state)));
    }
  }

  private void settle(Request.Arrival arrival) {
    Placement placement = draft.placement(arrival.stream());
    if (placement != null && placement.isMoving() && placement.version() == arrival.version()) {
      draft.add(new Change.Placed(placement.settled()));
    }
  }

  /** Nodes that are away count: their absence must not lower a new topic's replicas for good. */
  private int nodesInService() {
    if (nodesInService == UNCOUNTED) {
      nodesInService =
          (int)
              Placer.inService(draft.committed()).stream()
                  .filter(node -> requireNonNull(draft.node(node.id())).state() != State.DRAINING)
                  .count();
    }
    return nodesInService;
  }

  private boolean fits(long bytes) {
    return draft.sizeBytes() + bytes <= MAX_METADATA_BYTES;
  }

  private Verdict done(Change change) {
    draft.add(change);
    return Verdict.DONE;
  }
}
