package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.COMMITTED_IS_DURABLE_ON_MAJORITY;
import static dev.keelson.sim.checks.Invariant.COMMITTED_NEVER_CHANGES;
import static dev.keelson.sim.checks.Invariant.FREE_NAME_SAVES_NOTHING;
import static dev.keelson.sim.checks.Invariant.LEADER_HAS_ALL_COMMITTED;
import static dev.keelson.sim.checks.Invariant.LOGS_MATCH;
import static dev.keelson.sim.checks.Invariant.MEMBERSHIP_CHANGES_SINGLY;
import static dev.keelson.sim.checks.Invariant.ONE_LEADER_PER_TERM;
import static dev.keelson.sim.checks.Invariant.VOTES_STAY_UNDER_CEILINGS;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.archive.RestorePoint;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Membership;
import dev.keelson.sim.Moment;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that any replica of one partition has written. Each write is checked against Raft's
 * invariants as it happens.
 */
public final class PartitionHistory {
  /** What a member had fsynced when one of its processes ended. */
  private record EndedProcess(long process, WrittenEntry fsynced) {}

  /** A start that did not find {@code lost}, and the processes that had ended before it. */
  private record Rollback(WrittenEntry lost, List<EndedProcess> earlier) {}

  public final long partitionId;
  public final ResponseChecker answers = new ResponseChecker(this);
  public final CompactionChecker compaction = new CompactionChecker(this);
  public final SettingsHistory settings = new SettingsHistory(this);
  public final SavedCopies copies = new SavedCopies(this);
  private final RackSpread racks = new RackSpread(this);
  private final RunHistory history;
  private final List<WrittenEntry> byIndex = new ArrayList<>();
  private final List<WrittenEntry> committed = new ArrayList<>();
  private final Set<List<Long>> termsLed = new HashSet<>();
  private final List<WrittenEntry> membershipChanges = new ArrayList<>();

  /** Changes from one voter to three that no replica but their author has appended yet. */
  private final Set<WrittenEntry> unsentGrowths = new HashSet<>();

  /**
   * The last entry that each member has fsynced. It is kept after the member is gone, since a
   * leader may still count that acknowledgment.
   */
  private final Map<Long, WrittenEntry> durable = new HashMap<>();

  private final Map<Long, List<EndedProcess>> endedProcesses = new HashMap<>();
  private final Map<Long, List<Rollback>> rollbacks = new HashMap<>();

  private final Set<WrittenEntry> undone = new HashSet<>();
  private List<Long> initialVoters = List.of();
  private long recoveryVersion;
  private long highestCommittedIndex;
  private long restoredInTerm;

  /**
   * Whether the partition's topic has been deleted, and the controller would give its name to a new
   * topic.
   */
  public boolean nameIsFree;

  /** The same, for a topic that was hidden, whose partitions go on taking all but messages. */
  public boolean isSealed;

  /** Whether a fault that no node can detect may give a leader that lacks committed entries. */
  public boolean mayLoseCommits;

  private boolean isReturned;

  PartitionHistory(long partitionId, RunHistory history) {
    this.partitionId = partitionId;
    this.history = history;
    byIndex.add(new WrittenEntry());
    committed.add(byIndex.getFirst());
  }

  @Nullable WrittenEntry find(long index, long term) {
    WrittenEntry at = index < byIndex.size() ? byIndex.get((int) index) : null;
    while (at != null && at.term != term) {
      at = at.rival;
    }
    return at;
  }

  public WrittenEntry lastCommitted() {
    return committed.getLast();
  }

  @Nullable WrittenEntry committedAt(long index) {
    return index < committed.size() ? committed.get((int) index) : null;
  }

