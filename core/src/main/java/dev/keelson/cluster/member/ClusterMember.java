package dev.keelson.cluster.member;

import dev.keelson.archive.BackupView;
import dev.keelson.archive.MissingBackup;
import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.ClusterSettings;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Graces;
import dev.keelson.cluster.History;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.audit.NodeAuditLog;
import dev.keelson.cluster.balance.DiskUse;
import dev.keelson.cluster.balance.LoadSurvey;
import dev.keelson.cluster.controller.Controller;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerReply;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.controller.IdClaims;
import dev.keelson.cluster.controller.RollCall;
import dev.keelson.cluster.gossip.Gossip;
import dev.keelson.cluster.gossip.NodeHealth;
import dev.keelson.cluster.gossip.Rings;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.recovery.ControllerRecovery;
import dev.keelson.cluster.recovery.HistoryKeeper;
import dev.keelson.cluster.recovery.LogSurvey;
import dev.keelson.cluster.recovery.RecoveryCoordinator;
import dev.keelson.cluster.recovery.StrayHistory;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.LogSummary;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.Roster;
import dev.keelson.peer.Founder;
import dev.keelson.peer.Founding;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.identity.RecoveryFence;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in the cluster. It creates the metadata cache, gossip, the controller and its
 * client, and connects them to the peer, partition and store layers.
 */
