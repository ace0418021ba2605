package dev.keelson.partition.replica;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.OffHeap;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.CleanupPolicy;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.archive.TieredLog;
import dev.keelson.partition.milestone.Milestone;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.partition.state.EndingsRoom;
import dev.keelson.partition.state.ForgottenBelow;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.peer.identity.Absences;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Host;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Message;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import dev.keelson.raft.StateMachine;
import dev.keelson.schema.Feature;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.CompactionPolicy;
import dev.keelson.store.LocalRetention;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Snapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one partition. It joins the partition's {@link Raft} to its log, its state
 * and the links to the other replicas, and tells a {@link Listener} what comes of that.
 */
public final class Replica implements Host, StateMachine, StoredLog.Owner {
  /**
   * What a replica needs from whoever hosts it. Raft is in the middle of a change when these are
   * called, so a listener takes note, and calls back into the replica only later.
   */
  public interface Listener {
    /** The replica may now have something to do on its ticks. */
    void onActivity();

    /** Its role, its leader, its membership or its readiness to take entries has changed. */
    void onChanged();

    /** A follower is due entries. The log's last entry took {@code entryBytes}. */
    void onEntriesFor(Progress follower, int entryBytes);

    void onCommit();

    void onAppendAsLeader();

    void onAppendAsFollower();

    /** The entries after {@code afterIndex} are gone from this log, or no longer count. */
    void onEntriesLost(long afterIndex);

    /** See {@link DiscardedMessages}. */
    void onDiscarded();

    /** See {@link Host#readIndexConfirmed}. */
    void onReadIndex(long round);

    /** See {@link StoredLog.Owner#onDamage}. Retained data that is missing counts too. */
    void onDamage(long index);

    /** See {@link Host#conflicted}. */
    void onConflict(int leaderNode, long index, boolean proven);

    /** See {@link Host#electionDelayNanos}. */
    long electionDelayNanos();

    /** See {@link Host#admitElection}. */
    boolean admitElection();
  }

  /** A compacted partition's leader serves reads for this long after it has begun a ReadIndex. */
  public static final long READ_LEASE_NANOS = Nanos.seconds(1);

  /** The partition, and the low halves of the sending and the receiving member's ids. */
  private static final int ENVELOPE_BYTES = 16;

  private static final byte SNAPSHOT_VERSION = 2;

  /** From feature level 7 on, for a replica that lacks history. Its start comes first. */
  private static final byte SPARES_SNAPSHOT_VERSION = 3;

  /** Bounds the heap for their endings, if the state has forgotten those, to about 8 MB. */
  private static final int TRANSACTIONS_PER_COMPACTION = 1 << 16;

  /** A replica that lacks its retained data could not serve it, so the others campaign first. */
  private static final long INCOMPLETE_DELAY_NANOS = Nanos.millis(300);

  /** Longer than the turn of a replica whose node is unfit, but whose disk works. */
  private static final long STALLED_DISK_DELAY_NANOS = Nanos.millis(400);

  private final Loop loop;
  private final LoopLinks links;
  private final Directory directory;
  private final Listener listener;
  private final long partitionId;
  private final StoredLog log;
  private final Raft raft;
  private PartitionState state = new PartitionState();
  private Milestone milestone = Milestone.NONE;
  private long milestoneVersion;
  private volatile @Nullable Assignment assignment;
  private Membership lastMembership;
  private int lastEntryBytes;
  private Standing standing;

  // These follow from other objects. Each message asks for them, and would find those cold.
  private boolean isTrusted;
  private boolean awaitsVoters;
  private boolean isHidden;
  private long resumeOffset = Long.MAX_VALUE;

  private long trimmedInTerm = -1;

  /** Negative until it is first needed after a start. */
  private long compactionIndex = -1;

  /** The offset at which this replica began as a spare, or 0 once it lacks nothing below that. */
  private long lacksBelowOffset;

  /**
   * Whether the log has lost nothing since this replica was last elected. If it has, a follower may
   * hold other messages of that epoch than those that would take their offsets, so the epoch ends.
   * A leader that loses its links may have been taken back with its memory, and so cannot tell.
   */
  private boolean mayKeepItsEpoch;

  /** Kept until its entry commits here. */
  private @Nullable LeadersDigest leadersDigest;

  private boolean differsFromLeader;

  private final GivenUpEntries givenUp;
  private final TieredLog tiered;
  private boolean reliesOnArchive;
  private boolean isArchiveInDoubt;
  private final DiscardedMessages discarded;

