package dev.keelson.partition.host;

import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.loop.Slices;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.LogJoin;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.Roster;
import dev.keelson.partition.WaitingPartitions;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.fetch.ColdReadThrottle;
import dev.keelson.partition.fetch.LocalFollower;
import dev.keelson.partition.fetch.LocalLeader;
import dev.keelson.partition.fetch.ReadRounds;
import dev.keelson.partition.leadership.Introductions;
import dev.keelson.partition.leadership.LeaderBalancer;
import dev.keelson.partition.leadership.Reconfiguration;
import dev.keelson.partition.produce.LeaderAppender;
import dev.keelson.partition.produce.ProduceBudget;
import dev.keelson.partition.produce.ProduceService;
import dev.keelson.partition.produce.ProducerRoom;
import dev.keelson.partition.produce.RememberedProducers;
import dev.keelson.partition.replica.Cleanup;
import dev.keelson.partition.replica.CleanupReport;
import dev.keelson.partition.replica.CommitConflicts;
import dev.keelson.partition.replica.LeadersDigest;
import dev.keelson.partition.replica.LogComparison;
import dev.keelson.partition.replica.LogReport;
import dev.keelson.partition.replica.MessageAges;
import dev.keelson.partition.replica.QuorumHealth;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replica.Seal;
import dev.keelson.partition.replica.Tiering;
import dev.keelson.partition.replica.UnsavedLog;
import dev.keelson.partition.replication.CopyMemory;
import dev.keelson.partition.replication.DamageRepair;
import dev.keelson.partition.replication.Replication;
import dev.keelson.partition.state.EndingsRoom;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.peer.LinkRounds;
import dev.keelson.peer.health.MajorityClock;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Message;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's replicas, and all that works on them: publishes, Raft messages, ticks, elections,
 * hand-offs, catch-up and repair. Only that shard's loop may call.
 */
final class Shard {
  /**
   * What the shards share. Any loop may use these, and the callbacks go to the control loop.
   *
   * @param onSetAside the exception: only the control loop may call it
   */
  record Shared(
      Store store,
      @Nullable Archive archive,
      Directory directory,
      MajorityClock clock,
      ReadRounds readRounds,
      Leaderships leaderships,
      ColdReadThrottle coldReads,
      CopyMemory copyMemory,
      ProducerRoom producerRoom,
      LeaderBalancer.Shared balancing,
      BooleanSupplier isCutOff,
      BiConsumer<int[], int[]> onLinksWanted,
      Consumer<NodeEvent> events,
      Consumer<LeaderHandle> onLeadership,
      Runnable onReplicaCreated,
      LongConsumer onSetAside) {}

  private static final int TICKS_PER_RECONFIGURATION = 8;
  private static final int TICKS_PER_SETTLED_REPORT = 40;
  private static final int TICKS_PER_CLEANUP_REVIEW = 8;
  private static final int TICKS_PER_BUSY_REVIEW = 4;
  private static final int CLEANUP_REVIEWS_PER_REST = 5;

  /** A slow node looks for leaders to hand off among so many of its replicas at each tick. */
  private static final int REPLICAS_PER_LOOK = 256;

  /** A shard that has more replicas than this allows takes longer to get round them. */
  private static final int MAX_CLEANUP_REVIEWS_PER_TICK = 16;

  private static final int[] NO_NODES = {};

  /**
   * How long a leader that has lost its quorum keeps its publishes. If the whole node is being cut
   * off, it hangs up on its clients meanwhile. One that got an error first would ask this node who
   * leads, and would have to back off when its connection closes after all.
   */
  private static final long GIVE_UP_AFTER_NANOS = Nanos.millis(60);

  private final ShardLoop loop;
  private final LoopLinks links;
  private final Shared node;
  private final List<Hosted> all = new ArrayList<>();
  private final List<Replica> replicas = new ArrayList<>();
  private final Long2ObjectHashMap<Hosted> byPartition = new Long2ObjectHashMap<>();
  private final ActiveReplicas<Hosted> active;
  private final ElectionThrottle<Hosted> elections;
  private final QuorumHealth quorum;
  private final ProduceBudget budget;
  private final ProduceService produce;
  private final RememberedProducers producers;
  private final Replication replication;
  private final LeaderBalancer balancer;
  private final Introductions introductions;
  private final DamageRepair repairs;
  private final CommitConflicts conflicts;
  private final Cleanup.Shared forCleanup;
  private final List<Replica> toBalance = new ArrayList<>();
  private final AtomicLong publishedBytes = new AtomicLong();

