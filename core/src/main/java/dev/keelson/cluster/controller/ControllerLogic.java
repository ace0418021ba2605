package dev.keelson.cluster.controller;

import static dev.keelson.cluster.controller.RecordedStart.STARTS;
import static dev.keelson.cluster.placement.Placer.USUAL_REPLICAS;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.History;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.RecoveryOrder;
import dev.keelson.cluster.RestoredTopic;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.audit.AuditRecorder;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Change.Receipt;
import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Node.State;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.placement.Capacity;
import dev.keelson.cluster.placement.ControllerReplicas;
import dev.keelson.cluster.placement.CoordinatorReplicas;
import dev.keelson.cluster.placement.FreedRoom;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.cluster.returned.Ledger;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.schema.Feature;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The controller's rules. Validates each request against the delta so far, and adds the request's
 * changes to that delta. One instance serves one delta.
 */
final class ControllerLogic {

  /** See {@link HiddenStreams#makeRoom}. */
  interface RoomMaker {
    boolean makeRoom(MetadataDelta delta, Predicate<FreedRoom> fits);
  }

  private static final int MAX_REPLICAS = 7;
  private static final int UNCOUNTED = -1;

  private final MetadataDelta delta;
  private final Placer placer;
  private final RoomMaker hidden;
  private final FeatureLevelRules featureLevels;
  private final DeletionRules deletions;
  private final IntPredicate isUp;
  private final LongToIntFunction announcedEpoch;
  private final RandomGenerator random;
  private final AuditRecorder audit;
  private final long wallMillis;
  private final long maxBytes;
  private final RefusedTopics refusedTopics;

  /** Only those that kept more than a topic with the defaults does. */
  private final RefusedTopics deletedTopics;

  private final AccountKeys.MergeRules accounts;

  private int nodesInService = UNCOUNTED;
  private int widestCreated;

  /** The share of the cluster's {@link Room} that the command being carried out may fill. */
  private int usablePercent = 100;

  ControllerLogic(
      MetadataDelta delta,
      Placer placer,
      RoomMaker hidden,
      boolean hasBucket,
      AccountKeys.MergeRules accounts,
      IntPredicate isUp,
      LongToIntFunction announcedEpoch,
      RandomGenerator random,
      long wallMillis) {
    this.wallMillis = wallMillis;
    this.accounts = accounts;
    audit = new AuditRecorder(delta, wallMillis);
    this.isUp = isUp;
    this.announcedEpoch = announcedEpoch;
    this.delta = delta;
    this.placer = placer;
    this.hidden = hidden;
    maxBytes = Room.maxBytes(delta.committed());
    refusedTopics = new RefusedTopics(delta, ValueFamily.REFUSED_TOPICS);
    deletedTopics = new RefusedTopics(delta, ValueFamily.DELETED_TOPICS);
    this.random = random;
    featureLevels = new FeatureLevelRules(delta, isUp);
    deletions = new DeletionRules(delta, isUp, hasBucket);
  }

  /** Adds what is due without a request. Call this before anything is decided. */
  void begin(IntPredicate isKnownToBeUp) {
    featureLevels.advance();
    Metadata before = delta.committed();
    if (!before.isOn(Feature.FIRST_PASSWORD)
        && delta.featureLevel().current() >= Feature.FIRST_PASSWORD.level()
        && before.values(AccountKeys.USERS).keySet().stream()
            .anyMatch(accounts::isAdministratorsPassword)) {
      noteFirstPassword();
    }
    deletions.begin(isKnownToBeUp);
  }

  ControllerReply decide(ControllerRequest request) {
    switch (request) {
      case ControllerRequest.Submit submit -> {
        return decideOnce(submit);
      }
      case ControllerRequest.Register(var nodes, var starts) -> {
        List<Verdict> verdicts =
            nodes.stream().map(node -> register(node, starts.get(node.id()))).toList();
        return new ControllerReply.Decided(delta.versionSoFar(), verdicts);
      }
      case ControllerRequest.Merge _ -> throw new AssertionError("a merge has a delta to itself");
      case ControllerRequest.RenewSlots(int node, var slots) ->
          slots.forEach(
              slot -> renew(slot.partitionId(), new ReplicaSlot(node, slot.generation())));
      case ControllerRequest.Prepared report -> featureLevels.prepared(report);
      case ControllerRequest.Settled(var moves) -> moves.forEach(this::settle);
      case ControllerRequest.Checkpointed report -> deletions.checkpointed(report);
      case ControllerRequest.GrantCleanup(var partitionIds) ->
          delta.add(new Change.CleanupGranted(delta.version(), partitionIds));
      case ControllerRequest.EndCleanup(var grants) -> grants.forEach(delta::add);
    }
    return new ControllerReply.Decided(delta.versionSoFar(), List.of(Verdict.DONE));
  }

