package dev.keelson.cluster.balance;

import dev.keelson.cluster.balance.LoadReport.Served;
import dev.keelson.cluster.gossip.ClusterQuery;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.TrafficCounters.Traffic;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks every node for its {@link LoadReport}, and gives this node's when another asks. The question
 * travels over the gossip links, so the controller opens no link for it.
 */
public final class LoadSurvey {
  private static final Logger LOG = LoggerFactory.getLogger(LoadSurvey.class);

  /** Bounds the answers, and the controller's work. Each node reports its busiest partitions. */
  private static final int MAX_PARTITIONS = 32_768;

  private static final int MIN_PARTITIONS_PER_NODE = 32;

  /** Two controllers may ask at nearly the same time, and so short a period would be all noise. */
  private static final long MIN_PERIOD_NANOS = Nanos.seconds(1);

  static final long DISK_USE_LASTS_NANOS = Nanos.seconds(15);

  /** A partition that this node leads, or has led since the last report. */
  private static final class Led {
    final LeaderHandle leadership;
    Traffic reported;

    Led(LeaderHandle leadership) {
      this.leadership = leadership;
      reported = leadership.traffic().total();
    }
  }

  private final Loop loop;
  private final int self;
  private final int capacity;
  private final ClusterQuery query;
  private final Consumer<Consumer<DiskUse>> measureDisk;
  private final Consumer<Boolean> setLoaded;
  private final Map<Long, Led> led = new LinkedHashMap<>();
  private List<Served> unreported = new ArrayList<>();
  private long reportedAtNanos;
  private boolean sampling;
  private @Nullable DiskUse disk;
  private long diskDueAtNanos;

  public LoadSurvey(
      Loop loop,
      Peers peers,
      Supplier<List<Integer>> neighbours,
      int capacity,
      Consumer<Consumer<DiskUse>> measureDisk,
      Consumer<Boolean> setLoaded) {
    this.setLoaded = setLoaded;
    this.measureDisk = measureDisk;
    this.loop = loop;
    this.self = peers.self();
    this.capacity = capacity;
    reportedAtNanos = loop.nanos();
    query = new ClusterQuery(loop, peers, Service.LOAD, neighbours, this::decode);
  }

  public void onLeadership(LeaderHandle leadership) {
    if (leadership.partitionId() != ReplicaManager.CONTROLLER_PARTITION) {
      led.put(leadership.partitionId(), new Led(leadership));
    }
  }

  /** {@code done} gets the reports of the nodes that could be reached. */
  public void ask(int nodes, Consumer<List<LoadReport>> done) {
    int partitionsPerNode = Math.max(MIN_PARTITIONS_PER_NODE, MAX_PARTITIONS / Math.max(1, nodes));
    query.ask(
        new Encoder().number(partitionsPerNode).end().written(),
        () -> false,
        answers -> done.accept(decodeAll(answers)));
  }

  private static List<LoadReport> decodeAll(ByteBuffer answers) {
    var reports = new ArrayList<LoadReport>();
    for (ByteBuffer answer : ClusterQuery.split(answers)) {
      try {
        reports.add(LoadReport.decode(answer));
      } catch (IllegalArgumentException e) {
        LOG.debug("A report of load is left out", e);
      }
    }
    return reports;
  }

  private ClusterQuery.Answer decode(ByteBuffer question) {
    var in = new Decoder(question);
    int maxPartitions = Math.clamp(in.number(), 0, MAX_PARTITIONS);
    in.end();
    return reply -> sample(() -> reply.accept(report(maxPartitions)));
  }

  /** Reads the counters, and then has the answer built. A second asker meanwhile gets none. */
  private void sample(Runnable answer) {
    if (sampling || loop.nanos() - reportedAtNanos < MIN_PERIOD_NANOS) {
      answer.run();
      return;
    }
    if (loop.nanos() >= diskDueAtNanos) {
      diskDueAtNanos = loop.nanos() + DISK_USE_LASTS_NANOS;
      measureDisk.accept(use -> disk = use);
    }
    sampling = true;
    Slices.forEach(
        loop,
        led.values(),
        this::read,
        () -> {
          sampling = false;
          answer.run();
        });
  }

  private void read(Led partition) {
    long partitionId = partition.leadership.partitionId();
    Traffic total = partition.leadership.traffic().total();
    Traffic traffic = total.minus(partition.reported);
    if (!traffic.isNone()) {
      partition.reported = total;
      unreported.add(new Served(partitionId, traffic));
    }
    if (partition.leadership.isOver()) {
      led.remove(partitionId, partition);
    }
  }

  private ByteBuffer report(int maxPartitions) {
    long periodNanos = loop.nanos() - reportedAtNanos;
    if (sampling || periodNanos < MIN_PERIOD_NANOS) {
      return ByteBuffer.allocate(0);
    }
    List<Served> served = unreported;
    unreported = new ArrayList<>();
    reportedAtNanos = loop.nanos();
    double work = served.stream().mapToDouble(Served::leaderWork).sum();
    double load = work * (double) Nanos.seconds(1) / (double) periodNanos;
    setLoaded.accept(capacity > 0 && load > TrafficBalancer.BUSY * capacity);
    if (served.size() > maxPartitions) {
      served.sort(Comparator.comparingDouble(Served::leaderWork).reversed());
      served = served.subList(0, maxPartitions);
    }
    return new LoadReport(self, capacity, periodNanos, served, disk).encode();
  }
}
