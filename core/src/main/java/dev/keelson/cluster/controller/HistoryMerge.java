package dev.keelson.cluster.controller;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.History;
import dev.keelson.cluster.MergeReport;
import dev.keelson.cluster.audit.AuditRecorder;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.placement.NameEnds;
import dev.keelson.loop.Steps;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Assignment.Spare;
import dev.keelson.partition.RecoveryPoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges the metadata of a node that returns with changes which a recovery of the controller has
 * undone. There is one rule: <b>a returning node can only add data or take away rights.</b> Its
 * streams, longer retentions and revocations are taken, whatever has been done here since, and
 * whether or not they had committed: none of them can lose a message or let anybody in. Its other
 * changes are not taken. A {@link MergeReport} tells the operator of both kinds.
 */
final class HistoryMerge {
  private final MetadataDelta delta;
  private final AuditRecorder audit;
  private final DeletionRules deletions;
  private final AccountKeys.MergeRules rules;
  private final Metadata ours;
  private final Metadata theirs;
  private final History.Fork fork;
  private final Map<Long, Long> theirFacts = new TreeMap<>();
  private final Map<Long, Long> ourFacts = new HashMap<>();
  private final Predicate<String> isNews;
  private final Predicate<String> hasChangedHere;
  private final List<MergeReport.Item> report = new ArrayList<>();

  /** The delta must be empty, and {@code theirs} {@linkplain History#findIfUnmerged unmerged}. */
  HistoryMerge(
      MetadataDelta delta,
      AuditRecorder audit,
      DeletionRules deletions,
      AccountKeys.MergeRules rules,
      Metadata theirs) {
    this.rules = rules;
    this.delta = delta;
    this.audit = audit;
    this.deletions = deletions;
    this.theirs = theirs;
    ours = delta.committed();
    fork = History.forkBetween(theirs, ours);
    isNews = fork.changesIn(theirFacts);
    hasChangedHere = fork.changesIn(ourFacts);
  }

  /**
   * The work, as short steps. The committed metadata must not change until all have run in order.
   */
  Steps steps() {
    var keys = new TreeSet<String>();
    var steps = new Steps();
    for (Metadata side : List.of(theirs, ours)) {
      Map<Long, Long> facts = side.equals(theirs) ? theirFacts : ourFacts;
      steps.forEach(
          side::asChanges,
          change -> {
            History.giveFacts(change, facts::put);
            if (change instanceof Change.ValuePut put) {
              keys.add(put.key());
            }
          });
    }
    return steps
        .forEach(theirs::nodes, this::addIfUnknown)
        .forEach(theirs::allTopics, this::mergeTopic)
        .then(this::moveOvertakenRecords)
        .forEach(() -> keys, this::mergeValue)
        .then(() -> keepAPasswordFor(rules.administrator()))
        .forEach(ours::topics, this::listIfDeleted)
        .then(this::finish);
  }

  private void finish() {
    listOtherChanges();
    if (!report.isEmpty()) {
      LastOpening.recordIn(delta);
      delta.add(MergeReport.FAMILY.put(delta.version(), MergeReport.of(delta.version(), report)));
    }
    long otherBytes = delta.sizeBytes() - 16L * fork.hashes().size();
    delta.add(
        new History.Fork(theirs.version(), fork.present(), theirFacts)
            .storedFor(History.idOf(theirs), Room.maxBytes(ours) - otherBytes));
    delta.invalidateLayouts();
  }

  private void addIfUnknown(Node node) {
    if (delta.node(node.id()) == null) {
      delta.add(new Change.NodePut(node));
    }
  }

  private void mergeTopic(Topic their) {
    Topic our = delta.topicEvenIfHidden(their.id());
    if (our == null && fork.has(History.topicFact(their))) {
      return; // It has been deleted here.
    }
    var added = new ArrayList<Long>();
    for (long partitionId : their.partitionIds()) {
      Placement placement = requireNonNull(theirs.placement(partitionId));
      if (ours.placement(partitionId) == null) {
        if (!fork.has(History.placementFact(partitionId))) {
          added.add(partitionId);
        }
      } else if (isNews.test(History.placementFact(partitionId))) {
        mergePlacement(their, placement);
      }
      if (our != null && our.partitionIds().contains(partitionId)) {
        mergeSpares(placement);
      }
    }
    if (our != null) {
      mergeSettings(our, their);
    }
    if (!added.isEmpty()) {
      addPartitions(their, added);
    }
    if (our != null && our.isHidden() && !their.isHidden() && wasRestoredOnlyThere(their)) {
      adopt(
          requireNonNull(delta.topicEvenIfHidden(their.id()))
              .withDeletion(null)
              .withName(their.name()));
    }
  }

