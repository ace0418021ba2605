package dev.keelson.partition.replica;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.PartitionEvent;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.fetch.LocalLeader;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.partition.leadership.Reconfiguration;
import dev.keelson.partition.produce.LeaderAppender;
import dev.keelson.partition.replication.FollowerCursor;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Host;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Message;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Snapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one partition: it joins the partition's Raft core to its log, state and
 * links.
 */
public final class Replica implements Host, StoredLog.Owner {
  /** The partition, and the low halves of the sending and the receiving member's names. */
  private static final int ENVELOPE_BYTES = 16;

  private static final byte SNAPSHOT_VERSION = 2;
  private static final int[] NO_NODES = {};

  public final long partitionId;
  public final StoredLog log;
  public final Raft raft;
  public final LeaderAppender writer;
  public PartitionState state = new PartitionState();
  public @Nullable Assignment assignment;
  public @Nullable LocalLeader leadership;

  /**
   * No hand-off is tried before this, so that one that fails does not stall the partition again.
   */
  public long handOffAfterNanos;

  /** Whether {@link #notifyWaiting()} is already due in this cycle. */
  public boolean notifying;

  /** Whether it is on the {@link ActiveReplicas}. */
  public boolean awake;

  /** The tick at which the {@link ActiveReplicas} last gave it a turn, or woke it. */
  public long lastTurn;

  private final ReplicaHost node;
  private final Links links;
  private final List<FollowerCursor> feeds = new ArrayList<>(2);
  private final Runnable settle = this::settle;
  private Membership linkedFor = Membership.NONE;
  private int[] linkedNodes = NO_NODES;
  private long linkChangeSeen;
  private int lastEntryBytes;
  private boolean unsettled;
  private boolean handedLeadership;
  private boolean deleted;
  private boolean takesPart;

  /** Whether it got its slot in this run, and not from a disk that may have been rolled back. */
  private boolean namedInThisRun;

  /** Whether the partition has been recovered since this replica got its name. */
  private boolean fenced;

  public Replica(ReplicaHost node, StoredLog log, boolean isNew) {
    namedInThisRun = isNew;
    this.node = node;
    this.links = node.links;
    this.partitionId = log.id();
    this.log = log;
    linkChangeSeen = node.linkChanges.latest();
    Snapshot snapshot = log.recoveredSnapshot();
    Membership membership = Membership.NONE;
    if (snapshot.state().length > 0) {
      var in = ByteBuffer.wrap(snapshot.state());
      if (Byte.toUnsignedInt(in.get()) > SNAPSHOT_VERSION) {
        throw new IllegalStateException("stream " + partitionId + " was stored by a newer Keelson");
      }
      membership = Membership.decode(in);
      state = PartitionState.decode(snapshot.index(), in);
    }
    writer = new LeaderAppender(node, this);
    raft = new Raft(member(), links.ceiling().bootTerm(), membership, log, this);
    log.replay(
        entry -> {
          raft.recovered(entry);
          state.appended(entry);
        });
    state.commit(log.commitIndex());
    log.attach(this);
  }

  public long member() {
    return new ReplicaSlot(links.self(), log.generation()).member(links.incarnation());
  }

  /** The node that leads, as far as this replica knows; -1 if none. */
  public int leaderNode() {
    return raft.leader() == Raft.NOBODY ? -1 : nodeOf(raft.leader());
  }

  /** The nodes that have a copy of the partition, or are to have one. Some come twice. */
  Stream<Integer> nodes() {
    return Stream.concat(
        raft.membership().members().stream().map(ReplicaSlot::nodeOf),
        assignment == null ? Stream.empty() : assignment.slots().stream().map(ReplicaSlot::node));
  }