  /** See {@link HistoryMerge}. This is in place of all else, {@link #begin} included. */
  Iterator<Runnable> merge(Metadata theirs) {
    return new HistoryMerge(delta, audit, deletions, accounts, theirs)
        .steps()
        .then(
            () -> {
              delta.add(theirs.cleanupGrantedToAll(delta.version()));
              delta.add(new CommandOrder(delta).receiptForAllAccounts(random.nextLong()));
            });
  }

  private ControllerReply decideOnce(ControllerRequest.Submit submit) {
    Receipt receipt = delta.receipt(submit.id());
    if (receipt != null) {
      return new ControllerReply.Decided(receipt.version(), receipt.verdicts());
    }
    if (submit.repeated() && delta.committed().receiptsForgottenUpTo() > submit.sinceVersion()) {
      return new ControllerReply.Forgotten();
    }
    var order = new CommandOrder(delta);
    List<Integer> targets = order.targetsOf(submit.command());
    ControllerRequest.Basis basis = submit.basis();
    ControllerReply stale =
        basis == null ? null : order.objection(submit.actor(), submit.command(), basis, targets);
    if (stale != null) {
      return stale;
    }
    if ((submit.command() instanceof Command.RestoreBackup && awaitsFounders())
        || (submit.command() instanceof Command.RestoreTopic restore
            && isAboutToBeFree(restore.name()))
        || (submit.command() instanceof Command.RestoreHidden unhide
            && isKeptFrom(unhide)
            && isAboutToBeFree(unhide.name()))) {
      return new ControllerReply.NotNow();
    }
    if (submit.command() instanceof Command.CreateTopics create
        && (awaitsFounders()
            || create.topics().stream().map(NewTopic::name).anyMatch(this::isAboutToBeFree))) {
      return new ControllerReply.NotNow();
    }
    int changesBefore = delta.changes().size();
    usablePercent = submit.actor().ordinary() ? Room.ORDINARY_USERS_PERCENT : 100;
    if (awaitsRoomOfHidden(submit.command())) {
      return new ControllerReply.NotNow();
    }
    List<Verdict> verdicts = carryOut(submit.command());
    if (delta.changes().size() > changesBefore) {
      audit.carriedOut(submit.actor(), submit.command(), verdicts);
    }
    if (submit.command() instanceof Command.CreateTopics create && !create.validateOnly()) {
      noteNames(create.topics(), verdicts);
    }
    refusedTopics.save();
    deletedTopics.save();
    // A refusal needs a receipt only if an earlier attempt may still arrive. That attempt could
    // otherwise succeed after the client was told that the command had failed.
    // A client's command that finds all as it should be, such as the undoing of a drain that has
    // yet to arrive, must overtake earlier ones too.
    boolean overtakes =
        basis != null && !targets.isEmpty() && !(submit.command() instanceof Command.CreateTopics);
    if (delta.changes().size() > changesBefore || submit.repeated() || overtakes) {
      delta.add(
          new Receipt(
              submit.id(), delta.version(), verdicts, CommandOrder.footprint(basis, targets)));
    }
    return new ControllerReply.Decided(delta.versionSoFar(), verdicts);
  }

  /**
   * Whether topic creation should wait for the founding nodes to register. A topic created before
   * then would get fewer replicas by default than one created a moment later.
   */
  private boolean awaitsFounders() {
    Placement controller = requireNonNull(delta.placement(Cluster.CONTROLLER_PARTITION));
    Metadata committed = delta.committed();
    return nodesInService() < USUAL_REPLICAS
        && controller.replicas().stream().anyMatch(node -> committed.node(node) == null);
  }

  /**
   * Whether the command would fit without some hidden streams. If so, those are on their way out.
   */
  private boolean awaitsRoomOfHidden(Command command) {
    return switch (command) {
      case Command.CreateTopics(var topics, boolean validateOnly) when !validateOnly -> {
        List<NewTopic> added =
            topics.stream()
                .filter(
                    each ->
                        each.partitions() > 0
                            && !each.settings().internal()
                            && delta.topic(each.name()) == null)
                .toList();
        yield awaitsRoomFor(
            added.stream().mapToLong(NewTopic::partitions).sum(),
            added.stream().mapToInt(each -> each.replicasGiven(defaultReplicas())).max().orElse(0),
            added.stream()
                .mapToLong(each -> Metadata.sizeBytesOfTopic(each.name(), settingsOf(each)))
                .sum());
      }
      case Command.AddPartitions add when !add.validateOnly() -> {
        Topic topic = delta.topic(add.topic());
        yield topic != null
            && awaitsRoomFor(
                (long) add.total() - topic.partitions(), topic.fewestReplicas(delta::placement), 0);
      }
      case Command.RestoreTopic(_, var as) ->
          awaitsRoomFor(as.topic().partitions(), Collections.max(as.replicas()), 0);
      case Command.DrainNode(int node) ->
          isActive(delta.node(node))
              && hidden.makeRoom(
                  delta, freed -> new Capacity(delta, isUp, 100, 0, freed).canDoWithout(node));
      default -> false;
    };
  }

