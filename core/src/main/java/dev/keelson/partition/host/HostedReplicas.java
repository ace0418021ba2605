package dev.keelson.partition.host;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.fetch.ColdReadThrottle;
import dev.keelson.partition.fetch.LocalLeader;
import dev.keelson.partition.leadership.LeaderBalancer;
import dev.keelson.partition.leadership.Reconfiguration;
import dev.keelson.partition.produce.LeaderAppender;
import dev.keelson.partition.produce.ProduceBudget;
import dev.keelson.partition.produce.ProduceForwarder;
import dev.keelson.partition.produce.ProduceService;
import dev.keelson.partition.replica.Cleanup;
import dev.keelson.partition.replica.CleanupReport;
import dev.keelson.partition.replica.CommitConflicts;
import dev.keelson.partition.replica.QuorumHealth;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.CatchUpAcks;
import dev.keelson.partition.replication.DamageRepair;
import dev.keelson.partition.replication.LiveSender;
import dev.keelson.partition.replication.Replication;
import dev.keelson.peer.node.Links;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Message;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The node's replicas, and the order in which things happen to them. Publishes, commits and routine
 * Raft messages are handled in the lane of the partition's {@link Shard}. So are leaders' ticks.
 * Elections and all that is rare run serially.
 */
final class HostedReplicas {
  /** The node-wide parts that replicas use. */
  record Shared(
      Loop loop,
      Store store,
      Links links,
      Directory directory,
      QuorumHealth quorum,
      ProduceBudget budget,
      ProduceForwarder forwarder,
      ColdReadThrottle coldReads,
      CatchUpAcks acks,
      DamageRepair repairs,
      CommitConflicts conflicts,
      LeaderBalancer balancer,
      WantedLinks wantedLinks,
      Consumer<NodeEvent> events,
      Consumer<LeaderHandle> onLeadership) {}

  private static final int TICKS_PER_RECONFIGURATION = 8;
  private static final int TICKS_PER_SETTLED_REPORT = 40;
  private static final int TICKS_PER_CLEANUP_REVIEW = 8;

  /** A shard that has more replicas than this allows takes longer to get round them. */
  private static final int MAX_CLEANUP_REVIEWS_PER_TICK = 64;

  private static final int[] NO_NODES = {};

  /**
   * How long a leader that has lost its quorum keeps its publishes. If the whole node is being cut
   * off, its clients are dismissed meanwhile. One that got an error first would ask this node who
   * leads, and would have to back off when it is dismissed after all.
   */
  private static final long GIVE_UP_AFTER_NANOS = Nanos.millis(60);

  private final Shared node;
  private final Cleanup.Shared forCleanup;
  private final List<Hosted> all = new ArrayList<>();
  private final Long2ObjectHashMap<Hosted> byPartition = new Long2ObjectHashMap<>();
  private final List<Ticker> tickers = new ArrayList<>();
  private final ElectionThrottle<Hosted> elections = new ElectionThrottle<>();
  private final Replication replication;
  private final List<Shard> shards = new ArrayList<>();
  private final List<Replica> toBalance = new ArrayList<>();

  /**
   * Each change to a link gets the next number. These fields hold the latest number for each peer,
   * and the latest of all.
   */
  private final Long2LongHashMap linkChangeByNode = new Long2LongHashMap(0);

  private long latestLinkChange;
  private boolean anyFull;

  HostedReplicas(Shared node) {
    this.node = node;
    forCleanup = new Cleanup.Shared(node.loop, node.links, node.directory);
    replication = new Replication(node.loop, node.store, node.links, node.acks, node.events);
    for (Lane lane : node.loop.lanes().shards()) {
      var produce =
          new ProduceService(
              node.loop,
              lane,
              node.links,
              node.directory,
              node.budget,
              node.forwarder,
              this::appenderOf);
      shards.add(
          new Shard(
              lane,
              produce,
              new LiveSender(node.loop, lane, node.links, replication),
              node.coldReads::published));
      tickers.add(new Ticker(shards.getLast()));
    }
  }

  private Shard shardOf(long partitionId) {
    return shards.get(node.loop.lanes().of(partitionId).index());
  }

