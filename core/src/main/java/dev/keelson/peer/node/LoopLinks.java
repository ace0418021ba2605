package dev.keelson.peer.node;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ShardLoop;
import dev.keelson.peer.DurableMark;
import dev.keelson.peer.LinkRounds;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.MajorityClock;
import dev.keelson.peer.health.OwnHealth;
import dev.keelson.peer.health.SickNodeDetector;
import dev.keelson.peer.health.Sickness;
import dev.keelson.peer.identity.Absences;
import dev.keelson.peer.identity.NodeIdentity;
import dev.keelson.peer.identity.RecoveryFence;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.peer.identity.TermCeiling;
import dev.keelson.peer.transport.HandshakeMessage;
import dev.keelson.peer.transport.Paths;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The links and the node's own state, as one loop knows them. The control loop sends it a {@link
 * View} at each tick and each change. Those come in order with the links' messages, so a loop hears
 * of a link before its first message, and acts on none after hearing of its end.
 */
public final class LoopLinks {
  /**
   * @param votingCeiling the highest term in which this node can vote; -1 if it cannot now
   */
  record View(
      Paths paths,
      int incarnation,
      long votingCeiling,
      RecoveryFence.State fence,
      OwnHealth health,
      @Nullable Sickness sickness,
      boolean hasRelapsed,
      RestartWait.Progress restartWait,
      Map<Integer, List<Absences.ShutOut>> shutOut,
      boolean hasNotedAllRuns,
      Map<Integer, List<DurableMark>> lastRuns,
      List<DurableMark> heardRuns,
      long metadataVersion) {}

  /** This process's first link to one run of a peer. They are numbered from 1. */
  public record Meeting(long number, HandshakeMessage.Hello hello) {}

  /** Ten seconds' worth. By then the node has long since withdrawn, and closed its links. */
  private static final int MAX_TICKS_ON_THEIR_WAY = 400;

  private final Loop loop;
  private final int self;
  private final Range wireVersions;
  private final TermCeiling ceiling;
  private final RestartWait restartWait;
  private final MajorityClock clock;
  private final PeerRpc rpc;
  private final Runnable withdraw;
  private final List<Peers.Listener> listeners = new ArrayList<>();
  private final List<Runnable> tickers = new ArrayList<>();
  private final AtomicInteger ticksOnTheirWay = new AtomicInteger();
  private final Map<Integer, Meeting> lastMeetings = new HashMap<>();
  private Runnable onNewIncarnation = () -> {};
  private volatile View view;
  private View lastSent;
  private long highestTerm;
  private long meetings;

  LoopLinks(
      Loop loop,
      int self,
      Range wireVersions,
      TermCeiling ceiling,
      RestartWait restartWait,
      MajorityClock clock,
      PeerRpc rpc,
      Runnable withdraw,
      View first) {
    this.loop = loop;
    this.self = self;
    this.wireVersions = wireVersions;
    this.ceiling = ceiling;
    this.restartWait = restartWait;
    this.clock = clock;
    this.rpc = rpc;
    this.withdraw = withdraw;
    view = first;
    lastSent = first;
    rpc.receive(Service.ROUNDS, LinkRounds.Note::decode, this::receive);
  }

  /** Takes in a note that has come by the present link to a node. */
  public void receive(int from, LinkRounds.Note note) {
    LinkRounds rounds = roundsWith(from);
    if (rounds != null) {
      rounds.receive(note);
    }
  }

  /** See {@link Paths#roundsWith}. */
  public @Nullable LinkRounds roundsWith(int node) {
    return view.paths.roundsWith(node);
  }

  /**
   * Called on the control loop. A loop that has fallen behind runs only the last of its ticks, and
   * one that is stuck is sent only what must stay in order with its messages.
   */
  void send(View next, boolean isTick) {
    if (isTick
        && ticksOnTheirWay.get() >= MAX_TICKS_ON_THEIR_WAY
        && next.paths == lastSent.paths
        && next.incarnation == lastSent.incarnation) {
      return;
    }
    lastSent = next;
    if (isTick) {
      ticksOnTheirWay.incrementAndGet();
    }
    Runnable take =
        () -> {
          update(next);
          if (isTick && ticksOnTheirWay.decrementAndGet() == 0) {
            rpc.tick();
            tickers.forEach(Runnable::run);
          }
        };
    if (loop instanceof ShardLoop) {
      loop.execute(take);
    } else {
      take.run();
    }
  }

  private void update(View next) {
    View before = view;
    view = next;
    rpc.update(next.paths);
    if (next.paths != before.paths) {
      next.paths.upExceptIn(before.paths).forEach(this::meet);
      before
          .paths
          .upExceptIn(next.paths)
          .forEach(node -> listeners.forEach(each -> each.down(node)));
      next.paths.upExceptIn(before.paths).forEach(node -> listeners.forEach(each -> each.up(node)));
    }
    if (next.incarnation != before.incarnation) {
      onNewIncarnation.run();
    }
  }