  private boolean wasRestoredOnlyThere(Topic their) {
    String fact = History.deletionFact(their);
    return isNews.test(fact) && !hasChangedHere.test(fact);
  }

  /** Partitions whose numbers have been given to others here become a stream of their own. */
  private void addPartitions(Topic their, List<Long> added) {
    Topic our = delta.topicEvenIfHidden(their.id());
    if (our == null && their.name().equals(AuditLog.TOPIC) && ours.topic(their.name()) != null) {
      // Under another name, a rule for every stream would let users read it.
      note("CreateTopics", their.name(), "its log is set aside", false);
      return;
    }
    for (long partitionId : added) {
      Placement placement = requireNonNull(theirs.placement(partitionId));
      delta.add(new Change.Placed(placement.withVersion(delta.version())));
    }
    if (our == null) {
      adopt(
          added.size() == their.partitions()
              ? their
              : new Topic(their.name(), their.id(), added, their.settings()));
    } else if (their.partitions() == our.partitions() + added.size()
        && their.partitionIds().subList(0, our.partitions()).equals(our.partitionIds())) {
      put(their.withName(our.name()).withSettings(our.settings()).withDeletion(our.deletion()));
      note("AddPartitions", our.name(), "total=" + their.partitions(), true);
    } else {
      var id = new UUID(their.id().getMostSignificantBits(), added.getFirst());
      displace(new Topic(our.name(), id, added, their.settings()), "the returning partitions are");
    }
  }

  /** A name stays where it is, since the readers of that stream have its offsets. */
  private void adopt(Topic their) {
    note("CreateTopics", their.label(), "partitions=" + their.partitions(), true);
    if (their.isHidden() || delta.topic(their.name()) == null) {
      put(their);
    } else {
      displace(their, "the returning one is");
    }
  }

  /** Gives a stream a free name. Whoever was denied its old name is denied that one too. */
  private void displace(Topic topic, String subject) {
    int number = 1;
    while (delta.topic(topic.displacedName(number)) != null
        || theirs.topic(topic.displacedName(number)) != null) {
      number++;
    }
    String name = topic.displacedName(number);
    put(topic.withName(name));
    if (!topic.settings().internal()) {
      note(MergeReport.RENAME, topic.name(), subject + " now " + name, true);
      new NameEnds(delta).onLeaving(topic, true);
    }
    for (Metadata side : List.of(ours, theirs)) {
      AccountKeys.denialsOn(topic.name(), side, name)
          .forEach(key -> takeValue(key, ValueFamily.ACCESS_RULES.encode(true)));
    }
  }

  private void mergeSettings(Topic our, Topic their) {
    TopicSettings wanted = our.settings();
    for (TopicSetting setting : TopicSetting.values()) {
      if (isNews.test(History.settingFact(their, setting))) {
        wanted = wanted.withSettingOf(their.settings(), setting);
      }
    }
    if (wanted.equals(our.settings())) {
      return;
    }
    TopicSettings merged = our.settings().keepingAsMuchAs(wanted);
    for (TopicSetting setting : TopicSetting.values()) {
      String before = our.settings().text(setting);
      boolean taken = !merged.text(setting).equals(before);
      String after = (taken ? merged : wanted).text(setting);
      if (!after.equals(before)) {
        String details = "%s=%s in place of %s".formatted(setting.key(), after, before);
        note("AlterSettings", our.name(), details, taken);
      }
    }
    if (!merged.equals(our.settings())) {
      put(our.withSettings(merged));
      our.partitionIds().forEach(this::keepOldLogsWhole);
    }
  }

  /**
   * A move says where the partition's data is, so it is followed, unless either side has recovered
   * the partition or this side has moved it too.
   */
  private void mergePlacement(Topic topic, Placement their) {
    long partitionId = their.partitionId();
    Placement our = requireNonNull(ours.placement(partitionId));
    String fact = History.placementFact(partitionId);
    String name = topic.name() + "/" + topic.numberOf(partitionId);
    if (!fork.has(fact) && !requireNonNull(ours.ownerOf(partitionId)).id().equals(topic.id())) {
      disown(our, their.allSlots());
      note("CreateTopics", name, "another stream has its id, so its log is set aside", false);
    } else if (!fork.isOfRival()
        && !hasChangedHere.test(fact)
        && our.recovery().version() == their.recovery().version()) {
      follow(our, their);
    } else if (!Set.copyOf(our.replicas()).equals(Set.copyOf(their.replicas()))) {
      note("Reassign", name, "replicas=" + their.replicas(), false);
    }
  }

