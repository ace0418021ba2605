package dev.keelson.peer.node;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.peer.Address;
import dev.keelson.peer.DurableMark;
import dev.keelson.peer.Founding;
import dev.keelson.peer.FoundingResult;
import dev.keelson.peer.Introduction;
import dev.keelson.peer.LinkRounds;
import dev.keelson.peer.Network;
import dev.keelson.peer.PeerSettings;
import dev.keelson.peer.health.CoReplicas;
import dev.keelson.peer.health.DiskHealth;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.LoopWatch;
import dev.keelson.peer.health.MajorityClock;
import dev.keelson.peer.health.SickNodeDetector;
import dev.keelson.peer.health.Sickness;
import dev.keelson.peer.identity.Absences;
import dev.keelson.peer.identity.Compatibility;
import dev.keelson.peer.identity.DuplicateIds;
import dev.keelson.peer.identity.Lineage;
import dev.keelson.peer.identity.LoneRuns;
import dev.keelson.peer.identity.NodeIdentity;
import dev.keelson.peer.identity.RecoveryFence;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.peer.identity.TermCeiling;
import dev.keelson.peer.identity.Witness;
import dev.keelson.peer.transport.BootstrapRpc;
import dev.keelson.peer.transport.LinkManager;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.PeerTable;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Range;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's identity, disk health and transport, wired together and driven by one timer. It belongs
 * to the control loop, and keeps every loop's {@link LoopLinks} up to date.
 */
public final class Links implements Peers {
  /** The period of every timer that a node runs while idle, so that they share one wake-up. */
  public static final long TICK_NANOS = Nanos.millis(25);

  public static final long STOP_WITHIN_NANOS = OrderlyStop.MAX_NANOS;

  private static final Logger LOG = LoggerFactory.getLogger(Links.class);
  private static final long TICKS_PER_HEARTBEAT = LinkManager.HEARTBEAT_NANOS / TICK_NANOS;
  private static final int TICKS_PER_SAVE = 40;
  private static final int TICKS_PER_PROBE = 4;

  /** Time for the peers to notice a silence, should they miss the close, and to elect. */
  private static final long WITHDRAW_FOR_NANOS = Nanos.millis(500);

  private static final long STUCK_AFTER_NANOS = Nanos.seconds(1);

  /** A tick that is later than this may have let a peer give its link up as silent. */
  private static final long STANDSTILL_NANOS = Nanos.millis(75);

  private final Loop loop;
  private final PeerTable table;
  private final BootstrapRpc bootstrapRpc;
  private final NodeIdentity identity;
  private final DiskHealth health;
  private final SickNodeDetector sickNode;
  private final LoopWatch loopWatch;
  private final LinkManager manager;
  private final Witness witness;
  private final OrderlyStop orderlyStop;
  private final PerLoop<LoopLinks> loopLinks;
  private final AtomicLong tickets = new AtomicLong();
  private volatile long lastTickNanos;
  private long ticks;
  private boolean isStopping;
  private long withdrawnUntilNanos;
  private volatile boolean withdrawn;

  /** Must be the first thing to write to the store. Nothing happens until the loop next runs. */
  public Links(Loop loop, Network network, Store store, PeerSettings settings) {
    this.loop = loop;
    Range wireVersions = settings.release().wireVersions();
    table = new PeerTable(loop, settings.node());
    bootstrapRpc = new BootstrapRpc(loop, network, settings.node());
    identity = new NodeIdentity(loop, store, settings, table, bootstrapRpc, new IdentityChanges());
    loopWatch = new LoopWatch(loop.loops(), TICK_NANOS);
    sickNode = new SickNodeDetector(loopWatch, LinkManager.HEARTBEAT_NANOS);
    health = new DiskHealth(loop, store, TICK_NANOS, identity.isFirstRun(), sickNode);
    manager =
        new LinkManager(
            loop,
            network,
            store,
            table,
            bootstrapRpc,
            identity,
            identity,
            health,
            sickNode,
            TICK_NANOS,
            () -> new LinkRounds(tickets::get),
            () -> publish(false));
    loopLinks =
        loop.loops()
            .each(
                owner ->
                    new LoopLinks(
                        owner,
                        self(),
                        wireVersions,
                        ceiling(),
                        restartWait(),
                        clock(),
                        manager.rpcOf(owner),
                        this::withdraw,
                        view()));
    witness = new Witness(table, rpc(), identity);
    addListener(new WitnessedLinks());
    rpc().respond(Service.INTRODUCTION, Introduction::decode, this::answer);
    orderlyStop = new OrderlyStop(loop, store, table, bootstrapRpc, identity);
    identity.start(manager::listen);
    lastTickNanos = loop.nanos();
    loop.every(TICK_NANOS, this::tick);
  }

