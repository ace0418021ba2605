package dev.keelson.sim;

import static dev.keelson.sim.checks.Invariant.MEMORY_IS_BOUNDED;
import static dev.keelson.sim.checks.Invariant.NO_UNEXPECTED_FAILURE;

import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.archive.ArchiveHealth;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.returned.ReturnedMessages;
import dev.keelson.core.Core;
import dev.keelson.door.FrontDoor;
import dev.keelson.loop.PerLoop;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.host.ReplicaPeek;
import dev.keelson.peer.node.Links;
import dev.keelson.sim.checks.DurabilityChecker;
import dev.keelson.sim.checks.Invariant;
import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.sim.checks.WatchedStore;
import dev.keelson.sim.clients.SimListener;
import dev.keelson.sim.network.SimNetwork;
import dev.keelson.store.Store;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.engine.DiskStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One machine, with its disk, and the production node that may be running on it. */
public final class SimNode {
  /**
   * How far elections, store notes and one entry beyond each peer's credit may overfill the store's
   * memory.
   */
  private static final long OVERSHOOT_BYTES = 256 << 10;

  private record Running(
      SimLoop loop,
      DiskStore disk,
      WatchedStore store,
      Core core,
      PerLoop<LinkedProcesses> linked) {}

  public final Simulation simulation;
  public final DurabilityChecker promises = new DurabilityChecker(this);
  private final int id;
  private int machine;
  private final SimDisk disk;
  private SimNetwork.Host host;
  private SimCpu cpu;
  private @Nullable SimBucket bucket;
  private final PendingRequests requests = new PendingRequests(this);
  private final List<NodeEvent> events = new ArrayList<>();
  private boolean mayDiverge;
  private @Nullable Running process;
  private @Nullable ReturnedMessages returned;
  private @Nullable FrontDoor door;
  private @Nullable SimListener listener;
  private @Nullable SimLoop lastLoop;

  private @Nullable String exitReason;
  private long processId;
  private long previousProcessId;
  private int powerCuts;
  private int marksGivenUp;
  private int tamperings;

  SimNode(Simulation simulation, int id, int machine) {
    this.simulation = simulation;
    this.id = id;
    this.machine = machine;
    this.disk = new SimDisk(simulation.world);
    this.host = simulation.network().host(Setup.peerAddress(machine));
    this.cpu = new SimCpu(simulation.scheduler, host, simulation.setup.cpuSlowness);
    this.bucket =
        simulation.setup.hasArchive && simulation.setup.usesArchive ? simulation.bucket() : null;
  }

  /** Its {@code --archive} from its next start on. */
  public void useBucket(@Nullable SimBucket next) {
    bucket = next;
  }

  void moveTo(int newMachine) {
    machine = newMachine;
    host = simulation.network().host(Setup.peerAddress(machine));
    cpu = new SimCpu(simulation.scheduler, host, simulation.setup.cpuSlowness);
  }

  public int id() {
    return id;
  }

  /** Freeze it, slow it or fill it at will, but call {@link #tamper} to change its contents. */
  public SimDisk disk() {
    return disk;
  }

  /** The node's machine on the simulated network, for cutting and slowing its connections. */
  public SimNetwork.Host host() {
    return host;
  }

  /** The node's processor, for starving it or making it stutter. */
  public SimCpu cpu() {
    return cpu;
  }

  public String rack() {
    return simulation.setup.rackOf.apply(id);
  }

  public boolean isRunning() {
    return process != null;
  }

  public Core core() {
    return running().core;
  }

  /** Made on first use. */
  public FrontDoor door() {
    if (door == null) {
      door = new FrontDoor(loop(), core().partitions(), core().cluster(), loop(), loop());
    }
    return door;
  }

  public SimListener listener() {
    if (listener == null) {
      listener = new SimListener(core(), door());
    }
    return listener;
  }

  public SimLoop loop() {
    return running().loop;
  }