  /**
   * Each change to a link gets the next number. These fields hold the latest number for each peer,
   * and the latest of all.
   */
  private final Long2LongHashMap linkChangeByNode = new Long2LongHashMap(0);

  private long latestLinkChange;
  private int cleanupTurn;

  /**
   * The replicas that have had no transaction: in the last round of reviews, and so far in this.
   */
  private int withoutTransactions;

  private int seenWithoutTransactions;
  private final EndingsRoom endings;
  private long cleanupRounds;
  private int handOffTurn;
  private boolean isHandingOffInTurns;
  private boolean anyFull;

  /** Whether this node is well, so that steady leaders may leave out ticks. */
  private boolean mayLeaveOutTicks;

  private boolean isAdmissionDue;
  private boolean anyReceived;
  private boolean hasFollowerReads;

  Shard(ShardLoop loop, LoopLinks links, ProduceBudget budget, Shared node) {
    this.loop = loop;
    endings = EndingsRoom.ofShardAmong(loop.loops().shards().size());
    this.links = links;
    this.budget = budget;
    this.node = node;
    active = new ActiveReplicas<>(all, loop.loops().shards().size());
    quorum = new QuorumHealth(links);
    produce = new ProduceService(loop, links, node.directory, budget, this::appenderOf);
    producers =
        new RememberedProducers(
            loop, links, node.directory, node.producerRoom, replicas, this::replica);
    balancer = new LeaderBalancer(loop, links, node.directory, node.events, node.balancing);
    introductions = new Introductions(links, this::reconfigure);
    elections = new ElectionThrottle<>(all, balancer.maxElectionsAtOnce());
    repairs =
        new DamageRepair(
            loop, node.store, links, node.directory, node.copyMemory, this::replica, node.events);
    replication = new Replication(loop, links, repairs::maySendSnapshot, node.events);
    conflicts = new CommitConflicts(loop, node.directory, node.events);
    forCleanup = new Cleanup.Shared(loop, links, node.directory);
    links.rpc().receive(Service.RAFT, RaftCodec.Envelope::decode, this::receive);
    links.rpc().receive(Service.CLEANUP, CleanupReport::decode, this::receive);
    links.rpc().receive(Service.COMPARE_LOGS, LogReport::decode, this::receive);
    links.rpc().receive(Service.MESSAGE_AGES, MessageAges::decode, (_, ages) -> receive(ages));
    links.rpc().receive(Service.LOG_DIGEST, LeadersDigest::decode, (_, digest) -> receive(digest));
    links.onNewIncarnation(
        () -> replicas.forEach(replica -> replica.raft().rename(replica.member())));
    links.onTick(this::tick);
    links.addListener(
        new Peers.Listener() {
          @Override
          public void up(int peer) {
            balancer.onLinkUp(peer);
            onLinkChanged(peer);
          }

          @Override
          public void down(int peer) {
            produce.onLinkDown(peer);
            onLinkChanged(peer);
          }
        });
  }

  ProduceService produce() {
    return produce;
  }

  RememberedProducers producers() {
    return producers;
  }

  /** The bytes of all the publishes that have been appended here. Any loop may ask. */
  long publishedBytes() {
    return publishedBytes.get();
  }

  List<Replica> replicas() {
    return replicas;
  }

  @Nullable Replica replica(long partitionId) {
    Hosted hosted = byPartition.get(partitionId);
    return hosted == null ? null : hosted.replica;
  }

  @Nullable LeaderHandle leadership(long partitionId) {
    Hosted hosted = byPartition.get(partitionId);
    return hosted == null ? null : hosted.leadership;
  }

  /** See {@link Partitions#openFollower}. */
  @Nullable PartitionReader openFollower(long partitionId) {
    Hosted hosted = byPartition.get(partitionId);
    return hosted == null ? null : hosted.openFollower();
  }

  private @Nullable LeaderAppender appenderOf(long partitionId) {
    Hosted hosted = byPartition.get(partitionId);
    return hosted == null ? null : hosted.appender;
  }