  /** Asks for links to the {@link #nodes()}, in place of those that it asked for before. */
  public void reviewLinks() {
    List<Long> members = raft.membership().members();
    List<ReplicaSlot> slots = assignment == null ? List.of() : assignment.slots();
    int[] wanted = deleted ? NO_NODES : new int[members.size() + slots.size()];
    for (int i = 0; i < wanted.length; i++) {
      wanted[i] = i < slots.size() ? slots.get(i).node() : nodeOf(members.get(i - slots.size()));
    }
    node.wantedLinks.replace(linkedNodes, wanted);
    linkedNodes = wanted;
  }

  public boolean isController() {
    return partitionId == ReplicaManager.CONTROLLER_PARTITION;
  }

  public long startOffset() {
    return Math.max(state.startOffset(), log.base().offset());
  }

  /** Whatever may make {@link #isQuiet} false must call this. */
  public void wake() {
    if (!awake) {
      awake = true;
      writer.onWake();
      node.rota.add(this);
    }
  }

  public boolean isQuiet() {
    return raft.isQuiet()
        && writer.isQuiet()
        && (!raft.isLeader() || Reconfiguration.isSettled(this, links));
  }

  public void assign(Assignment next) {
    wake();
    assignment = next;
    RecoveryPoint recovery = next.recovery();
    raft.campaignAbove(recovery.term());
    if (recovery.lastIndex() == 0) {
      raft.found(next.founders()); // After a recovery, only if the survivor had nothing.
    }
    if (next.founders().equals(List.of(raft.self()))
        && !raft.isVoter()
        && raft.membership().version() < recovery.version()
        && recovery.isHeldBy(log)) {
      raft.forceSoleVoter(recovery.version());
    }
    retain();
    reviewLinks();
  }

  /** Takes no further part under the present name. The log is then either kept or deleted. */
  public void fence() {
    fenced = true;
    raft.stepDown();
    writer.giveUpAfter(0);
  }

  public boolean isFenced() {
    return fenced;
  }

  /** Moves a log from before a recovery to its new slot, if it agrees with the survivor's. */
  public void keepThroughRecovery(Assignment next, long generation) {
    long newName = new ReplicaSlot(links.self(), generation).member(links.incarnation());
    long kept = next.recovery().keptIndex(log, stateIndex(), next.founders().contains(newName));
    if (kept != RecoveryPoint.NOTHING) {
      raft.rename(newName);
      raft.discardAfter(kept); // First, so that no crash leaves those entries under the new name.
      log.setGeneration(generation);
      namedInThisRun = true;
      fenced = false;
    }
  }

  /** Whether a recovery has left too few voters so far for a message to be called saved. */
  public boolean awaitsVoters() {
    return assignment != null
        && partitionId != ReplicaManager.CONTROLLER_PARTITION
        && raft.membership().voters().size() < assignment.recovery().minVoters();
  }

  private void retain() {
    if (assignment != null) {
      log.retain(assignment.retentionMillis(), assignment.retentionBytes(), state.startOffset());
    }
  }

  /** A message for the member that this node used to be is not for this one. */
  public void receive(int fromNode, RaftCodec.Envelope envelope) {
    long from = (long) fromNode << 32 | Integer.toUnsignedLong(envelope.from());
    if (!fenced && envelope.to() == (int) raft.self() && takesPart()) {
      wake();
      catchUpOnLinks();
      Message message = envelope.message();
      handedLeadership |= message instanceof Message.TimeoutNow;
      if (message instanceof Message.PreVoteResponse vote && !vote.granted()) {
        node.elections.onRefused(this);
      }
      raft.receive(from, message);
    }
  }

  /**
   * False while the replica waits after a restart: see {@link RestartWait}. It then ignores leaders
   * as well as candidates, because a rollback could have made it forget that it helped to depose
   * one.
   */
  public boolean takesPart() {
    RestartWait wait = links.restartWait();
    takesPart =
        takesPart
            || (wait.hasWaitedForReachablePeers() && (wait.isOver() || hasHeardTheOtherReplicas()));
    return takesPart;
  }