  public Store store() {
    return running().store;
  }

  public ReplicaPeek replicas() {
    return new ReplicaPeek(loop(), core(), store());
  }

  public Metadata metadata() {
    return core().cluster().metadata();
  }

  /** For a test that forges a conflict with a committed entry, to see how it is reported. */
  public void allowDivergence() {
    mayDiverge = true;
  }

  /** Every event from every process that has run here. */
  public List<NodeEvent> events() {
    return events;
  }

  /** Why the node stopped of its own accord, or could not start; null if it did not. */
  public @Nullable String exitReason() {
    return exitReason;
  }

  /** The node's handle on a partition that it leads, or null if it does not lead that partition. */
  public @Nullable LeaderHandle leadership(long partitionId) {
    return process == null ? null : process.core.partitions().leadership(partitionId);
  }

  /** Starts a process, unless one is running. If the disk fails it, see {@link #exitReason}. */
  public void start() {
    if (process == null) {
      simulation.observed(this::boot);
    }
  }

  /** Starts a process that loses power, or is killed, after so many calls to its disk. */
  public void startAndFail(int diskCalls, boolean losesPower) {
    disk.interruptAfter(diskCalls);
    try {
      start();
    } catch (SimDisk.Interrupted _) {
      trace(() -> "is stopped while it recovers");
    }
    disk.interruptAfter(-1);
    if (losesPower) {
      cutPower();
    } else {
      crash();
    }
  }

  /** As kill -9: the page cache survives, and peers see the sockets close. */
  public void crash() {
    trace(() -> "CRASHES");
    host.killProcess();
    disk.crash();
    endProcess();
  }

  /** What was not fsynced may be lost or torn, and peers hear nothing. */
  public void cutPower() {
    trace(() -> "LOSES POWER");
    powerCuts++;
    host.losePower();
    disk.cutPower();
    endProcess();
  }

  public void restart() {
    crash();
    start();
  }

  /** As SIGTERM: hands off its partitions, closes its store, and then is no longer running. */
  public void leave() {
    trace(() -> "LEAVES");
    Running leaving = running();
    Runnable exit = () -> exitSoon(leaving.loop, null);
    Runnable stop = () -> leaving.core.stop(() -> leaving.disk.close(exit));
    // A real node gives its clients a second, in which its peers also hear that it is leaving.
    leaving.loop.execute(
        () ->
            leaving
                .core
                .replicaManager()
                .leave(() -> leaving.loop.schedule(2 * Links.TICK_NANOS, stop)));
  }

  /** Nothing gets through between the two, in either direction. */
  public void cutFrom(SimNode other) {
    host.cutTo(other.host);
    other.host.cutTo(host);
  }

  /** Its present data connections stall both ways. Heartbeats pass, and new connections work. */
  public void stallDataConnections() {
    onEachPath(SimNetwork.Host::stallDataTo);
  }

  /** Every data connection to or from this node stalls, new ones too. Heartbeats pass. */
  public void blockDataConnections() {
    onEachPath(SimNetwork.Host::blockDataTo);
  }

  /** Packets longer than {@link SimNetwork#MTU_BYTES} are lost, to and from this node. */
  public void loseLargePackets() {
    onEachPath(SimNetwork.Host::loseLargePacketsTo);
  }

  private void onEachPath(BiConsumer<SimNetwork.Host, SimNetwork.Host> fault) {
    for (SimNode other : simulation.nodes()) {
      if (!other.equals(this)) {
        fault.accept(host, other.host);
        fault.accept(other.host, host);
      }
    }
  }

  public void pause() {
    trace(() -> "IS PAUSED");
    loop().pause();
  }

  public void resume() {
    if (process != null && process.loop.isPaused()) {
      trace(() -> "IS RESUMED");
      requests.excuse();
      process.loop.resume();
    }
  }