  private boolean awaitsRoomFor(long partitions, int replicas, long topicBytes) {
    if (partitions < 1 || replicas < 1 || replicas > Math.min(MAX_REPLICAS, nodesInService())) {
      return false;
    }
    long bytes = topicBytes + partitions * Metadata.sizeBytesOfPartition(replicas);
    return hidden.makeRoom(
        delta,
        freed ->
            topicFits(TopicSettings.DEFAULT, bytes - freed.metadataBytes())
                && new Capacity(delta, isUp, usablePercent, bytes, freed)
                    .fitsNewPartitions(partitions, replicas));
  }

  private int defaultReplicas() {
    return Math.clamp(nodesInService(), 1, USUAL_REPLICAS);
  }

  private boolean isReserved(String name) {
    return delta.topic(name) == null
        && (delta.committed().topic(name) != null || !pendingDeletionsOf(name).isEmpty());
  }

  /**
   * Whether a deleted topic's name is reserved only because of nodes that are up. They will soon
   * report that they have dropped their replicas, so the request is retried rather than refused.
   */
  private boolean isAboutToBeFree(String name) {
    return isReserved(name)
        && pendingDeletionsOf(name).stream()
            .allMatch(
                r -> r.nodes().stream().filter(node -> !mayReport(node)).count() < r.quorum());
  }

  private boolean mayReport(int node) {
    return delta.committed().node(node) != null && isUp.test(node);
  }

  private Set<Change.PendingDeletion> pendingDeletionsOf(String name) {
    return delta.committed().pendingDeletions().of(name);
  }

  private List<Verdict> carryOut(Command command) {
    return switch (command) {
      case Command.CreateTopics(var topics, boolean validateOnly) ->
          topics.stream().map(topic -> create(topic, validateOnly)).toList();
      case Command.DeleteTopics(var topics, boolean erases) ->
          topics.stream().map(id -> delete(id, erases)).toList();
      case Command.RestoreHidden restore -> List.of(unhide(restore));
      case Command.EraseHidden(UUID id, long hiddenAt) -> List.of(erase(hiddenTopic(id, hiddenAt)));
      case Command.AddPartitions add -> List.of(addPartitions(add));
      case Command.Reassign(var partitions) -> partitions.stream().map(this::reassign).toList();
      case Command.RestoreBackup part -> List.of(restore(part));
      case Command.RestoreTopic(var name, var topic) ->
          List.of(isReserved(name) ? Verdict.BEING_DELETED : restore(topic));
      case Command.Unpin(UUID topic) -> List.of(unpin(topic));
      case Command.AlterSettings alter -> List.of(alter(alter));
      case Command.SetFeatureLevel(int level) -> List.of(featureLevels.set(level));
      case Command.DrainNode(int node) -> List.of(drain(node));
      case Command.ResumeNode(int node) -> List.of(resume(node));
      case Command.RemoveNode(int node) -> List.of(remove(node));
      case Command.DeclareDead(int node) -> List.of(deletions.declareDead(node));
      case Command.PutValue(var key, var value, boolean onlyIfAbsent) ->
          List.of(putValue(key, value, onlyIfAbsent));
      case Command.Recover(var orders) -> orders.stream().map(this::recover).toList();
      case Command.Report(var records) -> {
        records.forEach(audit::add);
        yield List.of(Verdict.DONE);
      }
      case Command.AlterQuotas alter -> List.of(alterQuotas(alter));
      case Command.AlterQueueSettings alter -> List.of(alterQueueSettings(alter));
      case Command.AlterStreamDefaults(var edits) -> List.of(alterStreamDefaults(edits));
      case Command.DeleteValue(String key) ->
          List.of(
              delta.hasValue(key)
                  ? changeValue(key, new Change.ValueDeleted(key))
                  : Verdict.NOT_FOUND);
    };
  }

  private TopicSettings settingsOf(NewTopic topic) {
    return StreamDefaults.beneath(topic.settings(), delta);
  }

  Verdict create(NewTopic topic, boolean validateOnly) {
    TopicSettings settings = settingsOf(topic);
    int replicas =
        CoordinatorReplicas.forNew(topic, delta.committed(), isUp)
            .orElse(topic.replicasGiven(defaultReplicas()));
    if (!Topic.isValidName(topic.name())) {
      return Verdict.INVALID_NAME;
    } else if (List.of(AuditLog.TOPIC, Topic.MQTT, Topic.TRANSACTIONS).contains(topic.name())
        && !topic.settings().internal()) {
      return Verdict.ALREADY_EXISTS; // The name is taken, even before the topic is needed.
    } else if (delta.topic(topic.name()) != null) {
      return Verdict.ALREADY_EXISTS;
    } else if (isReserved(topic.name())) {
      return Verdict.BEING_DELETED;
    } else if (topic.onFirstUse() && refusedTopics.contains(topic.name())) {
      return Verdict.INVALID_SETTINGS;
    } else if (topic.onFirstUse() && (deletedTopics.contains(topic.name()) || mayLackTopics())) {
      return Verdict.NOT_FOUND;
    } else if (replicas > 0 && settings.objection(replicas, delta) != null) {
      return Verdict.INVALID_SETTINGS;
    } else if (!topicFits(settings, Metadata.sizeBytesOfTopic(topic.name(), settings))) {
      return Verdict.TOO_LARGE;
    }
    Verdict verdict =
        validateNewPartitions(topic.partitions(), replicas, settings, topic.placedOn());
    if (verdict != Verdict.DONE || validateOnly) {
      return verdict;
    }
    // Kafka reserves the lowest ids, and avoids those whose base 64 starts with a dash.
    var id = new UUID(random.nextLong(1, Long.MAX_VALUE), random.nextLong());
    verdict =
        grow(
            new Topic(topic.name(), id, List.of(), settings, List.of(), true),
            topic.partitions(),
            replicas,
            topic.placedOn());
    if (verdict == Verdict.DONE) {
      PausedCleanup.onCreation(delta, requireNonNull(delta.topic(id)), topic.settings());
    }
    return verdict;
  }