  /** A slot that was given to this very process has no past that a peer could know of. */
  private boolean hasHeardTheOtherReplicas() {
    if (assignment == null) {
      return false;
    }
    // The operator has given up the absent nodes, so there may never be a link for the wait to
    // count.
    if (assignment.recovery().version() > 0
        && (namedInThisRun || links.restartWait().isOverIfAlone())
        && raft.membership().voters().equals(assignment.founders())
        && assignment.founders().stream()
            .map(ReplicaSlot::nodeOf)
            .allMatch(peer -> peer == links.self() || links.restartWait().isOverFor(peer))) {
      return true;
    }
    boolean isCurrent = assignment.version() >= raft.membership().version();
    return node.directory.isAfterStart(log.generation())
        || (isCurrent ? assignment.slotsAndLeaving().map(ReplicaSlot::node) : nodes())
            .allMatch(peer -> peer == links.self() || links.restartWait().isOverFor(peer));
  }

  /** Tells Raft of the {@link LinkChanges} that it has not heard of. The replica is awake. */
  public void catchUpOnLinks() {
    long seen = linkChangeSeen;
    linkChangeSeen = node.linkChanges.latest();
    if (seen == linkChangeSeen) {
      return;
    }
    for (long member : raft.membership().members()) {
      if (node.linkChanges.hasChangedSince(seen, nodeOf(member)) && member != raft.leader()) {
        raft.onLinkChanged(member);
      }
    }
    // A replica that is being filled may not yet know its leader as a member.
    if (node.linkChanges.hasChangedSince(seen, leaderNode())) {
      raft.onLinkChanged(raft.leader());
    }
  }

