package dev.keelson.sim;

import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.ClusterSettings;
import dev.keelson.core.Core;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.peer.Address;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.schema.Release;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.SimDisk;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a simulated cluster. Nodes are numbered from 1, and the first ones are the seeds.
 */
public final class Setup {
  final int nodes;
  long seed = Long.getLong("sim.seed", 1);
  int seedNodes;
  int firstSeed = 1;
  boolean founds = true;
  private boolean growsController = true;
  private boolean makesSpares = true;
  IntFunction<String> rackOf = _ -> "";
  public IntFunction<StoreSettings> store = node -> SimDisk.settings(node, 1 << 20);
  long unansweredBytes = 1 << 20;
  long maxProducers = Long.MAX_VALUE;
  private int heapPerProducerRoom = 2;
  public long keepProducersNanos = Nanos.millis(ProducerLimits.KEPT_MILLIS);
  long rebuildAfterNanos = ClusterSettings.DEFAULT_REBUILD_AFTER_NANOS;
  public long restartWaitNanos = RestartWait.NO_LIMIT;
  IntFunction<Release> releaseOf = _ -> Release.ofThisBuild("simulated");
  IntUnaryOperator maxReplicas = _ -> Integer.MAX_VALUE;
  int capacity = 20_000;

  /** For each process. With 0 the seed decides. */
  int shards;

  long maxCycleNanos;
  double cpuSlowness;
  @Nullable Consumer<String> trace;
  boolean hasArchive;
  boolean usesArchive = true;
  Consumer<SimBucket> prepareBucket = _ -> {};
  @Nullable Simulation destroyed;

  Setup(int nodes) {
    this.nodes = nodes;
    this.seedNodes = Math.min(nodes, 3);
  }

  public Setup seed(long value) {
    seed = value;
    return this;
  }

  /** Keeps the controller at three replicas, so that a story can tell its nodes from the others. */
  public Setup smallController() {
    growsController = false;
    return this;
  }

  /** For a story in which a bad replica keeps its vote, as it does where no node is free. */
  public Setup withoutSpares() {
    makesSpares = false;
    return this;
  }

  /** Gives the nodes {@link Simulation#bucket}. See {@link SimNode#useBucket} for exceptions. */
  public Setup archive(boolean has) {
    hasArchive = has;
    return this;
  }

  /** Nodes start without the bucket, until they are told to {@link SimNode#useBucket use it}. */
  Setup withArchiveUnused() {
    usesArchive = false;
    return this;
  }

  /** With a bucket that is prepared before any node starts. */
  public Setup archive(Consumer<SimBucket> prepare) {
    prepareBucket = prepare;
    return archive(true);
  }

  /**
   * Starts empty nodes that have another simulation's bucket, clock and history. That one must not
   * run again.
   */
  public Simulation startInPlaceOf(Simulation old) {
    destroyed = old;
    return archive(
            bucket -> {
              bucket.objects.putAll(old.bucket().objects);
              bucket.intervalNanos = old.bucket().intervalNanos;
              bucket.graceNanos = old.bucket().graceNanos;
            })
        .seed(old.setup.seed + 1_000_003)
        .startUnfounded();
  }

  public Setup shards(int count) {
    shards = count;
    return this;
  }

  /** The number of seed nodes, which bootstrap the cluster; three by default. */
  public Setup seedNodes(int count) {
    seedNodes = count;
    return this;
  }

  /** Deals the nodes out to this many racks. */
  public Setup racks(int count) {
    return racks(id -> count == 0 ? "" : "rack" + id % count);
  }

  /** Each node's rack, given its id. It is asked at every start of the node. */
  public Setup racks(IntFunction<String> byNode) {
    rackOf = byNode;
    return this;
  }

  public String rackOf(int node) {
    return rackOf.apply(node);
  }

  /** Each node's store, given its id. The default has tiny files and 1 MiB of memory. */
  public Setup store(IntFunction<StoreSettings> settings) {
    store = settings;
    return this;
  }