  /** A restore that was interrupted is run again, and then finds some of its topics there. */
  private Verdict restore(Command.RestoreBackup part) {
    if (!ValueFamily.RESTORING.has(delta, ValueFamily.ONLY)) {
      return Verdict.NOT_FOUND;
    }
    new TreeMap<>(part.values()).forEach(this::restore);
    for (RestoredTopic topic : part.topics()) {
      Verdict verdict = restore(topic);
      // A deleted stream that finds no room must not hold up the others.
      if (verdict != Verdict.DONE
          && verdict != Verdict.ALREADY_EXISTS
          && !topic.topic().isHidden()) {
        return verdict;
      }
    }
    return Verdict.DONE;
  }

  private void noteFirstPassword() {
    delta.add(ValueFamily.FIRST_PASSWORD.put(ValueFamily.ONLY, accounts.firstPassword()));
  }

  /**
   * Nodes that are known to have a new security folder keep its administrator's password. In doubt
   * it may be the very one that was replaced. The values come in the order of their keys, so {@link
   * ValueFamily#FIRST_PASSWORD} is there before any password.
   */
  private void restore(String key, ByteBuffer value) {
    Long replaced = ValueFamily.FIRST_PASSWORD.get(delta, ValueFamily.ONLY);
    if (!accounts.isAdministratorsPassword(key)
        || replaced == null
        || replaced == accounts.firstPassword()) {
      delta.add(new Change.ValuePut(key, value));
    }
  }

  private Verdict restore(RestoredTopic restored) {
    Topic topic = restored.topic();
    int replicas = Math.min(Collections.max(restored.replicas()), nodesInService());
    if ((!topic.isHidden() && delta.topic(topic.name()) != null)
        || delta.topicEvenIfHidden(topic.id()) != null) {
      return Verdict.ALREADY_EXISTS;
    } else if (isReserved(topic.name())
        || delta.committed().topicEvenIfHidden(topic.id()) != null) {
      return Verdict.BEING_DELETED;
    } else if (ValueFamily.ERASED.has(delta, topic.partitionId(0))) {
      return Verdict.NOT_FOUND;
    }
    Verdict verdict =
        validateNewPartitions(
            Math.min(topic.partitions(), Command.MAX_ITEMS), replicas, topic.settings(), List.of());
    List<List<Integer>> placed =
        verdict == Verdict.DONE ? place(topic.partitions(), replicas, topic.settings()) : null;
    if (placed == null) {
      return verdict == Verdict.DONE ? Verdict.NO_CAPACITY : verdict;
    }
    widestCreated = Math.max(widestCreated, replicas);
    for (int i = 0; i < placed.size(); i++) {
      List<Integer> nodes =
          placed.get(i).stream().limit(Math.max(1, restored.replicas().get(i))).toList();
      delta.add(
          new Change.Placed(
              firstPlacement(topic.partitionId(i), nodes).withRecovery(restored.points().get(i))));
    }
    return done(new Change.TopicPut(topic));
  }

  /** Whether a merge may yet bring topics back, until the operator says that all is there. */
  private boolean mayLackTopics() {
    return PausedCleanup.isOn(delta.committed()) && !History.lineageOf(delta.committed()).isEmpty();
  }

  /** How many replicas the topic gets, if it is valid and the cluster is not tiny. */
  static int likelyReplicas(NewTopic topic) {
    int replicas = topic.replicasGiven(USUAL_REPLICAS);
    return replicas < 1 || replicas > MAX_REPLICAS ? USUAL_REPLICAS : replicas;
  }

  private Verdict addPartitions(Command.AddPartitions add) {
    Topic known = delta.topic(add.topic());
    if (known == null) {
      return Verdict.NOT_FOUND;
    }
    Topic topic = known.havingSpreadOver(add.usedCounts());
    if (add.total() <= topic.partitions() && !topic.equals(known)) {
      return done(new Change.TopicPut(topic));
    }
    if (topic.settings().returnedFrom() != null) {
      Topic origin = ReturnedStreams.originOf(topic, delta.committed());
      if (origin == null || add.total() > origin.partitions()) {
        return Verdict.INVALID_PARTITIONS;
      }
    }
    int replicas = requireNonNull(delta.placement(topic.partitionId(0))).slots().size();
    Verdict verdict =
        validateNewPartitions(
            (long) add.total() - topic.partitions(), replicas, topic.settings(), add.placedOn());
    return verdict == Verdict.DONE && !add.validateOnly()
        ? grow(topic, add.total(), replicas, add.placedOn())
        : verdict;
  }