  /** Brings back a replica that the store has recovered. */
  void recover(StoredLog log) {
    open(log);
  }

  private Hosted open(StoredLog log) {
    var hosted = new Hosted(log);
    byPartition.put(log.id(), hosted);
    all.add(hosted);
    replicas.add(hosted.replica);
    hosted.reviewLinks();
    active.wake(hosted);
    return hosted;
  }

  void join(LogJoin join, Consumer<Boolean> done) {
    repairs.join(join, done);
  }

  /** See {@link ReplicaManager#assign}. */
  void assign(Assignment assignment) {
    long partitionId = assignment.partitionId();
    long generation =
        assignment
            .slotsAndLeaving()
            .filter(slot -> slot.node() == links.self())
            .findFirst()
            .orElseThrow()
            .generation();
    Hosted hosted = byPartition.get(partitionId);
    if (hosted == null) {
      hosted = open(node.store.create(partitionId, generation));
      node.onReplicaCreated.run();
    }
    Replica replica = hosted.replica;
    if (replica.log().generation() < assignment.recovery().version()) {
      replica.keepThroughRecovery(assignment, generation, hosted::reportSetAside);
    }

    if (replica.log().generation() == generation) {
      boolean wasHidden = replica.isHidden();
      replica.assign(assignment);
      if (wasHidden != replica.isHidden()) {
        hosted.renewReaders();
      }
      hosted.appender.onAssigned();
      hosted.reviewLinks();
    }
  }

  /** A replica that its own log does not name may stand in the place of the only whole copy. */
  private static long knownEndOf(Replica replica) {
    return replica.raft().membership().contains(replica.member())
        ? replica.state().logEndOffset()
        : ReplicaManager.Deletion.UNKNOWN_END;
  }

  /** See {@link ReplicaManager#deleteUnassigned}. */
  Map<Long, ReplicaManager.Deletion> deleteUnassigned(
      long version, Map<Long, Long> generations, LongFunction<RecoveryPoint> recoveries) {
    var deletions = new LinkedHashMap<Long, ReplicaManager.Deletion>();
    generations.forEach(
        (partitionId, assigned) -> {
          if (!loop.equals(loop.loops().shardOf(partitionId))) {
            return;
          }
          Hosted hosted = byPartition.get(partitionId);
          if (hosted == null) {
            deletions.put(partitionId, new ReplicaManager.Deletion(0, true));
          } else if (hosted.replica.log().generation() == assigned) {
            deletions.put(
                partitionId, new ReplicaManager.Deletion(knownEndOf(hosted.replica), true));
          } else if (hosted.replica.log().generation() <= version) {
            boolean goes = hosted.mayBeDeleted(recoveries);
            deletions.put(
                partitionId, new ReplicaManager.Deletion(knownEndOf(hosted.replica), goes));
            if (goes) {
              byPartition.remove(partitionId);
              hosted.delete();
              produce.onReplicaDeleted(partitionId);
            }
          }
        });
    if (byPartition.size() < all.size()) {
      all.removeIf(hosted -> hosted.replica.isDeleted());
      replicas.removeIf(Replica::isDeleted);
      anyReceived = true;
    }
    return deletions;
  }

  /** On a crowded node this takes several cycles, and holds up none. */
  void describe(Consumer<ReplicaManager.Description> done) {
    var parts = new ArrayList<ReplicaManager.Description>();
    Slices.forEachSlice(
        loop,
        replicas,
        some -> parts.add(ReplicaReports.describe(some, links)),
        () -> {
          parts.add(
              new ReplicaManager.Description(
                  List.of(), repairs.count(), 0, conflicts.divergences(), WaitingPartitions.NONE));
          done.accept(ReplicaManager.Description.sum(parts));
        });
  }

  boolean leadsAnyFollower() {
    return replicas.stream().anyMatch(replica -> !replica.raft().followers().isEmpty());
  }

  /** The replicas that have a turn in the next tick. */
  List<Replica> activeReplicas() {
    return active.due().stream().map(Hosted::replica).toList();
  }

  private void receive(int from, RaftCodec.Envelope envelope) {
    Hosted hosted = byPartition.get(envelope.partitionId());
    if (hosted != null) {
      anyReceived = true;
      hosted.receive(from, envelope);
    }
    replication.onHeardFrom(from);
  }