  ProduceService produce(long partitionId) {
    return shardOf(partitionId).produce();
  }

  @Nullable Replica replica(long partitionId) {
    Hosted hosted = byPartition.get(partitionId);
    return hosted == null ? null : hosted.replica;
  }

  @Nullable LeaderHandle leadership(long partitionId) {
    Hosted hosted = byPartition.get(partitionId);
    return hosted == null ? null : hosted.leadership;
  }

  private @Nullable LeaderAppender appenderOf(long partitionId) {
    Hosted hosted = byPartition.get(partitionId);
    return hosted == null ? null : hosted.appender;
  }

  Replica open(StoredLog log, boolean isNew) {
    var hosted = new Hosted(log, isNew);
    byPartition.put(log.id(), hosted);
    all.add(hosted);
    hosted.ticker.replicas.add(hosted);
    hosted.reviewLinks();
    hosted.active.wake(hosted);
    return hosted.replica;
  }

  /** Only for a partition that has a replica here. */
  void assign(Assignment assignment) {
    Hosted hosted = byPartition.get(assignment.partitionId());
    hosted.replica.assign(assignment);
    hosted.reviewLinks();
  }

  /** Deletes some replicas, and returns their partitions. */
  List<Long> delete(Predicate<Replica> which) {
    var deleted = new ArrayList<Long>();
    for (Hosted hosted : List.copyOf(all)) {
      if (which.test(hosted.replica)) {
        long partitionId = hosted.replica.partitionId();
        byPartition.remove(partitionId);
        hosted.delete();
        produce(partitionId).onReplicaDeleted(partitionId);
        deleted.add(partitionId);
      }
    }
    all.removeIf(hosted -> hosted.replica.isDeleted());
    tickers.forEach(ticker -> ticker.replicas.removeIf(hosted -> hosted.replica.isDeleted()));
    return deleted;
  }

  void receive(int from, RaftCodec.Envelope envelope) {
    shardOf(envelope.partitionId()).lane().post(new Delivery(from, envelope));
    replication.onHeardFrom(from);
  }

  void receive(int from, CleanupReport report) {
    Hosted hosted = byPartition.get(report.partitionId());
    if (hosted != null) {
      hosted.shard.lane().post(() -> hosted.cleanup.receive(from, report));
    }
  }

  /** A message on its way to its partition's lane. */
  private final class Delivery implements Runnable {
    private final int from;
    private final RaftCodec.Envelope envelope;

    Delivery(int from, RaftCodec.Envelope envelope) {
      this.from = from;
      this.envelope = envelope;
    }

    @Override
    public void run() {
      Hosted hosted = byPartition.get(envelope.partitionId());
      if (hosted != null) {
        hosted.receiveInLane(from, envelope);
      }
    }
  }

  /** Called before {@link #onLinkChanged}. */
  void onLinkDown(int peer) {

    shards.forEach(shard -> shard.produce().onLinkDown(peer));
  }

  /**
   * Tells the replicas that a link has come up or gone down. Telling tens of thousands at once
   * would stall this node's loop, and the peer's, for long enough to bring down another link. So
   * most hear of the change on their next turn, or before their next message. A leader with
   * uncommitted entries cannot be told later: it must stop counting on what the peer had
   * acknowledged, before its own disk completes a majority.
   */
  void onLinkChanged(int peer) {

    linkChangeByNode.put(peer, ++latestLinkChange);
    int told = 0;
    for (Hosted hosted : all) {
      Replica replica = hosted.replica;
      boolean committing =
          hosted.isAwake()
              && replica.raft().isLeader()
              && replica.log().commitIndex() < replica.log().lastIndex();
      hosted.active.wake(hosted);
      if (committing || replica.isController() || told++ < ActiveReplicas.MAX_PER_TICK) {
        hosted.catchUpOnLinks();
      }
    }
  }

  /** The leaders that the balancer may act on, as the last tick found them. */
  List<Replica> takeLeadersToBalance() {
    List<Replica> led =
        toBalance.stream()
            .filter(replica -> !replica.isDeleted() && replica.raft().isLeader())
            .distinct()
            .toList();
    toBalance.clear();
    return led;
  }

