package dev.keelson.peer.identity;

import dev.keelson.loop.Loop;
import dev.keelson.peer.Address;
import dev.keelson.peer.DurableMark;
import dev.keelson.peer.Founding;
import dev.keelson.peer.FoundingResult;
import dev.keelson.peer.PeerProgress;
import dev.keelson.peer.PeerSettings;
import dev.keelson.peer.transport.BootstrapRpc;
import dev.keelson.peer.transport.HandshakeMessage;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.peer.transport.HandshakePolicy;
import dev.keelson.peer.transport.LinkManager;
import dev.keelson.peer.transport.PeerTable;
import dev.keelson.store.Store;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who this node is, and whether it may vote. It joins the checks of this package into the answers
 * that the transport needs during a handshake and for each heartbeat.
 *
 * <p>A node's <i>incarnation</i> names the contents of its disk. When the disk turns out to have
 * lost writes, the node takes a new incarnation, and every partition treats it as a new member that
 * has promised nothing.
 */
public final class NodeIdentity implements HandshakePolicy, LinkManager.Identity {
  /** Changes of identity that the links must act on. */
  public interface Listener {
    /** Peers should be told, since this node can now vote in higher terms. */
    void onCeilingRaised();

    /** Every link must be closed, since it was opened under the incarnation that is ending. */
    void onIncarnationEnding();

    /** The new incarnation is durable. */
    void onNewIncarnation();

    /** See {@link #hasNotedAllRuns}. */
    void onRunNoted();

    /** Any link to the node must be closed, since it is of a rival history, or has a clone. */
    void onRival(int node);
  }