  private Verdict validateNewPartitions(
      long count, int replicas, TopicSettings settings, List<List<Integer>> placedOn) {
    if (count < 1) {
      return Verdict.INVALID_PARTITIONS;
    } else if (!placedOn.isEmpty()
        && (placedOn.size() != count
            || !placedOn.stream()
                .allMatch(nodes -> nodes.size() == replicas && isValidAssignment(nodes, nodes)))) {
      return Verdict.INVALID_ASSIGNMENT;
    } else if (replicas < 1 || replicas > MAX_REPLICAS) {
      return Verdict.INVALID_REPLICAS;
    } else if (replicas > nodesInService()) {
      return Verdict.NOT_ENOUGH_NODES;
    }
    long addedBytes = count * Metadata.sizeBytesOfPartition(replicas);
    if (count > Command.MAX_ITEMS || !topicFits(settings, addedBytes)) {
      return Verdict.TOO_LARGE;
    }
    if (!placedOn.isEmpty()) {
      return hasRoomFor(placedOn) ? Verdict.DONE : Verdict.NO_CAPACITY;
    }
    // Keelson's own topics are small, and consumer groups must work in a cluster that is full.
    return settings.internal() || capacity(addedBytes).fitsNewPartitions(count, replicas)
        ? Verdict.DONE
        : Verdict.NO_CAPACITY;
  }

  /** The nodes of each new partition, or null if one of the partitions finds no room. */
  private @Nullable List<List<Integer>> place(int count, int replicas, TopicSettings settings) {
    Capacity capacity = capacity(count * Metadata.sizeBytesOfPartition(replicas));
    var placed = new ArrayList<List<Integer>>();
    boolean asChosen = true;
    for (List<Integer> chosen : placer.place(count, replicas, delta)) {
      List<Integer> nodes = settings.internal() ? chosen : capacity.reserve(chosen);
      if (nodes == null) {
        placer.invalidateLayouts();
        return null;
      }
      asChosen &= nodes.equals(chosen);
      placed.add(nodes);
    }
    if (!asChosen) {
      delta.invalidateLayouts();
    }
    return placed;
  }

  /** {@code added} are those of the nodes that do not hold the partition yet. */
  private boolean isValidAssignment(List<Integer> nodes, List<Integer> added) {
    return !nodes.isEmpty()
        && nodes.size() <= MAX_REPLICAS
        && Set.copyOf(nodes).size() == nodes.size()
        && added.stream()
            .allMatch(id -> isActive(delta.node(id)) && isActive(delta.committed().node(id)));
  }

  private static boolean isActive(@Nullable Node node) {
    return node != null && node.state() == State.ACTIVE;
  }

  /** Whether exactly these nodes can take a replica for each list that they are in. */
  private boolean hasRoomFor(List<List<Integer>> lists) {
    Capacity capacity =
        capacity(lists.size() * Metadata.sizeBytesOfPartition(lists.getFirst().size()));
    return lists.stream().allMatch(nodes -> nodes.equals(capacity.reserve(nodes)));
  }

  private Verdict grow(Topic topic, int partitions, int replicas, List<List<Integer>> placedOn) {
    boolean byHand = !placedOn.isEmpty();
    List<List<Integer>> placed =
        byHand ? placedOn : place(partitions - topic.partitions(), replicas, topic.settings());
    if (placed == null) {
      return Verdict.NO_CAPACITY;
    }
    widestCreated = Math.max(widestCreated, replicas);
    var partitionIds = new ArrayList<>(topic.partitionIds());
    var firstByNodes = new HashMap<List<Integer>, Placement>();
    RecoveryPoint beginning = UsedName.beginningOf(topic, delta);
    for (List<Integer> nodes : placed) {
      long partitionId = delta.nextPartitionId();
      partitionIds.add(partitionId);
      Placement first =
          firstByNodes.computeIfAbsent(nodes, _ -> firstPlacement(partitionId, nodes));
      delta.add(
          new Change.Placed(
              new Placement(
                      partitionId,
                      delta.version(),
                      first.slots(),
                      List.of(),
                      first.initialVoters(),
                      beginning)
                  .withPinned(byHand)));
    }
    return done(new Change.TopicPut(topic.grownTo(partitionIds)));
  }

  private Placement firstPlacement(long partitionId, List<Integer> nodes) {
    List<ReplicaSlot> slots =
        nodes.stream().map(node -> new ReplicaSlot(node, delta.version())).toList();
    List<Long> founders =
        slots.stream()
            .map(slot -> slot.member(requireNonNull(delta.node(slot.node())).incarnation()))
            .toList();
    return new Placement(partitionId, delta.version(), slots, List.of(), founders);
  }

