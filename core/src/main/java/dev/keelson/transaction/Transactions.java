package dev.keelson.transaction;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.archive.CommittedPartitions;
import dev.keelson.cluster.archive.ConsistentCuts;
import dev.keelson.cluster.archive.CutSteps;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.returned.Coordinators;
import dev.keelson.coordinator.CoordinatorHost;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.coordinator.LeaderCalls;
import dev.keelson.coordinator.Protocol;
import dev.keelson.coordinator.SharedRoom;
import dev.keelson.coordinator.StateTopic;
import dev.keelson.group.Groups;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerIds;
import dev.keelson.partition.Transaction;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.transaction.TransactionReply.Description;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.agrona.collections.MutableInteger;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A node's way to the coordinators, and its part in running them. Any loop may call, and is called
 * back, unless a method says otherwise.
 */
public final class Transactions implements CutSteps.Coordinators, Coordinators {
  /** Flink's sink asks for this much by default. */
  public static final int MAX_TIMEOUT_MILLIS = 3_600_000;

  public static final int IDS_PER_PAGE = 500;

  /** Fixed, because the partition follows from a transactional ID, and from a producer ID. */
  public static final int PARTITIONS = 16;

  static final long LASTING_MILLIS = 15_000;

  private static final long LISTED_AFTER_LEADING_NANOS = Nanos.seconds(10);
  private static final long CALL_TIMEOUT_NANOS = Nanos.seconds(2);
  private static final long PATIENCE_NANOS = Nanos.seconds(5);

  private static final int MAX_ID_CHARS = 1_000;

  /** The partitions of one transaction join from several nodes, a moment apart. */
  private static final int BATCHES_IN_FLIGHT = 8;

  private static final Protocol<TransactionRequest, TransactionReply> PROTOCOL =
      new Protocol<>(
          Service.TRANSACTIONS,
          TransactionRequest::write,
          TransactionRequest::read,
          TransactionReply::write,
          TransactionReply::read,
          TransactionReply.NOT_HERE);

  private final Loops loops;
  private final Function<Loop, PeerRpc> rpcs;
  private final Cluster cluster;
  private final StateTopic topic;
  private final CoordinatorHost<TransactionCoordinator> coordinators;
  private final Markers markers;
  private final long nodeBytes;
  private final Map<Long, Long> listedUntilNanos = new HashMap<>();

  /** Each entry belongs to its partition's shard. */
  private final Map<Long, LeaderCalls<TransactionRequest, TransactionReply>> calls =
      new ConcurrentHashMap<>();

  /**
   * {@code nodeBytes} is the heap for IDs. Each partition gets an equal part, since one node may
   * come to lead them all.
   */
  public Transactions(
      Loop control,
      Function<Loop, PeerRpc> rpcs,
      Partitions partitions,
      Cluster cluster,
      Groups groups,
      long nodeBytes) {
    this.loops = control.loops();
    this.rpcs = rpcs;
    this.cluster = cluster;
    this.nodeBytes = nodeBytes;
    topic = new StateTopic(cluster, Topic.TRANSACTIONS, StateTopic.COMPACTED, () -> PARTITIONS);
    markers = new Markers(loops, partitions, cluster, groups);
    coordinators =
        new CoordinatorHost<>(
            control,
            partitions,
            cluster,
            this::coordinatedIds,
            BATCHES_IN_FLIGHT,
            this::newCoordinator);
    coordinators.serve(rpcs, PROTOCOL, TransactionCoordinator::serve);
    new OrphanSweeper(control, markers, this::inquire);
    cluster.onLeaderChange(this::onLeaderChange);
  }

  public static boolean isValidId(String id) {
    return !id.isEmpty() && id.length() <= MAX_ID_CHARS && !TransactionalId.isOfDoubt(id);
  }

  public boolean areOn() {
    return whyOff() == null;
  }

