package dev.keelson.sim;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.Recoveries.Outcome;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.RecoveryPlan;
import dev.keelson.cluster.RecoveryPlan.Loss;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.Outcome.Saved;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.partition.replica.Replica;
import dev.keelson.sim.checks.Liveness;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.faults.BucketFaults;
import dev.keelson.store.disk.SimDisk.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One random run of disasters, each followed by recoveries that crashes interrupt, and by the
 * return of the old replicas. Some of those were only paused, and a survivor may be damaged or
 * destroyed as they return. The simulator's invariants catch a fork.
 */
public final class RecoveryRun {
  /** Each of its messages has a key of its own, so compaction removes none. */
  private static final String COMPACTED = "compacted";

  /** Has a short retention, and gets messages only while a pause should keep them. */
  private static final String FLEETING = "fleeting";

  static final List<String> STREAMS = List.of("s0", "s1", "s2", "s3", COMPACTED);

  private record Sent(String stream, String text, Publish publish, int wipesBefore) {}

  private final SplittableRandom random;
  final Simulation cluster;
  private final Operator operator;
  private final List<Sent> mustSurvive = new ArrayList<>();
  private final List<Sent> allSent = new ArrayList<>();
  private int messages;
  private int wipes;
  private List<SimNode> outOfReach = List.of();

  private final boolean keepsThePause;
  private final boolean hasSpares;
  private boolean isPaused;

  public RecoveryRun(long seed, @Nullable Consumer<String> trace) {
    this(seed, trace, false, false, false);
  }

  public static RecoveryRun withAnArchive(long seed, @Nullable Consumer<String> trace) {
    return new RecoveryRun(seed, trace, false, true, false);
  }

  /** A run in which disasters strike while spares vote. */
  static SeededRun.Summary summaryWithSpares(
      long seed, @Nullable Consumer<String> trace, boolean hasArchive) {
    Simulation simulation = new RecoveryRun(seed, trace, false, hasArchive, true).run();
    return SeededRun.Summary.of(simulation, 0, Liveness.Tally.NONE, false);
  }

  /** A run in which cleanup, once paused, stays so until all disasters are over. */
  public static RecoveryRun withALastingPause(long seed) {
    return new RecoveryRun(seed, null, true, false, false);
  }

  private RecoveryRun(
      long seed,
      @Nullable Consumer<String> trace,
      boolean keepsThePause,
      boolean hasArchive,
      boolean hasSpares) {
    random = new SplittableRandom(seed);
    this.keepsThePause = keepsThePause;
    this.hasSpares = hasSpares;
    var eagerCompaction =
        List.of(
            set(CLEANUP_POLICY, "compact"),
            set(SEGMENT_MS, 500),
            set(MIN_CLEANABLE_DIRTY_RATIO, 0));
    cluster =
        Simulation.setup((hasSpares ? 4 : 3) + random.nextInt(3))
            .seed(seed)
            .archive(hasArchive)
            .trace(trace)
            .start()
            .withStreams("s", STREAMS.size() - 1)
            .withTopics(
                List.of(
                    new NewTopic(COMPACTED, 1, 3, TopicSettings.DEFAULT.with(eagerCompaction))));
    if (keepsThePause) {
      var briefly = List.of(set(RETENTION_MS, 1_000), set(SEGMENT_MS, 500));
      cluster.withTopics(
          List.of(new NewTopic(FLEETING, 1, 3, TopicSettings.DEFAULT.with(briefly))));
    }
    if (hasArchive) {
      new BucketFaults(cluster);
    }
    operator = new Operator(cluster);
    cluster.runFor(seconds(1));
  }

  /** Throws if an invariant breaks, or a message is lost that no plan gave up. */
  public Simulation run() {
    cluster.usesFrontDoor = true;
    for (int disasters = 1 + random.nextInt(2); disasters > 0; disasters--) {
      int kind = random.nextInt(4);
      if (hasSpares || kind > 1) {
        loseAMajority();
      } else if (kind == 0) {
        pauseAMajority();
      } else {
        loseTheSurvivor();
      }
      recoverUnderFaults(); // Those that had no replica within reach before.
      operator.awaitWhole();
      check();
    }
    if (isPaused) {
      publishFor(seconds(1));
      cluster.runFor(seconds(10));
      check(FLEETING);
      operator.resumeCleanup(anyRunningNode());
      isPaused = false;
      publishFor(seconds(10));
      assertThat(cluster.readAll(FLEETING)).as("what only the pause had kept").isEmpty();
      check();
    }
    if (!keepsThePause && random.nextInt(3) == 0) {
      cutOffAMajority();
    }
    return cluster;
  }