  public Setup unansweredBytes(long bytes) {
    unansweredBytes = bytes;
    return this;
  }

  /** How many producers a node that starts from now on may remember. By default, all. */
  public Setup maxProducers(long count) {
    maxProducers = count;
    return this;
  }

  /** How many times its room for producers a node's heap can hold. By default, twice. */
  public Setup heapPerProducerRoom(int times) {
    heapPerProducerRoom = times;
    return this;
  }

  /** How long a producer must be idle before it may be forgotten. By default, a day. */
  public Setup keepProducersNanos(long nanos) {
    keepProducersNanos = nanos;
    return this;
  }

  private ProducerLimits producerLimits() {
    long room = maxProducers;
    return new ProducerLimits() {
      @Override
      public long maxProducers() {
        return room;
      }

      @Override
      public long maxProducersForRepairs() {
        return heapPerProducerRoom * Math.min(room, Integer.MAX_VALUE);
      }

      @Override
      public long keptMillis() {
        return Nanos.toMillis(keepProducersNanos);
      }
    };
  }

  /** How many replicas each node can run, given its id. By default, any number. */
  public Setup maxReplicas(IntUnaryOperator ofNode) {
    maxReplicas = ofNode;
    return this;
  }

  /** The release that each node runs, given its id. It is asked at every start of the node. */
  public Setup releases(IntFunction<Release> byNode) {
    releaseOf = byNode;
    return this;
  }

  /** How many publishes a second a node says that it can lead. A low figure scales a load down. */
  public Setup capacity(int perSecond) {
    capacity = perSecond;
    return this;
  }

  public Setup rebuildAfterNanos(long nanos) {
    rebuildAfterNanos = nanos;
    return this;
  }

  public Setup restartWaitNanos(long nanos) {
    restartWaitNanos = nanos;
    return this;
  }

  /** See {@link SimLoop#setMaxCycleNanos}. By default a cycle takes no time. */
  public Setup maxCycleNanos(long nanos) {
    maxCycleNanos = nanos;
    return this;
  }

  /** Every node's usual {@linkplain SimCpu#starve slowness}: 1 for an ordinary core. Default: 0. */
  public Setup cpuSlowness(double factor) {
    cpuSlowness = factor;
    return this;
  }

  /** Tells {@code lines} of every fault, entry and answer: try {@code System.out::println}. */
  public Setup trace(@Nullable Consumer<String> lines) {
    trace = lines;
    return this;
  }

  /** Starts the nodes, and runs until all of them are ready. */
  public Simulation start() {
    return startUnformed().awaitReady();
  }

  /** Starts the nodes, and lets no time pass. */
  public Simulation startUnformed() {
    return new Simulation(this);
  }

  /** As {@link #startUnformed}, but nobody founds the cluster: see {@link Simulation#init}. */
  public Simulation startUnfounded() {
    founds = false;
    return startUnformed();
  }

  Core.Settings settingsOf(int id, int machine, @Nullable SimBucket bucket, Consumer<String> exit) {
    List<Address> seeds =
        IntStream.range(firstSeed, firstSeed + seedNodes).mapToObj(Setup::peerAddress).toList();
    var cluster =
        new ClusterSettings(
            rackOf.apply(id),
            new Address("n" + machine, 9092),
            new Address("n" + machine, 8080),
            peerAddress(machine),
            maxReplicas.applyAsInt(id),
            capacity,
            rebuildAfterNanos,
            growsController,
            makesSpares,
            releaseOf.apply(id));
    return new Core.Settings(
        id,
        seeds,
        cluster,
        MemoryAccount.unlimited(),
        unansweredBytes,
        producerLimits(),
        restartWaitNanos,
        bucket == null ? null : bucket.settings(),
        exit);
  }

  public static Address peerAddress(int machine) {
    return new Address("n" + machine, 9093);
  }
}