  private Verdict delete(UUID id, boolean erases) {
    Topic topic = delta.topic(id);
    if (topic == null) {
      return Verdict.NOT_FOUND;
    }
    delta.add(UsedName.after(topic, announcedEpoch, delta));
    Ledger.beforeDeletionOf(topic, delta);
    deletions.delete(topic, erases, wallMillis);

    if (!StreamDefaults.in(delta).keepsAsMuchAs(topic.settings())) {
      deletedTopics.remember(topic.name());
    }
    return Verdict.DONE;
  }

  private @Nullable Topic hiddenTopic(UUID id, long hiddenAt) {
    Topic topic = delta.topicEvenIfHidden(id);
    return topic != null && topic.isHidden() && topic.hiddenAt() == hiddenAt ? topic : null;
  }

  private Verdict erase(@Nullable Topic topic) {
    if (topic == null) {
      return Verdict.NOT_FOUND;
    }
    DeletionRules.erase(topic, delta);
    return Verdict.DONE;
  }

  private Verdict unhide(Command.RestoreHidden restore) {
    Topic topic = hiddenTopic(restore.topic(), restore.hiddenAt());
    if (topic == null) {
      return Verdict.NOT_FOUND;
    } else if (delta.topic(restore.name()) != null) {
      return Verdict.ALREADY_EXISTS;
    } else if (isKeptFrom(restore)) {
      return Verdict.BEING_DELETED;
    }
    return done(new Change.TopicPut(UsedName.restored(topic, restore.name(), delta)));
  }

  /** A node that has yet to hear of this very deletion does no harm by serving the stream. */
  private boolean isKeptFrom(Command.RestoreHidden restore) {
    Topic topic = delta.committed().topicEvenIfHidden(restore.topic());
    boolean onlyAwaitsItself =
        topic != null
            && topic.name().equals(restore.name())
            && delta.committed().topic(restore.name()) == null
            && pendingDeletionsOf(restore.name()).stream()
                .allMatch(each -> each.version() <= restore.hiddenAt());
    return isReserved(restore.name()) && !onlyAwaitsItself;
  }

  private void noteNames(List<NewTopic> topics, List<Verdict> verdicts) {
    for (int i = 0; i < topics.size(); i++) {
      NewTopic topic = topics.get(i);
      if (topic.onFirstUse()
          || topic.settings().internal()
          || verdicts.get(i) == Verdict.INVALID_NAME) {
        continue;
      }
      if (delta.topic(topic.name()) == null) {
        refusedTopics.remember(topic.name());
      } else {
        refusedTopics.forget(topic.name());
        deletedTopics.forget(topic.name());
      }
    }
  }

  private Verdict alter(Command.AlterSettings alter) {
    Topic topic = delta.topic(alter.topic());
    if (topic == null) {
      return Verdict.NOT_FOUND;
    }
    TopicSettings settings = StreamDefaults.edited(topic.settings(), alter.edits(), delta);
    long growthBytes = settings.sizeBytes() - topic.settings().sizeBytes();
    if (settings.objection(topic.fewestReplicas(delta::placement), delta) != null) {
      return Verdict.INVALID_SETTINGS;
    } else if (growthBytes > 0 && !topicFits(settings, growthBytes)) {
      return Verdict.TOO_LARGE;
    }
    PausedCleanup.onEdits(delta, topic, alter.edits());
    return done(new Change.TopicPut(topic.withSettings(settings)));
  }

  private Verdict reassign(Command.Reassignment wanted) {
    Placement now = delta.placement(wanted.partitionId());
    Topic committed = delta.committed().topicOf(wanted.partitionId());
    Topic topic = committed == null ? null : delta.topic(committed.id());
    if (now == null || topic == null) {
      return Verdict.NOT_FOUND;
    }
    boolean cancels = wanted.nodes().isEmpty();
    List<Integer> nodes = cancels ? now.movingFrom() : wanted.nodes();
    if (cancels && (nodes.isEmpty() || nodes.equals(now.replicas()))) {
      return Verdict.NOT_MOVING;
    }
    List<Integer> added = nodes.stream().filter(node -> now.slotOf(node) == null).toList();
    TopicSettings settings = topic.settings();
    List<Integer> arriving =
        nodes.stream()
            .filter(
                node ->
                    added.contains(node)
                        || (now.hasSpareOn(node) && !now.replicas().contains(node)))
            .toList();
    if (!isValidAssignment(nodes, arriving) || settings.objection(nodes.size(), delta) != null) {
      return Verdict.INVALID_ASSIGNMENT;
    } else if (nodes.size() > nodesInService()) {
      return Verdict.NOT_ENOUGH_NODES; // A draining node among them could never be replaced.
    } else if (!hasRoomFor(List.of(added))) {
      return Verdict.NO_CAPACITY;
    } else if (nodes.size() > now.slots().size()
        && !topicFits(settings, Metadata.sizeBytesOfPartition(nodes.size()))) {
      return Verdict.TOO_LARGE;
    }
    widestCreated = Math.max(widestCreated, nodes.size());
    return done(
        new Change.Placed(
            nodes.equals(now.replicas())
                ? now.withPinned(true)
                : now.movedByHand(nodes, delta.version())));
  }

