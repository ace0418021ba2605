package dev.keelson.cluster.controller;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.audit.AuditRecorder;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.History;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.RecoveryPoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes back changes that a recovery of the controller has undone, from a node that returns with
 * them. It is a three-way merge: a fact that only the earlier history has changed since the {@link
 * History.Fork} is changed here too, and one that this history has changed stays as it is.
 *
 * <p>A command since the recovery may have left a fact as it was at the fork, and must not be
 * undone either. So if one was aimed at a stream or an account, no change is taken that would
 * delete more of the stream, or allow the user more. The same holds for all that an overruled rival
 * has changed.
 *
 * <p>The last command before the fork may never have committed. The earlier history then lacks what
 * it did, and has not taken it back. So it counts as a command since the recovery, unless the
 * earlier history has its receipt. Each merge moves the fork, so the same goes for the last command
 * from which a merge has taken settings.
 */
final class HistoryMerge {
  private final MetadataDelta delta;
  private final AuditRecorder audit;
  private final DeletionRules deletions;
  private final Metadata ours;
  private final Metadata theirs;
  private final boolean isOfRival;
  private final History.Fork fork;
  private final Set<Long> stalled;
  private final Predicate<String> isDecidedHere;
  private final Map<String, Long> ourFacts;
  private final Map<String, Long> theirFacts;

  /** The delta must be empty, and {@code theirs} {@linkplain History#isUnmerged unmerged}. */
  HistoryMerge(MetadataDelta delta, AuditRecorder audit, DeletionRules deletions, Metadata theirs) {
    this.delta = delta;
    this.audit = audit;
    this.deletions = deletions;
    this.theirs = theirs;
    ours = delta.committed();
    History.Fork stored = requireNonNull(History.forkFrom(History.idOf(theirs), ours));
    isOfRival = stored.isOfRival();
    fork =
        isOfRival
            ? requireNonNullElse(
                History.forkOfRival(theirs, ours), History.Fork.at(theirs, List.of(), List.of()))
            : stored;
    stalled = Set.copyOf(fork.stalled());
    isDecidedHere =
        isOfRival ? _ -> true : new CommandOrder(delta).targetsUnknownTo(theirs, fork.version());
    ourFacts = History.factsOf(ours);
    theirFacts = History.factsOf(theirs);
  }

  void run() {
    if (!isOfRival && theirs.version() < fork.version()) {
      settleContestedIds();
      return;
    }
    History.Fork next = isOfRival ? History.Fork.ofRival(theirs.version()) : mergeLayout();
    var altered = new TreeSet<String>();
    for (Topic their : theirs.topics()) {
      Topic our = delta.topic(their.id());
      if (our != null && ours.topic(their.id()) != null) {
        mergeSettings(our, their);
        if (!our.equals(delta.topic(our.id()))) {
          altered.add(our.name());
        }
      }
    }
    new CommandOrder(delta).adoptLastCommands(theirs, altered);
    if (!isOfRival && theirs.topic(AuditLog.TOPIC) != null) {
      audit.moveWhatTheyOvertook(
          theirs, key -> theirs.value(key) == null && !isAsAtFork(History.valueFact(key)));
    }
    var keys = new TreeSet<>(theirs.values("").keySet());
    keys.addAll(ours.values("").keySet());
    keys.removeIf(PausedCleanup::owns); // Their operator knew nothing of this recovery.
    keys.stream().filter(key -> isTheirChange(History.valueFact(key))).forEach(this::takeValue);
    delta.add(next.storedFor(History.idOf(theirs)));
    delta.invalidateLayouts();
  }

  /** Metadata from before the fork has no changes. To merge it would undo the later ones. */
  private void settleContestedIds() {
    for (long partitionId : History.contestedIds(theirs, ours, fork)) {
      disownAbsentLogs(partitionId);
      fork.note(requireNonNull(theirs.topicOf(partitionId)));
    }
    delta.add(fork.storedFor(History.idOf(theirs)));
    delta.invalidateLayouts();
  }

