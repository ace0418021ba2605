package dev.keelson.activity;

import dev.keelson.activity.TrafficView.Entry;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.gossip.ClusterQuery;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.Rates;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.status.NodeMonitor;
import dev.keelson.status.StatusCollector;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Adds up all nodes' rates and sizes. Each node tells of its busiest or largest few hundred. */
public final class TrafficSurvey {
  private static final byte QUESTION = 16;

  /** Of streams, and of users, in all nodes' answers together. */
  private static final int MAX_ENTRIES = 30_000;

  private static final int MIN_ENTRIES_PER_NODE = 250;

  /** The ordinal is sent between nodes. */
  public enum Order {
    RATE,
    SIZE;

    Comparator<Entry> greatestFirst() {
      Comparator<Entry> rising =
          this == RATE
              ? Comparator.comparingDouble(entry -> entry.perSecond().bytes())
              : Comparator.comparingLong(Entry::sizeBytes);
      return rising.reversed().thenComparing(Entry::name);
    }
  }

  private final Loop loop;
  private final Cluster cluster;
  private final NodeMonitor monitor;
  private final StatusCollector collector;
  private final TrafficMeter meter;
  private final Executor workers;

  public TrafficSurvey(
      Loop loop,
      Cluster cluster,
      NodeMonitor monitor,
      StatusCollector collector,
      TrafficMeter meter,
      Executor workers) {
    this.loop = loop;
    this.cluster = cluster;
    this.monitor = monitor;
    this.collector = collector;
    this.meter = meter;
    this.workers = workers;
    collector.answer(QUESTION, this::decode);
  }

  /** Names must contain {@code search}. The supplier is for another thread. */
  public void ask(
      Order order,
      String search,
      int limit,
      BooleanSupplier abandoned,
      Consumer<Supplier<TrafficView>> done) {
    int nodes = cluster.metadata().nodes().size();
    int most = Math.max(MIN_ENTRIES_PER_NODE, MAX_ENTRIES / Math.max(1, nodes));
    collector.ask(
        QUESTION,
        new Encoder().constant(order).text(search.toLowerCase(Locale.ROOT)).number(most).end(),
        abandoned,
        answers -> done.accept(() -> sum(answers, nodes, order, limit)));
  }

  private static TrafficView sum(List<ByteBuffer> answers, int nodes, Order order, int limit) {
    var streams = new HashMap<String, Entry>();
    var users = new HashMap<String, Entry>();
    boolean isComplete = answers.size() >= nodes;
    for (ByteBuffer answer : answers) {
      var in = new Decoder(answer);
      for (Map<String, Entry> sums : List.of(streams, users)) {
        in.list(() -> in.end(new Entry(in.text(), Rates.read(in), in.number())))
            .forEach(each -> sums.merge(each.name(), each, Entry::plus));
        isComplete &= in.flag();
      }
    }
    return new TrafficView(
        top(streams.values(), order, limit), top(users.values(), Order.RATE, limit), isComplete);
  }

  private static List<Entry> top(Collection<Entry> entries, Order order, int limit) {
    return entries.stream().sorted(order.greatestFirst()).limit(limit).toList();
  }

  private ClusterQuery.Answer decode(ByteBuffer question) {
    var in = new Decoder(question);
    Order order = in.constant(Order.values());
    String search = in.text();
    int most = in.end(Math.clamp(in.number(), 0, MAX_ENTRIES));
    return reply -> monitor.whenFresh(() -> answer(order, search, most, reply));
  }

  private void answer(Order order, String search, int most, Consumer<ByteBuffer> reply) {
    Metadata metadata = cluster.metadata();
    var sizes = new HashMap<String, Long>();
    Consumer<ReplicaStatus> addSize =
        replica -> {
          Topic topic = metadata.topicOf(replica.partitionId());
          if (topic != null && replica.leader() == cluster.self() && !topic.settings().internal()) {
            sizes.merge(topic.name(), replica.sizeBytes() + replica.archivedBytes(), Long::sum);
          }
        };
    Map<String, Rates> streams = meter.streams();
    Map<String, Rates> users = meter.users();
    Runnable encode =
        () -> {
          var out = new Encoder();
          write(out, entriesOf(streams, sizes, search), order, most);
          write(out, entriesOf(users, Map.of(), search), Order.RATE, most);
          loop.execute(() -> reply.accept(out.end().written()));
        };
    Slices.forEach(loop, monitor.replicas(), addSize, () -> workers.execute(encode));
  }

  private static Collection<Entry> entriesOf(
      Map<String, Rates> rates, Map<String, Long> sizes, String search) {
    var entries = new HashMap<String, Entry>();
    rates.forEach((name, each) -> entries.put(name, new Entry(name, each, 0)));
    sizes.forEach(
        (name, bytes) -> entries.merge(name, new Entry(name, Rates.NONE, bytes), Entry::plus));
    entries.keySet().removeIf(name -> !name.toLowerCase(Locale.ROOT).contains(search));
    return entries.values();
  }

  /** An idle stream that is left out makes no rate too low. */
  private static void write(Encoder out, Collection<Entry> entries, Order order, int most) {
    List<Entry> told = top(entries, order, most);
    out.list(
        told, each -> each.perSecond().write(out.text(each.name())).number(each.sizeBytes()).end());
    out.flag(
        told.size() == entries.size()
            || (order == Order.RATE && !told.isEmpty() && told.getLast().perSecond().bytes() == 0));
  }
}