  public Replica(
      Loop loop,
      LoopLinks links,
      Directory directory,
      StoredLog log,
      @Nullable Archive archive,
      Listener listener) {
    this.loop = loop;
    this.links = links;
    this.directory = directory;
    this.listener = listener;
    this.partitionId = log.id();
    this.log = log;
    this.standing = new Standing.Comparing(new LogComparison(this, links, directory));
    this.givenUp = new GivenUpEntries(this);
    this.tiered = new TieredLog(loop, archive, log, this::state);
    this.discarded = new DiscardedMessages(log, listener::onDiscarded, () -> raft().onReadyToCut());

    Snapshot snapshot = log.recoveredSnapshot();
    Membership membership = Membership.NONE;
    if (snapshot.state().length > 0) {
      var in = ByteBuffer.wrap(snapshot.state());
      int version = Byte.toUnsignedInt(in.get());
      if (version > SPARES_SNAPSHOT_VERSION) {
        throw new IllegalStateException(
            "partition " + partitionId + " was stored by a newer Keelson");
      }
      lacksBelowOffset = version == SPARES_SNAPSHOT_VERSION ? in.getLong() : 0;
      membership = Membership.decode(in);
      state = PartitionState.decode(snapshot.index(), in);
    }
    state.resumeAt(log.serviceMillis(), true);
    raft = new Raft(member(), links.bootTerm(), membership, log, this, this);
    lastMembership = membership;
    log.replay(
        entry -> {
          raft.recovered(entry);
          noteMembers();
          state.appended(entry);
        });
    state.commit(log.commitIndex());
    lacksBelowOffset = Math.min(lacksBelowOffset, log.startOffset());
    noteIfWhole();
    log.allow(state.cleanup());
    log.attach(this);
  }

  public long partitionId() {
    return partitionId;
  }

  public StoredLog log() {
    return log;
  }

  public TieredLog tiered() {
    return tiered;
  }

  /** Says whether this log, and those that start from its snapshots, may lack what is archived. */
  void relyOnArchive(boolean relies, LocalRetention local) {
    reliesOnArchive = relies;
    log.release(relies ? state.archive().endOffset() : 0, local);
  }

  /** Says that the bucket may lack what counts as archived, so that a log may be the only copy. */
  void setArchiveInDoubt(boolean isInDoubt) {
    isArchiveInDoubt = isInDoubt;
  }

  public Raft raft() {
    return raft;
  }

  /** A snapshot from the leader replaces the state object, so callers must not keep it. */
  public PartitionState state() {
    return state;
  }

  /** Null until this node's metadata names the replica, which after a restart may take a while. */
  public @Nullable Assignment assignment() {
    return assignment;
  }

  /** The replica's member id in Raft: see {@link ReplicaSlot#member}. */
  public long member() {
    return new ReplicaSlot(links.self(), log.generation()).member(links.incarnation());
  }

  /** The node that leads, as far as this replica knows; -1 if none. */
  public int leaderNode() {
    return raft.leader() == Raft.NOBODY ? -1 : nodeOf(raft.leader());
  }

  /** The nodes that have a copy of the partition, or are to have one. A node may be named twice. */
  public int[] nodes() {
    List<Long> members = raft.membership().members();
    List<ReplicaSlot> slots = assignment == null ? List.of() : assignment.slotsAndSpares();
    int[] nodes = new int[members.size() + slots.size()];
    Arrays.setAll(
        nodes, i -> i < slots.size() ? slots.get(i).node() : nodeOf(members.get(i - slots.size())));
    return nodes;
  }

  /**
   * The other nodes within reach that may have a copy of the partition. After a recovery, that
   * includes replicas which are not members of the Raft group.
   */
  public List<Integer> reachableCopies() {
    List<ReplicaSlot> leaving = assignment == null ? List.of() : assignment.leaving();
    return IntStream.concat(Arrays.stream(nodes()), leaving.stream().mapToInt(ReplicaSlot::node))
        .distinct()
        .filter(node -> node != links.self() && links.isUp(node))
        .boxed()
        .toList();
  }

  public boolean isOn(Feature feature) {
    return directory.isOn(feature);
  }

  /** It is asked for each batch, and so is looked up only when the metadata has changed. */
  public Milestone latestMilestone() {
    long version = directory.contentVersion();
    if (version != milestoneVersion) {
      milestoneVersion = version;
      milestone = directory.latestMilestoneOf(partitionId());
    }
    return milestone;
  }

  public boolean predatesLevelSix() {
    return directory.predatesLevelSix(partitionId());
  }

  public long metadataVersion() {
    return directory.version();
  }

  public boolean isController() {
    return partitionId == ReplicaManager.CONTROLLER_PARTITION;
  }

  /** The log starts later than the state only if the replica has expired segments by itself. */
  public long startOffset() {
    return Math.max(state.startOffset(), tiered.startOffset());
  }

  /**
   * Lower offsets were those of earlier streams with this one's name. The partition starts and ends
   * no lower, even before its log has got here.
   */
  public long firstOffset() {
    return assignment == null ? 0 : assignment.recovery().firstOffset();
  }