  /** The entries from {@code index} to {@code last} that are in memory: one, or up to a size. */
  public List<Entry> cached(long index, long last, long maxBytes) {
    var entries = new ArrayList<Entry>(2);
    long bytes = 0;
    while (index + entries.size() <= last) {
      Entry entry = log.cached(index + entries.size());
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

  public void delete() {
    raft.stepDown();
    deleted = true;
    endLeadership();
    writer.close();
    log.delete();
    reviewLinks();
  }

  /** Whether the member's node has come back as another, so that the member will never answer. */
  public boolean hasLostItsDisk(long member) {
    Integer incarnation = links.incarnationOf(nodeOf(member));
    return assignment != null && incarnation != null && !assignment.holds(member, incarnation);
  }

  public boolean isDeleted() {
    return deleted;
  }

  /** Acts on a change only once Raft has finished making it. */
  @Override
  public void changed() {
    wake();
    if (!unsettled) {
      unsettled = true;
      node.loop.atCycleEnd(settle);
    }
  }

  private void settle() {
    unsettled = false;
    if (deleted) {
      return;
    }
    feeds.removeIf(feed -> !raft.followers().contains(feed.follower));
    if (!linkedFor.equals(raft.membership())) {
      linkedFor = raft.membership();
      reviewLinks();
    }
    if (leadership != null && !leadership.continues()) {
      endLeadership();
      if (!raft.membership().isMajority(m -> m == raft.self() || isReachable(m))) {
        node.emit(PartitionEvent.Kind.LOST_QUORUM, partitionId, -1);
        writer.giveUpAfter(0);
      }
    }
    if (leadership == null && raft.isEstablished()) {
      leadership = new LocalLeader(node, this, state.logEpoch().number());
      if (!handedLeadership) {
        node.emit(PartitionEvent.Kind.ELECTED, partitionId, -1);
      }
      node.gateway.began(leadership);
    }
    handedLeadership &= leadership == null && (raft.isLeader() || raft.isCandidate());
    writer.drain();
  }

  private void endLeadership() {
    LocalLeader ended = leadership;
    leadership = null;
    if (ended != null) {
      ended.end();
    }
  }

  @Override
  public long nanos() {
    return node.loop.nanos();
  }

  @Override
  public boolean isReachable(long member) {
    return links.isUp(nodeOf(member));
  }

  @Override
  public boolean canVote(long member, long term) {
    return links.ceilingOf(nodeOf(member)) >= term
        && (nodeOf(member) != links.self() || (member == raft.self() && !fenced && takesPart()));
  }

  @Override
  public void sawTerm(long term) {
    links.ceiling().sawTerm(term);
  }

  @Override
  public long electionDelayNanos() {
    return node.succession.electionDelayNanos(this);
  }

  @Override
  public boolean admitElection() {
    return node.elections.admit(this);
  }

  @Override
  public long jitterNanos(long boundNanos) {
    return node.loop.random().nextLong(boundNanos);
  }

  @Override
  public void send(long to, Message message) {
    if (isReachable(to)) {
      ByteBuffer out =
          links
              .rpc()
              .compose(nodeOf(to), Service.RAFT, ENVELOPE_BYTES + RaftCodec.encodedBytes(message));
      RaftCodec.encode(
          message, out.putLong(partitionId).putInt((int) raft.self()).putInt((int) to));
    }
  }

  @Override
  public void replicateTo(Progress follower) {
    node.feederOf(nodeOf(follower.member())).add(feedOf(follower), lastEntryBytes);
  }

  private FollowerCursor feedOf(Progress follower) {
    for (FollowerCursor feed : feeds) {
      if (feed.follower == follower) {
        return feed;
      }
    }
    feeds.add(new FollowerCursor(this, follower));
    return feeds.getLast();
  }

  @Override
  public ByteBuffer openingPayload() {
    int lowest = assignment == null ? 0 : assignment.recovery().epoch();
    return state.logEpoch().followedBy(links.self(), state.logEndOffset(), lowest).encode();
  }

  @Override
  public long stateIndex() {
    return state.appliedIndex();
  }

  @Override
  public ByteBuffer state() {
    var out = ByteBuffer.allocate(8 + state.encodedBytes()).putLong(log.base().offset());
    return state.encode(out).flip();
  }

  @Override
  public void install(Message.InstallSnapshot install) {
    ByteBuffer in = install.state().duplicate();
    var base = new StoredLog.Base(install.baseIndex(), install.baseTerm(), in.getLong());
    state = PartitionState.decode(install.stateIndex(), in);
    log.reset(base, snapshot());
    writer.giveUpAfter(0);
    retain();
  }

  @Override
  public void appended(Entry entry) {
    wake();
    lastEntryBytes = RaftCodec.encodedBytes(entry);
    state.appended(entry);
  }

  @Override
  public void truncatedAfter(long index) {
    state.truncateAfter(index);
    writer.giveUpAfter(index);
  }

  @Override
  public void committed(long index) {
    long start = state.startOffset();
    state.commit(index);
    if (state.startOffset() != start) {
      retain();
    }
    if (leadership != null || writer.isWaiting()) {
      node.afterRaft(this);
    }
  }

  @Override
  public void confirmed(long round) {
    if (leadership != null && leadership.noteConfirmed(round)) {
      node.afterRaft(this);
    }
  }

  @Override
  public void conflicted(long leader, long index, boolean proven) {
    node.conflicts.found(this, nodeOf(leader), index, proven);
  }

  /** Tells those who were waiting for a commit or a confirmation. They may call back into Raft. */
  public void notifyWaiting() {
    notifying = false;
    writer.onCommit();
    if (leadership != null) {
      leadership.notifyWaiting();
    }
  }

  @Override
  public Snapshot snapshot() {
    Membership membership = raft.committedMembership();
    var out = ByteBuffer.allocate(1 + membership.encodedBytes() + state.encodedBytes());
    state.encode(membership.encode(out.put(SNAPSHOT_VERSION)));
    return new Snapshot(state.appliedIndex(), out.array());
  }

  @Override
  public void onDurable() {
    raft.onDurable();
  }

  @Override
  public void onDamage(long index) {
    node.repairs.begin(this, index);
  }
}