  /** Merges nodes, topics and placements. Returns the fork for the next merge. */
  private History.Fork mergeLayout() {
    for (Node node : theirs.nodes()) {
      if (ours.node(node.id()) == null && ours.removedNode(node.id()) == null) {
        delta.add(new Change.NodePut(node));
      }
    }
    var nextFork = History.Fork.at(theirs, fork.present(), fork.stalled());
    for (Topic topic : ours.topics()) {
      if (isDeletedByThem(topic)) {
        if (hasSavedNothingSinceItsDeletion(topic)) {
          deletions.delete(topic);
        } else {
          nextFork.keep(History.topicFact(topic), fork); // A later version may show that.
        }
      }
    }
    theirs.topics().forEach(this::mergePartitions);
    History.contestedIds(theirs, ours, fork).forEach(this::disownAbsentLogs);
    return nextFork;
  }

  /** A stream whose partition ids they have given to another makes way for that one if it can. */
  private boolean isDeletedByThem(Topic topic) {
    return theirs.topic(topic.id()) == null
        && isTheirChange(History.topicFact(topic))
        && (!isDecidedHere.test(topic.name())
            || topic.partitionIds().stream().anyMatch(id -> theirs.topicOf(id) != null));
  }

  /**
   * The absent nodes' logs with this id are another topic's. They get new slots, and set those
   * aside.
   */
  private void disownAbsentLogs(long partitionId) {
    Placement placement = delta.placement(partitionId);
    if (placement == null) {
      return;
    }
    for (ReplicaSlot slot : placement.allSlots()) {
      if (!fork.present().contains(slot.node()) && slot.generation() < History.idOf(ours)) {
        placement = placement.renewed(slot, delta.version());
      }
    }
    delta.add(new Change.Placed(placement));
    keepOldLogsWhole(partitionId);
  }

  private boolean isTheirChange(String fact) {
    return isAsAtFork(fact) && !Objects.equals(theirFacts.get(fact), fork.hashOf(fact));
  }

  private boolean isAsAtFork(String fact) {
    return Objects.equals(ourFacts.get(fact), fork.hashOf(fact));
  }

  /**
   * A deletion is repeated only if the topic cannot have saved a message since: too few of its
   * replicas were left for a majority, and none of its partitions has been recovered.
   */
  private boolean hasSavedNothingSinceItsDeletion(Topic topic) {
    return theirs.pendingDeletions().of(topic.name()).isEmpty()
        && topic.partitionIds().stream()
            .map(id -> requireNonNull(ours.placement(id)))
            .allMatch(each -> each.recovery().version() <= fork.version() && !hadMajority(each));
  }

  private boolean hadMajority(Placement placement) {
    List<Integer> replicas = placement.replicas();
    return !stalled.contains(placement.partitionId())
        && 2 * replicas.stream().filter(fork.present()::contains).count() > replicas.size();
  }

  private void mergePartitions(Topic their) {
    Topic our = ours.topic(their.id());
    boolean hasMorePartitions =
        isTheirChange(History.topicFact(their))
            && (our == null || Set.copyOf(their.partitionIds()).containsAll(our.partitionIds()))
            && their.partitionIds().stream().allMatch(id -> isFreeOrOf(our, id));
    if (our == null && (!hasMorePartitions || delta.topic(their.name()) != null)) {
      return; // This history has deleted it, or has given its name to another topic.
    }
    List<Long> partitionIds =
        our == null || hasMorePartitions ? their.partitionIds() : our.partitionIds();
    for (long partitionId : partitionIds) {
      Placement placement = theirs.placement(partitionId);
      if (placement != null && isTheirChange(History.placementFact(partitionId))) {
        take(placement, ours.placement(partitionId));
      }
    }
    var merged =
        new Topic(their.name(), their.id(), partitionIds, (our == null ? their : our).settings());
    if (!merged.equals(our)) {
      delta.add(new Change.TopicPut(merged));
    }
  }

  /**
   * The recovery may have applied an entry that gave the id to another topic, and never committed.
   */
  private boolean isFreeOrOf(@Nullable Topic our, long partitionId) {
    return ours.placement(partitionId) == null || Objects.equals(ours.topicOf(partitionId), our);
  }

