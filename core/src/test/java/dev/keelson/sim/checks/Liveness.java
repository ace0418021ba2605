package dev.keelson.sim.checks;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.checks.Invariant.PROGRESS;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.sim.Dice;
import dev.keelson.sim.RunSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimAdmin;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.sim.faults.FaultsInForce;
import dev.keelson.sim.faults.Nemesis;
import dev.keelson.sim.network.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Requires progress while faults are in force: a partition that has a {@link HealthyMajority} must
 * save a fresh publish in time, through any healthy node that can reach it. Such a publish is said
 * to be <i>owed</i>. Which publishes are owed, and by when, follows from the {@link FaultsInForce}
 * and from the logs.
 *
 * <p>The time allowed starts again whenever a fault begins or ends. So that this cannot hide a
 * stall, the nemesis is told to keep the faults as they are once a publish is late.
 */
public final class Liveness {
  /**
   * How much of a run the check saw.
   *
   * @param probes publishes that were owed, and were saved
   * @param duringFaults those of them that were saved while some fault was in force
   * @param late those of these that were held up, as by an election
   */
  public record Tally(long probes, long duringFaults, long late) {
    public static final Tally NONE = new Tally(0, 0, 0);

    public Tally plus(Tally other) {
      return new Tally(probes + other.probes, duringFaults + other.duringFaults, late + other.late);
    }
  }

  private static final long SAVED_WITHIN_NANOS = seconds(2);

  /** After a fault ends, TCP takes this long to try a connection again. */
  private static final long RECONNECT_NANOS = seconds(1);

  /**
   * A node with a slow network or processor may go on leading. Linking again and holding an
   * election take up to this many round trips.
   */
  private static final int ROUND_TRIPS_WITH_LAG = 10;

  private static final long LATE_NANOS = millis(300);

  /**
   * An ordinary failover is over sooner than this, so further faults can still strike during one.
   */
  private static final long KEEP_FAULTS_AFTER_NANOS = millis(700);

  /**
   * Keeping the faults unchanged until a later deadline than this is costly, and is done in only
   * some runs.
   */
  private static final long SHORT_LIMIT_NANOS = seconds(10);

  private static final long POLL_NANOS = millis(50);
  private static final double PROBE_CHANCE_PER_POLL = 0.2;

  /**
   * A publish that must be saved in time. Any client's publish satisfies the probe if it is as
   * recent, as large and sent to the same node.
   */
  private final class Probe {
    final String topic;
    final long partitionId;
    final SimNode entrance;
    final boolean large = dice.chance(0.5);
    final long sentNanos = simulation.nanos();
    final SimProducer producer;
    long clockStartedNanos = -1;
    long backlogNanos;
    long deadlineNanos;

    Probe(Topic topic, SimNode entrance) {
      this.topic = topic.name();
      this.partitionId = topic.partitionId(0);
      this.entrance = entrance;
      producer =
          simulation.producer(partitionId).via(() -> entrance).patience(seconds(1), millis(50));
      producer.send(List.of(new byte[large ? SimNetwork.MTU_BYTES : 1]));
    }

    boolean isSaved() {
      return simulation.history.of(partitionId).answers.hasSavedThrough(entrance, sentNanos, large);
    }
  }

  private final Simulation simulation;
  private final RunSettings settings;
  private final Nemesis nemesis;
  private final FaultsInForce faults;
  private final SimAdmin administrator;
  private final Dice dice;
  private final long longestKeptNanos;
  private final List<Probe> probes = new ArrayList<>();
  private Tally tally = Tally.NONE;
  private boolean stopped;

  public Liveness(
      Simulation simulation, RunSettings settings, Nemesis nemesis, SimAdmin administrator) {
    this.simulation = simulation;
    this.settings = settings;
    this.nemesis = nemesis;
    this.faults = nemesis.faults;
    this.administrator = administrator;
    this.dice = new Dice(simulation.scheduler.newRandom());
    longestKeptNanos = dice.chance(0.2) ? Long.MAX_VALUE : SHORT_LIMIT_NANOS;
    simulation.after(POLL_NANOS, this::poll);
  }

  /** Gives up the probes that are under way, since their producers will not retry for a while. */
  public void dropProbes() {
    probes.forEach(probe -> probe.producer.abandon());
    probes.clear();
  }

  public Tally tally() {
    return tally;
  }

  /**
   * Probes every partition through every node that can reach it, runs until all probes are saved,
   * and stops.
   */
  void finish() {
    stopped = true;
    faults.observe();
    for (Topic topic : simulation.metadata().topics()) {
      simulation.nodes().forEach(node -> probe(topic, node));
    }
    while (!probes.isEmpty()) {
      simulation.runFor(POLL_NANOS);
      judge();
    }
  }

  private void poll() {
    if (stopped) {
      return;
    }
    judge();
    nemesis.keepFaults(probes.stream().anyMatch(this::isWorthWaitingFor));
    for (Topic topic : simulation.metadata().topics()) {
      if (dice.chance(PROBE_CHANCE_PER_POLL)
          && probes.stream().noneMatch(probe -> probe.partitionId == topic.partitionId(0))) {
        probe(topic, dice.pick(simulation.nodes()));
      }
    }
    simulation.after(POLL_NANOS, this::poll);
  }

  private boolean isWorthWaitingFor(Probe probe) {
    return simulation.nanos() - probe.sentNanos >= KEEP_FAULTS_AFTER_NANOS
        && probe.deadlineNanos - simulation.nanos() <= longestKeptNanos;
  }

  private void probe(Topic topic, SimNode entrance) {
    if (!majoritiesFor(topic.name(), topic.partitionId(0), entrance).isEmpty()) {
      probes.add(new Probe(topic, entrance));
    }
  }