  /** The operator's word is wrong: the nodes that are given up go on acknowledging. */
  private void cutOffAMajority() {
    cluster.history.mayHaveRivals = true;
    List<SimNode> cutOff = shuffled(cluster.replicasOf(anyStream())).subList(0, 2);
    cluster.cutOff(cutOff);
    publishFor(seconds(3));
    outOfReach = cutOff;
    recover(0);
    publishFor(millis(random.nextInt(3_000)));
    outOfReach = List.of();

    cluster.network().heal();
    publishFor(seconds(10));
    recover(0);
    operator.awaitWhole();
    for (String stream : STREAMS) {
      operator.save(stream, "the end, after message " + messages++);
      checkReturned(stream);
    }
  }

  private void loseAMajority() {
    List<SimNode> away = disaster();
    recoverUnderFaults();
    publishFor(seconds(1));
    Collections.shuffle(away, random);
    for (SimNode node : away) {
      node.start();
      publishFor(random.nextBoolean() ? 0 : millis(random.nextInt(2_000)));
    }
    publishFor(seconds(2)); // By now they have heard of the recovery.
    for (int faults = random.nextInt(3); faults > 0; faults--) {
      restartAnyNode();
      publishFor(millis(random.nextInt(500)));
    }
  }

  /** Publishes wait at the paused nodes, which wake with their links and leaderships. */
  private void pauseAMajority() {
    publishFor(millis(random.nextInt(1_000)));
    List<SimNode> paused = shuffled(cluster.replicasOf(anyStream())).subList(0, 2);
    paused.forEach(SimNode::pause);
    publishFor(millis(500 + random.nextInt(2_000)));
    SimNode via = anyRunningNode();
    recoverUnderFaults();
    publishFor(seconds(1));
    via.host().setLagNanos(millis(random.nextInt(2) * (long) random.nextInt(50)));
    for (SimNode node : paused) {
      node.resume();
      publishFor(millis(random.nextInt(2) * (long) random.nextInt(100)));
    }
    publishFor(seconds(3));
    via.host().setLagNanos(0);
  }

  /**
   * Two replicas of a stream get ahead of the third, and are given up. As they return, the survivor
   * loses its disk or has a damaged segment. Their own disks are sound throughout, so every message
   * that they saved must end up in the stream or be returned.
   */
  private void loseTheSurvivor() {
    String stream = anyStream();
    List<SimNode> replicas = shuffled(cluster.replicasOf(stream));
    SimNode survivor = replicas.getFirst();
    List<SimNode> away = replicas.subList(1, 3);
    publishFor(seconds(1));
    cluster.runFor(seconds(1));
    List<Sent> shared = savedIn(stream);
    survivor.host().isolate();
    publishFor(millis(random.nextInt(3_000)));
    // A replica that has dropped what the survivor has yet to commit or call archived is set aside
    // whole.
    long id = cluster.partitionOf(stream);
    Replica kept = requireNonNull(((ReplicaHost) survivor.core().partitions()).replica(id));
    boolean hasDroppedMore =
        away.stream()
            .map(node -> node.log(id))
            .anyMatch(
                log ->
                    log != null
                        && log.base().offset() > 0
                        && (log.startOffset() > kept.state().unarchivedOffset()
                            || log.baseIndex() > kept.log().commitIndex()));
    // So is one that has applied a queue's changes, which cannot be undone.
    hasDroppedMore |= kept.state().queues().changes() > 0;
    away.forEach(this::kill);
    List<Sent> saved = savedIn(stream);
    cluster.network().heal();
    // A replica that has compacted beyond the recovery is set aside whole, and repairs nothing.
    boolean isCompacted = stream.equals(COMPACTED);
    boolean isDestroyed = random.nextBoolean() || isCompacted;
    if (!isDestroyed) {
      String prefix = "stream" + cluster.partitionOf(stream) + "-";
      survivor.rot(
          disk ->
              disk.files(Kind.SEGMENT).stream()
                  .filter(file -> file.startsWith(prefix))
                  .limit(1)
                  .forEach(file -> disk.spoilByte(file, 20)));
    }
    cluster.runFor(seconds(2));
    recover(0);

    away.forEach(SimNode::start);
    long version = survivor.metadata().lastRecoveryVersion();
    cluster.await(
        "the news", () -> away.stream().allMatch(node -> node.metadata().version() >= version));
    cluster.runFor(millis(random.nextInt(random.nextBoolean() ? 20 : 500)));
    if (isDestroyed) {
      wipe(survivor);
    }
    if (random.nextBoolean()) {
      kill(away.getFirst());
      away.getFirst().start();
    }
    cluster.runFor(seconds(5));
    recover(0);
    operator.awaitWhole();

    var found = new HashSet<>(cluster.readAll(stream));
    if (!isCompacted && !(isDestroyed && hasDroppedMore)) {
      assertThat(found).as("%s, below the recovery", stream).containsAll(textsOf(shared));
    }
    found.addAll(operator.returnedOf(stream));
    assertThat(found).as("%s and what is returned", stream).containsAll(textsOf(saved));
  }