  /**
   * A partition that this history has recovered may have deleted messages by the settings that the
   * merge replaces. A returning replica would follow it, so it is set aside whole and not cut.
   */
  private void keepOldLogsWhole(long partitionId) {
    Placement placement = requireNonNull(delta.placement(partitionId));
    RecoveryPoint point = placement.recovery();
    if (point.version() >= History.idOf(ours)) {
      delta.add(
          new Change.Placed(
              placement.withRecovery(
                  point.at(point.version(), point.version(), point.generations()))));
    }
  }

  private void mergeSettings(Topic our, Topic their) {
    TopicSettings wanted = our.settings();
    for (TopicSetting setting : TopicSetting.values()) {
      if (isTheirChange(History.settingFact(their, setting))) {
        wanted = wanted.withSettingOf(their.settings(), setting);
      }
    }
    TopicSettings merged =
        isDecidedHere.test(our.name()) ? our.settings().withWhatKeepsMore(wanted) : wanted;
    // Compaction and a retention each keep something that the other does not.
    boolean needsOperator = !merged.keepsAsMuchAs(wanted);
    if (needsOperator) {
      PausedCleanup.pause(delta, our, setting -> isAsAtFork(History.settingFact(our, setting)));
    }
    if (needsOperator || !merged.cleanupPolicy().equals(our.settings().cleanupPolicy())) {
      our.partitionIds().forEach(this::keepOldLogsWhole);
    }
    if (needsOperator || !merged.equals(our.settings())) {
      delta.add(new Change.TopicPut(new Topic(our.name(), our.id(), our.partitionIds(), merged)));
    }
  }

  /**
   * The replicas that this history has may vote, so they leave as in any move. A recovery of the
   * partition is not taken over, since those replicas may have saved messages without knowing of
   * it.
   */
  private void take(Placement their, @Nullable Placement our) {
    if (our != null && our.recovery().version() != their.recovery().version()) {
      return;
    }
    var leaving = new ArrayList<ReplicaSlot>();
    their.leaving().forEach(slot -> leaving.add(usable(slot, our)));
    if (our != null) {
      our.allSlots().stream()
          .filter(slot -> their.slotOf(slot.node()) == null)
          .forEach(leaving::add);
    }
    delta.add(
        new Change.Placed(
            new Placement(
                    their.partitionId(),
                    delta.version(),
                    their.slots().stream().map(slot -> usable(slot, our)).toList(),
                    List.copyOf(leaving),
                    their.initialVoters(),
                    their.recovery())
                .withPinned(their.pinned())));
  }

  /**
   * A node that took part in the recovery has only the replicas that this history gave it. If it
   * once had another, it has forgotten that one's votes, and must be a new member. Only the node
   * can tell whether it has kept the log of a partition that this history never had.
   */
  private ReplicaSlot usable(ReplicaSlot slot, @Nullable Placement our) {
    if (our == null || !fork.present().contains(slot.node())) {
      return slot;
    }
    ReplicaSlot held = our.slotOf(slot.node());
    return held != null ? held : new ReplicaSlot(slot.node(), delta.version());
  }

  private void takeValue(String key) {
    ByteBuffer value = theirs.value(key);
    if (ValueFamily.AUDIT.owns(key)) {
      if (value != null) {
        audit.restore(value);
      }
    } else if (!isDecidedHere.test(CommandOrder.valueAt(key)) || isRevocation(key, value)) {
      if (AccountKeys.userOf(key) != null) {
        deletions.accountChanged();
      }
      delta.add(value == null ? new Change.ValueDeleted(key) : new Change.ValuePut(key, value));
    }
  }

  /** A new password revokes the old one. They may still have the one that ours has replaced. */
  private boolean isRevocation(String key, @Nullable ByteBuffer value) {
    if (value != null && fork.hasReplaced(key, value)) {
      return false;
    }
    return AccountKeys.userOf(key) != null
        && (ValueFamily.mergeRuleOf(key) == ValueFamily.MergeRule.DENIAL
            ? value != null
            : ours.value(key) != null);
  }
}