  private Verdict unpin(UUID id) {
    Topic topic = delta.topic(id);
    if (topic == null) {
      return Verdict.NOT_FOUND;
    }
    for (long partitionId : topic.partitionIds()) {
      Placement placement = requireNonNull(delta.placement(partitionId));
      if (placement.pinned()) {
        delta.add(new Change.Placed(placement.withPinned(false)));
      }
    }
    return Verdict.DONE;
  }

  private Verdict drain(int id) {
    Node node = delta.node(id);
    if (node == null || node.state() == State.REMOVED) {
      return Verdict.NOT_FOUND;
    } else if (node.state() == State.DRAINING) {
      return Verdict.DONE;
    }
    long others =
        delta.committed().nodes().stream()
            .map(other -> requireNonNull(delta.node(other.id())))
            .filter(other -> other.id() != id && other.state() == State.ACTIVE)
            .count();
    // Even a node that holds nothing may be where an earlier drain has to move its replicas.
    boolean tooFewNodes =
        widestCreated > others
            || delta.committed().samplePlacements().stream()
                .anyMatch(p -> ControllerReplicas.fewestFor(p, delta.committed()) > others);
    nodesInService = UNCOUNTED;
    if (tooFewNodes) {
      return Verdict.NOT_ENOUGH_NODES;
    }
    return new Capacity(delta, isUp).canDoWithout(id)
        ? done(new Change.NodePut(node.withState(State.DRAINING)))
        : Verdict.NO_CAPACITY;
  }

  private Verdict resume(int id) {
    Node node = delta.node(id);
    if (node == null || node.state() == State.REMOVED) {
      return Verdict.NOT_FOUND;
    }
    return node.state() == State.DRAINING
        ? done(new Change.NodePut(node.withState(State.ACTIVE)))
        : Verdict.DONE;
  }

  private Verdict remove(int id) {
    Node node = delta.node(id);
    if (node == null || node.state() == State.REMOVED) {
      return Verdict.NOT_FOUND;
    }
    // The drain must be committed. New partitions are placed by the nodes' committed states, so
    // this delta could otherwise still put one on the node.
    boolean drained =
        node.state() == State.DRAINING
            && node.equals(delta.committed().node(id))
            && delta.committed().partitionsOn(id) == 0;
    if (!drained) {
      return Verdict.NOT_DRAINED;
    }
    deletions.remove(node);
    if (ValueFamily.HAS_SET_ASIDE.has(delta, id)) {
      delta.add(ValueFamily.HAS_SET_ASIDE.delete(id));
    }
    return Verdict.DONE;
  }

  private Verdict recover(RecoveryOrder order) {
    Placement old = delta.placement(order.partitionId());
    boolean isValid =
        old != null
            && old.partitionId() != Cluster.CONTROLLER_PARTITION
            && old.allSlots().equals(order.expectedSlots())
            && order.nodes().stream()
                .map(delta::node)
                .allMatch(node -> node != null && node.state() != State.REMOVED);
    return old != null && isValid
        ? done(
            new Change.Placed(
                order
                    .placementAt(delta.version(), old.recovery().version())
                    .withPinned(old.pinned())))
        : Verdict.NOT_FOUND;
  }

  private Verdict alterQuotas(Command.AlterQuotas alter) {
    if (!alter.limits().entrySet().stream().allMatch(l -> l.getKey().accepts(l.getValue()))) {
      return Verdict.INVALID_SETTINGS;
    } else if (!fits(alter.limits().size() * (32L + alter.user().length()))) {
      return Verdict.TOO_LARGE;
    }
    alter.removed().stream()
        .map(quota -> quota.key(alter.user()))
        .filter(delta::hasValue)
        .forEach(key -> delta.add(new Change.ValueDeleted(key)));
    alter.limits().forEach((quota, limit) -> delta.add(quota.set(alter.user(), limit)));
    return Verdict.DONE;
  }

  private Verdict alterQueueSettings(Command.AlterQueueSettings alter) {
    var given = QueueSettings.givenFor(delta, alter.group());
    alter.removed().forEach(given::remove);
    try {
      alter.settings().forEach((key, text) -> given.put(key, QueueSettings.checked(key, text)));
    } catch (IllegalArgumentException _) {
      return Verdict.INVALID_SETTINGS;
    }
    String key = QueueSettings.STORED.key(alter.group());
    if (given.isEmpty()) {
      return delta.hasValue(key) ? done(new Change.ValueDeleted(key)) : Verdict.DONE;
    }
    return putValue(key, QueueSettings.STORED.encode(given), false);
  }