  private List<Sent> savedIn(String stream) {
    return mustSurvive.stream()
        .filter(sent -> sent.stream.equals(stream) && sent.publish.isSaved())
        .toList();
  }

  private static List<String> textsOf(List<Sent> sent) {
    return sent.stream().map(Sent::text).toList();
  }

  private String anyStream() {
    return STREAMS.get(random.nextInt(STREAMS.size()));
  }

  private List<SimNode> shuffled(List<SimNode> nodes) {
    var copy = new ArrayList<>(nodes);
    Collections.shuffle(copy, random);
    return copy;
  }

  /** Returns the nodes that stay away. The others keep their disks, though perhaps as copies. */
  private List<SimNode> disaster() {
    List<SimNode> nodes = shuffled(cluster.nodes());
    publishFor(millis(random.nextInt(1_000)));
    if (hasSpares) {
      SimNode bad = anyRunningNode();
      bad.disk().freeze();
      publishFor(millis(1_500 + random.nextInt(5_000)));
      bad.disk().thaw();
      publishFor(millis(random.nextInt(2) * (long) random.nextInt(2_000)));
    }
    if (random.nextBoolean()) {
      nodes.getLast().host().isolate();
      publishFor(millis(random.nextInt(2_000)));
    }
    var away = new ArrayList<SimNode>();
    var victims =
        random.nextInt(4) == 0 ? nodes : nodes.subList(0, 2 + random.nextInt(nodes.size() - 2));
    for (SimNode node : victims) {
      kill(node);
      publishFor(millis(random.nextInt(3) * 20L));
    }
    cluster.network().heal();
    List<SimNode> seeds = cluster.nodes().subList(0, 3);
    boolean wipesSeeds = victims.containsAll(seeds) && random.nextInt(3) == 0;
    for (SimNode node : victims) {
      // At least one node stays, with its metadata.
      int fate = wipesSeeds && seeds.contains(node) ? 1 : random.nextInt(4);
      switch (node.equals(nodes.getLast()) ? 0 : fate) {
        case 0 -> node.restartOnCopyOf(node.disk().backup());
        case 1 -> wipe(node);
        default -> away.add(node);
      }
    }
    cluster.runFor(seconds(2));
    return away;
  }

  private void recoverUnderFaults() {
    recover(random.nextInt(4));
  }

  private void recover(int faults) {
    int faultsLeft = faults;
    for (int attempt = 0; attempt < 100; attempt++) {
      SimNode via = anyRunningNode();
      if (operator.tryToPlan(via, Scope.ALL) instanceof Recoveries.Done(var plan)) {
        if (plan.partitions().isEmpty()
            && plan.skipped().stream().allMatch(s -> s.why() == RecoveryPlan.Obstacle.NO_REPLICA)) {
          if (keepsThePause) {
            isPaused |= PausedCleanup.isOn(via.metadata());
          } else if (PausedCleanup.isOn(via.metadata())) {
            via.core().cluster().submit(Operator.ACTOR, PausedCleanup.RESUME, _ -> {});
          }
          return;
        }
        plan.partitions().forEach(this::accept);
        List<Outcome> outcomes = operator.begin(via, Scope.ALL, plan);
        List<Outcome> rival =
            random.nextInt(4) == 0 ? operator.begin(anyRunningNode(), Scope.ALL, plan) : outcomes;
        if (faultsLeft-- > 0) {
          // Collecting the nodes' logs comes first, and waits for the nodes that are away.
          long version = cluster.metadata().version();
          cluster.runUntil(() -> cluster.metadata().version() > version, seconds(3));
          cluster.runFor(millis(random.nextInt(random.nextBoolean() ? 10 : 600)));
          restartAnyNode();
        }
        cluster.await("the recovery to end", () -> !outcomes.isEmpty() && !rival.isEmpty());
      }
      publishFor(seconds(2));
    }
    throw new AssertionError(
        "the recovery never ended: " + operator.tryToPlan(anyRunningNode(), Scope.ALL));
  }

