package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.core.Core;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Timeline.Stage;
import dev.keelson.store.StoreSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * The benchmark's load, in the simulator. Messages arrive at random, whatever the answers, and a
 * wait counts from when its message was due. Like stock clients, producers and consumers stay with
 * a node until it gives them an error, and follow a leader hint at once.
 *
 * {@snippet :
 * var load = OpenLoad.on(Simulation.setup(6), 60, 3_000).withConsumers();
 * SimNode sick = load.cluster.node(2);
 * List<Long> affected = load.partitionsOn(sick);
 * sick.host().setLossShare(0.05);
 * OpenLoad.Span fault = load.runFor(seconds(10));
 * assertThat(fault.acks(affected).p99Nanos()).isLessThan(millis(20));
 * }
 */
public final class OpenLoad {
  /** Few enough that a producer's five requests in flight are a limit only in a long stall. */
  private static final double MESSAGES_PER_PRODUCER = 12;

  /** Smaller than the benchmark's, since the simulated disks keep every message in memory. */
  private static final int MESSAGE_BYTES = 200;

  /** The messages that were due, and the leaders that changed, between two instants. */
  public final class Span {
    private final long fromNanos;
    private final long toNanos = cluster.nanos();
    private final Map<Long, Integer> epochsBefore;
    private final Map<Long, Integer> epochsAfter = Map.copyOf(epochs);

    private Span(long fromNanos, Map<Long, Integer> epochsBefore) {
      this.fromNanos = fromNanos;
      this.epochsBefore = epochsBefore;
    }

    /** The waits for an acknowledgment. One that has not come counts until the present. */
    public Waits acks(List<Long> chosen) {
      return waits(Stage.ACKNOWLEDGED, chosen);
    }

    /** The waits until a consumer had the message. See {@link #withConsumers}. */
    public Waits deliveries(List<Long> chosen) {
      return waits(Stage.DELIVERED, chosen);
    }

    /** How far the partition's leader epoch rose. */
    public int leaderChanges(long partitionId) {
      return epochsAfter.getOrDefault(partitionId, 0) - epochsBefore.getOrDefault(partitionId, 0);
    }

    public int leaderChanges(List<Long> chosen) {
      return chosen.stream().mapToInt(this::leaderChanges).sum();
    }

    public int mostLeaderChanges() {
      return partitions.stream().mapToInt(this::leaderChanges).max().orElse(0);
    }

    private Waits waits(Stage stage, List<Long> chosen) {
      return Waits.of(
          chosen.stream()
              .map(id -> Objects.requireNonNull(timelines.get(id)))
              .flatMapToLong(timeline -> timeline.waits(stage, fromNanos, toNanos, cluster.nanos()))
              .sorted()
              .toArray());
    }
  }

  public final Simulation cluster;
  public final List<Long> partitions;
  private final ClientNetwork network;
  private final SplittableRandom random;
  private final Map<Long, Timeline> timelines = new LinkedHashMap<>();
  private final Map<Long, Integer> epochs = new LinkedHashMap<>();
  private final List<OpenLoadProducer> producers = new ArrayList<>();
  private double perSecond;
  private boolean consumed;
  private boolean started;
  private boolean stopped;

  /**
   * Loads these partitions equally, from the first {@link #runFor}. Nothing else may write them.
   */
  public OpenLoad(Simulation cluster, List<Long> partitions, double perSecond) {
    this.cluster = cluster;
    this.partitions = List.copyOf(partitions);
    this.network = new ClientNetwork(cluster);
    this.random = cluster.scheduler.newRandom();
    this.perSecond = perSecond;
    int producersEach = (int) Math.ceil(perSecond / partitions.size() / MESSAGES_PER_PRODUCER);
    for (long id : partitions) {
      var timeline = new Timeline();
      timelines.put(id, timeline);
      epochs.put(id, Objects.requireNonNull(cluster.leaderOf(id).leadership(id)).epoch());
      for (int i = 0; i < producersEach; i++) {
        producers.add(new OpenLoadProducer(network, id, timeline, MESSAGE_BYTES));
      }
    }
    cluster.onEachProcess(
        node ->
            node.core()
                .partitions()
                .onLeadership(led -> epochs.merge(led.partitionId(), led.epoch(), Math::max)));
  }