  private Verdict alterStreamDefaults(List<SettingEdit> edits) {
    TopicSettings defaults = StreamDefaults.in(delta).with(edits);
    String key = StreamDefaults.STORED.prefix();
    if (defaults.objection(defaultReplicas(), delta) != null) {
      return Verdict.INVALID_SETTINGS;
    } else if (defaults.overridden().isEmpty()) {
      return delta.hasValue(key) ? done(new Change.ValueDeleted(key)) : Verdict.DONE;
    }
    return putValue(key, StreamDefaults.STORED.encode(defaults), false);
  }

  private Verdict putValue(String key, ByteBuffer value, boolean onlyIfAbsent) {

    boolean isLateStart =
        STARTS.owns(key) && !STARTS.decode(value).mayReplace(STARTS.get(delta, STARTS.nameIn(key)));
    if (isLateStart
        || ReturnedStreams.isStale(key, value, delta)
        || (onlyIfAbsent && delta.hasValue(key))) {
      return Verdict.ALREADY_EXISTS;
    }
    boolean fits =
        Math.max(key.length(), value.remaining()) <= Command.MAX_VALUE_BYTES
            && valueFits(key, value);
    return fits ? changeValue(key, new Change.ValuePut(key, value)) : Verdict.TOO_LARGE;
  }

  private Verdict changeValue(String key, Change change) {
    if (AccountKeys.userOf(key) != null) {
      deletions.accountChanged();
    } else if (ValueFamily.TOPIC_RULES.owns(key)) {
      LastOpening.recordIn(delta);
    }
    if (accounts.isAdministratorsPassword(key) && delta.committed().isOn(Feature.FIRST_PASSWORD)) {
      noteFirstPassword();
    }
    return done(change);
  }

  private Verdict register(Node node, @Nullable RecordedStart asked) {
    if (!featureLevels.admit(node)) {
      return Verdict.LEVEL_UNSUPPORTED;
    }
    Node known = delta.node(node.id());
    if ((known == null || known.state() == State.REMOVED)
        && node.maxReplicas() < Room.replicasDisplacedBy(delta.sizeBytes())) {
      return Verdict.NO_CAPACITY;
    }
    State state =
        known == null
            ? State.ACTIVE
            : switch (known.state()) {
              case ACTIVE, AWAY -> State.ACTIVE;
              case DRAINING -> State.DRAINING;
              case REMOVED ->
                  known.incarnation() == node.incarnation() ? State.REMOVED : State.ACTIVE;
            };
    if (known != null) {
      deletions.registered(known, node);
    }
    if (!node.withState(state).equals(known)) {
      delta.add(new Change.NodePut(node.withState(state)));
    }
    if (asked != null && asked.mayReplace(STARTS.get(delta, node.id()))) {
      var start =
          new RecordedStart(asked.incarnation(), asked.continuity(), delta.committed().version());
      delta.add(STARTS.put(node.id(), start));
    }
    return Verdict.DONE;
  }

  private void renew(long partitionId, ReplicaSlot slot) {
    Placement placement = delta.placement(partitionId);
    if (placement != null && slot.equals(placement.slotOf(slot.node()))) {
      delta.add(new Change.Placed(placement.renewed(slot, delta.version())));
    }
  }

  private void settle(ControllerRequest.SettledMove move) {
    Placement placement = delta.placement(move.partitionId());
    if (placement != null && placement.isUnsettled() && placement.version() == move.version()) {
      deletions.settled(placement);
      delta.add(new Change.Placed(placement.settled()));
    }
  }

  /** Nodes that are away count: their absence must not lower a new topic's replicas for good. */
  private int nodesInService() {
    if (nodesInService == UNCOUNTED) {
      nodesInService =
          (int)
              Placer.inService(delta.committed()).stream()
                  .filter(node -> requireNonNull(delta.node(node.id())).state() != State.DRAINING)
                  .count();
    }
    return nodesInService;
  }

  private Capacity capacity(long addedBytes) {
    return new Capacity(delta, isUp, usablePercent, addedBytes, new FreedRoom());
  }

  private boolean topicFits(TopicSettings settings, long bytes) {
    long limitBytes =
        Math.min(maxBytes - Room.BYTES_KEPT_FROM_TOPICS, maxBytes * usablePercent / 100);
    return settings.internal() || delta.sizeBytes() + bytes <= limitBytes;
  }

  /**
   * The room can shrink below the size. Revocations, new passwords and starts must go on even so.
   */
  private boolean valueFits(String key, ByteBuffer value) {
    ByteBuffer old = delta.value(key);
    long growthBytes =
        old == null ? Metadata.sizeBytesOfValue(key, value) : value.remaining() - old.remaining();
    boolean isUrgent = old != null || ValueFamily.mergeRuleOf(key) == ValueFamily.MergeRule.DENIAL;
    return growthBytes <= 0
        || STARTS.owns(key)
        || fits(growthBytes)
        || (isUrgent
            && delta.sizeBytes() + growthBytes <= Room.maxBytesForUrgentValues(delta.committed()));
  }

  private boolean fits(long bytes) {
    return delta.sizeBytes() + bytes <= maxBytes;
  }

  private Verdict done(Change change) {
    delta.add(change);
    return Verdict.DONE;
  }
}