  /** Has each shard run the timers of the replicas whose turn it is. */
  void tick(boolean isCutOff) {
    elections.review(node.loop.nanos(), Hosted::retryElection);
    anyFull = node.quorum.isAnyDiskFull();
    boolean wakeLeaders = anyFull || !node.links.health().fitness().canLead();
    tickers.forEach(ticker -> ticker.begin(wakeLeaders, isCutOff));
    replication.tick();
  }

  /** The replicas that have a turn in this tick. */
  List<Replica> activeReplicas() {
    return tickers.stream()
        .flatMap(ticker -> ticker.active.due().stream())
        .map(Hosted::replica)
        .toList();
  }

  boolean isIdle() {
    return tickers.stream().allMatch(ticker -> ticker.active.due().isEmpty());
  }

  int ticksPerRotation() {
    return tickers.stream().mapToInt(ticker -> ticker.active.ticksPerRotation()).max().orElse(1);
  }

  /** Runs one shard's ticks. Only replicas that are not steady leaders need a pause for theirs. */
  private final class Ticker {
    private final Shard shard;
    private final List<Hosted> replicas = new ArrayList<>();
    private final ActiveReplicas<Hosted> active =
        new ActiveReplicas<>(replicas, node.loop.lanes().shards().size());
    private boolean underWay;
    private int cleanupTurn;

    Ticker(Shard shard) {
      this.shard = shard;
    }

    void begin(boolean wakeLeaders, boolean isCutOff) {
      if (!underWay) {
        underWay = true;
        shard.lane().post(() -> tickInLane(wakeLeaders, isCutOff));
      }
    }

    private void tickInLane(boolean wakeLeaders, boolean isCutOff) {
      if (wakeLeaders) {
        for (Hosted hosted : replicas) {
          if (hosted.replica.raft().isLeader()) {
            active.wake(hosted);
          }
        }
      }
      reviewSomeCleanups();
      var others = new ArrayList<Hosted>(0);
      for (int i = 0; i < active.due().size(); i++) {
        Hosted hosted = active.due().get(i);
        if (hosted.mayTickInLane()) {
          hosted.tick();
        } else {
          others.add(hosted);
        }
      }
      shard.produce().tick(isCutOff);
      if (others.isEmpty()) {
        end();
      } else {
        Lane.serially(
            () -> {
              others.forEach(Hosted::tick);
              end();
            });
      }
    }

    /** Messages expire while their partition sleeps, so every replica has its turn at this. */
    private void reviewSomeCleanups() {
      int turns =
          Math.max(
              TICKS_PER_CLEANUP_REVIEW,
              Math.ceilDiv(replicas.size(), MAX_CLEANUP_REVIEWS_PER_TICK));
      cleanupTurn = (cleanupTurn + 1) % turns;
      for (int i = cleanupTurn; i < replicas.size(); i += turns) {
        replicas.get(i).cleanup.review();
      }
    }

    private void end() {
      active.endTick();
      underWay = false;
    }
  }

