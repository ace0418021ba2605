package dev.keelson.kafka.network;

import dev.keelson.door.FrontDoor;
import dev.keelson.kafka.budget.ReadSizes;
import dev.keelson.kafka.budget.RequestBudget;
import dev.keelson.kafka.budget.RequestHeap;
import dev.keelson.kafka.budget.RequestThrottle;
import dev.keelson.kafka.budget.ResponseBudget;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.WaitingLine;
import dev.keelson.partition.Partitions;
import dev.keelson.socket.Poller;
import dev.keelson.socket.ShardSeats;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A listener's connections, and what they share. The set belongs to the control loop, and any loop
 * may use the rest.
 */
public final class Connections {
  private static final long CLOSE_UNUSED_AFTER_NANOS = Nanos.millis(25);

  /** Enough for a node that was only starved, or cut off for a moment, to be back. */
  private static final long AWAIT_PEERS_NANOS = Nanos.seconds(5);

  private static final long LOOK_FOR_PEERS_NANOS = Nanos.millis(50);

  /** By then Kafka's clients have given their request up. */
  private static final long AWAIT_CHANGE_NANOS = Nanos.seconds(30);

  final Loop control;
  final List<Poller> pollers;
  final Dispatcher dispatcher;
  final FrontDoor door;
  final RequestBudget requestBudget;
  final ResponseBudget responseBudget;
  final RequestHeap heap;
  final PerLoop<RequestThrottle> throttles;
  final ShardSeats seats;
  final int maxSendBytes;

  /** Only for the control loop. */
  final RefusedChanges refusedChanges = new RefusedChanges();

  private final Partitions partitions;
  private final Set<KafkaConnection> open = new LinkedHashSet<>();

  /** See {@code KafkaListener} for the limit and the account. */
  public Connections(
      Loop control,
      List<Poller> pollers,
      Partitions partitions,
      Dispatcher dispatcher,
      FrontDoor door,
      long limitBytes,
      MemoryAccount account,
      MemoryAccount direct) {
    this.control = control;
    this.pollers = pollers;
    this.partitions = partitions;
    this.dispatcher = dispatcher;
    this.door = door;
    Loops loops = control.loops();
    requestBudget = new RequestBudget(control, direct.share(limitBytes));
    maxSendBytes = RequestBudget.maxSendBytes(limitBytes);
    responseBudget = new ResponseBudget(control, direct.share(limitBytes), open);
    heap = new RequestHeap(control, account.share(limitBytes));
    throttles =
        loops.each(
            loop -> new RequestThrottle(loop, door.quotas().largePublishes()::hasBystanders));
    seats = new ShardSeats(loops);
    control.every(ShardSeats.REVIEW_NANOS, seats::review);
    pollers.forEach(poller -> poller.holdPublishersWhile(() -> door.lines().get().isClosed()));
  }

  public void serve(Channel channel) {
    var connection = new KafkaConnection(this, channel);
    open.add(connection);
    channel.config().setRecvByteBufAllocator(new ReadSizes(connection, requestBudget));
    seats.take(control);
    connection.resume();
  }

  public ResponseBudget responseBudget() {
    return responseBudget;
  }

  public void dismissAll() {
    List.copyOf(open).forEach(KafkaConnection::dismiss);
  }

  /**
   * Closes every connection in the way that sends a Java client to a new leader soonest. That
   * client backs off if a connection closes while it is about to ask for metadata, or has asked on
   * that connection. So it gets no error before the close, and its unused bootstrap connection
   * closes a moment later. That second step also closes the sockets of a shard that is stuck.
   *
   * @param isSpared picks the clients that are left alone for now
   */
  public void hangUp(Predicate<ClientContext> isSpared) {
    List<KafkaConnection> all =
        open.stream().filter(each -> !isSpared.test(each.client())).toList();
    all.forEach(open::remove); // Or each call would queue more tasks for a shard that is stuck.
    all.forEach(each -> each.logClose("this node is cut off, or has a stuck thread"));
    all.forEach(KafkaConnection::hangUpIfUsed);
    control.schedule(
        CLOSE_UNUSED_AFTER_NANOS, () -> all.forEach(each -> closeOrSpare(each, isSpared)));
  }

  /** The client may have signed in since the first step. */
  private void closeOrSpare(KafkaConnection connection, Predicate<ClientContext> isSpared) {
    if (isSpared.test(connection.client()) && !connection.isClosed()) {
      open.add(connection);
    } else {
      closeUnused(connection);
    }
  }

  /**
   * A client that loses its connection repeats its change, and may then be told that what it has
   * created exists already. So a change that is under way gets time for its answer, unless the node
   * stays cut off.
   */
  private void closeUnused(KafkaConnection connection) {
    if (connection.unansweredChanges == 0) {
      connection.socket().close();
    } else {
      connection.socket().execute(connection::closeAfterAnswers);
      control.schedule(AWAIT_CHANGE_NANOS, connection.socket()::close);
      closeIfItStaysCutOff(connection, 0);
    }
  }

  /** Looks are counted, so the time for which this node stands still is left out. */
  private void closeIfItStaysCutOff(KafkaConnection connection, long cutOffNanos) {
    if (cutOffNanos >= AWAIT_PEERS_NANOS) {
      connection.socket().close();
    } else if (!connection.isClosed()) {
      control.schedule(
          LOOK_FOR_PEERS_NANOS,
          () ->
              closeIfItStaysCutOff(
                  connection, partitions.isCutOff() ? cutOffNanos + LOOK_FOR_PEERS_NANOS : 0));
    }
  }

  /** Closes connections whose memory others need. */
  public void evict() {
    requestBudget.evictStalled(open);
    heap.resumeThoseThatFit();
    heap.evictHeaviest(open);
    responseBudget.evict();
  }

  public boolean anyClient(Predicate<ClientContext> test) {
    return open.stream().map(KafkaConnection::client).anyMatch(test);
  }

  public int count() {
    return open.size();
  }

  public int waiting() {
    return requestBudget.waitingConnections()
        + heap.waitingConnections()
        + door.lines().all().stream().mapToInt(WaitingLine::length).sum();
  }

  public long requestBytes() {
    return requestBudget.heldBytes();
  }

  public long decodedBytes() {
    return heap.heldBytes();
  }

  void onClosed(KafkaConnection connection, Loop loop) {
    seats.leave(loop);
    control.execute(
        () -> {
          open.remove(connection);
          throttles.get().forget(connection);
        });
  }
}