  private void receive(int from, LogReport report) {
    Hosted hosted = byPartition.get(report.partitionId());
    if (hosted != null) {
      hosted.replica.receive(from, report);
    } else {
      LogComparison.receiveWithoutLog(from, report, links, node.directory);
    }
  }

  private void receive(MessageAges ages) {
    Hosted hosted = byPartition.get(ages.partitionId());
    if (hosted != null) {
      hosted.replica.receive(ages);
    }
  }

  private void receive(LeadersDigest digest) {
    Hosted hosted = byPartition.get(digest.partitionId());
    if (hosted != null) {
      hosted.replica.receive(digest);
    }
  }

  private void receive(int from, CleanupReport report) {
    Hosted hosted = byPartition.get(report.partitionId());
    if (hosted != null) {
      hosted.cleanup.receive(from, report);
    }
  }

  /**
   * Tells the replicas that a link has come up or gone down. Telling tens of thousands at once
   * would hold up publishes for too long. So most hear of the change on their next turn, or before
   * their next message. A leader with uncommitted entries cannot be told later: it must stop
   * counting on what the peer had acknowledged, before its own disk completes a majority.
   */
  private void onLinkChanged(int peer) {
    linkChangeByNode.put(peer, ++latestLinkChange);
    anyFull = quorum.isAnyDiskFull();
    int told = 0;
    for (Hosted hosted : all) {
      Replica replica = hosted.replica;
      boolean committing =
          hosted.isAwake()
              && replica.raft().isLeader()
              && replica.log().commitIndex() < replica.log().lastIndex();
      active.wake(hosted);
      if (committing || replica.isController() || told++ < active.maxPerTick()) {
        hosted.catchUpOnLinks();
      } else if (replica.leaderNode() == peer && balancer.isFirstInLine(replica)) {
        elections.enqueue(hosted);
      }
    }
  }

  /** An election has ended, and the next need not wait for a tick. */
  private void admitElectionsSoon() {
    if (!isAdmissionDue && elections.isAnyWaiting()) {
      isAdmissionDue = true;
      loop.execute(
          () -> {
            isAdmissionDue = false;
            elections.review(loop.nanos(), Hosted::retryElection);
          });
    }
  }

  private void reconfigure(Replica replica) {
    Hosted hosted = byPartition.get(replica.partitionId());
    if (hosted != null && hosted.replica == replica) {
      hosted.reconfigure(false);
    }
  }

  /** Runs the timers of the replicas whose turn it is. */
  private void tick() {
    producers.tick(anyReceived || !active.due().isEmpty());
    anyReceived = false;
    conflicts.tick();
    budget.tick();
    elections.review(loop.nanos(), Hosted::retryElection);
    anyFull = quorum.isAnyDiskFull();
    boolean isWell = !anyFull && links.health().fitness().canLead();
    mayLeaveOutTicks = isWell && links.mayCommitAll();
    isHandingOffInTurns = !anyFull && balancer.hasTimeToHandOff();
    int turns = isHandingOffInTurns ? offerSomeLeaders() : 0;
    if (!isWell && !isHandingOffInTurns) {
      wakeLeaders();
    }
    if (hasFollowerReads && !LocalFollower.isFit(links.health())) {
      hasFollowerReads = false;
      all.forEach(Hosted::endFollowerReads);
    }
    reviewSomeCleanups();
    for (int i = 0; i < active.due().size(); i++) {
      active.due().get(i).tick();
    }
    balancer.tick(toBalance, isHandingOffInTurns ? turns : active.ticksPerRotation());
    toBalance.clear();
    produce.tick(node.isCutOff.getAsBoolean());
    replication.tick();
    active.endTick();
  }

  /** A leader that has yet to serve is awake anyway. */
  private void wakeLeaders() {
    for (Hosted hosted : all) {
      if (hosted.leadership != null) {
        active.wake(hosted);
      }
    }
  }

  /** Offers the balancer one part of the leaders, and returns into how many they are divided. */
  private int offerSomeLeaders() {
    int replicas = all.size() * loop.loops().shards().size();
    int turns = Math.clamp(replicas / REPLICAS_PER_LOOK, 1, TICKS_PER_RECONFIGURATION);
    handOffTurn = (handOffTurn + 1) % turns;
    for (int i = handOffTurn; i < all.size(); i += turns) {
      Hosted hosted = all.get(i);
      if (hosted.replica.raft().isLeader()) {
        active.wake(hosted);
        hosted.catchUpOnLinks();
        toBalance.add(hosted.replica);
      }
    }
    return turns;
  }