  public void assign(Assignment next) {
    listener.onActivity();
    assignment = next;
    isHidden = next.hiddenAt() != 0;
    RecoveryPoint recovery = next.recovery();
    raft.campaignAbove(recovery.term());
    state.producers().setResumeOffset(recovery.resumeOffset());
    if (recovery.lastIndex() == 0) {
      raft.bootstrap(next.initialVoters()); // After a recovery, only if the survivor had nothing.
    }
    if (next.initialVoters().equals(List.of(raft.self()))
        && !raft.isVoter()
        && raft.membership().version() < recovery.version()
        && recovery.isHeldBy(log)) {
      raft.forceSoleVoter(recovery.version());
    }
    resumeOffset = Math.max(recovery.resumeOffset(), next.resumption().offset());
    awaitsVoters = hasTooFewVoters();
    log.retain(next.policy().retentionMillis(), next.policy().retentionBytes());
    log.compact(compactionFor(next.policy()));
    copyRetainedDataIfLacking();
  }

  /** Whether the partition was restored, and this replica has yet to get its seed, whole. */
  boolean awaitsSeed() {
    long seedTerm = assignment == null ? 0 : assignment.recovery().seedTerm();
    boolean isAtSeed = log.base().term() == seedTerm && stateIndex() == log.baseIndex();
    return seedTerm > 0 && (log.lastIndex() == 0 || (isAtSeed && log.lacksRetainedData()));
  }

  /** Only while it {@link #awaitsSeed}, and so has acknowledged nothing, and has no leader. */
  void installSeed(StoredLog.Base base, long startOffset, PartitionState seed) {
    raft.rewindTo(base.index());
    raft.assumeVotedIn(base.term());
    state = seed;
    state.resumeAt(log.serviceMillis(), false);
    log.reset(base, startOffset, snapshot());
    log.allow(state.cleanup());
  }

  /**
   * Such a replica sends no snapshot, serves no reader, does not compact, and must let nobody take
   * its start for the partition's. A trim, a bucket that it has checked or a copy of the history
   * ends that.
   */
  @Override
  public boolean lacksHistory() {
    return lacksBelowOffset > 0;
  }

  /** The voter that began as a spare, if it may lack messages that this leader's log has. */
  public @Nullable Progress voterWithoutHistory() {
    for (Progress follower : raft.followers()) {
      Membership.Spare spare = raft.membership().spare(follower.member());
      if (spare != null
          && spare.offset() > Math.max(state.startOffset(), log.startOffset())
          && follower.isVoter()
          && !follower.hasAllUpTo(spare.index())) {
        return follower;
      }
    }
    return null;
  }

  /** No compaction that has been decided so far takes this log's base beyond this index. */
  public long compactionIndex() {
    if (compactionIndex < 0) {
      compactionIndex = state.cleanup().compactBelow() > 0 ? log.commitIndex() : 0;
    }
    return compactionIndex;
  }

  void onCompactionDecided() {
    compactionIndex = log.commitIndex();
  }

  /** This spare's log now starts no later than its leader's, and that is durable. */
  public void onHistoryCopied() {
    lacksBelowOffset = Math.min(lacksBelowOffset, log.startOffset());
    leaveHistoryToArchive();
  }

  /** Makes a spare whole if all that it lacks counts as archived. */
  void leaveHistoryToArchive() {
    if (lacksBelowOffset <= state.unarchivedOffset()) {
      lacksBelowOffset = 0;
      noteIfWhole();
      raft.onDurable();
    }
  }

  private void noteIfWhole() {
    if (lacksBelowOffset <= state.startOffset()) {
      lacksBelowOffset = 0;
    }
    if (assignment != null && !isFenced()) {
      log.compact(compactionFor(assignment.policy()));
    }
  }

  void copyRetainedDataIfLacking() {
    if (log.lacksRetainedData()) {
      listener.onDamage(log.baseIndex());
    }
  }

  /** Takes no further part under the present member id. See {@link #keepThroughRecovery}. */
  public void fence() {
    become(new Standing.Fenced());
    relyOnArchive(false, LocalRetention.ALL);
    raft.stepDown();
    listener.onEntriesLost(0);
  }

  public boolean isFenced() {
    return !isTrusted && standing instanceof Standing.Fenced;
  }