  private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);

  private final Loop loop;
  private final Store store;
  private final PeerSettings settings;
  private final PeerTable table;
  private final Listener listener;
  private final RollbackDetector rollbackDetector;
  private final HeardRuns heardRuns;
  private final RestartWait restartWait;
  private final StopMarks stopMarks;
  private final Absences absences;
  private final TermCeiling ceiling;
  private final Compatibility compatibility;
  private final Bootstrap bootstrap;
  private final DuplicateIds duplicateIds;
  private final RecoveryFence fence;
  private final Lineage lineage;
  private final LoneRuns loneRuns;
  private boolean renewing;
  private boolean withdrawn;

  /** Must be the first thing to write to the store. */
  public NodeIdentity(
      Loop loop,
      Store store,
      PeerSettings settings,
      PeerTable table,
      BootstrapRpc bootstrapRpc,
      Listener listener) {
    this.loop = loop;
    this.store = store;
    this.settings = settings;
    this.table = table;
    this.listener = listener;
    rollbackDetector = new RollbackDetector(settings.node(), loop, store);
    heardRuns = new HeardRuns(store, table, rollbackDetector, listener::onRival);
    long run = rollbackDetector.boot().number();
    restartWait = new RestartWait(loop, store, run, settings.restartWaitNanos());
    stopMarks = new StopMarks(store, rollbackDetector, restartWait);
    absences = new Absences(loop, store, restartWait, table::isUp, settings.node(), run);
    fence = new RecoveryFence(settings.node(), store, loop.nanos(), settings.restartWaitNanos());
    lineage = new Lineage(listener::onRival);
    loneRuns = new LoneRuns(store, rollbackDetector);
    ceiling = new TermCeiling(store, listener::onCeilingRaised);
    IntFunction<Hello> helloTo = to -> hello(HandshakeMessage.NO_SESSION, to);
    compatibility = new Compatibility(loop, settings);
    bootstrap = new Bootstrap(loop, bootstrapRpc, store, settings, compatibility, helloTo);
    duplicateIds =
        new DuplicateIds(
            loop,
            settings,
            rollbackDetector.boot(),
            table,
            bootstrapRpc,
            helloTo,
            bootstrap::isInSameCluster);
    bootstrap.whenFounded(this::onFounded);
  }

  /**
   * Records this run on disk. Once that is durable, runs {@code listen} and looks for the cluster.
   */
  public void start(Runnable listen) {
    ceiling.sawTerm(ceiling.bootTerm());
    rollbackDetector.recordBoot(
        () -> {
          listen.run();
          bootstrap.start();
        });
  }

  private void onFounded(Founding founding) {
    restartWait.begin();
    boolean isFounder =
        founding.founders().stream()
            .anyMatch(any -> any.node() == settings.node() && any.incarnation() == incarnation());
    fence.begin(loop.nanos(), isFounder);
    duplicateIds.checkOwnId(founding);
    founding
        .founders()
        .forEach(founder -> table.locateIfUnknown(founder.node(), founder.address()));
  }

  public int incarnation() {
    return store.incarnation();
  }

  public boolean isFirstRun() {
    return rollbackDetector.isFirstRun();
  }

  public TermCeiling ceiling() {
    return ceiling;
  }

  public RestartWait restartWait() {
    return restartWait;
  }

  public Absences absences() {
    return absences;
  }

  public HeardRuns heardRuns() {
    return heardRuns;
  }

  StopMarks stopMarks() {
    return stopMarks;
  }

  /**
   * The metadata records another start of this incarnation. A clone may have taken part without
   * meeting every voter: in a slot that was new to it, or while a node was out. This process and
   * that voter would then be a majority that knows nothing of it.
   */
  public void onOtherStart(long continuity, long afterVersion) {
    if (!renewing
        && restartWait.onOtherStart(continuity, afterVersion)
        && (restartWait.wasRecordedBy(afterVersion) || absences.shutAnyOutBy(afterVersion))) {
      LOG.warn("A clone of this node has run: rejoining every partition as a learner");
      renewIncarnation();
    }
  }

  /** An operator says that this start's disk has not gone back, and has missed no recovery. */
  public void vouch() {
    restartWait.vouch();
    fence.becomeInformed();
    absences.review();
  }

  public boolean isInDoubt() {
    return !restartWait.remembersAllSince(0) || !fence.state().missing().isEmpty();
  }

  public boolean mayLeaveStopMark() {
    return restartWait.trustsAny() && !renewing;
  }

  /** Calls back once the disk has all that the next start needs, without the machine's memory. */
  public void saveAll(Runnable whenDurable) {
    restartWait.write(whenDurable);
  }

  public Hello helloWithStopMark(int to) {
    var mark =
        new DurableMark(
            settings.node(), incarnation(), rollbackDetector.boot(), store.durablePosition());
    return hello(HandshakeMessage.NO_SESSION, to, List.of(mark));
  }

  public RecoveryFence recoveryFence() {
    return fence;
  }

  public Lineage lineage() {
    return lineage;
  }

  public LoneRuns loneRuns() {
    return loneRuns;
  }

  public Compatibility compatibility() {
    return compatibility;
  }

  public DuplicateIds duplicateIds() {
    return duplicateIds;
  }

  public boolean knowsNoCluster() {
    return bootstrap.founding() == null;
  }

  public void whenFounded(Consumer<Founding> callback) {
    bootstrap.whenFounded(callback);
  }

  /**
   * Founds a cluster if every seed is up and empty, and calls back once.
   *
   * @param listenNanos how long they must all have been so. The members of a cluster that has lost
   *     its seeds' disks call meanwhile, and the seeds then join that cluster instead.
   */
  public void found(long listenNanos, int era, Consumer<FoundingResult> done) {
    bootstrap.found(listenNanos, era, done);
  }

  public List<Address> seeds() {
    return bootstrap.seeds();
  }

  /** Saves what this node has heard of its peers' durable positions. */
  public void saveMarks() {
    rollbackDetector.save();
  }

  /** Whether this node, should it start again clean, is sure to remember each peer's run. */
  public boolean hasNotedAllRuns() {
    return rollbackDetector.hasNotedAllRuns();
  }

  public Map<Integer, List<DurableMark>> lastRuns() {
    return rollbackDetector.lastRuns();
  }

  /** While the node is withdrawn, no link to it comes up. */
  public void setWithdrawn(boolean value) {
    withdrawn = value;
  }

  /** Drops every link, and goes on as a node that has promised nothing. The data is kept. */
  private void renewIncarnation() {
    if (renewing) {
      return;
    }
    renewing = true;
    listener.onIncarnationEnding();
    store.renewIncarnation(
        () -> {
          renewing = false;
          restartWait.onNewIncarnation();
          listener.onNewIncarnation();
        });
  }

  @Override
  public Hello hello(long session, int to) {
    table.noteDurablePositionOf(to);
    return hello(
        session,
        to,
        Stream.concat(rollbackDetector.marksOf(to).stream(), heardRuns.of(to)).toList());
  }

  private Hello hello(long session, int to, List<DurableMark> marks) {
    Founding founding = bootstrap.founding();
    return new Hello(
        session,
        settings.node(),
        to,
        incarnation(),
        rollbackDetector.boot(),
        settings.address(),
        bootstrap.seedsHash(),
        founding,
        fence.lastRecoveryVersion(),
        marks,
        settings.release(),
        Math.max(compatibility.featureLevel(), founding == null ? 0 : founding.featureLevel()),
        lineage.own(),
        loneRuns.recorded(),
        loneRuns.controllerVersion(),
        session == HandshakeMessage.NO_SESSION ? List.of() : rollbackDetector.earlierRuns());
  }

  @Override
  public void onCalled(Hello caller) {
    bootstrap.calledBy(caller);
    duplicateIds.calledBy(caller);
    if (bootstrap.isInSameCluster(caller)) {
      fence.onCalled(caller.node(), caller.lastRecoveryVersion());
      if (caller.to() == settings.node()) {
        caller.marks().stream()
            .filter(mark -> mark.node() == caller.node() && mark.node() != caller.to())
            .forEach(stopMarks::hold);
      }
    }
  }

  @Override
  public boolean isBootstrapped() {
    return bootstrap.isFounded();
  }

  @Override
  public boolean mayDial() {
    return bootstrap.isFounded() && !renewing && !withdrawn;
  }

  /** This is also where the node finds out that its own disk has lost writes. */
  @Override
  public boolean admits(Hello hello) {
    if (!bootstrap.isInSameCluster(hello)
        || hello.node() == settings.node()
        || renewing
        || withdrawn
        || !compatibility.admits(hello)
        || !lineage.admits(hello.node(), hello.lineage())
        || !(lineage.hasSettledWith(hello.lineage())
            || loneRuns.admits(hello, hello.lineage().equals(lineage.own())))) {
      return false;
    }
    if (hello.marks().stream().noneMatch(rollbackDetector::provesLoss)) {
      return true;
    }
    LOG.warn(
        "node {} remembers writes that this disk no longer has: rejoining every partition as a learner",
        hello.node());
    renewIncarnation();
    return false;
  }

  @Override
  public boolean ownsItsId(Hello caller) {
    return duplicateIds.admits(caller);
  }

  @Override
  public long votingCeiling() {
    boolean mayVote =
        restartWait.hasWaitedForReachablePeers() && fence.isOpen(loop.nanos()) && !renewing;
    return mayVote ? ceiling.durable() : -1;
  }

  @Override
  public long highestTerm() {
    return ceiling.highestTerm();
  }

  @Override
  public long lastRecoveryVersion() {
    return fence.lastRecoveryVersion();
  }

  @Override
  public @Nullable List<Integer> heardSoFar() {
    return fence.heardSoFar(loop.nanos());
  }

  @Override
  public PeerProgress onLinkUp(Hello hello) {
    fence.onLinkUp(hello.node(), hello.lastRecoveryVersion());
    DurableMark mark =
        rollbackDetector.open(
            hello.node(), hello.incarnation(), hello.boot(), listener::onRunNoted);
    heardRuns.onLinkUp(hello);
    if (heardRuns.exposes(hello)) {
      loop.schedule(0, () -> listener.onRival(hello.node()));
    }
    return new PeerProgress() {
      @Override
      public void onDurablePosition(long position) {
        rollbackDetector.heard(mark, position);
      }

      @Override
      public void onHighestTerm(long term) {
        ceiling.sawTerm(term);
      }

      @Override
      public void onRecoveryVersion(
          long version, @Nullable List<Integer> heard, long sentAfterNanos) {
        fence.onHeartbeat(hello.node(), version, heard, sentAfterNanos);
      }
    };
  }
}