  /** The replicas that this history has may vote, so they leave as in any move. */
  private void follow(Placement our, Placement their) {
    var leaving = new ArrayList<ReplicaSlot>();
    their.leaving().forEach(slot -> leaving.add(usable(slot, our)));
    our.slotsAndLeaving().stream()
        .filter(
            slot -> their.slotsAndLeaving().stream().noneMatch(one -> one.node() == slot.node()))
        .forEach(leaving::add);
    leaving.removeIf(slot -> our.hasSpareOn(slot.node()));
    var followed =
        new Placement(
            their.partitionId(),
            delta.version(),
            their.slots().stream().map(slot -> usable(slot, our)).toList(),
            List.copyOf(leaving),
            their.initialVoters(),
            their.recovery());
    List<Spare> spares =
        our.spares().stream()
            .filter(
                spare ->
                    followed.slotOf(spare.slot().node()) == null
                        || followed.slots().contains(spare.slot()))
            .toList();
    delta.add(
        new Change.Placed(followed.withPinned(their.pinned()).withSpares(spares, delta.version())));
  }

  /**
   * A spare that only the other history has made may vote, so it stays until a leader lets it go.
   */
  private void mergeSpares(Placement their) {
    Placement our = requireNonNull(delta.placement(their.partitionId()));
    if (fork.isOfRival() || our.recovery().version() != their.recovery().version()) {
      return;
    }
    var spares = new ArrayList<>(our.spares());
    for (Spare spare : their.spares()) {
      ReplicaSlot held = our.slotOf(spare.slot().node());
      if (held == null
          ? !fork.present().contains(spare.slot().node())
          : held.equals(spare.slot())
              && !our.hasSpareOn(held.node())
              && our.slots().contains(held)) {
        spares.add(new Spare(spare.slot(), spare.forNode(), false));
      }
    }
    if (!spares.equals(our.spares())) {
      delta.add(new Change.Placed(our.withSpares(spares, delta.version())));
    }
  }

  /**
   * A node that took part in the recovery has only the replicas that this history gave it. If it
   * once had another, it has forgotten that one's votes, and must be a new member.
   */
  private ReplicaSlot usable(ReplicaSlot slot, Placement our) {
    if (!fork.present().contains(slot.node())) {
      return slot;
    }
    ReplicaSlot held = our.slotOf(slot.node());
    return held != null ? held : new ReplicaSlot(slot.node(), delta.version());
  }

  /** Renews the slots in which the returning nodes have another stream's logs. */
  private void disown(Placement our, List<ReplicaSlot> slots) {
    Placement renewed = our;
    for (ReplicaSlot slot : slots) {
      if (!fork.present().contains(slot.node())) {
        renewed = renewed.renewed(slot, delta.version());
      }
    }
    delta.add(new Change.Placed(renewed));
    keepOldLogsWhole(our.partitionId());
  }

  /**
   * A partition that this history has recovered may have deleted messages by the settings that the
   * merge replaces. A returning replica would follow it, so it is set aside whole and not cut.
   */
  private void keepOldLogsWhole(long partitionId) {
    Placement placement = requireNonNull(delta.placement(partitionId));
    RecoveryPoint point = placement.recovery();
    if (point.version() >= History.idOf(ours)) {
      RecoveryPoint whole = point.at(point.version(), point.version(), point.generations());
      delta.add(new Change.Placed(placement.withRecovery(whole)));
    }
  }

  private void moveOvertakenRecords() {
    if (theirs.topic(AuditLog.TOPIC) != null) {
      audit.moveWhatTheyOvertook(
          theirs, key -> theirs.value(key) == null && hasChangedHere.test(History.valueFact(key)));
    }
  }