  /**
   * Changes what the disk of a stopped node holds. The durability check forgives the next start for
   * what was lost.
   */
  public void tamper(Consumer<SimDisk> how) {
    promises.excuseRollback();
    rot(how);
  }

  /**
   * Damages segments, at any time. The node must either still have all that was durable, or notice
   * the loss.
   */
  public void rot(Consumer<SimDisk> how) {
    tamperings++;
    promises.excuseAmnesia();
    how.accept(disk);
  }

  /** Restarts on files that were copied back from a backup. It can tell that they are copies. */
  public void restartOnCopyOf(SimDisk.Backup backup) {
    crash();
    tamper(any -> any.restore(backup));
    start();
  }

  /** Restarts on a volume that was taken back to a snapshot. Only its peers can tell. */
  public void restartOnSnapshot(SimDisk.Backup backup) {
    crash();
    tamper(any -> any.revertTo(backup));
    start();
  }

  /** Crashes the node and empties its disk. */
  public void wipe() {
    crash();
    trace(() -> "IS WIPED");
    tamper(SimDisk::wipe);
  }

  /**
   * Calls the node as a client would. {@code done} is called exactly once: with the reply, or with
   * {@code ifDead} if the process is gone first.
   */
  public <T> void request(BiConsumer<Core, Consumer<T>> call, T ifDead, Consumer<T> done) {
    Running asked = process;
    if (asked == null) {
      simulation.after(0, () -> done.accept(ifDead));
      return;
    }
    Consumer<T> reply = requests.add(ifDead, done);
    asked.loop.execute(() -> call.accept(asked.core, reply));
  }

  /** As {@link #request}, for a call that only the partition's shard may make. */
  public <T> void requestOnShard(
      long partitionId, Consumer<Consumer<T>> call, T ifDead, Consumer<T> done) {
    request(
        (_, reply) -> loop().loops().shardOf(partitionId).execute(() -> call.accept(reply)),
        ifDead,
        done);
  }

  /** Checks that a power cut now would leave all that the store has promised. */
  public void audit() {
    promises.audit(running().store);
  }

  private void boot() {
    trace(() -> "STARTS");
    Setup setup = simulation.setup;
    var loop = new SimLoop(simulation.scheduler, toString(), setup.shards);
    lastLoop = loop;
    loop.setMaxCycleNanos(setup.maxCycleNanos);
    simulation.scheduler.nowRunning(toString());
    exitReason = null;
    DiskStore opened;
    try {
      opened =
          DiskStore.open(
              loop,
              disk,
              disk.queues(),
              setup.store.apply(id),
              setup.releaseOf.apply(id).featureLevels(),
              e -> diskFailed(loop, e));
    } catch (IOException e) {
      loop.kill();
      disk.crash();
      exitReason = e.toString();
      trace(() -> "cannot start: " + e);
      return;
    }

    cpu.run(loop, opened::appendedPosition);
    previousProcessId = processId;
    processId = simulation.nextProcessId();
    WatchedStore store = promises.passTo(opened);
    Core.Settings settings = setup.settingsOf(id, machine, bucket, why -> exitSoon(loop, why));
    var core = new Core(loop, host.start(loop), store, settings);
    returned =
        new ReturnedMessages(
            loop, core.cluster(), core.partitions(), core.peers().rpc(), core.setAsideFiles());
    var links = (Links) core.peers();
    var linked = loop.loops().each(each -> new LinkedProcesses(simulation, links.of(each)));
    door = null;
    listener = null;
    process = new Running(loop, opened, store, core, linked);
    core.partitions().onLeadership(this::leadershipBegan);
    core.replicaManager().onEvent(this::happened);
    loop.afterEachCycle(this::checkBounds);
    simulation.started(this);
    reached(Moment.START, -1);
  }

  /** Whether the node runs, and has set-aside files that it has yet to go through. */
  public boolean isReturningMessages() {
    return isRunning()
        && (!Objects.requireNonNull(returned).waiting().isEmpty()
            || new ArchiveHealth(loop(), core().cluster(), core().archive()).isSearching());
  }

