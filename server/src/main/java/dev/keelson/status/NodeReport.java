package dev.keelson.status;

import dev.keelson.partition.WaitingPartitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.health.Sickness;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.status.NodeStatus.Notice;
import dev.keelson.status.streams.ReplicaTally;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a query for status, and its wire format.
 *
 * @param latencies the histogram behind the node's {@link Traffic}. Histograms of several nodes can
 *     be added up, which quantiles cannot.
 * @param divergence says which replicas on the node disagree with their leaders; empty if none do
 * @param waitMillis see {@link PublishStats#usualLongestWaitMillis}
 * @param doubtedStart see {@link dev.keelson.cluster.Recoveries#doubtedStart}
 * @param mqttRules the digest of the node's rules, or null if it does not listen for MQTT
 * @param isStopClaimed see {@link StopClaim}; null from a node of 0.6.0
 */
record NodeReport(
    NodeStatus status,
    DurationHistogram latencies,
    String divergence,
    List<Notice> notices,
    long waitMillis,
    String doubtedStart,
    @Nullable Long mqttRules,
    List<Integer> linkedNodes,
    @Nullable Boolean isStopClaimed) {
  private static final int NOTICES_TAG = 7;

  NodeReport(NodeStatus status, DurationHistogram latencies, String divergence) {
    this(status, latencies, divergence, List.of(), 0, "", null, List.of(), null);
  }

  NodeReport withStopClaimed(boolean isClaimed) {
    return new NodeReport(
        status,
        latencies,
        divergence,
        notices,
        waitMillis,
        doubtedStart,
        mqttRules,
        linkedNodes,
        isClaimed);
  }

  /** What the nodes have to say, and what shows only when their reports are compared. */
  static Stream<Notice> noticesIn(List<NodeReport> reports) {
    var nodesByRules = new HashMap<Long, NavigableSet<Integer>>();
    for (NodeReport each : reports) {
      if (each.mqttRules != null) {
        nodesByRules.computeIfAbsent(each.mqttRules, _ -> new TreeSet<>()).add(each.status.node());
      }
    }
    List<String> sides =
        nodesByRules.values().stream()
            .sorted(Comparator.comparing(NavigableSet::first))
            .map(nodes -> Words.nodes(List.copyOf(nodes)))
            .toList();
    var differ =
        new Notice(
            true,
            "--mqtt-rules differ (%s), so where a message goes depends on its node"
                .formatted(String.join(" against ", sides)));
    return Stream.concat(
        reports.stream().flatMap(each -> each.notices.stream()),
        sides.size() > 1 ? Stream.of(differ) : Stream.empty());
  }

  ByteBuffer encode() {
    NodeStatus.Disk disk = status.disk();
    var out = new Encoder().number(status.node()).constant(disk.fitness());
    out.real(disk.latencyMillis()).real(disk.pendingMillis()).number(disk.freeBytes());
    out.number(status.leads()).number(status.follows());
    out.number(status.leaderless()).number(status.underReplicated());
    WaitingPartitions waiting = status.waiting();
    out.number(waiting.slowed()).number(waiting.stuck());
    out.list(waiting.slowNodes(), node -> out.number(node)).number(waiting.needRecovery());
    out.flag(status.leadsController());
    out.list(
        status.backlogByFollower().entrySet(),
        backlog -> out.number(backlog.getKey()).number(backlog.getValue()));
    latencies.write(out);
    Traffic traffic = status.traffic();
    out.number(traffic.messagesPerSecond()).number(traffic.bytesPerSecond());
    out.number(traffic.failuresPerSecond());
    out.list(status.events(), event -> write(out, event)).text(divergence);
    out.ignorable(1, status.certificate(), null, certificate -> write(out, certificate));
    out.ignorable(2, status.sickness(), null, out::constant);
    out.ignorable(
        NOTICES_TAG, notices, List.<Notice>of(), all -> out.list(all, notice -> notice.write(out)));
    out.ignorable(8, waiting.awaiting(), 0, count -> out.number(count));
    out.ignorable(
        9,
        waiting.awaitedNodes(),
        List.<Integer>of(),
        nodes -> out.list(nodes, node -> out.number(node)));
    out.ignorable(10, waitMillis, 0L, out::number);
    out.ignorable(20, disk.storedBytes(), 0L, out::number);
    out.ignorable(21, disk.copiedBytes(), 0L, out::number);
    out.ignorable(30, doubtedStart, "", out::text);
    out.ignorable(50, mqttRules, null, out::bits);
    out.ignorable(60, status.withSpare(), 0, count -> out.number(count));
    out.ignorable(
        61,
        status.replicasByNode(),
        Map.<Integer, ReplicaTally>of(),
        all -> out.list(all.entrySet(), each -> each.getValue().write(out.number(each.getKey()))));
    out.ignorable(62, linkedNodes, null, nodes -> out.list(nodes, node -> out.number(node)));
    out.ignorable(63, isStopClaimed, null, out::flag);
    return out.end().written();
  }

  static NodeReport decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    int node = in.integer();
    var disk =
        new NodeStatus.Disk(in.constant(Fitness.values()), in.real(), in.real(), in.number(), 0, 0);
    int leads = in.integer();
    int follows = in.integer();
    int leaderless = in.integer();
    int underReplicated = in.integer();
    int slowed = in.integer();
    int stuck = in.integer();
    List<Integer> slowNodes = in.list(in::integer);
    int needRecovery = in.integer();
    boolean leadsController = in.flag();
    var backlog = new TreeMap<Integer, Long>();
    in.list(() -> Map.entry(in.integer(), in.number()))
        .forEach(each -> backlog.put(each.getKey(), each.getValue()));
    DurationHistogram latencies = DurationHistogram.read(in);
    Traffic traffic = Traffic.of(in.number(), in.number(), in.number(), latencies);
    List<Event> events = in.list(() -> readEvent(in, node));
    String divergence = in.text();
    NodeStatus.Certificate certificate = in.tagged(1, () -> readCertificate(in));
    Sickness sickness = in.tagged(2, () -> in.constant(Sickness.values()));
    List<Notice> notices = in.tagged(NOTICES_TAG, () -> in.list(() -> Notice.read(in)), List.of());
    var waiting =
        new WaitingPartitions(
            slowed,
            stuck,
            slowNodes,
            needRecovery,
            in.tagged(8, in::integer, 0),
            in.tagged(9, () -> in.list(in::integer), List.of()));
    long waitMillis = in.tagged(10, in::number, 0L);
    disk = disk.holding(in.tagged(20, in::number, 0L), in.tagged(21, in::number, 0L));
    String doubtedStart = in.tagged(30, in::text, "");
    Long mqttRules = in.tagged(50, in::bits);
    int withSpare = in.tagged(60, in::integer, 0);
    List<Map.Entry<Integer, ReplicaTally>> tallies =
        in.tagged(
            61, () -> in.list(() -> Map.entry(in.integer(), ReplicaTally.read(in))), List.of());
    var replicasByNode = new TreeMap<Integer, ReplicaTally>();
    tallies.forEach(each -> replicasByNode.put(each.getKey(), each.getValue()));
    List<Integer> linkedNodes = in.tagged(62, () -> in.list(in::integer), List.of());
    Boolean isStopClaimed = in.tagged(63, in::flag);
    in.end();
    return new NodeReport(
        new NodeStatus(
            node,
            disk,
            leads,
            follows,
            leaderless,
            underReplicated,
            waiting,
            leadsController,
            backlog,
            withSpare,
            replicasByNode,
            traffic,
            events,
            certificate,
            sickness),
        latencies,
        divergence,
        notices,
        waitMillis,
        doubtedStart,
        mqttRules,
        linkedNodes,
        isStopClaimed);
  }

  private static void write(Encoder out, Event event) {
    out.text(event.kind()).number(event.other()).number(event.count());
    out.number(event.ageMillis()).number(event.durationMillis()).end();
  }

  private static Event readEvent(Decoder in, int node) {
    return in.end(new Event(in.text(), node, in.integer(), in.integer(), in.number(), in.number()));
  }

  private static void write(Encoder out, NodeStatus.Certificate certificate) {
    out.number(certificate.expiryMillis()).number(certificate.leftMillis());
    out.flag(certificate.reloadRefused()).end();
  }

  private static NodeStatus.Certificate readCertificate(Decoder in) {
    return in.end(new NodeStatus.Certificate(in.number(), in.number(), in.flag()));
  }
}