  /**
   * One replica, with the parts that work on it. They report their activity here, so none of them
   * has to remember to wake it.
   */
  private final class Hosted extends ActiveReplicas.Sleeper
      implements Replica.Listener, LeaderAppender.Listener {
    private final Replica replica;
    private final LeaderAppender appender;
    private final Cleanup cleanup;
    private final Shard shard;
    private final Ticker ticker;
    private final ActiveReplicas<Hosted> active;
    private final LiveSender.Followers followers;
    private final Runnable notifyWaiters = this::notifyWaiters;
    private final Runnable settle = this::settle;
    private @Nullable LocalLeader leadership;
    private Membership linkedFor = Membership.NONE;
    private int[] linkedNodes = NO_NODES;
    private long linkChangeSeen = latestLinkChange;
    private boolean settleDue;
    private boolean notifyDue;

    /** Messages that wait for serial code. Later ones must not overtake them. */
    private int deferredMessages;

    /**
     * Whether the election under way is a leadership transfer, for which no ELECTED event is
     * emitted.
     */
    private boolean handedLeadership;

    Hosted(StoredLog log, boolean isNew) {
      shard = shardOf(log.id());
      ticker = tickers.get(shard.lane().index());
      active = ticker.active;
      replica = new Replica(node.loop, node.links, node.directory, log, isNew, this);
      appender = new LeaderAppender(node.loop, node.store, node.links.self(), replica, this);
      cleanup = new Cleanup(forCleanup, shard.lane(), replica);
      followers = shard.sender().followersOf(replica);
    }

    @Override
    Replica replica() {
      return replica;
    }

    @Override
    boolean isQuiet() {
      return replica.raft().isQuiet()
          && appender.isQuiet()
          && (!replica.raft().isLeader() || Reconfiguration.isSettled(replica, node.links));
    }

    @Override
    void onWake() {
      appender.onWake();
    }

    /** A follower that only appends has no use for ticks, so a routine message does not wake it. */
    void receiveInLane(int from, RaftCodec.Envelope envelope) {
      if (deferredMessages == 0
          && linkChangeSeen == latestLinkChange
          && replica.isRoutine(from, envelope)) {
        replica.receive(from, envelope);
      } else {
        receiveSerially(from, envelope);
      }
    }

    private void receiveSerially(int from, RaftCodec.Envelope envelope) {
      deferredMessages++;
      RaftCodec.Envelope kept = envelope.copy();
      Lane.serially(
          () -> {
            deferredMessages--;
            if (!replica.isDeleted() && replica.accepts(kept)) {
              receive(from, kept);
            }
          });
    }

    private void receive(int from, RaftCodec.Envelope envelope) {
      active.wake(this);
      catchUpOnLinks();
      handedLeadership |= envelope.message() instanceof Message.TimeoutNow;
      if (envelope.message() instanceof Message.PreVoteResponse vote && !vote.granted()) {
        elections.onRefused(this);
      }
      replica.receive(from, envelope);
    }

    /**
     * A leader's tick may run in its lane, unless it has news of links, which can start an
     * election.
     */
    boolean mayTickInLane() {
      return leadership != null && replica.raft().isLeader() && linkChangeSeen == latestLinkChange;
    }

    void tick() {
      if (replica.isDeleted()) {
        return;
      }
      catchUpOnLinks();
      replica.raft().tick();
      appender.tick(leadership);
      if (replica.raft().isLeader()) {
        appender.setOutOfSpace(anyFull && node.quorum.isOutOfSpace(replica));
        if (active.hasPeriodEnded(this, TICKS_PER_RECONFIGURATION)) {
          boolean reportDue = active.hasPeriodEnded(this, TICKS_PER_SETTLED_REPORT);
          if (reportDue || !Reconfiguration.isSettled(replica, node.links)) {
            Lane.atNextPause(() -> reconfigure(reportDue));
          }
        }
        if (node.balancer.mayAct(replica)) {
          offerToBalancer();
        }
      }
    }

    private void offerToBalancer() {
      Lane.atNextPause(() -> toBalance.add(replica));
    }

    /**
     * The {@link ElectionThrottle} has room for this replica. On a tick Raft asks to campaign
     * again, unless it has found a leader meanwhile.
     */
    void retryElection() {
      catchUpOnLinks();
      replica.raft().tick();
    }

    /** Tells Raft of the links that have changed since this replica was last told. */
    void catchUpOnLinks() {
      long seen = linkChangeSeen;
      linkChangeSeen = latestLinkChange;
      if (seen != linkChangeSeen) {
        replica.onLinksChanged(peer -> linkChangeByNode.get(peer) > seen);
      }
    }

    void reconfigure(boolean reportDue) {
      Assignment assignment = replica.assignment();
      if (replica.raft().isLeader()
          && Reconfiguration.advance(replica, node.links)
          && assignment != null
          && reportDue) {
        node.directory.settled(replica.partitionId(), assignment.version());
      }
    }

    /** Asks for links to the other replicas' nodes, in place of those that it asked for before. */
    void reviewLinks() {
      int[] wanted = replica.isDeleted() ? NO_NODES : replica.nodes();
      node.wantedLinks.replace(linkedNodes, wanted);
      linkedNodes = wanted;
    }

    void delete() {
      replica.delete(
          () -> {
            endLeadership();
            appender.close();
          });
      reviewLinks();
    }

    @Override
    public void onActivity() {
      shard.lane().requireOwner();
      active.wake(this);
    }

    @Override
    public void onChanged() {
      active.wake(this);
      if (!settleDue) {
        settleDue = true;
        node.loop.atCycleEnd(settle);
      }
    }

    /** Acts on a change of role or membership, once Raft has finished making it. */
    private void settle() {
      settleDue = false;
      if (replica.isDeleted()) {
        return;
      }
      Raft raft = replica.raft();
      followers.prune();
      if (!linkedFor.equals(raft.membership())) {
        linkedFor = raft.membership();
        reviewLinks();
      }
      if (leadership != null && !leadership.continues()) {
        endLeadership();
        if (!reachesMajority()) {
          emit(NodeEvent.Kind.LOST_QUORUM);
          giveUpLater();
        }
      }
      if (leadership == null && raft.isEstablished()) {
        leadership = new LocalLeader(node.loop, replica, appender, shard.produce(), node.coldReads);
        if (!handedLeadership) {
          emit(NodeEvent.Kind.ELECTED);
        }
        node.onLeadership.accept(leadership);
      }
      handedLeadership &= leadership == null && (raft.isLeader() || raft.isCandidate());
      appender.drain();
    }

    private void giveUpLater() {
      node.loop.schedule(GIVE_UP_AFTER_NANOS, this::giveUpUnlessLed);
    }

    private void giveUpUnlessLed() {
      if (!replica.isDeleted() && replica.leaderNode() < 0) {
        appender.giveUpAfter(0);
      }
    }

    private boolean reachesMajority() {
      Raft raft = replica.raft();
      return raft.membership().isMajority(m -> m == raft.self() || replica.isReachable(m));
    }

    private void emit(NodeEvent.Kind kind) {
      node.events.accept(new NodeEvent(kind, replica.partitionId(), -1));
    }

    private void endLeadership() {
      LocalLeader ended = leadership;
      leadership = null;
      if (ended != null) {
        ended.end();
      }
    }

    @Override
    public void onEntriesFor(Progress follower, int entryBytes) {
      followers.onEntriesFor(follower, entryBytes);
    }

    @Override
    public void onCommit() {
      if (leadership != null) {
        leadership.onCommit();
      }
      if (leadership != null || appender.isWaiting()) {
        notifySoon();
      }
    }

    @Override
    public void onReadIndex(long round) {
      if (leadership != null && leadership.onReadIndexConfirmed(round)) {
        notifySoon();
      }
    }

    /** Waiters are told only after Raft has returned, because they may publish again at once. */
    @Override
    public void notifySoon() {
      if (!notifyDue) {
        notifyDue = true;
        shard.lane().post(notifyWaiters);
      }
    }

    void notifyWaiters() {
      notifyDue = false;
      appender.onCommit();
      if (leadership != null) {
        leadership.notifyWaiting();
      }
    }

    @Override
    public void onEntriesLost(long afterIndex) {
      appender.giveUpAfter(afterIndex);
    }

    @Override
    public void onDamage(long index) {
      node.repairs.begin(replica, index);
    }

    @Override
    public void onConflict(int leaderNode, long index, boolean proven) {
      node.conflicts.onConflict(replica, leaderNode, index, proven);
    }

    @Override
    public long electionDelayNanos() {
      return node.balancer.electionDelayNanos(replica);
    }

    @Override
    public boolean admitElection() {
      if (Lane.current() != null) {
        Lane.serially(this::retryElection);
        return false;
      }
      return elections.admit(this, node.loop.nanos());
    }

    @Override
    public void onAppending(int payloadBytes) {
      shard.onAppending(payloadBytes);
    }

    @Override
    public void onMayTakeMore() {
      shard.produce().drain(replica.partitionId());
    }
  }
}