  /** Messages expire while their partition sleeps, so every replica has its turn at this. */
  private void reviewSomeCleanups() {
    int turns =
        Math.max(TICKS_PER_CLEANUP_REVIEW, Math.ceilDiv(all.size(), MAX_CLEANUP_REVIEWS_PER_TICK));
    cleanupTurn = (cleanupTurn + 1) % turns;
    if (cleanupTurn == 0) {
      withoutTransactions = seenWithoutTransactions;
      seenWithoutTransactions = 0;
      cleanupRounds++;
    }
    for (int i = cleanupTurn; i < all.size(); i += turns) {
      all.get(i).cleanup.review();
      all.get(i).reviewTiering();
      Replica replica = all.get(i).replica;
      Assignment assignment = replica.assignment();
      if (assignment != null) {
        int replicas = all.size() * loop.loops().shards().size();
        replica.state().epochs().noteReplicas(replica.reachesAllReplicas());
        replica.state().epochs().keepShareAmong(replicas, assignment.recovery().epoch());
      }
      shareAborts(all.get(i));
      repairs.lookForHole(replica);
      if ((cleanupRounds + i / turns) % CLEANUP_REVIEWS_PER_REST == 0) {
        all.get(i).reviewIfResting();
      }
    }
  }

  private void shareAborts(Hosted hosted) {
    PartitionState state = hosted.replica.state();
    if (!state.hasHadTransactions()) {
      seenWithoutTransactions++;
      return;
    }
    long knownFrom = state.aborts().knownFrom();
    state.shareAbortsAmong((all.size() - withoutTransactions) * loop.loops().shards().size());
    if (state.aborts().knownFrom() != knownFrom) {
      hosted.onCommit(); // Its readers must let go of the forgotten ones too.
    }
  }