  /** A sentence for a client, or null if the cluster can have transactions. */
  public @Nullable String whyOff() {
    Topic named = cluster.metadata().topic(Topic.TRANSACTIONS);
    return named == null || named.settings().internal()
        ? null
        : "This cluster has no transactions while a stream has the name "
            + Topic.TRANSACTIONS
            + ". Delete that stream.";
  }

  /** See {@link StateTopic#prepare}. */
  public void prepare(Runnable done) {
    topic.prepare(done);
  }

  /** The ID's partition, or -1 before {@link #prepare} has worked. */
  public long partitionOf(String id) {
    return topic.partitionOf(Hash.of(id));
  }

  /** Where an ID's requests are best sent: to its coordinator, or else here, to be forwarded. */
  public @Nullable Node nodeFor(String id) {
    return topic.nodeFor(partitionOf(id));
  }

  /**
   * Null if this node is stopping, since it would close the connection that a commit is drawn to.
   */
  public @Nullable Node selfUnlessLeaving() {
    return cluster.fitnessOf(cluster.self()) == Fitness.LEAVING
        ? null
        : cluster.metadata().node(cluster.self());
  }

  /**
   * The partitions whose IDs this node lists, or null while one has no leader that is up. A client
   * asks every node, and nodes hear of a new leader at different times. So the old one goes on
   * listing for a while: an ID may then come twice, but is not left out. Only for the control loop.
   */
  public @Nullable List<Integer> listedPartitions() {
    var listed = new ArrayList<Integer>();
    List<Long> all = topic.partitionIds();
    for (long partitionId : all) {
      LeaderAndEpoch leader = cluster.leaderOf(partitionId);
      if (leader == null || !cluster.isUp(leader.node())) {
        return null;
      } else if (leader.node() == cluster.self()
          || loops.nanos() < listedUntilNanos.getOrDefault(partitionId, 0L)) {
        listed.add(all.indexOf(partitionId));
      }
    }
    return listed;
  }

  private void onLeaderChange(long partitionId) {
    LeaderAndEpoch leader =
        topic.partitionIds().contains(partitionId) ? cluster.leaderOf(partitionId) : null;
    if (leader != null && leader.node() == cluster.self()) {
      listedUntilNanos.put(partitionId, Long.MAX_VALUE);
    } else if (leader != null) {
      listedUntilNanos.replace(
          partitionId, Long.MAX_VALUE, loops.nanos() + LISTED_AFTER_LEADING_NANOS);
    }
  }

  /** Asks the coordinator that the request concerns. */
  public void ask(TransactionRequest request, Consumer<TransactionReply> done) {
    send(request, () -> true, done);
  }

  @Override
  public void commitIfInDoubt(Transaction transaction) {
    ask(new TransactionRequest.Resolve(transaction, true), _ -> {});
  }

  /**
   * The same for a client, which may give its request up and go on by another connection. The
   * request is repeated only while the client is waiting, which is asked on the caller's loop.
   */
  public void ask(TransactionRequest request, Requester client, Consumer<TransactionReply> done) {
    if (request instanceof TransactionRequest.Init init) {
      takeOver(init.replacing(TransactionReply.NOT_HERE.current()), client, done);
    } else {
      send(request, client.isWaiting(), done);
    }
  }

  /**
   * Gives a transactional ID to a new producer. A request that its client gave up must not fence
   * that client's later one. So the coordinator first names the present holder, and the request is
   * sent again, to replace that holder, only if the client is still waiting and may have sent it
   * after the holder began. Otherwise the client is told to ask again, which a client that has
   * given up never does.
   */
  private void takeOver(
      TransactionRequest.Init init, Requester client, Consumer<TransactionReply> done) {
    send(
        init,
        client.isWaiting(),
        reply -> {
          boolean mayPrecedeHolder =
              reply.openMillis() >= 0
                  && Nanos.toMillis(client.ageNanos(loops.nanos())) > reply.openMillis() + 1;
          if (reply.error() == Errors.CONCURRENT_TRANSACTIONS
              && reply.namesTransaction()
              && !mayPrecedeHolder
              && client.isWaiting().getAsBoolean()) {
            takeOver(init.replacing(reply.current()), client, done);
          } else {
            done.accept(reply);
          }
        });
  }