  private void meet(int node) {
    HandshakeMessage.Hello hello = view.paths.helloOf(node);
    Meeting last = lastMeetings.get(node);
    if (hello != null
        && (last == null
            || !last.hello.boot().equals(hello.boot())
            || last.hello.incarnation() != hello.incarnation())) {
      lastMeetings.put(node, new Meeting(++meetings, hello));
    }
  }

  /** The number of the latest meeting. */
  public long meetings() {
    return meetings;
  }

  public @Nullable Meeting lastMeetingWith(int node) {
    return lastMeetings.get(node);
  }

  /** The last run that this disk has met of each of the node's incarnations. */
  public List<DurableMark> lastRunsOf(int node) {
    return view.lastRuns.getOrDefault(node, List.of());
  }

  /** The runs of these nodes that this disk has met or heard of. A first run is no clone's. */
  public List<DurableMark> laterRunsOf(List<Integer> nodes) {
    return Stream.concat(
            nodes.stream().flatMap(node -> lastRunsOf(node).stream()), view.heardRuns.stream())
        .filter(run -> nodes.contains(run.node()) && run.boot().number() > 1)
        .toList();
  }

  /** Up to this version, the metadata has shown no clone that this node must give way to. */
  public long metadataVersion() {
    return view.metadataVersion;
  }

  public void addListener(Peers.Listener listener) {
    listeners.add(listener);
  }

  /** Runs {@code task} every {@link Links#TICK_NANOS}, with a fresh view. */
  public void onTick(Runnable task) {
    tickers.add(task);
  }

  /** Sets what runs once a new incarnation is durable. */
  public void onNewIncarnation(Runnable callback) {
    onNewIncarnation = callback;
  }

  public int self() {
    return self;
  }

  public MajorityClock clock() {
    return clock;
  }

  public PeerRpc rpc() {
    return rpc;
  }

  public int incarnation() {
    return view.incarnation;
  }

  public OwnHealth health() {
    return view.health;
  }

  /** Null unless this node is sick. */
  public @Nullable Sickness sickness() {
    return view.sickness;
  }

  /** See {@link SickNodeDetector#hasRelapsed}. */
  public boolean hasRelapsed() {
    return view.hasRelapsed;
  }

  /** See {@link RecoveryFence}. After a pause it is shut here before the control loop has run. */
  public boolean isRecoveryFenceOpen() {
    return loop.nanos() <= view.fence.openUntilNanos();
  }

  /** Whether the fence is open for all of this loop's partitions. Any loop may ask. */
  public boolean mayCommitAll() {
    RecoveryFence.State fence = view.fence;
    return loop.nanos() <= fence.openUntilNanos() && fence.missing().isEmpty();
  }

  public RecoveryFence.State recoveryFence() {
    return view.fence;
  }

  /** See {@link Peers#wireVersionWith}. */
  public int wireVersionWith(int node) {
    HandshakeMessage.Hello hello = view.paths.helloOf(node);
    return hello == null
        ? wireVersions.min()
        : Math.min(wireVersions.max(), hello.release().wireVersions().max());
  }

  public RestartWait.Progress restartWait() {
    return view.restartWait;
  }

  /** The absences for which the node is shut out. There are nearly always none. */
  public List<Absences.ShutOut> absencesOf(int node) {
    return view.shutOut.isEmpty() ? List.of() : view.shutOut.getOrDefault(node, List.of());
  }

  /** See {@link NodeIdentity#hasNotedAllRuns}. */
  public boolean hasNotedAllRuns() {
    return view.hasNotedAllRuns;
  }

  /** See {@link RestartWait#trust}. */
  public void trust(long partitionId, long generation) {
    loop.loops().control().execute(() -> restartWait.trust(partitionId, generation));
  }

  /** See {@link TermCeiling#bootTerm}. */
  public long bootTerm() {
    return ceiling.bootTerm();
  }

  /** See {@link TermCeiling#sawTerm}. */
  public void sawTerm(long term) {
    if (term > highestTerm) {
      highestTerm = term;
      loop.loops().control().execute(() -> ceiling.sawTerm(term));
    }
  }

  /** Has this node close its links and send its clients away, for long enough to be replaced. */
  public void withdraw() {
    loop.loops().control().execute(withdraw);
  }

  public boolean isUp(int node) {
    return view.paths.isUp(node);
  }

  /** The nodes whose links are up, in ascending order. */
  public List<Integer> up() {
    return view.paths.up();
  }

  /** What a node, which may be this one, last said of its disk; null if its link is down. */
  public @Nullable DiskReport diskOf(int node) {
    return node == self ? view.health.report() : view.paths.diskOf(node);
  }

  /** The highest term in which a node, which may be this one, can vote; -1 if it cannot now. */
  public long ceilingOf(int node) {
    if (node == self) {
      return isRecoveryFenceOpen() ? view.votingCeiling : -1;
    }
    return view.paths.ceilingOf(node);
  }

  /** The incarnation of a node's disk, which may be this one's; null if its link is down. */
  public @Nullable Integer incarnationOf(int node) {
    if (node == self) {
      return view.incarnation;
    }
    HandshakeMessage.Hello hello = view.paths.helloOf(node);
    return hello == null ? null : hello.incarnation();
  }
}