  private void answer(int leader, Introduction request, Consumer<ByteBuffer> reply) {
    byte[] known = DurableMark.encodeAll(of(loop).laterRunsOf(request.nodes()));
    identity.heardRuns().hear(request.runs(), () -> reply.accept(ByteBuffer.wrap(known)));
  }

  private void tick() {
    long nowNanos = loop.nanos();
    long lateNanos = Math.max(0, nowNanos - lastTickNanos - TICK_NANOS);
    lastTickNanos = nowNanos;
    loopWatch.tick(lateNanos);
    reviewWithdrawal();
    identity.recoveryFence().tick(nowNanos, table.nodes(), table.up());
    manager.tick(nowNanos, lateNanos);
    boolean endsPeriod = ++ticks % TICKS_PER_HEARTBEAT == 0;
    if (endsPeriod) {
      sickNode.endPeriod(nowNanos, table.linkWatches());
    } else if (lateNanos > STANDSTILL_NANOS) {
      sickNode.onStandstill(nowNanos, table.linkWatches());
    }
    boolean fitnessChanged =
        health.assess(table.up().stream().map(this::diskOf).toList(), coReplicas());
    long awakeNanos = TICK_NANOS + Math.min(lateNanos, TICK_NANOS);
    identity.restartWait().tick(awakeNanos, table.up(), table.nodes());
    publish(true);
    witness.tick();
    orderlyStop.tick(health.fitness());
    if (endsPeriod || lateNanos > TICK_NANOS || fitnessChanged) {
      manager.sendHeartbeats();
    }
    if (ticks % TICKS_PER_PROBE == 0) {
      manager.probeIfDue();
    }
    if (ticks % TICKS_PER_SAVE == 0) {
      identity.saveMarks();
    }
  }

  private CoReplicas coReplicas() {
    CoReplicas all = CoReplicas.NONE;
    for (int node : orderlyStop.coReplicas()) {
      DiskReport disk = diskOf(node);
      all = disk == null ? all : all.plus(disk);
    }
    return all;
  }

  /** For a read that has just arrived: see {@link LinkRounds}. Any loop may call. */
  public long takeTicket() {
    return tickets.incrementAndGet();
  }

  private void withdraw() {
    if (!withdrawn) {
      LOG.warn("This node is too sick to hand its partitions off, and closes its links instead.");
    }
    withdrawnUntilNanos = loop.nanos() + WITHDRAW_FOR_NANOS;
    reviewWithdrawal();
  }

  private void reviewWithdrawal() {
    withdrawn = isStopping || loopWatch.isAnyStuck() || loop.nanos() < withdrawnUntilNanos;
    identity.setWithdrawn(withdrawn);
    if (withdrawn) {
      manager.closeAll();
    }
  }

  /** The shards come first, since the control loop's own listeners may send them messages. */
  private void publish(boolean isTick) {
    LoopLinks.View view = view();
    loopLinks.all().forEach(each -> each.send(view, isTick));
  }

  private LoopLinks.View view() {
    return new LoopLinks.View(
        table.paths(),
        incarnation(),
        identity.votingCeiling(),
        recoveryFence().state(),
        health.now(),
        sickness(),
        sickNode.hasRelapsed(),
        restartWait().progress(),
        absences().shutOut(),
        identity.hasNotedAllRuns(),
        identity.lastRuns(),
        identity.heardRuns().all(),
        absences().metadataVersion());
  }

  /** Any loop may call, but only {@code owner} may use the result. */
  public LoopLinks of(Loop owner) {
    return loopLinks.of(owner);
  }

  /**
   * Whether this node has closed its links, because a shard is stuck or it is too sick to hand off.
   * A control loop that is stuck cannot close them, but its silence has the same effect. Any loop
   * may ask.
   */
  public boolean isWithdrawn() {
    return withdrawn || loop.nanos() - lastTickNanos > STUCK_AFTER_NANOS;
  }

  /** As {@link #isWithdrawn}, but not for a late tick. */
  public boolean hasClosedItsLinks() {
    return withdrawn;
  }

  @Override
  public int self() {
    return table.self();
  }

  @Override
  public int incarnation() {
    return identity.incarnation();
  }

  public TermCeiling ceiling() {
    return identity.ceiling();
  }

  @Override
  public RestartWait restartWait() {
    return identity.restartWait();
  }

  @Override
  public RecoveryFence recoveryFence() {
    return identity.recoveryFence();
  }