  /** Starts a cluster with 2 ms disks and as many streams, named s0 and so on, and loads those. */
  public static OpenLoad on(Setup setup, int streams, double perSecond) {
    Simulation cluster = setup.store(OpenLoad::store).start();
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(2)));
    cluster.withStreams("s", streams).runFor(seconds(1));
    var ids = IntStream.range(0, streams).mapToObj(i -> cluster.partitionOf("s" + i)).toList();
    return new OpenLoad(cluster, ids, perSecond);
  }

  /** A real node's store at a thirty-second of its size, since the load is scaled down too. */
  private static StoreSettings store(int node) {
    return new StoreSettings(
        node, 4 << 20, 16 << 10, 512 << 10, 4 << 20, 4 << 10, 2 << 20, 12 << 20, seconds(2));
  }

  /** Adds a live consumer for each partition. */
  public OpenLoad withConsumers() {
    consumed = true;
    timelines.forEach((id, timeline) -> new OpenLoadConsumer(network, id, timeline).fetch());
    return this;
  }

  /** How long clients wait for a silent node; 30 s by default, as with stock clients. */
  public OpenLoad requestTimeoutNanos(long nanos) {
    network.requestTimeoutNanos = nanos;
    return this;
  }

  /**
   * Stands for the Kafka listener's choice to answer a publish to a partition with
   * NOT_LEADER_OR_FOLLOWER and a hint, rather than forward it. By default it always forwards.
   */
  public OpenLoad redirectWhen(BiPredicate<Core, Long> redirects) {
    network.redirects = redirects;
    return this;
  }

  /** Adds a delay, each way, between a node and the clients. Its host's lag is to peers only. */
  public void setClientLagNanos(SimNode node, long nanos) {
    network.setLagNanos(node, nanos);
  }

  /** Changes the messages a second, over all partitions. */
  public void setRate(double perSecond) {
    this.perSecond = perSecond;
  }

  public Span runFor(long nanos) {
    if (!started) {
      started = true;
      offerLater();
    }
    long fromNanos = cluster.nanos();
    Map<Long, Integer> epochsBefore = Map.copyOf(epochs);
    cluster.runFor(nanos);
    return new Span(fromNanos, epochsBefore);
  }

  /** Ends the load, and runs until every message is acknowledged and, with consumers, delivered. */
  public void finish() {
    stopped = true;
    for (Timeline timeline : timelines.values()) {
      cluster.await(
          "every message to be acknowledged and delivered",
          () ->
              timeline.haveAllReached(Stage.ACKNOWLEDGED)
                  && (!consumed || timeline.haveAllReached(Stage.DELIVERED)));
    }
  }

  /** The partitions that have a replica on any of these nodes now. */
  public List<Long> partitionsOn(List<SimNode> nodes) {
    var metadata = cluster.metadata();
    return partitions.stream()
        .filter(id -> hasReplica(Objects.requireNonNull(metadata.placement(id)), nodes))
        .toList();
  }

  public List<Long> partitionsOn(SimNode node) {
    return partitionsOn(List.of(node));
  }

  private static boolean hasReplica(Placement placement, List<SimNode> nodes) {
    return nodes.stream().anyMatch(node -> placement.replicas().contains(node.id()));
  }

  /** The partitions that this node leads now. */
  public List<Long> partitionsLedBy(SimNode node) {
    return partitions.stream().filter(id -> node.leadership(id) != null).toList();
  }

  public List<Long> partitionsOtherThan(List<Long> some) {
    return partitions.stream().filter(id -> !some.contains(id)).toList();
  }

  /** How many errors and timeouts the producers have met, redirections included. */
  public int producerErrors() {
    return producers.stream().mapToInt(producer -> producer.route.errors()).sum();
  }

  private void offerLater() {
    cluster.after(
        (long) (random.nextExponential() * 1e9 / perSecond),
        () -> {
          if (!stopped) {
            producers.get(random.nextInt(producers.size())).offer();
            offerLater();
          }
        });
  }
}