  private void diskFailed(SimLoop loop, Throwable cause) {
    if (!(cause instanceof IOException)) {
      throw new AssertionError(NO_UNEXPECTED_FAILURE + ": a disk thread of " + this, cause);
    }
    exitSoon(loop, cause.toString());
  }

  private void exitSoon(SimLoop loop, @Nullable String reason) {
    simulation.after(
        0,
        () -> {
          if (!loop.isDead()) {
            trace(() -> "exits" + (reason == null ? "" : ": " + reason));
            crash();
            exitReason = reason;
          }
        });
  }

  private void endProcess() {
    if (process != null) {
      process.store.watchedLogs().forEach(WatchedLog::durable);
      process = null;
    }
    if (lastLoop != null) {
      lastLoop.kill();
    }
    requests.abandonAll();
  }

  private void leadershipBegan(LeaderHandle leadership) {
    trace(() -> "leads s" + leadership.partitionId() + " in epoch " + leadership.epoch());
    WatchedLog log = Objects.requireNonNull(log(leadership.partitionId()));
    log.history.answers.leadershipBegan(this, leadership, log.last().term);
  }

  private void happened(NodeEvent event) {
    trace(event::toString);
    events.add(event);
    if (event.kind() == NodeEvent.Kind.DIVERGED && !mayDiverge) {
      throw Invariant.NO_DIVERGENCE_IS_REPORTED.broken(this + " reports " + event);
    }
    if (event.kind().name().startsWith("HANDED")) {
      reached(Moment.HAND_OFF, event.partitionId());
    }
  }

  private void checkBounds() {
    Store store = store();
    long unsyncedBytes = store.appendedPosition() - store.durablePosition();
    long unansweredBytes = core().replicaManager().unansweredBytes();
    if (unsyncedBytes > store.capacityBytes() + OVERSHOOT_BYTES
        || unansweredBytes > 2 * simulation.setup.unansweredBytes + OVERSHOOT_BYTES
        || unansweredBytes < 0) {
      throw MEMORY_IS_BOUNDED.broken(
          "%s holds %d bytes unsynced and %d unanswered"
              .formatted(this, unsyncedBytes, unansweredBytes));
    }
    requests.requireNoneOverdue();
  }

  public boolean hasRequests() {
    return !requests.isEmpty();
  }

  /** Null if the node is down, or has no replica of the partition. */
  public @Nullable WatchedLog log(long partitionId) {
    return process == null ? null : process.store.log(partitionId);
  }

  public long processId() {
    return processId;
  }

  public int powerCuts() {
    return powerCuts;
  }

  public void onMarkGivenUp() {
    trace(() -> "gives its mark up");
    marksGivenUp++;
  }

  /** How often the machine's memory has lost its high-water mark. */
  public int marksLost() {
    return powerCuts + marksGivenUp;
  }

  /** How often the contents of its disk have been changed behind its back. */
  public int tamperings() {
    return tamperings;
  }

  public long previousProcessId() {
    return previousProcessId;
  }

  public boolean isLinkedToProcess(long other) {
    return running().linked.of(loop()).isTo(other);
  }

  /**
   * A shard hears of a link's end later than the control loop, after the frames that it has read.
   */
  public boolean isShardLinkedToProcess(long partitionId, long other) {
    return running().linked.of(loop().loops().shardOf(partitionId)).isTo(other);
  }

  public void trace(Supplier<String> what) {
    simulation.trace.add(this, what);
  }

  public void reached(Moment moment, long partitionId) {
    simulation.history.reached(moment, this, partitionId);
  }

  private Running running() {
    if (process == null) {
      throw new IllegalStateException(this + " is not running");
    }
    return process;
  }

  @Override
  public String toString() {
    return "n" + id;
  }

  public ReturnedMessages returned() {
    return Objects.requireNonNull(returned);
  }
}