  /**
   * One replica, with the parts that work on it. They report their activity here, so none of them
   * has to remember to wake it.
   */
  private final class Hosted extends ActiveReplicas.Sleeper
      implements Replica.Listener, LeaderAppender.Listener, Runnable {
    private final Replica replica;
    private final LeaderAppender appender;
    private final Cleanup cleanup;
    private final @Nullable Tiering tiering;
    private final Seal seal;

    /** Null until the replica has lost its slot. */
    private @Nullable UnsavedLog unsaved;

    private final Leaderships.Known known;

    private final Runnable settle = this::settle;
    private @Nullable LocalLeader leadership;
    private @Nullable LocalFollower following;

    /** The link by which this follower has answered its leader's ReadIndex. */
    private @Nullable LinkRounds pledgedOn;

    /** Null until the present leadership has made its first report. */
    private @Nullable Roster reportedRoster;

    private Membership linkedFor = Membership.NONE;
    private int[] linkedNodes = NO_NODES;
    private long linkChangeSeen = latestLinkChange;
    private int unansweredSetAsides;
    private boolean isRenewing;
    private boolean settleDue;
    private boolean notifyDue;
    private int busyTicksLeft;
    private boolean mayNeedBalancing;

    /** Whether it has only appended and committed, as the leader, since its last whole tick. */
    private boolean isSteady;

    /** False only while no publish waits here, which spares a follower a look at its appender. */
    private boolean mayOweAnswers;

    private boolean awaitsCommit;
    private boolean hasCommittedSinceTick;

    /**
     * Whether the election under way is a leadership transfer, for which no ELECTED event is
     * emitted.
     */
    private boolean handedLeadership;

    Hosted(StoredLog log) {
      super(log.id());
      replica = new Replica(loop, links, node.directory, log, node.archive, this);
      appender =
          new LeaderAppender(loop, node.clock, node.store, links.self(), replica, producers, this);
      cleanup = new Cleanup(forCleanup, replica);
      seal = new Seal(replica, node.directory);
      tiering = node.archive == null ? null : new Tiering(loop, links, node.archive, replica);

      known = node.leaderships.add(log.id());
    }

    @Override
    Replica replica() {
      return replica;
    }

    @Override
    boolean isQuiet() {
      return busyTicksLeft == 0 && (replica.isDeleted() || hasNothingPending());
    }

    private boolean hasNothingPending() {
      return replica.raft().isQuiet()
          && !replica.isInDoubt()
          && appender.isQuiet()
          && (!replica.raft().isLeader() || (seal.isSettled() && maySleepAsLeader()));
    }

    private boolean maySleepAsLeader() {
      return mayNeedBalancing
          ? Reconfiguration.isSettled(replica, links)
          : Reconfiguration.isAtRest(replica, links);
    }

    /** Nothing wakes a leader when a peer's disk recovers, or its spare becomes whole. */
    void reviewIfResting() {
      if (!isAwake() && replica.raft().isLeader() && !Reconfiguration.isSettled(replica, links)) {
        reconfigure(false);
        if (balancer.mayAct(replica)) {
          onActivity();
        }
      }
    }

    @Override
    void onWake() {
      appender.onWake();
    }

    /** A follower that only appends has no use for ticks, so a routine message does not wake it. */
    void receive(int from, RaftCodec.Envelope envelope) {
      if (linkChangeSeen == latestLinkChange && replica.isRoutine(from, envelope)) {
        replica.receive(from, envelope);
        return;
      }
      if (replica.accepts(from, envelope)) {
        onActivity();
        catchUpOnLinks();
        handedLeadership |= envelope.message() instanceof Message.TimeoutNow;
        if (envelope.message() instanceof Message.PreVoteResponse vote && !vote.granted()) {
          elections.onRefused(this);
        }
        replica.receive(from, envelope);
        if (envelope.message() instanceof Message.ReadIndex && replica.leaderNode() == from) {
          pledgeOn(links.roundsWith(from));
        }
      }
    }

    private void pledgeOn(@Nullable LinkRounds link) {
      if (pledgedOn != null && pledgedOn != link) {
        pledgedOn.onDeparture();
      }
      pledgedOn = link;
    }

    @Nullable PartitionReader openFollower() {
      if (!LocalFollower.isFit(links.health()) || !LocalFollower.canServe(replica)) {
        return null;
      } else if (following == null || following.reader().isOver()) {
        following = new LocalFollower(loop, replica, node.coldReads, endings, node.readRounds);
        hasFollowerReads = true;
      }
      return following.reader();
    }

    void endFollowerReads() {
      if (following != null) {
        following.end();
        following = null;
      }
    }

    /**
     * A busy leader's objects are cold at each tick. While its commits flow it needs only the tick
     * at which Raft measures its followers.
     */
    void tick() {
      boolean mayBeStalled = awaitsCommit && !hasCommittedSinceTick;
      hasCommittedSinceTick = false;
      busyTicksLeft = Math.max(0, busyTicksLeft - 1);
      if (!isSteady
          || !mayLeaveOutTicks
          || mayBeStalled
          || busyTicksLeft == 0
          || linkChangeSeen != latestLinkChange
          || active.hasPeriodEnded(this, TICKS_PER_BUSY_REVIEW)) {
        endSteadiness();
        wholeTick();
        isSteady = busyTicksLeft > 0 && needsOnlyRaftsChecks();
      }
    }

    private boolean needsOnlyRaftsChecks() {
      return leadership != null
          && !mayNeedBalancing
          && !settleDue
          && replica.raft().isSteady()
          && appender.holdsNoBatch()
          && seal.isSettled()
          && !replica.awaitsRecovery()
          && !replica.isInDoubt()
          && !replica.isController();
    }

    private void endSteadiness() {
      if (isSteady) {
        isSteady = false;
        appender.onHavingLed();
      }
    }

    private void wholeTick() {
      if (replica.isDeleted()) {
        return;
      }
      catchUpOnLinks();
      replica.compareLogsIfInDoubt();
      if (replica.isController()) {
        reviewLinks();
      }
      replica.raft().tick();
      if (replica.raft().isLeader()) {
        seal.review();
      }
      replica.skipGivenUpOffsets();
      appender.tick();
      if (replica.raft().isLeader()) {
        // A busy leader stays awake, and Raft measures its followers only this often anyway.
        if ((busyTicksLeft == 0 && replica.raft().isQuiet())
            || reportedRoster == null
            || (!isHandingOffInTurns && (mayNeedBalancing || !links.health().fitness().canLead()))
            || active.hasPeriodEnded(this, TICKS_PER_BUSY_REVIEW)) {
          reportRoster();
          mayNeedBalancing = balancer.mayAct(replica);
        }
        if (active.hasPeriodEnded(this, TICKS_PER_RECONFIGURATION) || awaitsItsSpare()) {
          boolean reportDue = active.hasPeriodEnded(this, TICKS_PER_SETTLED_REPORT);
          if (reportDue || !Reconfiguration.isAtRest(replica, links)) {
            reconfigure(reportDue);
          }
        }
        if (mayNeedBalancing && !isHandingOffInTurns) {
          toBalance.add(replica);
        }
      }
    }

    /** While commits wait, so do publishes, and each step of a swap is taken at the next tick. */
    private boolean awaitsItsSpare() {
      Assignment assignment = replica.assignment();
      return assignment != null
          && !assignment.spares().isEmpty()
          && (replica.raft().isStalled() || !quorum.mayCommitSoon(replica));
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
        endSteadiness();
        replica.onLinksChanged(peer -> linkChangeByNode.get(peer) > seen);
      }
    }