  /**
   * Moves a log from before a recovery to its new slot, with all that it shares with the survivor's
   * log. If there is more, this only begins to set that aside, and must be called again when {@code
   * retry} runs.
   */
  public void keepThroughRecovery(Assignment next, long generation, Runnable retry) {
    long newName = new ReplicaSlot(links.self(), generation).member(links.incarnation());
    RecoveryPoint point = next.recovery();
    state.forgetBelow(
        ForgottenBelow
            .NOBODY); // What a leader said of entries to come is not true of the new history.
    long kept = givenUp.keptIndex(point, next.initialVoters().contains(newName));
    if (givenUp.areSetAside(point, kept, retry) && kept != RecoveryPoint.NOTHING) {
      raft.rename(newName);
      log.setGeneration(generation);
      become(new Standing.Comparing(new LogComparison(this, links, directory)));
    }
  }

  /**
   * Whether a replica that has lost its slot holds nothing that a recovery has given up. If it
   * does, this begins to set that aside, and {@code retry} runs afterwards.
   *
   * @param own the partition's last recovery
   * @param controllers the controller's last recovery. It may have undone the very change that
   *     created this replica, whose messages are then nowhere else.
   */
  public boolean mayBeDeleted(RecoveryPoint own, RecoveryPoint controllers, Runnable retry) {
    if (log.generation() < own.version()) {
      return givenUp.areSetAside(own, givenUp.keptIndex(own, false), retry);
    }
    long heardVersion = assignment == null ? log.generation() : assignment.version();
    return heardVersion >= controllers.version()
        || givenUp.areSetAside(controllers, RecoveryPoint.NOTHING, retry);
  }

  /** Whether its stream has been deleted, by this node's metadata. It then takes only markers. */
  public boolean isHidden() {
    return isHidden;
  }

  /**
   * Whether its leader takes nothing until it has lifted the {@link Seal}, or has heard why not.
   */
  public boolean awaitsUnsealing() {
    return !isHidden && state.logGates().sealedAt() != 0;
  }

  /**
   * Whether there are too few voters so far for a message to be called saved: after a recovery, or
   * while a stream that asks for more disks is being given them.
   */
  public boolean awaitsVoters() {
    return awaitsVoters;
  }

  private boolean hasTooFewVoters() {
    if (assignment == null || isController()) {
      return false;
    }
    int wanted = Math.max(assignment.recovery().minVoters(), 2 * (assignment.minDisks() - 1));
    return raft.membership().voters().size()
        < Math.min(wanted, RecoveryPoint.minVotersOf(assignment.slots().size()));
  }

  /** Whether the leader must take no message yet. A replica with no assignment cannot tell. */
  public boolean awaitsRecovery() {
    return awaitsVoters || state.logEndOffset() < resumeOffset;
  }

  /**
   * Fills with empty batches the offsets that a recovery has given up, or that a namesake has used.
   */
  public void skipGivenUpOffsets() {
    while (resumeOffset > 0
        && assignment != null
        && state.logEndOffset() < resumeOffset
        && state.logEpoch().number() >= assignment.resumption().epoch()
        && raft.isAccepting()) {
      long from = state.logEndOffset();
      ByteBuffer gap = BatchFilter.gap(from, resumeOffset);
      Payload.stamp(gap, from, state.logEpoch().number());
      raft.propose(Entry.Kind.DATA, Payload.records(gap), 0, gap);
    }
    // The offsets of earlier streams must not count as this one's messages. A leader may have got
    // the gap from its predecessor without the trim.
    if (trimmedInTerm != raft.term()
        && raft.isAccepting()
        && state.logEndOffset() >= resumeOffset) {
      trimmedInTerm = raft.term();
      if (state.startOffset() < firstOffset()) {
        raft.propose(Entry.Kind.COMMAND, 0, 0, new CleanupCommand.Trim(firstOffset()).encode());
      }
    }
  }

  private StoredLog.@Nullable Compaction compactionFor(CleanupPolicy policy) {
    if (!policy.compacts() || lacksHistory()) {
      return null;
    }
    return new StoredLog.Compaction(
        new CompactionPolicy(
            policy.deleteRetentionMillis(),
            policy.minCompactionLagMillis(),
            policy.maxCompactionLagMillis(),
            policy.minDirtyRatio(),
            policy.segmentMillis(),
            policy.segmentBytes()),
        BatchFilter.INSTANCE,
        this::replicatedIndex,
        this::settleTransactions);
  }

  /** Only a queue's workers can make commands without limit. */
  public boolean hasHadQueues() {
    return state.queues().changes() > 0;
  }

  /**
   * A spare must have its history first, since a voter that is left behind the base needs a
   * snapshot, which waits for that.
   */
  void reviewShedding() {
    if (hasHadQueues()) {
      boolean mustWait = lacksHistory() || voterWithoutHistory() != null;
      log.shedCommands(
          mustWait ? null : new StoredLog.Shedding(BatchFilter.INSTANCE, this::sheddableIndex));
    }
  }