  /** The operator gives up only what the plan says may be lost. */
  private void accept(RecoveryPlan.Partition planned) {
    if (planned.loss() != Loss.NONE_KNOWN) {
      long keptOffset = Math.max(planned.savedOffset(), endOfSparesBehind(planned));
      mustSurvive.removeIf(
          sent ->
              sent.stream.equals(planned.stream())
                  && !(sent.publish.outcome() instanceof Saved(long offset, _)
                      && offset < keptOffset));
    }
  }

  /**
   * No plan may give up what a spare within reach has saved, if it continues the survivor's log.
   */
  private long endOfSparesBehind(RecoveryPlan.Partition planned) {
    String stream = planned.stream();
    if (stream == null || !STREAMS.contains(stream)) {
      return 0;
    }
    long id = cluster.partitionOf(stream);
    Replica survivor = replicaOn(cluster.node(planned.survivor()), id);
    if (survivor == null || planned.savedOffset() == 0) {
      return 0;
    }
    return cluster.nodes().stream()
        .filter(node -> !planned.unreachable().contains(node.id()))
        .map(node -> replicaOn(node, id))
        .filter(spare -> spare != null && spare.lacksHistory() && !spare.isFenced())
        .filter(spare -> spare.log().baseIndex() <= survivor.log().commitIndex())
        .mapToLong(spare -> Math.min(spare.state().endOffset(), spare.log().endOffset()))
        .reduce(0, Math::max);
  }

  private @Nullable Replica replicaOn(SimNode node, long partitionId) {
    return node.isRunning() && !node.loop().isPaused() && !outOfReach.contains(node)
        ? ((ReplicaHost) node.core().partitions()).replica(partitionId)
        : null;
  }

  private void check() {
    STREAMS.forEach(this::check);
  }

  private void check(String stream) {
    operator.save(stream, "the end, after message " + messages++);
    Map<Long, String> read = operator.readByOffset(stream);
    checkReturned(stream);
    for (Sent sent : mustSurvive) {
      if (sent.stream.equals(stream) && sent.publish.outcome() instanceof Saved(long offset, _)) {
        assertThat(read.get(offset)).as("offset %d of %s", offset, stream).isEqualTo(sent.text);
      }
    }
  }

  /**
   * Whatever a plan gave up, every node is back. A message was saved on two disks, so it can be
   * missing only if two have been wiped since it was sent.
   */
  private void checkReturned(String stream) {
    List<String> owed =
        allSent.stream()
            .filter(sent -> sent.stream.equals(stream) && sent.publish.isSaved())
            .filter(sent -> wipes - sent.wipesBefore < 2)
            .map(Sent::text)
            .toList();
    List<String> readable = operator.readWithReturned(stream);
    assertThat(readable).as("%s and what is returned", stream).doesNotHaveDuplicates();

    var missing = new TreeSet<>(owed);
    cluster.nodes().forEach(node -> missing.addAll(Operator.setAsideOn(node)));
    missing.retainAll(
        allSent.stream()
            .filter(sent -> sent.stream.equals(stream))
            .map(Sent::text)
            .collect(toSet()));
    readable.forEach(missing::remove);
    assertThat(missing).as("what is missing of %s, though it is on a disk", stream).isEmpty();
  }

  private void wipe(SimNode node) {
    wipes++;
    node.wipe();
    node.start();
  }

  private void publishFor(long nanos) {
    for (long end = cluster.nanos() + nanos; cluster.nanos() < end; cluster.runFor(millis(20))) {
      String stream = isPaused && random.nextInt(5) == 0 ? FLEETING : anyStream();
      String text =
          (stream.equals(COMPACTED) ? SimBatches.keyed(messages) : "") + "message " + messages++;
      SimNode via = cluster.node(1 + random.nextInt(cluster.nodes().size()));
      allSent.add(new Sent(stream, text, cluster.publish(via, stream, text), wipes));
      mustSurvive.add(allSent.getLast());
    }
  }

  private void restartAnyNode() {
    SimNode node = anyRunningNode();
    kill(node);
    cluster.runFor(millis(random.nextInt(100)));
    node.start();
  }

  private void kill(SimNode node) {
    if (random.nextBoolean()) {
      node.crash();
    } else {
      node.cutPower();
    }
  }

  private SimNode anyRunningNode() {
    List<SimNode> running =
        cluster.nodes().stream()
            .filter(node -> node.isRunning() && !node.loop().isPaused())
            .filter(node -> !outOfReach.contains(node))
            .toList();
    return running.get(random.nextInt(running.size()));
  }
}