public final class ClusterMember implements Cluster {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMember.class);
  private static final long RELINK_GAP_NANOS = Nanos.millis(20);

  /**
   * How long {@link #isReady} waits for the controller. It is ample for an election after the whole
   * cluster has started at once.
   */
  private static final long CONTROLLER_PATIENCE_NANOS = Nanos.seconds(5);

  private final Loop loop;
  private final Peers peers;
  private final Partitions partitions;
  private final ReplicaManager replicaManager;
  private final ClusterSettings settings;
  private volatile BackupView backup;
  private Graces graces = Graces.WITHOUT_BUCKET;
  private final MetadataCache cache = new MetadataCache();
  private final Gossip gossip;
  private final CoalescedTask relink;
  private final ReplicaReconciler reconciler;
  private final ControllerClient client;
  private final MetadataBarrier barrier;
  private final Registration registration;
  private final StartRecord startRecord;
  private final Recoveries recoveries;
  private final HistoryKeeper history;
  private final StrayHistory strayHistory;
  private final AuditLog audit;
  private final LoadSurvey survey;
  private final AddressFinder addresses;
  private final CleanupBarrier cleanupBarrier;
  private @Nullable Controller controller;
  private volatile AccountKeys.MergeRules mergeRules = AccountKeys.MergeRules.NONE;
  private List<Integer> down = List.of();
  private long historyId;
  private boolean caughtUp;
  private boolean isCutOff;

  private boolean awaitingController = true;
  private long trustworthyNanos;
  private volatile boolean trustsOwnDisk;

  /** {@link #isRestoring}, which each publish would otherwise look up. */
  private volatile boolean awaitsBackup;

  /** Starts as soon as {@code peers} has found its cluster. */
  public ClusterMember(
      Loop loop,
      Peers peers,
      Partitions partitions,
      ReplicaManager replicaManager,
      Store store,
      ClusterSettings settings) {
    this.loop = loop;
    backup = new MissingBackup(() -> false);
    this.peers = peers;
    this.partitions = partitions;
    this.replicaManager = replicaManager;
    this.settings = settings;
    relink = new CoalescedTask(loop, RELINK_GAP_NANOS, this::chooseNeighbours);
    cache.onChange(changed -> changed.nodes().forEach(this::locate));
    gossip = new Gossip(loop, peers, cache);
    survey =
        new LoadSurvey(
            loop,
            peers,
            this::neighbours,
            settings.capacity(),
            done ->
                replicaManager.describeReplicas(
                    all -> done.accept(DiskUse.ofReplicas(all.replicas(), store.freeBytes()))),
            replicaManager::setLoaded);
    client = new ControllerClient(loop, peers, cache, gossip.leaders());
    barrier = new MetadataBarrier(loop, client);
    var marker =
        new FolderMarker(loop, peers, store, cache, client, settings.release().featureLevels());
    new MigrationWatch(loop, this, replicaManager, marker);
    startRecord = new StartRecord(peers, cache, client);
    reconciler =
        new ReplicaReconciler(
            peers.self(),
            peers::incarnation,
            loop,
            store,
            replicaManager,
            cache,
            client,
            partitionId -> gossip.leaders().announced(partitionId) != null,
            relink::ask);
    registration = new Registration(loop, peers, settings, cache, gossip.leaders(), startRecord);
    var forwarder = new RegistrationForwarder(loop, cache, client, peers::onNewMemberRegistered);
    peers
        .bootstrapRpc()
        .respond(
            RegistrationForwarder::decode, (_, claim, reply) -> forwarder.handle(claim, reply));
    var grants = new CleanupGrants(loop, cache, client, partitions);
    replicaManager.setDirectory(
        new PartitionDirectory(loop, this, gossip, client, barrier, grants, reconciler));
    peers.duplicateIds().setRegistration(this::isRegisteredHere);
    peers.recoveryFence().setCluster(this::nodesInService, this::isAway);
    // This listener must be added after the reconciler's, which stops the replicas that a recovery
    // has replaced.
    cache.onChange(
        _ -> peers.recoveryFence().onMetadata(cache.version(), metadata().lastRecoveryVersion()));
    var controllerRecovery = new ControllerRecovery(loop, cache, replicaManager.recovery());
    history = new HistoryKeeper(loop, peers, cache, client, replicaManager.recovery(), store);
    strayHistory = new StrayHistory(peers, cache, controllerRecovery);
    gossip.setHistoryGate(history);
    cache.onChange(_ -> announceIfHistoryIsNew());
    cache.onChange(_ -> awaitsBackup = isRestoring());
    addresses = new AddressFinder(loop, peers, this, settings.peer());
    recoveries =
        new RecoveryCoordinator(
            loop,
            peers,
            store,
            history,
            this,
            replicaManager.recovery(),
            controllerRecovery,
            addresses);
    audit = new NodeAuditLog(loop, this, partitions, store);
    cleanupBarrier = new CleanupBarrier(loop, peers, partitions, this);
    partitions.onLeadership(this::leadershipBegan);
    peers
        .rpc()
        .respond(
            Service.CONTROLLER,
            ControllerRequest::decode,
            (_, request, reply) -> handleControllerRequest(request, reply));
    peers.whenFounded(this::start);
  }

  @Override
  public int self() {
    return peers.self();
  }

  @Override
  public Metadata metadata() {
    return cache.metadata();
  }

  @Override
  public boolean isEmptyNode() {
    return peers.knowsNoCluster();
  }

  @Override
  public boolean isReady() {
    caughtUp = caughtUp || gossip.hasCaughtUp() || isControllerWithoutPeers();
    return registration.isCurrent()
        && (caughtUp || metadata().nodes().size() == 1)
        && (registration.wasAnswered() || !awaitingController);
  }

  /** No node has newer metadata than this one, and none is there to tell it of leaders. */
  private boolean isControllerWithoutPeers() {
    return controller != null
        && !controller.isOver()
        && registration.wasAnswered()
        && peers.up().isEmpty();
  }

  @Override
  public boolean isSyncedWithController() {
    return registration.wasAnswered() && !awaitsBackup;
  }

  @Override
  public boolean hasAllRevocations() {
    return (registration.wasAnswered() || trustsOwnDisk) && !awaitsBackup;
  }

  /**
   * No revocation waits for nodes that have been declared dead, and several may be started all the
   * same. So this node must also be {@linkplain RecoveryFence informed}. It may then still miss one
   * node, which must not be the whole controller.
   */
  private boolean mayTrustOwnDisk() {
    Placement controllers = metadata().placement(CONTROLLER_PARTITION);
    return peers.restartWait().wasRecordedBy(cache.version())
        && peers.recoveryFence().isInformed()
        && controllers != null
        && controllers.replicas().size() > 1
        && registration.isCurrent()
        && gossip.hasCaughtUp();
  }

  @Override
  public BooleanSupplier confirmMetadata() {
    BooleanSupplier round = barrier.confirm();
    // An empty node may yet turn out to be part of a restore.
    return isSyncedWithController() ? round : () -> round.getAsBoolean() && !awaitsBackup;
  }

  @Override
  public void hastenConfirmation() {
    barrier.hasten();
  }

  @Override
  public @Nullable LeaderAndEpoch leaderOf(long partitionId) {
    Placement placement = metadata().placement(partitionId);
    if (placement == null) {
      return null;
    }
    LeaderAndEpoch leader = gossip.leaders().announced(partitionId);
    return leader != null ? leader : new LeaderAndEpoch(placement.preferredLeader(), 0);
  }

  @Override
  public Roster rosterOf(long partitionId) {
    return gossip.leaders().rosterOf(partitionId);
  }

  @Override
  public boolean isUp(int node) {
    return gossip.health().isUp(node);
  }

  @Override
  public void noteRefusedClient() {
    gossip.health().noteRefusedClient();
  }

  @Override
  public boolean refusesClients(int node) {
    return gossip.health().refusesClients(node);
  }

  @Override
  public Fitness fitnessOf(int node) {
    return gossip.health().fitnessOf(node);
  }

  /** See {@link NodeHealth#isSlow}. */
  public boolean isSlow(int node) {
    return gossip.health().isSlow(node);
  }

  @Override
  public List<Integer> neighbours() {
    return gossip.gossipPeers().members();
  }

  @Override
  public List<Integer> linkedNodes() {
    return peers.up();
  }

  @Override
  public void onChange(Runnable listener) {
    cache.onChange(_ -> listener.run());
  }

  @Override
  public BackupView backup() {
    return backup;
  }

  public void setGraces(Graces graces) {
    this.graces = graces;
  }

  public void setBackup(BackupView view) {
    backup = view;
  }

  @Override
  public void setMergeRules(AccountKeys.MergeRules rules) {
    mergeRules = rules;
  }

  @Override
  public void onLeaderChange(LongConsumer listener) {
    gossip.leaders().onChange(listener);
  }

  @Override
  public void submit(
      Actor actor, Requester requester, Command command, Consumer<CommandResult> done) {
    if (command.items() > Command.MAX_ITEMS) {
      var refusal =
          new CommandResult.Decided(Collections.nCopies(command.items(), Verdict.TOO_LARGE));
      loop.schedule(0, () -> done.accept(refusal));
    } else {
      loop.runOrFail(
          () ->
              CommandSplitter.submit(
                  actor,
                  command,
                  metadata(),
                  (part, then) -> client.submit(actor, requester, part, then),
                  cleanupBarrier.guard(command, done)));
    }
  }

  @Override
  public AuditLog audit() {
    return audit;
  }

  @Override
  public Recoveries recoveries() {
    return recoveries;
  }

  @Override
  public boolean hasStrayed() {
    return peers.loneRuns().hasStrayed();
  }

  @Override
  public List<Integer> rivals() {
    return List.copyOf(peers.lineage().rivals().keySet());
  }

  /** A new history starts with no table of leaders. Those that keep their slots speak up again. */
  private void announceIfHistoryIsNew() {
    if (historyId != History.idOf(metadata())) {
      historyId = History.idOf(metadata());
      replicaManager.recovery().logs(logs -> logs.forEach(this::announceIfLeading));
    }
  }

  private void announceIfLeading(LogSummary log) {
    LeaderHandle leadership = partitions.leadership(log.partitionId());
    Placement placement = metadata().placement(log.partitionId());
    if (leadership != null
        && placement != null
        && placement.allSlots().contains(new ReplicaSlot(self(), log.generation()))) {
      gossip.leaders().learn(self(), log.partitionId(), self(), leadership.epoch());
    }
  }

  private void start(Founding founding) {
    reconciler.recover(firstMetadata(founding));
    warnIfOverloaded();
    addresses.start();
    loop.schedule(CONTROLLER_PATIENCE_NANOS, () -> awaitingController = false);
    loop.every(NodeHealth.CHECK_NANOS, this::check);
    check();
  }

  /**
   * Has the controller give this node only so many replicas, since other state has taken the memory
   * of the rest. It keeps those that it has, and the limit in its settings still holds.
   */
  public void setRoomForReplicas(int replicas) {
    registration.setRoomForReplicas(Math.max(replicas, metadata().partitionsOn(self())));
  }

  /** Keelson's own partitions may take a full node a little over its limit, which does no harm. */
  private void warnIfOverloaded() {
    int held = metadata().partitionsOn(self());
    if (held - held / 100 > settings.maxReplicas()) {
      LOG.warn(
          "This node holds {} replicas, but has memory for {}. It may run out: raise --memory.",
          held,
          settings.maxReplicas());
    }
  }

  /** Version 0, which every node can work out for itself: the controller, on the first seeds. */
  private static Metadata firstMetadata(Founding founding) {
    int seeds = founding.founders().size();
    List<Founder> founders = founding.founders().subList(0, seeds >= 5 ? 5 : Math.min(seeds, 3));
    List<ReplicaSlot> slots =
        founders.stream().map(founder -> new ReplicaSlot(founder.node(), 0)).toList();
    List<Long> members =
        founders.stream().map(f -> new ReplicaSlot(f.node(), 0).member(f.incarnation())).toList();
    var metadata = new Metadata(founding.clusterId(), 0, 0);
    var placement = new Placement(CONTROLLER_PARTITION, 0, slots, List.of(), members);
    var level = new Change.FeatureLevel(founding.featureLevel(), founding.featureLevel(), 0);
    metadata.apply(0, List.of(level, new Change.Placed(placement)));
    if (founding.era() > 0) {
      metadata.apply(
          founding.firstVersion(),
          List.of(
              ValueFamily.RESTORING.put(ValueFamily.ONLY, true),
              ValueFamily.FIRST_VERSION.put(ValueFamily.ONLY, founding.firstVersion())));
    }
    return metadata;
  }

  private void check() {
    gossip.health().check(replicaManager.disk(), replicaManager.keepsMovesWaiting());
    registration.check();
    if (registration.wasAnswered()) {
      startRecord.writeIfMissing();
    } else if (!trustsOwnDisk) {
      // The wait also lets the metadata follow the heartbeat that has informed this node.
      trustworthyNanos = mayTrustOwnDisk() ? trustworthyNanos + NodeHealth.CHECK_NANOS : 0;
      trustsOwnDisk = trustworthyNanos >= CONTROLLER_PATIENCE_NANOS;
    }
    List<Integer> downNow = gossip.health().downFor(0);
    if (!downNow.equals(down) || isCutOff || isCutOffFrom(gossip.gossipPeers().chosen())) {
      down = downNow;
      relink.ask();
    }
    if (controller != null && !controller.isOver()) {
      controller.check();
    }
  }

  private void locate(Node node) {
    if (node.id() != self()) {
      peers.locate(node.id(), node.peer());
    }
    relink.ask();
  }

  /**
   * Gossips with the neighbours on the rings, and with nodes that share a partition with this one.
   * Links to the latter exist anyway, and shorten the paths that gossip takes.
   */
  private void chooseNeighbours() {
    Set<Integer> neighbours = reconciler.coReplicas();
    neighbours.addAll(Rings.neighbours(self(), metadata().nodes(), this::isUp));
    isCutOff = isCutOffFrom(neighbours);
    if (isCutOff) {
      neighbours.addAll(peers.up()); // Any of these may be the only way to the rest of the cluster.
    }
    gossip.gossipPeers().choose(neighbours);
  }

  /** A founder counts before it has registered. A drained node counts until it holds nothing. */
  private List<Integer> nodesInService() {
    Metadata metadata = metadata();
    Placement controllers = metadata.placement(CONTROLLER_PARTITION);
    if (controllers == null || metadata.nodes().isEmpty()) {
      return List.of();
    }
    Stream<Integer> registered =
        metadata.nodes().stream()
            .filter(
                node -> node.state() != Node.State.DRAINING || metadata.partitionsOn(node.id()) > 0)
            .map(Node::id);
    return Stream.concat(controllers.replicas().stream(), registered)
        .distinct()
        .filter(id -> id == self() || !ValueFamily.DEAD_NODES.has(metadata, id))
        .toList();
  }

  private boolean isAway(int id) {
    Node node = metadata().node(id);
    return node != null && node.state() == Node.State.AWAY;
  }

  private boolean isCutOffFrom(Set<Integer> nodes) {
    return 2 * nodes.stream().filter(peers::isUp).count() <= nodes.size();
  }

  private boolean isRegisteredHere() {
    Node registered = metadata().node(self());
    return registered != null
        && registered.incarnation() == peers.incarnation()
        && registered.peer().equals(settings.peer());
  }

  private void leadershipBegan(LeaderHandle leadership) {
    gossip.leaders().learn(self(), leadership.partitionId(), self(), leadership.epoch());
    survey.onLeadership(leadership);
    if (leadership.partitionId() == CONTROLLER_PARTITION) {
      var idClaims = new IdClaims(peers.duplicateIds(), gossip.health());
      controller =
          new Controller(
              loop,
              leadership,
              partitions,
              cache,
              gossip.health(),
              gossip.leaders(),
              idClaims,
              new RollCall(loop, peers, cache, gossip.health()),
              survey,
              partitionId -> {
                LeaderAndEpoch leader = gossip.leaders().announced(partitionId);
                return leader == null ? -1 : leader.epoch();
              },
              lastLeaders(),
              strayHistory::contribute,
              peers.absences(),
              () -> mergeRules,
              graces,
              settings);
    }
  }

  private Controller.Leaders lastLeaders() {
    var logs = new LogSurvey(loop, peers, cache);
    return (partitionId, then) -> {
      LeaderAndEpoch last = leaderOf(partitionId);
      if (last == null || !isUp(last.node())) {
        then.run();
      } else {
        logs.ask(last.node(), partitionId, _ -> then.run());
      }
    };
  }

  private void handleControllerRequest(ControllerRequest request, Consumer<ByteBuffer> reply) {
    if (controller != null && !controller.isOver()) {
      controller.handle(request, answer -> reply.accept(answer.encode()));
      return;
    }
    LeaderAndEpoch leader = gossip.leaders().announced(CONTROLLER_PARTITION);
    Node node = leader == null || leader.node() == self() ? null : metadata().node(leader.node());
    ControllerReply answer =
        node == null
            ? new ControllerReply.NotNow()
            : new ControllerReply.Elsewhere(node.id(), node.peer());
    reply.accept(answer.encode());
  }

  /** See {@link HistoryKeeper#merge}. */
  public void merge(Metadata earlier, Consumer<Boolean> isMerged) {
    history.merge(earlier, isMerged);
  }
}