  /** The committed entry that holds an offset below the end. */
  public WrittenEntry holding(long offset) {
    int low = 0;
    int high = committed.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (committed.get(middle).endOffset > offset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return committed.get(low);
  }

  public int elections() {
    return termsLed.size();
  }

  public List<Long> votersAt(WrittenEntry entry) {
    if (entry.membership != null) {
      return entry.membership.voters();
    }
    if (initialVoters.isEmpty()) {
      initialVoters = history.initialVotersOf(partitionId);
    }
    return initialVoters;
  }

  /** The sets of voters that must each give a majority: during a swap, the old and the new. */
  List<List<Long>> electoratesAt(WrittenEntry entry) {
    List<Long> voters = votersAt(entry);
    if (entry.membership == null || !entry.membership.swapping()) {
      return List.of(voters);
    }
    return Stream.of(entry.membership.successor(), entry.membership.predecessor())
        .map(other -> voters.stream().filter(voter -> !voter.equals(other)).toList())
        .toList();
  }

  /** True too if the founders are not yet known. */
  private boolean isMajorityAt(WrittenEntry entry, LongPredicate counts) {
    return electoratesAt(entry).stream()
        .allMatch(voters -> voters.isEmpty() || MemberIds.isMajority(voters, counts));
  }

  /** The committed voters, and those of every change that could still be committed. */
  public List<List<Long>> votersInPlay() {
    membershipChanges.removeIf(change -> change.isCommitted() || !change.includes(lastCommitted()));
    var all = new ArrayList<List<Long>>();
    all.addAll(electoratesAt(lastCommitted()));
    membershipChanges.forEach(change -> all.addAll(electoratesAt(change)));
    return all;
  }

  /** Whether a deletion, a restore or a recovery of the controller may have freed the name. */
  private boolean isNamesakeOn(SimNode node) {
    Topic topic = node.metadata().ownerOf(partitionId);
    return topic != null && node.metadata().mayHaveUsed(topic.name());
  }

  /** A replica appends an entry after {@code previous}. The first to do so must be the leader. */
  WrittenEntry append(WrittenEntry previous, Entry entry, SimNode node) {
    WrittenEntry known = find(entry.index(), entry.term());
    if (known == null || sideOf(known.previous()) != sideOf(previous)) {
      return originate(
          new WrittenEntry(entry, previous, node.processId(), () -> isNamesakeOn(node)),
          entry,
          node);
    }
    if (!(known.previous().equals(previous) || undone.contains(previous))
        || !known.hasContentOf(entry)) {
      throw LOGS_MATCH.broken("%s has another %s of %s".formatted(node, known, this));
    }
    if (unsentGrowths.remove(known)) {
      requireOnOnlyVotersDisk(known, node);
    }
    return known;
  }

  /** One voter and three have no majority in common, so the one must not be able to forget this. */
  private void requireOnOnlyVotersDisk(WrittenEntry growth, SimNode receiver) {
    long voter = votersAt(growth.previous()).getFirst();
    SimNode node = receiver.simulation.node(ReplicaSlot.nodeOf(voter));
    WatchedLog log = node.isRunning() ? node.log(partitionId) : null;
    if (log != null && node.processId() == growth.author && log.durableIndex() < growth.index) {
      throw MEMBERSHIP_CHANGES_SINGLY.broken(
          "%s has %s of %s before the only voter's disk".formatted(receiver, growth, this));
    }
  }

  /** An overruled node brings its term ceiling along, so its side's terms can be used again. */
  private long sideOf(WrittenEntry entry) {
    return mayHaveRivals() ? entry.recoveryVersion : 0;
  }

  private void remember(WrittenEntry written) {
    if (written.index == byIndex.size()) {
      byIndex.add(written);
    } else {
      written.rival = byIndex.set((int) written.index, written);
    }
  }

  private static boolean isMessage(Entry entry) {
    return entry.kind() == Entry.Kind.DATA
        && Payload.hasRecords(entry.payload())
        && !Payload.isMarker(entry.payload());
  }

  private WrittenEntry originate(WrittenEntry written, Entry entry, SimNode node) {
    remember(written);
    written.isAfterNameWasFreed = nameIsFree || (isSealed && isMessage(entry));
    written.writtenNanos = node.simulation.nanos();
    answers.written(written);
    WrittenEntry previous = written.previous();
    boolean opensTerm = previous.term != written.term;
    if (opensTerm
        ? !termsLed.add(List.of(written.term, sideOf(previous)))
        : previous.author != written.author) {
      throw ONE_LEADER_PER_TERM.broken("%s wrote %s of %s".formatted(node, written, this));
    }
    if (opensTerm) {
      noteRecovery(written, node);
      if (node.id() == history.strayNode && written.recoveryVersion == 0) {
        written.recoveryVersion = 1;
      }
      leaveRivalsOf(written);
      while (mayLoseCommits && !written.includes(lastCommitted())) {
        giveUpLastCommitted();
      }
      checkElection(written, node);
      history.reached(Moment.ELECTION, node, partitionId);
    } else if (written.kind == Entry.Kind.MEMBERSHIP) {
      checkMembershipChange(written);
      membershipChanges.add(written);
      racks.notePlacementOn(node);
      if (votersAt(previous).size() == 1 && votersAt(written).size() > 2) {
        unsentGrowths.add(written);
      }
      history.reached(Moment.MEMBERSHIP_CHANGE, node, partitionId);
    } else if (written.kind == Entry.Kind.DATA && Payload.isTransactional(entry.payload())) {
      written.copied = SimBatches.messages(Payload.batch(entry.payload()));
      written.transaction = TransactionalBatches.transactionOf(entry.payload());
      written.commits =
          Payload.isMarker(entry.payload()) ? TransactionalBatches.commits(entry.payload()) : null;
    } else if (written.kind == Entry.Kind.DATA
        && (mayBeACopy(entry, node) || isCoordinatorsState(node))) {
      written.copied = SimBatches.messages(Payload.batch(entry.payload()));
    } else if (written.kind == Entry.Kind.DATA) {
      written.publish = history.publishIn(entry.payload());
      if (written.publish == null && (Payload.isSelfNamed(entry.payload()) || compactsOn(node))) {
        written.copied = SimBatches.messages(Payload.batch(entry.payload()));
      }
    }
    return written;
  }

  private boolean compactsOn(SimNode node) {
    Topic topic = node.metadata().topicOf(partitionId);
    return topic != null && topic.settings().compacts();
  }

  /** No simulated client writes there, but its compaction is checked all the same. */
  private boolean isCoordinatorsState(SimNode node) {
    Topic topic = node.metadata().ownerOf(partitionId);
    return topic != null && List.of(Topic.MQTT, Topic.TRANSACTIONS).contains(topic.name());
  }

  /** Only a returned stream holds copies of publishes. */
  private boolean mayBeACopy(Entry entry, SimNode leader) {
    Topic topic = leader.metadata().ownerOf(partitionId);
    isReturned |= topic != null && topic.settings().returnedFrom() != null;
    return isReturned && Payload.producerKey(entry.payload()) == Partitions.NO_PRODUCER;
  }

  /**
   * The first leader after a recovery has voters that no entry names, and what was committed beyond
   * its log is given up. Any later commit on the abandoned branch breaks the usual invariants.
   */
  private void noteRecovery(WrittenEntry opening, SimNode leader) {
    Placement placement = leader.metadata().placement(partitionId);
    long version = placement == null ? 0 : placement.recovery().version();
    if (placement == null
        || version <= opening.recoveryVersion
        || (version < recoveryVersion && !mayHaveRivals())
        || Objects.requireNonNull(leader.log(partitionId)).generation() < version) {
      return;
    }
    copies.forgetVoters();
    opening.recoveryVersion = version;
    opening.membership = Membership.initial(placement.initialVoters());
    while (version > recoveryVersion && !opening.includes(lastCommitted())) {
      giveUpLastCommitted();
    }
    recoveryVersion = version;
  }

  /**
   * Takes note of a restore, when the first replica is made for it. What was committed beyond the
   * seed is given up, and the seed counts as one more entry. So every other check goes on.
   */
  void noteRestore(Placement placement, SimNode node) {
    RecoveryPoint point = placement.recovery();
    if (point.minVoters() > 0 || point.term() <= restoredInTerm) {
      return;
    }
    restoredInTerm = point.term();
    nameIsFree = false;
    isSealed = false;
    membershipChanges.clear();
    durable.clear();
    copies.forgetVoters();
    RestorePoint seed =
        point.seedTerm() == 0
            ? null
            : node.simulation
                .bucket()
                .seedOf(node.metadata().clusterId(), partitionId, point.seedTerm());
    while (lastCommitted().index >= (seed == null ? 1 : seed.index())) {
      giveUpLastCommitted();
    }
    if (seed != null) {

      if (lastCommitted().index != seed.index() - 1
          || lastCommitted().endOffset != seed.endOffset()) {
        throw COMMITTED_NEVER_CHANGES.broken(
            "%s is restored to offset %d, after %s"
                .formatted(this, seed.endOffset(), lastCommitted()));
      }
      ByteBuffer trim = new CleanupCommand.Trim(seed.startOffset()).encode();
      var written =
          new WrittenEntry(
              new Entry(seed.index(), point.term(), Entry.Kind.COMMAND, 0, 0, trim),
              lastCommitted(),
              0,
              () -> false);
      remember(written);
      written.committedInTerm = written.term;
      committed.add(written);
      highestCommittedIndex = Math.max(highestCommittedIndex, written.index);
    }
    lastCommitted().isRestored = true;
    termsLed.removeIf(led -> led.getFirst() > lastCommitted().term);
    answers.forgetEpochsAfter(lastCommitted().term);
    Topic topic = Objects.requireNonNull(node.metadata().ownerOf(partitionId));
    settings.trimAskedFor(point.firstOffset()); // Lower offsets were a namesake's.
    if (!topic.settings().internal()) {
      settings.seen(
          node.metadata().version(), topic.settings().cleanupPolicy(), node.simulation.nanos());
    }
    compaction.restored(committed);
    lastCommitted().recoveryVersion = point.version();
    recoveryVersion = point.version();
    lastCommitted().membership = Membership.initial(placement.initialVoters());
  }

  /**
   * The author of what follows {@code index} goes back with its memory, and may use the same terms
   * and indexes again. The test must see for itself what becomes of a log that has the first ones.
   */
  public void undoAfter(long index) {
    mayLoseCommits = true;
    while (lastCommitted().index > index) {
      giveUpLastCommitted();
    }
    while (byIndex.size() > index + 1) {
      undone.add(byIndex.removeLast());
    }
    termsLed.removeIf(led -> led.getFirst() > lastCommitted().term);
  }

  private void giveUpLastCommitted() {
    copies.forgetVoters();
    compaction.givenUp(lastCommitted());
    answers.givenUp(committed.removeLast());
  }

  boolean mayHaveRivals() {
    return history.mayHaveRivals;
  }

  /** Leaves a rival recovery's branch, and never one of the entry's own recovery. */
  private void leaveRivalsOf(WrittenEntry entry) {
    if (mayHaveRivals() && lastCommitted().recoveryVersion != entry.recoveryVersion) {
      while (!entry.includes(lastCommitted())) {
        giveUpLastCommitted();
      }
    }
  }

  /** Checks a compacted batch of a log with this base, and returns the offset after it. */
  long checkRetained(StoredLog.Base base, long fromOffset, ByteBuffer batch) {
    WrittenEntry last = find(base.index(), base.term());
    return last != null && sideOf(last) != sideOf(lastCommitted())
        ? compaction.checkBatchOfRival(last, fromOffset, batch)
        : compaction.checkBatch(fromOffset, batch);
  }

  /** True also if a recovery has since given that entry up. */
  boolean wasEverCommitted(long index) {
    return index <= highestCommittedIndex;
  }

  private void checkElection(WrittenEntry opening, SimNode leader) {
    WrittenEntry owed = lastCommitted();
    while (owed.committedInTerm > opening.term) {
      owed = owed.previous();
    }
    if (opening.term < opening.previous().term || !opening.includes(owed)) {
      throw LEADER_HAS_ALL_COMMITTED.broken(
          "%s leads %s from %s, without %s".formatted(leader, this, opening, owed));
    }
    if (!isMajorityAt(
        opening, voter -> history.ceilingOf(ReplicaSlot.nodeOf(voter)) >= opening.term)) {
      throw VOTES_STAY_UNDER_CEILINGS.broken(
          "%s leads %s from %s".formatted(leader, this, opening));
    }
  }

  private void checkMembershipChange(WrittenEntry change) {
    WrittenEntry previous = change.previous();
    List<Long> before = votersAt(previous);
    WrittenEntry lastCommittedHere = previous;
    while (!lastCommittedHere.isCommitted()) {
      lastCommittedHere = lastCommittedHere.previous();
    }
    if ((!before.isEmpty() && !isOneStep(electoratesAt(previous), electoratesAt(change)))
        || (lastCommittedHere.term != change.term && !needsTheSameMajority(previous, change))
        || hasChangedVotersSince(lastCommittedHere, previous)) {
      throw MEMBERSHIP_CHANGES_SINGLY.broken(
          "%s of %s follows %s, with %s committed"
              .formatted(change, this, MemberIds.describe(before), lastCommittedHere));
    }
  }

  private boolean needsTheSameMajority(WrittenEntry previous, WrittenEntry change) {
    return electoratesAt(previous).size() == 1
        && electoratesAt(change).stream()
            .map(Set::copyOf)
            .anyMatch(Set.copyOf(votersAt(previous))::equals);
  }

  /** A change that leaves the voters alone moves no majority, so it need not have committed. */
  private boolean hasChangedVotersSince(WrittenEntry earlier, WrittenEntry last) {
    for (WrittenEntry at = last; at.index > earlier.index; at = at.previous()) {
      if (!electoratesAt(at).equals(electoratesAt(earlier))) {
        return true;
      }
    }
    return false;
  }

  /**
   * A voter comes or goes; or the only voter takes two more; or a swap begins from the present
   * voters, or ends in one of its sides.
   */
  private static boolean isOneStep(List<List<Long>> before, List<List<Long>> after) {
    List<Set<Long>> from = before.stream().map(Set::copyOf).toList();
    List<Set<Long>> to = after.stream().map(Set::copyOf).toList();
    if (from.size() > 1 || to.size() > 1) {
      return from.containsAll(to) || to.containsAll(from);
    }
    long added = to.getFirst().stream().filter(voter -> !from.getFirst().contains(voter)).count();
    long removed = from.getFirst().stream().filter(voter -> !to.getFirst().contains(voter)).count();
    return added + removed <= 1 || (from.getFirst().size() == 1 && added == 2 && removed == 0);
  }

  void recovered(long member, WrittenEntry upTo, long previousProcess) {
    WrittenEntry before = durable.put(member, upTo);
    if (before == null) {
      return;
    }
    List<EndedProcess> ended = endedProcesses.computeIfAbsent(member, _ -> new ArrayList<>());
    ended.add(new EndedProcess(previousProcess, before));
    if (!upTo.includes(before)) {
      rollbacks
          .computeIfAbsent(member, _ -> new ArrayList<>())
          .add(new Rollback(before, List.copyOf(ended)));
    }
  }

  void fsynced(long member, WrittenEntry upTo) {
    durable.put(member, upTo);
  }

  /** A replica whose log ends at {@code last} learns, or decides, that an entry is committed. */
  void commit(WrittenEntry entry, WrittenEntry last, SimNode node) {
    if (entry.isCommitted()) {
      return;
    }
    leaveRivalsOf(entry);
    if (!entry.includes(lastCommitted()) || entry.index <= lastCommitted().index) {
      throw COMMITTED_NEVER_CHANGES.broken(
          "%s commits %s of %s, but %s is committed".formatted(node, entry, this, lastCommitted()));
    }
    List<Long> voters = votersAt(last);
    if (entry.term != last.term
        || last.author != node.processId()
        || !isMajorityAt(
            last, voter -> holds(voter, entry) || acknowledgedBeforeRollback(voter, entry, node))) {
      throw COMMITTED_IS_DURABLE_ON_MAJORITY.broken(
          "%s, whose log ends at %s, commits %s of %s, which %s of %s have fsynced"
              .formatted(
                  node,
                  last,
                  entry,
                  this,
                  MemberIds.describe(voters.stream().filter(voter -> holds(voter, entry)).toList()),
                  MemberIds.describe(voters)));
    }
    if (entry.isAfterNameWasFreed) {
      throw FREE_NAME_SAVES_NOTHING.broken("%s commits %s of %s".formatted(node, entry, this));
    }
    boolean first = lastCommitted().term != entry.term;
    recordCommitted(entry);
    copies.committedBy(last, node);
    racks.committedBy(last, node);
    history.reached(first ? Moment.FIRST_COMMIT : Moment.COMMIT, node, partitionId);
  }

  private void recordCommitted(WrittenEntry entry) {
    var fresh = new ArrayList<WrittenEntry>();
    for (WrittenEntry at = entry; at.index > lastCommitted().index; at = at.previous()) {
      fresh.add(at);
    }
    for (WrittenEntry next : fresh.reversed()) {
      next.committedInTerm = entry.term;
      committed.add(next);
      highestCommittedIndex = Math.max(highestCommittedIndex, next.index);
      answers.committed(next);
      compaction.committed(next);
    }
  }

  /**
   * Whether the member had fsynced the entry before its disk was rolled back, and the leader's
   * shard is still linked to the process that acknowledged it. No leader could tell this case from
   * a rollback just after the commit.
   */
  private boolean acknowledgedBeforeRollback(long member, WrittenEntry entry, SimNode leader) {
    return rollbacks.getOrDefault(member, List.of()).stream()
        .filter(rollback -> rollback.lost.includes(entry))
        .flatMap(rollback -> rollback.earlier.stream())
        .anyMatch(
            ended ->
                ended.fsynced.includes(entry)
                    && leader.isShardLinkedToProcess(partitionId, ended.process));
  }

  /** The offset after the saved messages that the member has fsynced, or had before a rollback. */
  long savedEndOf(long member) {
    WrittenEntry upTo = durable.get(member);
    return Math.max(upTo == null ? 0 : savedEndOf(upTo), rolledBackEndOf(member));
  }

  /** As {@link #savedEndOf(long)}, for only what the member has lost in rollbacks. */
  long rolledBackEndOf(long member) {
    return rollbacks.getOrDefault(member, List.of()).stream()
        .mapToLong(rollback -> savedEndOf(rollback.lost()))
        .max()
        .orElse(0);
  }

  private long savedEndOf(WrittenEntry last) {
    WrittenEntry at = last;
    while (!at.equals(committedAt(at.index))) {
      at = at.previous();
    }
    return at.endOffset;
  }

  private boolean holds(long member, WrittenEntry entry) {
    WrittenEntry upTo = durable.get(member);
    return upTo != null && upTo.includes(entry);
  }

  @Override
  public String toString() {
    return "s" + partitionId;
  }
}