  @Override
  public LoneRuns loneRuns() {
    return identity.loneRuns();
  }

  @Override
  public Absences absences() {
    return identity.absences();
  }

  @Override
  public void onOtherStart(long continuity, long afterVersion) {
    identity.onOtherStart(continuity, afterVersion);
  }

  @Override
  public void vouch() {
    identity.vouch();
  }

  @Override
  public boolean isInDoubt() {
    return identity.isInDoubt();
  }

  /** The last use of the network in an orderly stop: see {@link OrderlyStop}. */
  public void stop(Runnable done) {
    Runnable closeLinks =
        () -> {
          isStopping = true;
          reviewWithdrawal();
        };
    orderlyStop.leaveMark(closeLinks, done);
  }

  @Override
  public Lineage lineage() {
    return identity.lineage();
  }

  @Override
  public Compatibility compatibility() {
    return identity.compatibility();
  }

  @Override
  public @Nullable Integer incarnationOf(int node) {
    return of(loop).incarnationOf(node);
  }

  @Override
  public int wireVersionWith(int node) {
    return of(loop).wireVersionWith(node);
  }

  @Override
  public DuplicateIds duplicateIds() {
    return identity.duplicateIds();
  }

  @Override
  public void whenFounded(Consumer<Founding> callback) {
    identity.whenFounded(callback);
  }

  @Override
  public boolean knowsNoCluster() {
    return identity.knowsNoCluster();
  }

  @Override
  public void found(long listenNanos, int era, Consumer<FoundingResult> done) {
    identity.found(listenNanos, era, done);
  }

  @Override
  public List<Address> seeds() {
    return identity.seeds();
  }

  /** The more replicas this node holds, the longer its peers may be silent. */
  public void setReplicas(int count) {
    sickNode.setReplicas(count);
  }

  /** See {@link DiskReport#isLoaded}. */
  public void setLoaded(boolean isLoaded) {
    health.setLoaded(isLoaded);
  }

  /** Says that the node has one-off work, for which it should not be found sick. */
  public void onReplicaCreated() {
    sickNode.onReplicaCreated();
  }

  @Override
  public void onNewMemberRegistered() {
    sickNode.onNewMemberRegistered();
  }

  /** Null unless this node is sick. */
  public @Nullable Sickness sickness() {
    return sickNode.sickness();
  }

  public MajorityClock clock() {
    return table.clock();
  }

  /** See {@link PeerTable#mayJustHaveFailed}. */
  public boolean mayJustHaveFailed(int node, long sinceNanos) {
    return table.mayJustHaveFailed(node, sinceNanos);
  }

  public DiskHealth health() {
    return health;
  }

  @Override
  public PeerRpc rpc() {
    return manager.rpcOf(loop);
  }

  @Override
  public BootstrapRpc bootstrapRpc() {
    return bootstrapRpc;
  }

  @Override
  public void locate(int node, Address address) {
    table.locate(node, address);
  }

  @Override
  public void keep(Service service, Set<Integer> nodes) {
    manager.keep(service, nodes);
    if (service == Service.RAFT) {
      orderlyStop.setCoReplicas(nodes);
    }
  }

  @Override
  public void addListener(Listener listener) {
    of(loop).addListener(listener);
  }

  @Override
  public boolean isUp(int node) {
    return table.isUp(node);
  }

  @Override
  public List<Integer> up() {
    return table.up();
  }

  /**
   * Whether this node and those that it reaches are no majority of the nodes that it should reach.
   */
  public boolean isInMinority() {
    return table.isInMinority();
  }

  @Override
  public long longestQueueBytes() {
    return table.longestQueueBytes();
  }

  @Override
  public long roundTripNanos(int node) {
    return table.roundTripNanos(node);
  }

  @Override
  public @Nullable DiskReport diskOf(int node) {
    return node == self() ? health.report() : table.paths().diskOf(node);
  }

  private final class WitnessedLinks implements Listener {
    @Override
    public void up(int node) {
      witness.onLinkChanged(node);
    }

    @Override
    public void down(int node) {
      witness.onLinkChanged(node);
    }
  }

  private final class IdentityChanges implements NodeIdentity.Listener {
    @Override
    public void onCeilingRaised() {
      publish(false);
      manager.sendHeartbeats();
    }

    @Override
    public void onRunNoted() {
      publish(false);
    }

    @Override
    public void onRival(int node) {
      manager.close(node);
    }

    @Override
    public void onIncarnationEnding() {
      manager.closeAll();
      publish(false);
    }

    @Override
    public void onNewIncarnation() {
      publish(false);
    }
  }
}
