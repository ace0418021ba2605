package dev.keelson.kafka;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.stream.Streams;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Speaks Kafka's protocol on the connections that it is given. Use it only on the loop. */
public final class KafkaDoor {
  public static final int SENDERS = Couriers.THREADS;

  private static final long PATROL_NANOS = Nanos.millis(50);

  private final Loop loop;
  private final Streams streams;
  private final Cluster cluster;

  private final Dispatcher dispatcher = new Dispatcher();
  private final Inflow inflow;
  private final Outflow outflow;
  private final RequestHeap heap;
  private final Turns turns;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Consumer<Connection> onClosed = connections::remove;
  private final ProduceApi produce;
  private boolean wasReady;

  /**
   * Makes a door that serves topics. {@link Codecs#load} must have been called.
   *
   * @param limitBytes the size of each of four budgets: for requests that have not fully arrived or
   *     cannot start yet, for requests in progress, for fetch sessions, and for answers that
   *     clients have not read. Connections are bounded by the caller.
   * @param account what requests in progress and fetch sessions borrow from
   * @param background for large batches and answers. It gets at most one task a connection.
   * @param senders {@link #SENDERS} threads that help a busy loop to write answers
   * @param onLoop runs a task on the loop, from any thread
   */
  public KafkaDoor(
      Loop loop,
      Streams streams,
      Cluster cluster,
      long limitBytes,
      HeapAccount account,
      Executor background,
      Executor senders,
      Executor onLoop) {
    this.loop = loop;
    this.streams = streams;
    this.cluster = cluster;

    this.inflow = new Inflow(loop, streams, limitBytes);
    this.outflow = new Outflow(loop, limitBytes, senders);

    this.heap = new RequestHeap(loop, account.share(limitBytes));
    this.turns = new Turns(loop);
    var news = new News(loop, streams, cluster);
    var routing = new Routing(loop, streams, cluster, news);
    var unpacker = new Unpacker(loop, background, onLoop);
    this.produce = new ProduceApi(loop, streams, routing, news, unpacker);
    register(produce);
    register(new InitProducerIdApi(loop));
    register(
        new FetchApi(
            loop, routing, news, outflow, account.lastingShare(limitBytes + limitBytes / 4)));
    register(new ListOffsetsApi(loop, routing, unpacker));
    register(new OffsetForLeaderEpochApi(routing));
    register(new DeleteRecordsApi(routing));
    register(new MetadataApi(cluster, routing, news, new LongAnswers(loop, background, onLoop)));
    register(new DescribeClusterApi(cluster, routing));
    register(new CreateTopicsApi(cluster));
    register(new DeleteTopicsApi(cluster, routing, news));
    register(new CreatePartitionsApi(cluster, news));
    register(new DescribeConfigsApi(cluster, news));
    register(new IncrementalAlterConfigsApi(cluster, news));
    loop.every(PATROL_NANOS, this::patrol);
  }

  public void register(Api<?> api) {
    dispatcher.register(api);
  }

  /** Replaces {@link Guard#OPEN}. */
  public void guard(Guard guard) {
    dispatcher.guard(guard);
  }

  public void onPublish(PublishListener listener) {
    produce.onPublish(listener);
  }

  /** Takes a new connection, behind whatever handlers (such as TLS) its pipeline already has. */
  public void serve(Channel channel) {
    // A node that has yet to catch up would tell clients that their topics do not exist.
    wasReady = wasReady || cluster.isReady();
    if (!wasReady || streams.isCutOff()) {
      channel.close();
      return;
    }
    var connection =
        new Connection(loop, channel, dispatcher, inflow, outflow, heap, turns, onClosed);
    connections.add(connection);
    channel.config().setRecvByteBufAllocator(new ReadSizes(connection, inflow));
    channel.pipeline().addLast(connection);
  }

  /** For a node that is about to stop: sends producers to their leaders, instead of forwarding. */
  public void redirectProducers() {
    produce.redirect();
  }

  /** For its last moments: stores nothing more, so that no outcome need be left unknown. */
  public void refusePublishes() {
    produce.refuseAll();
  }

  /** Answers what is pending and closes every connection, so that clients look elsewhere. */
  public void dismissClients() {
    List.copyOf(connections).forEach(Connection::dismiss);
  }

  public DoorStats stats() {
    return new DoorStats(
        connections.size(),
        inflow.waitingConnections() + heap.waitingConnections(),
        inflow.heldBytes(),
        heap.heldBytes(),
        outflow.heldBytes(),
        dispatcher.failures());
  }

  private void patrol() {
    if (streams.isCutOff()) {
      dismissClients();
    }
    inflow.evictStalled(connections);
    heap.resumeThoseThatFit();
    heap.evictHeaviest(connections);
    outflow.evict(connections);
  }
}