  /** A follower may have to lead a member that is absent, and does not know what that one lacks. */
  private long sheddableIndex() {
    boolean isAnyAbsent =
        raft.membership().members().stream()
            .map(ReplicaSlot::nodeOf)
            .anyMatch(node -> node != links.self() && !links.isUp(node));
    return isAnyAbsent && !raft.isLeader() ? 0 : replicatedIndex();
  }

  private void settleTransactions(
      long fromOffset, long toOffset, ObjLongConsumer<StoredLog.Settled> done) {
    long member = member(); // After a recovery, the same offsets may have other messages.
    new MarkerSearch(
            loop,
            log,
            tiered,
            () -> isDeleted() || member() != member ? null : state,
            TRANSACTIONS_PER_COMPACTION,
            new EndingsRoom(TRANSACTIONS_PER_COMPACTION))
        .settle(fromOffset, toOffset, done);
  }

  /** A follower that is copying the retained data acknowledges nothing, but is sent entries. */
  private long replicatedIndex() {
    return raft.followers().stream()
        .mapToLong(
            follower -> follower.isStreaming() ? follower.nextIndex() - 1 : follower.durableIndex())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Whether a message is for this replica under its present member id, and may be acted on. A
   * replica that waits still refuses pre-votes, so that their senders do not wait for an answer.
   */
  public boolean accepts(int fromNode, RaftCodec.Envelope envelope) {
    return !isFenced()
        && !shutsOut(fromNode)
        && envelope.to() == (int) raft.self()
        && (takesPart() || envelope.message() instanceof Message.RequestPreVote)
        && !isAboutToBeOverruled(envelope.message());
  }

  /** See {@link Absences}. The controller, which must record a return, shuts nobody out. */
  public boolean shutsOut(int node) {
    List<Absences.ShutOut> absences = links.absencesOf(node);
    return !absences.isEmpty() && !isController() && !haveAllSeenReturnOf(node, absences);
  }

  private boolean haveAllSeenReturnOf(int node, List<Absences.ShutOut> absences) {
    List<Integer> others = Arrays.stream(nodes()).filter(other -> other != node).boxed().toList();
    return assignment != null
        && absences.stream().allMatch(each -> each.sawReturn().containsAll(others));
  }

  /**
   * An only voter that hears from another leader has strayed. The recovery that its node has been
   * told of will set this log aside, and no snapshot may replace it before that.
   */
  private boolean isAboutToBeOverruled(Message message) {
    return !links.recoveryFence().tellers().isEmpty()
        && (message instanceof Message.AppendEntries || message instanceof Message.InstallSnapshot)
        && raft.membership().voters().size() == 1
        && nodeOf(raft.membership().voters().getFirst()) == links.self();
  }

  /**
   * Whether the message is the next step of steady replication: an acknowledgment, or new messages
   * that continue this log. Such a step gives ticks nothing new to do.
   */
  public boolean isRoutine(int fromNode, RaftCodec.Envelope envelope) {
    if (!accepts(fromNode, envelope) || envelope.message().term() != raft.term()) {
      return false;
    }
    return switch (envelope.message()) {
      case Message.AppendResponse _ -> raft.isLeader();
      case Message.AppendEntries append ->
          raft.leader() == memberOf(fromNode, envelope)
              && append.prevIndex() == log.lastIndex()
              && append.prevTerm() == log.termAt(append.prevIndex());
      default -> false;
    };
  }

  private static long memberOf(int node, RaftCodec.Envelope envelope) {
    return (long) node << 32 | Integer.toUnsignedLong(envelope.from());
  }

  /** Only for a message that it {@link #accepts}. */
  public void receive(int fromNode, RaftCodec.Envelope envelope) {

    raft.receive(memberOf(fromNode, envelope), envelope.message());
  }

  /** A doubt ends here, without a comparison, once the node has found this slot to be sound. */
  Standing standing() {
    if (standing instanceof Standing.InDoubt doubt
        && links.restartWait().trust().covers(partitionId, log.generation())) {
      doubt.comparison().endDoubt();
    }
    return standing;
  }

  void become(Standing next) {
    standing = isDeleted() ? standing : next;
    isTrusted = standing instanceof Standing.Trusted;
  }

  /** After any start, the node first hears the peers within reach. */
  public boolean takesPart() {
    return links.restartWait().hasWaitedForReachablePeers()
        && (isTrusted || standing().takesPart());
  }

  public boolean isInDoubt() {
    return standing() instanceof Standing.InDoubt;
  }

  /** Called each tick. */
  public void compareLogsIfInDoubt() {
    if (standing() instanceof Standing.InDoubt doubt) {
      doubt.comparison().tick();
    }
  }

  public void receive(int fromNode, LogReport report) {
    if (report.asks() && !isFenced()) {
      LogComparison.answer(fromNode, report, this, links, directory);
    }
    if (standing() instanceof Standing.InDoubt doubt) {
      doubt.comparison().receive(fromNode, report);
    }
  }

  public void receive(MessageAges told) {
    if (!isDeleted() && !isFenced() && told.member() == member()) {
      log.learn(told.ages().shiftedBy(log.serviceMillis()));
    }
  }

  public void receive(LeadersDigest told) {
    if (!isDeleted() && !isFenced() && told.member() == member() && told.term() == raft.term()) {
      leadersDigest = told;
      compareDigests(state.appliedIndex());
    }
  }

  /** The probe that the digest came with may have been rejected, or its leader replaced since. */
  private void compareDigests(long commitIndex) {
    LeadersDigest told = leadersDigest;
    if (told == null || told.index() > commitIndex) {
      return;
    }
    leadersDigest = null;
    if (told.term() == raft.term()
        && told.index() >= state.appliedIndex()
        && raft.sharesWithLeader(told.index())) {
      state.commit(told.index());
      differsFromLeader = !state.reconcile(told.digest());
      if (differsFromLeader) {
        conflicted(raft.leader(), told.index(), true);
      }
    }
  }

  /** Whether the last digest that was compared has shown other batches than the leader's. */
  boolean differsFromLeader() {
    return differsFromLeader;
  }

  /** See {@link LogComparison#bystanders}. */
  public IntStream bystanders() {
    return isController() && standing() instanceof Standing.InDoubt doubt
        ? doubt.comparison().bystanders()
        : IntStream.empty();
  }

  /**
   * The nodes out of reach without which this replica cannot vote, because they may know of writes
   * that its disk has lost, or of a recovery that it has missed.
   */
  public List<Integer> awaitedNodes() {
    List<Integer> witnesses =
        standing() instanceof Standing.InDoubt doubt ? doubt.comparison().awaited() : List.of();
    return Stream.of(witnesses, keepingOut(), missingNodes(), links.recoveryFence().tellers())
        .flatMap(List::stream)
        .filter(node -> !links.isUp(node))
        .distinct()
        .toList();
  }

  public boolean reachesAllReplicas() {
    return Arrays.stream(nodes()).allMatch(node -> node == links.self() || links.isUp(node));
  }

  /** A node that is back, and still shut out, waits for the other replicas or the controller. */
  private List<Integer> keepingOut() {
    List<Integer> others =
        Arrays.stream(nodes()).filter(node -> node != links.self()).boxed().toList();
    return others.stream().anyMatch(node -> links.isUp(node) && shutsOut(node))
        ? others
        : List.of();
  }

  /**
   * The voters on which the partition may have been recovered while this node was away. Any node
   * can recover the controller, from its copy of the metadata.
   */
  private List<Integer> missingNodes() {
    List<Integer> missing = links.recoveryFence().missing();
    return missing.isEmpty() || isController()
        ? missing
        : raft.membership().voters().stream()
            .map(ReplicaSlot::nodeOf)
            .filter(missing::contains)
            .toList();
  }

  /** Tells Raft that the links to some nodes have come up or gone down. */
  public void onLinksChanged(IntPredicate hasChanged) {
    if (standing instanceof Standing.InDoubt doubt) {
      doubt.comparison().onLinksChanged();
    }
    for (long member : raft.membership().members()) {
      if (hasChanged.test(nodeOf(member)) && member != raft.leader()) {
        raft.onLinkChanged(member);
      }
    }
    // A replica that is still catching up may not yet have its leader in its membership.
    if (hasChanged.test(leaderNode())) {
      raft.onLinkChanged(raft.leader());
    }
    mayKeepItsEpoch &= raft.membership().isMajority(any -> any == raft.self() || isReachable(any));
  }

  /**
   * The entries from {@code index} to {@code last} that are in memory: as many as fit in {@code
   * maxBytes}, but at least the first.
   */
  public List<Entry> cached(long index, long last, long maxBytes) {
    return cached(index, last, maxBytes, null);
  }

  /** As above. The entries that must be copied are valid only until {@code room} is freed. */
  public List<Entry> cached(long index, long last, long maxBytes, @Nullable OffHeap room) {
    if (index == last) {
      Entry only = log.cached(index, room);
      return only == null ? List.of() : List.of(only);
    }
    var entries = new ArrayList<Entry>(2);
    long bytes = 0;
    // Fetching an entry may copy it, so none is fetched once it is sure not to fit.
    while (index + entries.size() <= last && (entries.isEmpty() || bytes < maxBytes)) {
      Entry entry = log.cached(index + entries.size(), room);
      if (entry == null) {
        break;
      }
      bytes += RaftCodec.encodedBytes(entry);
      if (bytes > maxBytes && !entries.isEmpty()) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  /** Leaves the partition for good. {@code beforeLogGoes} may still read the log. */
  public void delete(Runnable beforeLogGoes) {
    raft.stepDown();
    become(new Standing.Deleted());
    beforeLogGoes.run();
    log.delete();
  }

  public boolean isDeleted() {
    return !isTrusted && standing instanceof Standing.Deleted;
  }

  /**
   * Whether the member's node has come back with a new incarnation, so that the member will never
   * answer.
   */
  public boolean hasLostItsDisk(long member) {
    Integer incarnation = links.incarnationOf(nodeOf(member));
    return assignment != null && incarnation != null && !assignment.holds(member, incarnation);
  }

  @Override
  public void changed() {
    awaitsVoters = hasTooFewVoters();
    noteMembers();
    if (raft.isLeader() && log.allowed().exceeds(state.cleanup())) {
      log.allow(state.cleanup()); // A follower may still need what an earlier leader let go.
    }
    listener.onChanged();
  }

  /**
   * A member that has left reports no more to the {@link Cleanup}, and may serve a deleted value
   * until its lease ends. Either the checkpoint has the new age of the tombstones, or a restart
   * replays the change and comes here again.
   */
  private void noteMembers() {
    Membership present = raft.membership();
    if (!present.equals(lastMembership)
        && !present.members().containsAll(lastMembership.members())) {
      log.restartTombstoneClock(Nanos.toMillis(READ_LEASE_NANOS));
    }
    lastMembership = present;
  }

  @Override
  public long nanos() {
    return loop.nanos();
  }

  @Override
  public boolean isReachable(long member) {
    return links.isUp(nodeOf(member));
  }

  @Override
  public boolean canVote(long member, long term) {
    return links.ceilingOf(nodeOf(member)) >= term
        && (nodeOf(member) != links.self()
            || (member == raft.self() && takesPart() && mayCommit()));
  }

  @Override
  public boolean mayElect(long lastTerm, long lastIndex) {
    return standing().mayElect(new LogReport.End(lastTerm, lastIndex));
  }

  @Override
  public void sawTerm(long term) {
    links.sawTerm(term);
  }

  @Override
  public long electionDelayNanos() {
    return listener.electionDelayNanos()
        + (log.lacksRetainedData() || lacksHistory() ? INCOMPLETE_DELAY_NANOS : 0)
        + (campaignsLast() ? STALLED_DISK_DELAY_NANOS : 0);
  }

  /** A leader whose disk has stalled cannot send a follower what it no longer has in memory. */
  @Override
  public boolean campaignsLast() {
    return QuorumHealth.hasStalled(links.health().report())
        && new QuorumHealth(links).mayBeWellWithout(this);
  }

  /**
   * A crash can keep a new log and lose its assignment. Only that has the lowest epoch and offset
   * of a partition that was restored, or whose name was used before. So the replica votes, but
   * waits for the metadata before it campaigns.
   */
  @Override
  public boolean admitElection() {
    return (assignment != null || isController()) && !awaitsSeed() && listener.admitElection();
  }

  /** False while an operator may have recovered the partition without this node's knowing. */
  @Override
  public boolean mayCommit() {
    return links.isRecoveryFenceOpen() && missingNodes().isEmpty();
  }

  @Override
  public long jitterNanos(long boundNanos) {
    return loop.random().nextLong(boundNanos);
  }

  @Override
  public void send(long to, Message message) {
    if (isReachable(to) && !shutsOut(nodeOf(to))) {
      ByteBuffer out =
          links
              .rpc()
              .compose(nodeOf(to), Service.RAFT, ENVELOPE_BYTES + RaftCodec.encodedBytes(message));
      RaftCodec.encode(
          message, out.putLong(partitionId).putInt((int) raft.self()).putInt((int) to));
      if (message instanceof Message.AppendEntries append && append.probe()) {
        ForgottenProducers.tell(links, this, to);
        MessageAges.tell(links, log, to);
        LeadersDigest.tell(links, log, raft.term(), state.logDigest(), to);
      }
    }
  }

  @Override
  public void replicateTo(Progress follower) {
    listener.onEntriesFor(follower, lastEntryBytes);
  }

  @Override
  public ByteBuffer leaderEntryPayload() {
    int lowest =
        assignment == null
            ? 0
            : Math.max(assignment.recovery().epoch(), assignment.resumption().epoch());
    if (!mayKeepItsEpoch) {
      lowest = Math.max(lowest, state.logEpoch().number() + 1);
    }
    mayKeepItsEpoch = true;
    state
        .producers()
        .setResumeOffset(assignment == null ? 0 : assignment.recovery().resumeOffset());
    discarded.onElected(raft.term());
    return state.logEpoch().followedBy(links.self(), state.logEndOffset(), lowest).encode();
  }

  @Override
  public long stateIndex() {
    return state.appliedIndex();
  }

  @Override
  public long skippableIndex() {
    return reliesOnArchive && !isArchiveInDoubt ? state.archive().last().endIndex() : 0;
  }

  @Override
  public ByteBuffer encodeState(long baseIndex) {
    state.setTime(log.serviceMillis());
    ByteBuffer out = state.encode(Long.BYTES, Long.BYTES).putLong(0, log.base().offset());
    if (baseIndex > log.baseIndex()) {
      out.putLong(0, state.archive().endOffset());
    } else if (log.startOffset() < log.base().offset()) {
      out.putLong(log.startOffset()); // The follower must copy the retained data from there.
    }
    return out.flip();
  }

  @Override
  public ByteBuffer encodeStateFor(Membership.Spare spare) {
    state.setTime(log.serviceMillis());
    return state.encode(Long.BYTES, 0).putLong(0, spare.offset()).flip();
  }

  @Override
  public boolean isContradictedBy(Message.InstallSnapshot install) {
    if (isController() || state.endOffset() == 0 || install.stateIndex() < stateIndex()) {
      return false;
    }
    PartitionState leaders = stateOf(install);
    return leaders.endOffset() < state.endOffset()
        || leaders.epochs().contradicts(state.epochs(), state.endOffset() - 1);
  }

  private static PartitionState stateOf(Message.InstallSnapshot install) {
    ByteBuffer in = install.state().duplicate();
    return PartitionState.decode(install.stateIndex(), in.position(in.position() + Long.BYTES));
  }

  @Override
  public boolean mayInstall(Message.InstallSnapshot install) {
    if (isArchiveInDoubt
        && links.health().report().isFull()
        && Math.max(log.startOffset(), stateOf(install).startOffset()) < state.endOffset()) {
      return false; // A full follower is sent a snapshot only so that it drops what is archived.
    }
    return log.endOffset() == 0 || discarded.mayInstall(state, stateOf(install));
  }

  @Override
  public void install(Message.InstallSnapshot install) {
    ByteBuffer in = install.state().duplicate();
    var base = new StoredLog.Base(install.baseIndex(), install.baseTerm(), in.getLong());
    state = PartitionState.decode(install.stateIndex(), in);
    differsFromLeader = false;
    state.resumeAt(log.serviceMillis(), false);
    mayKeepItsEpoch = false;
    lacksBelowOffset = install.startsSpare() ? base.offset() : 0;
    noteIfWhole();
    log.reset(base, in.hasRemaining() ? in.getLong() : base.offset(), snapshot());
    log.allow(state.cleanup());
    listener.onEntriesLost(0);
    copyRetainedDataIfLacking();
  }

  @Override
  public void appended(Entry entry) {
    if (raft.isLeader()) {
      listener.onAppendAsLeader();
    } else {
      listener.onAppendAsFollower();
    }
    lastEntryBytes = RaftCodec.encodedBytes(entry);
    state.appended(entry);
  }

  @Override
  public boolean mayTruncateAfter(long index) {
    return discarded.mayTruncateAfter(index);
  }

  @Override
  public void truncatedAfter(long index) {
    state.truncateAfter(index);
    mayKeepItsEpoch = false;
    listener.onEntriesLost(index);
  }

  @Override
  public void committed(long index) {
    CleanupOffsets before = state.hasUncommittedCommands() ? state.cleanup() : null;
    state.setTime(log.serviceMillis());
    compareDigests(index);
    state.commit(index);
    if (before != null && !state.cleanup().equals(before)) {
      log.allow(state.cleanup());
      if (state.cleanup().compactBelow() > before.compactBelow()) {
        onCompactionDecided();
      }
    }
    if (lacksHistory() && lacksBelowOffset <= state.startOffset()) {
      noteIfWhole();
    }
    listener.onCommit();
  }

  @Override
  public void readIndexConfirmed(long round) {
    listener.onReadIndex(round);
  }

  @Override
  public void conflicted(long leader, long index, boolean proven) {
    listener.onConflict(nodeOf(leader), index, proven);
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // The state allocates it, at just this size.
  public Snapshot snapshot() {
    Membership membership = raft.committedMembership();
    int headBytes = 1 + (lacksHistory() ? Long.BYTES : 0) + membership.encodedBytes();
    ByteBuffer out = state.encode(headBytes, 0).rewind();
    membership.encode(
        lacksHistory()
            ? out.put(SPARES_SNAPSHOT_VERSION).putLong(lacksBelowOffset)
            : out.put(SNAPSHOT_VERSION));
    return new Snapshot(state.appliedIndex(), out.array());
  }

  @Override
  public void onDurable() {
    raft.onDurable();
  }

  @Override
  public void onDamage(long index) {
    if (!isFenced()) { // Its peers may have other entries at that index.
      listener.onDamage(index);
    }
  }
}