  private void mergeValue(String key) {
    ByteBuffer their = theirs.value(key);
    ByteBuffer our = ours.value(key);
    if (!isNews.test(History.valueFact(key)) || (their != null && their.equals(our))) {
      return;
    }
    boolean haveTheyReplacedOurs = !hasChangedHere.test(History.valueFact(key));
    switch (ValueFamily.mergeRuleOf(key)) {
      case OF_ONE_HISTORY -> {}
      case NOTE -> {
        if (haveTheyReplacedOurs) {
          takeValue(key, their);
        }
      }
      case RECORD -> {
        if (their != null) {
          audit.restore(their);
        }
      }
      case RIGHT -> {
        // A new password is two changes: the old one's revocation, and a new right.
        // A fleet that has changed here may still hold a key that they have revoked.
        if (our != null
            && (their == null || haveTheyReplacedOurs || ValueFamily.FLEETS.owns(key))) {
          ByteBuffer left = sharedPartOf(key, our, their);
          boolean haveBothOnlyAdded = left != null && fork.hasValue(key, left);
          if (!our.equals(left) && !haveBothOnlyAdded) {
            noteValue(key, left, true);
          }
        }
        if (their != null && !their.equals(delta.value(key))) {
          noteValue(key, their, false);
        }
      }
      case DENIAL -> noteValue(key, their, their != null);
      case LISTED -> noteValue(key, their, false);
    }
  }

  /** A fleet holds several rights in one value. */
  private @Nullable ByteBuffer sharedPartOf(
      String key, ByteBuffer our, @Nullable ByteBuffer their) {
    return their != null && ValueFamily.FLEETS.owns(key)
        ? rules.sharedFleet().apply(our.duplicate(), their.duplicate()).orElse(null)
        : null;
  }

  /**
   * The one right that is taken. With no stored password the administrator's first would count
   * again, and nobody else could set a new one. So the newer password replaces the one it revoked.
   */
  private void keepAPasswordFor(String administrator) {
    String prefix = AccountKeys.USERS + administrator + "/";
    Map<String, ByteBuffer> before = ours.values(prefix);
    if (before.keySet().stream().noneMatch(delta::hasValue)) {
      Map<String, ByteBuffer> newer = theirs.values(prefix);
      report.removeIf(item -> item.target().startsWith(prefix));
      (newer.isEmpty() ? before : newer).forEach((key, value) -> noteValue(key, value, true));
    }
  }

  /** Only quotas and defaults are shown, since another value could be a secret. */
  private void noteValue(String key, @Nullable ByteBuffer value, boolean take) {
    if (take) {
      takeValue(key, value);
    }
    if (ValueFamily.QUOTAS.owns(key)) {
      Object limit = value == null ? "none" : ValueFamily.QUOTAS.decode(value);
      note("AlterQuotas", Quota.userIn(key), Quota.in(key) + "=" + limit, take);
    } else if (StreamDefaults.STORED.owns(key)) {
      note("AlterStreamDefaults", "(new streams)", StreamDefaults.in(_ -> value).toString(), take);
    } else {
      note(value == null ? "DeleteValue" : "PutValue", key, "", take);
    }
  }

  private void takeValue(String key, @Nullable ByteBuffer value) {
    if (AccountKeys.userOf(key) != null) {
      deletions.accountChanged();
    }
    delta.add(value == null ? new Change.ValueDeleted(key) : new Change.ValuePut(key, value));
  }

  private void listIfDeleted(Topic our) {
    if (theirs.topic(our.id()) == null && fork.has(History.topicFact(our))) {
      note(
          "DeleteTopics",
          requireNonNull(delta.topic(our.id())).name(),
          "it may have saved messages since",
          false);
    }
  }

  private void listOtherChanges() {
    for (Node our : ours.nodes()) {
      Node their = theirs.node(our.id());
      if (theirs.removedNode(our.id()) != null) {
        note("RemoveNode", Integer.toString(our.id()), "", false);
      } else if (their != null
          && their.state() == Node.State.DRAINING
          && our.state() != Node.State.DRAINING) {
        note("DrainNode", Integer.toString(our.id()), "", false);
      }
    }
    if (theirs.featureLevel().current() > ours.featureLevel().current()) {
      note("SetFeatureLevel", Integer.toString(theirs.featureLevel().current()), "", false);
    }
    if (fork.hashes().isEmpty()) {
      note("Unknown", "", "its revocations and deletions cannot be told: check the users", false);
    }
  }

  private void put(Topic topic) {
    delta.add(new Change.TopicPut(topic));
  }

  private void note(String action, String target, String details, boolean taken) {
    report.add(new MergeReport.Item(action, target, details, taken));
  }
}