  private void send(
      TransactionRequest request, BooleanSupplier isWaiting, Consumer<TransactionReply> done) {
    long hash =
        switch (request) {
          case TransactionRequest.Init init -> Hash.of(init.holder().id());
          case TransactionRequest.Join join -> Hash.of(join.holder().id());
          case TransactionRequest.Verify verify -> Hash.of(verify.holder().id());
          case TransactionRequest.End end -> Hash.of(end.holder().id());
          case TransactionRequest.Describe describe -> Hash.of(describe.id());
          case TransactionRequest.Inquire inquiry -> inquiry.transaction().producerId();
          case TransactionRequest.Resolve resolve -> resolve.transaction().producerId();
          case TransactionRequest.Abort abort -> abort.producerId();
          case TransactionRequest.ListAfter page -> page.partition();
        };
    if (request instanceof TransactionRequest.Join
        || request instanceof TransactionRequest.Verify) {
      prepareIfMissing();
    }
    sendTo(topic.partitionOf(hash), request, isWaiting, done);
  }

  /**
   * After a restore the topic may be missing. A producer from before it does not ask where its
   * coordinator is, which would create the topic. But it needs a coordinator to tell it that it is
   * fenced.
   */
  private void prepareIfMissing() {
    if (cluster.metadata().topic(Topic.TRANSACTIONS) == null) {
      loops.control().execute(() -> prepare(() -> {}));
    }
  }

  @Override
  public void findStage(Transaction transaction, long partitionId, Consumer<Stage> done) {
    inquire(
        new TransactionRequest.Inquire(
            transaction, Participants.ofPartitions(List.of(partitionId))),
        reply -> done.accept(stageIn(reply)));
  }

  private static Stage stageIn(TransactionReply reply) {
    if (reply.error() == Errors.INVALID_TXN_STATE) {
      return Stage.OVER;
    }
    return reply.error() == Errors.NONE && !reply.namesTransaction()
        ? Stage.DECIDED
        : Stage.UNDECIDED;
  }

  /**
   * A transaction counts as unknown only if the present topic and every displaced one say so. While
   * a topic that a recovery lacked may yet return, there is no answer.
   */
  private void inquire(TransactionRequest.Inquire inquiry, Consumer<TransactionReply> done) {
    prepare(() -> ask(inquiry, reply -> inquireOfDisplaced(0, inquiry, reply, done)));
  }

  private void inquireOfDisplaced(
      int index,
      TransactionRequest.Inquire inquiry,
      TransactionReply soFar,
      Consumer<TransactionReply> done) {
    List<Topic> displaced = cluster.metadata().displacedFrom(Topic.TRANSACTIONS);
    if (PausedCleanup.mayYetReturn(Topic.TRANSACTIONS, cluster.metadata())) {
      done.accept(TransactionReply.NOT_HERE);
      return;
    } else if (soFar.error() != Errors.INVALID_TXN_STATE || index >= displaced.size()) {
      done.accept(soFar);
      return;
    }
    int partition = Math.floorMod(inquiry.transaction().producerId(), PARTITIONS);
    sendTo(
        displaced.get(index).partitionId(partition),
        inquiry,
        () -> true,
        reply ->
            // "May have been lost" from one coordinator outranks "unknown" from the next.
            inquireOfDisplaced(
                index + 1,
                inquiry,
                reply.error() == Errors.INVALID_TXN_STATE && soFar.namesTransaction()
                    ? soFar
                    : reply,
                done));
  }