    void reviewTiering() {
      if (tiering != null) {
        tiering.review();
      }
      if (unsaved != null) {
        unsaved.review();
      }
    }

    /** Its stream has lost or got a name, so readers must look it up again. */
    void renewReaders() {
      isRenewing = leadership != null;
      endLeadership();
      onChanged();
    }

    private void reportRoster() {
      if (leadership != null) {
        Roster before = reportedRoster;
        reportedRoster =
            ReplicaReports.roster(replica, before == null ? Roster.ALL_WELL : before, links);
        if (!reportedRoster.equals(before)) {
          node.directory.announce(replica.partitionId(), leadership.epoch(), reportedRoster);
        }
      }
    }

    void reconfigure(boolean reportDue) {
      catchUpOnLinks();
      Assignment assignment = replica.assignment();
      if (replica.raft().isLeader()
          && Reconfiguration.advance(
              replica,
              links,
              node.directory,
              producers.moving()::fitOn,
              introductions,
              () -> tiering == null || tiering.canDoWithoutLeavingLogs())
          && assignment != null
          && reportDue) {
        node.directory.settled(replica.partitionId(), assignment.version());
      }
      // Clients hear of a new voter before it carries a commit. Beside a spare, the leader may
      // sleep.
      if (replica.raft().isLeader() && assignment != null && !assignment.spares().isEmpty()) {
        reportRoster();
      }
    }

    /** Asks for links to the other replicas' nodes, in place of those that it asked for before. */
    void reviewLinks() {
      int[] wanted =
          replica.isDeleted()
              ? NO_NODES
              : IntStream.concat(Arrays.stream(replica.nodes()), replica.bystanders()).toArray();
      if (!Arrays.equals(linkedNodes, wanted)) {
        node.onLinksWanted.accept(linkedNodes, wanted);
      }
      linkedNodes = wanted;
    }

    /**
     * The control loop answers with the replica's new slot, if it has one. A deletion that was sent
     * before that answer would take what the replica has kept, so deletions skip it meanwhile.
     */
    void reportSetAside() {
      unansweredSetAsides++;
      loop.loops()
          .control()
          .execute(
              () -> {
                loop.execute(() -> unansweredSetAsides--);
                node.onSetAside.accept(replica.partitionId());
              });
    }

    boolean mayBeDeleted(LongFunction<RecoveryPoint> recoveries) {
      if (unsaved == null && node.archive != null) {
        unsaved =
            new UnsavedLog(
                replica, links, node.directory, node.archive.client().settings().graceNanos());
      }
      RecoveryPoint own = recoveries.apply(replica.partitionId());
      return unansweredSetAsides == 0
          && replica.mayBeDeleted(
              own, recoveries.apply(ReplicaManager.CONTROLLER_PARTITION), this::reportSetAside)
          && (unsaved == null || unsaved.mayGo(own, this::reportSetAside));
    }

    void delete() {
      busyTicksLeft = 0;
      replica.delete(
          () -> {
            endLeadership();
            appender.close();
          });
      reviewTiering();
      reviewLinks();
      elections.forget(this);
      node.leaderships.remove(replica.partitionId());
    }

    @Override
    public void onActivity() {
      loop.requireCurrent();
      endSteadiness();
      active.wake(this);
    }