  private void judge() {
    for (SimNode node : simulation.nodes()) {
      if (administrator.mayBeRemoved(node)) {
        faults.begin(node, FaultsInForce.Ailment.REMOVED);
      }
    }
    faults.observe();
    probes.removeIf(
        probe -> {
          boolean over = isOver(probe);
          if (over) {
            probe.producer.abandon();
          }
          return over;
        });
  }

  /** Whether the probe is saved, or is no longer owed. Throws if its time is up. */
  private boolean isOver(Probe probe) {
    long nowNanos = simulation.nanos();
    if (probe.isSaved()) {
      int duringFault = faults.describe().isEmpty() ? 0 : 1;
      boolean late = nowNanos - probe.sentNanos >= LATE_NANOS;
      tally = tally.plus(new Tally(1, duringFault, late ? duringFault : 0));
      return true;
    }
    List<HealthyMajority> majorities =
        majoritiesFor(probe.topic, probe.partitionId, probe.entrance);
    majorities = majorities.stream().filter(any -> !any.awaitsRecordOfReturn(faults)).toList();
    if (majorities.isEmpty()
        || (settings.restartWaitNanos() == RestartWait.NO_LIMIT
            && majorities.stream().allMatch(any -> any.awaitsAbsentReplica(faults)))) {
      return true;
    }
    setDeadline(probe, majorities);
    if (nowNanos > probe.deadlineNanos) {
      if (settings.restartWaitNanos() == RestartWait.NO_LIMIT
          && majorities.stream().allMatch(any -> any.awaitsRecordOfStart(faults))) {
        return true;
      }
      NodeDump.trace(simulation);
      throw PROGRESS.broken(
          "s%d has saved nothing%s through %s for %.2f s, though %s is a healthy majority; faults: %s"
              .formatted(
                  probe.partitionId,
                  probe.large ? " large" : "",
                  probe.entrance,
                  (nowNanos - probe.clockStartedNanos) / 1e9,
                  majorities.getLast(),
                  faults.describe()));
    }
    return false;
  }

  private void setDeadline(Probe probe, List<HealthyMajority> majorities) {
    long startNanos = Math.max(probe.sentNanos, faults.changedAtNanos());
    if (startNanos != probe.clockStartedNanos) {
      long behindBytes =
          majorities.stream().mapToLong(HealthyMajority::bytesBehind).min().orElseThrow();
      probe.clockStartedNanos = startNanos;
      probe.backlogNanos =
          settings.nanosToReplicate(behindBytes + simulation.history.unansweredBytes);
      probe.deadlineNanos = 0;
    }
    long lagNanos =
        simulation.nodes().stream()
            .mapToLong(node -> node.host().lagNanos() + node.cpu().delayNanos())
            .max()
            .orElse(0);
    boolean waits = majorities.stream().allMatch(any -> any.awaitsAbsentReplica(faults));
    long deadlineNanos =
        Math.max(startNanos, faults.mendedAtNanos() + RECONNECT_NANOS)
            + SAVED_WITHIN_NANOS
            + probe.backlogNanos
            + ROUND_TRIPS_WITH_LAG * 2 * lagNanos
            + (waits ? settings.restartWaitNanos() : 0);
    probe.deadlineNanos = Math.max(probe.deadlineNanos, deadlineNanos);
  }

  /**
   * The healthy majorities that oblige the partition to save a publish sent to {@code entrance};
   * empty if there is no obligation.
   */
  private List<HealthyMajority> majoritiesFor(String topic, long partitionId, SimNode entrance) {
    Placement placement = simulation.metadata().placement(partitionId);
    if (placement == null
        || administrator.mayBeDeleted(topic)
        || !faults.isHealthy(entrance)
        || entrance.metadata().placement(partitionId) == null
        || !possibleLeaders(partitionId).stream().allMatch(leader -> canReach(entrance, leader))) {
      return List.of();
    }
    Predicate<SimNode> counts =
        node -> faults.isHealthy(node) && !faults.isSuspect(node) && !nemesis.isRotten(node);
    return HealthyMajority.allOf(simulation, placement, counts);
  }

  /**
   * The voters that are connected to a majority, whatever the state of their disks. Any of them may
   * be the leader, and a leader need not step down just because a node outside its majority cannot
   * reach it.
   */
  private List<SimNode> possibleLeaders(long partitionId) {
    var leaders = new ArrayList<SimNode>();
    for (List<Long> voters : simulation.history.of(partitionId).votersInPlay()) {
      for (long voter : voters) {
        SimNode node = nodeOf(voter);
        if (isAwake(node)
            && MemberIds.isMajority(
                voters,
                other ->
                    isAwake(nodeOf(other)) && FaultsInForce.areConnected(node, nodeOf(other)))) {
          leaders.add(node);
        }
      }
    }
    return leaders;
  }

  /**
   * Whether {@code from} can reach {@code to} directly, or through one healthy relay that is in its
   * metadata. A node that has not yet joined the cluster cannot be a relay.
   */
  private boolean canReach(SimNode from, SimNode to) {
    return simulation.nodes().stream()
        .anyMatch(
            via ->
                faults.isHealthy(via)
                    && (via.equals(from) || from.metadata().node(via.id()) != null)
                    && FaultsInForce.areConnected(from, via)
                    && FaultsInForce.areConnected(via, to));
  }

  private static boolean isAwake(SimNode node) {
    return node.isRunning() && !node.loop().isPaused();
  }

  private SimNode nodeOf(long member) {
    return simulation.node(ReplicaSlot.nodeOf(member));
  }
}