  private void sendTo(
      long partitionId,
      TransactionRequest request,
      BooleanSupplier isWaiting,
      Consumer<TransactionReply> done) {
    Consumer<TransactionReply> reply = loops.replyHere(done);
    Loop caller = loops.current();
    Consumer<Consumer<Boolean>> isWanted =
        then -> {
          Consumer<Boolean> answer = loops.replyHere(then);
          caller.execute(() -> answer.accept(isWaiting.getAsBoolean()));
        };
    long patienceNanos = partitionId < 0 ? 0 : PATIENCE_NANOS;
    loops
        .shardOf(partitionId)
        .execute(
            () ->
                calls
                    .computeIfAbsent(partitionId, this::newCalls)
                    .repeatWhile(
                        isWanted, () -> request, CALL_TIMEOUT_NANOS, patienceNanos, reply));
  }

  private LeaderCalls<TransactionRequest, TransactionReply> newCalls(long partitionId) {
    Loop shard = loops.shardOf(partitionId);
    return new LeaderCalls<>(shard, rpcs.apply(shard), cluster, partitionId, PROTOCOL);
  }

  /**
   * The transactions that are coordinated here, and have held their readers back for long or are in
   * doubt. The oldest come first.
   */
  public List<Description> lasting() {
    return coordinators
        .all()
        .flatMap(each -> each.lasting().stream())
        .sorted(Comparator.comparingLong(Description::beganMillis))
        .toList();
  }

  /** The heap that the IDs which are coordinated here take. */
  public long usedBytes() {
    return coordinators.usedBytes();
  }

  /** Open transactions always have half of the IDs' full room on top, since a refusal is fatal. */
  public SharedRoom room() {
    return coordinators.room(nodeBytes, 1).withSure(nodeBytes / 2);
  }

  /** The share of its room that the fullest coordinator here has in use. */
  public double fullness() {
    return coordinators.fullness();
  }

  @Override
  public void holdMarkers(long cut, Consumer<List<CommittedPartitions>> done) {
    this.<Optional<CommittedPartitions>>askCoordinators(
        (each, reply) -> each.holdMarkers(cut, reply),
        Optional.empty(),
        answers -> done.accept(answers.stream().flatMap(Optional::stream).toList()));
  }

  @Override
  public void releaseMarkers(long cut, LongConsumer done) {
    this.<Boolean>askCoordinators(
        (each, reply) -> each.releaseMarkers(cut, reply),
        false,
        answers -> done.accept(Collections.frequency(answers, true)));
  }

  /** Puts a question to each coordinator on its shard. The answers also have one {@code no}. */
  private <T> void askCoordinators(
      BiConsumer<TransactionCoordinator, Consumer<T>> question, T no, Consumer<List<T>> done) {
    var answers = new ArrayList<T>();
    var asked = new MutableInteger();
    Consumer<T> reply =
        loops.replyHere(
            answer -> {
              answers.add(answer);
              if (answers.size() > asked.get()) {
                done.accept(answers);
              }
            });
    asked.set(coordinators.visit(each -> question.accept(each, reply)));
    reply.accept(no); // There may be none.
  }

  private TransactionCoordinator newCoordinator(CoordinatorRuntime runtime) {
    long partitionId = runtime.leadership.partitionId();
    int partition = coordinatedIds().indexOf(partitionId) % PARTITIONS;
    return new TransactionCoordinator(
        runtime, nodeBytes / PARTITIONS, markers, () -> newProducerId(runtime.loop, partition));
  }

  /** A producer ID, modulo {@link #PARTITIONS}, is the number of its coordinator's partition. */
  private long newProducerId(Loop loop, int partition) {
    long random = ProducerIds.issue(markers.partitions().clock().earliestMillis(), loop.random());
    return random - random % PARTITIONS + partition;
  }

  /**
   * A displaced topic gets no requests of clients, but its coordinators end what they have begun.
   */
  private List<Long> coordinatedIds() {
    return ConsistentCuts.coordinatorsOf(cluster.metadata());
  }
}