    @Override
    public void onAppendAsLeader() {
      loop.requireCurrent();
      awaitsCommit = true;
      mayOweAnswers = true;
      active.wake(this);
    }

    @Override
    public void onChanged() {
      // A follower has no leader for a moment whenever it changes its term.
      pledgeOn(replica.leaderNode() < 0 ? null : pledgedOn);
      endFollowerReads();
      if (leadership != null) {
        leadership.onChanged();
      }
      endSteadiness();
      active.wake(this);
      if (!settleDue) {
        settleDue = true;
        loop.atCycleEnd(settle);
      }
    }

    /** Acts on a change of role or membership, once Raft has finished making it. */
    private void settle() {
      settleDue = false;
      if (replica.isDeleted()) {
        return;
      }
      Raft raft = replica.raft();

      known.leaderNode = replica.leaderNode();
      if (known.leaderNode >= 0) {
        elections.forget(this);
        admitElectionsSoon();
      }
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
        leadership =
            new LocalLeader(
                loop,
                links,
                node.readRounds,
                replica,
                cleanup,
                appender,
                produce,
                node.coldReads,
                endings);
        if (handedLeadership) {
          balancer.onHandedHere(replica.partitionId());
        } else if (!isRenewing) {
          emit(NodeEvent.Kind.ELECTED);
        }
        node.leaderships.set(known, leadership);
        node.onLeadership.accept(leadership);
        if (tiering != null) {
          tiering.onLeadership(handedLeadership);
        }
      }
      isRenewing = false;
      handedLeadership &= leadership == null && (raft.isLeader() || raft.isCandidate());
      appender.drain();
    }

    private void giveUpLater() {
      loop.schedule(GIVE_UP_AFTER_NANOS, this::giveUpUnlessLed);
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
      reportedRoster = null;
      if (ended != null) {
        node.leaderships.set(known, null);
        ended.end();
      }
    }

    @Override
    public void onEntriesFor(Progress follower, int entryBytes) {
      replication.onEntriesFor(replica, follower, entryBytes);
    }

    @Override
    public void onCommit() {
      if (leadership != null) {
        hasCommittedSinceTick = true;
        awaitsCommit = replica.log().commitIndex() < replica.log().lastIndex();
        leadership.onCommit();
      }
      if (following != null) {
        following.onCommit();
      }
      if (leadership != null || (mayOweAnswers && appender.isWaiting())) {
        notifySoon();
      } else if (mayOweAnswers) {
        mayOweAnswers = replica.raft().isLeader();
      }
    }

    @Override
    public void onAppendAsFollower() {
      if (following != null) {
        following.onAppend();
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
        loop.atCycleEnd(this);
      }
    }

    /** Tells the waiters. A task of its own would be one more cache miss for each commit. */
    @Override
    public void run() {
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
    public void onDiscarded() {
      emit(NodeEvent.Kind.DISCARDED);
    }

    @Override
    public void onDamage(long index) {
      repairs.begin(replica, index);
    }

    @Override
    public void onConflict(int leaderNode, long index, boolean proven) {
      conflicts.onConflict(replica, leaderNode, index, proven);
    }

    @Override
    public long electionDelayNanos() {
      return balancer.electionDelayNanos(replica);
    }

    @Override
    public boolean admitElection() {
      return elections.admit(this, loop.nanos());
    }

    @Override
    public boolean isOutOfSpace(int payloadBytes) {
      return anyFull && quorum.isOutOfSpace(replica, payloadBytes);
    }

    @Override
    public boolean needsLeaderWithRoom() {
      return anyFull && quorum.needsLeaderWithRoom(replica);
    }

    @Override
    public boolean mayCommitSoon() {
      return quorum.mayCommitSoon(replica);
    }

    @Override
    public long pendingWriteNanos() {
      return links.health().report().pendingNanos();
    }

    @Override
    public void onAppending(int payloadBytes) {
      busyTicksLeft = TICKS_PER_BUSY_REVIEW;
      publishedBytes.setRelease(publishedBytes.getPlain() + payloadBytes);
    }

    @Override
    public void onMayTakeMore() {
      produce.drain(replica.partitionId());
    }

    @Override
    public @Nullable LeaderHandle leadership() {
      return leadership;
    }
  }
}
