package dev.keelson.cluster.recovery;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.RecoveryOrder;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.recovery.RecoveryPlanner.Planned;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.LogJoin;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReplicaRecovery;
import dev.keelson.peer.Address;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.CopiedFolder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans and carries out recoveries on the node that the operator has asked, and answers the other
 * nodes when they do so.
 *
 * <p>It stores nothing. A partition is recovered by one change to the metadata, which either
 * happens or does not, and on which each node then acts by itself. So after a crash a new plan has
 * just the partitions that are left, and if two operators recover the same partition, only one
 * order takes effect.
 */
public final class RecoveryCoordinator implements Recoveries {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryCoordinator.class);

  private static final long CALL_TIMEOUT_NANOS = Nanos.seconds(5);
  private static final long SPREAD_TIMEOUT_NANOS = Nanos.seconds(10);
  private static final long ASK_AGAIN_NANOS = Nanos.millis(100);
  private static final int ORDERS_PER_COMMAND = 500;

  /** The first search finds a seed that has moved, and the second all nodes that have called it. */
  private static final int MAX_SEARCHES = 2;

  /** The ordinal is sent. */
  enum Kind {
    LIST_LOGS,
    RECOVER_CONTROLLER,
    MERGE,
    /** It takes wire version 8. */
    JOIN_LOGS
  }

  private sealed interface PeerRequest {}

  private record ListLogs(boolean isConfirmed, @Nullable List<Integer> lost)
      implements PeerRequest {}

  private record RecoverController(ControllerRecovery.Start start, RecoveryOrder order, Actor actor)
      implements PeerRequest {}

  private record JoinLogs(LogJoin join) implements PeerRequest {}

  private record PassOn(ControllerRequest.Merge merge) implements PeerRequest {}

  private final Peers peers;
  private final Vouching vouching;
  private final Store store;
  private final HistoryKeeper history;
  private final Cluster cluster;
  private final ReplicaRecovery replicaRecovery;
  private final ControllerRecovery controllerRecovery;
  private final MovedNodes movedNodes;

  /** The answers take memory in proportion to the cluster, so one plan is made at a time. */
  private boolean planning;

  public RecoveryCoordinator(
      Loop loop,
      Peers peers,
      Store store,
      HistoryKeeper history,
      Cluster cluster,
      ReplicaRecovery replicaRecovery,
      ControllerRecovery controllerRecovery,
      MovedNodes movedNodes) {
    this.peers = peers;
    vouching = new Vouching(loop, peers);
    this.store = store;
    this.history = history;
    this.cluster = cluster;
    this.replicaRecovery = replicaRecovery;
    this.controllerRecovery = controllerRecovery;
    this.movedNodes = movedNodes;
    peers
        .rpc()
        .respond(
            Service.RECOVERY,
            RecoveryCoordinator::decode,
            (_, request, reply) -> handle(request, reply));
  }

  @Override
  public String doubtedStart() {
    return peers.isInDoubt() ? vouching.start() : "";
  }

  @Override
  public void vouch(int node, String start, Consumer<Vouched> done) {
    vouching.vouch(node, start, done);
  }

  @Override
  public void plan(Scope scope, Consumer<Outcome> done) {
    plan(scope, done, planned -> done.accept(new Done(planned.plan())));
  }

  @Override
  public void carryOut(
      Actor actor, Scope scope, String planId, List<Integer> lost, Consumer<Outcome> done) {
    plan(
        scope,
        done,
        planned -> {
          if (!planned.plan().id().equals(planId)) {
            done.accept(new Outdated());
          } else if (!lost.containsAll(planned.plan().absent())) {
            done.accept(new Unconfirmed(planned.plan().absent()));
          } else if (planned.orders().isEmpty()) {
            done.accept(new Done(planned.plan()));
          } else {
            LOG.warn(
                "Recovering {} partitions by plan {}, without nodes {}",
                planned.orders().size(),
                planId,
                planned.plan().unreachable());
            // Only now has the operator given up the nodes for which the others may be waiting.
            askForLogs(
                planned.start().present(),
                new ListLogs(true, lostBy(planned)),
                _ ->
                    carryOut(
                        actor,
                        planned,
                        finished -> {
                          if (finished) {
                            answerOnceKnown(planned, done);
                          } else {
                            done.accept(new Interrupted());
                          }
                        }));
          }
        });
  }

  /**
   * A coordinator refuses to commit a transaction of which a recovery may have dropped a part. It
   * goes by its own node's metadata, so the recovery is not done until every node has that.
   */
  private void answerOnceKnown(Planned planned, Consumer<Outcome> done) {
    awaitVersion(
        planned.start().present(),
        cluster.metadata().lastRecoveryVersion(),
        controllerRecovery.loop().nanos() + SPREAD_TIMEOUT_NANOS,
        isKnown -> done.accept(isKnown ? new Done(planned.plan()) : new Interrupted()));
  }

  /** A node that has stopped answering hears of the recovery before it commits again. */
  private void awaitVersion(
      List<Integer> nodes, long version, long deadlineNanos, Consumer<Boolean> done) {
    Loop loop = controllerRecovery.loop();
    askForLogs(
        nodes,
        new ListLogs(false, null),
        answers -> {
          List<Integer> behind =
              answers.stream()
                  .filter(answer -> answer.metadataVersion() < version)
                  .map(NodeLogs::node)
                  .toList();
          if (behind.isEmpty() || loop.nanos() >= deadlineNanos) {
            done.accept(behind.isEmpty());
          } else {
            loop.schedule(
                ASK_AGAIN_NANOS, () -> awaitVersion(behind, version, deadlineNanos, done));
          }
        });
  }

  /** A recovery of the controller gives up every absent node, even one that its metadata lacks. */
  private static @Nullable List<Integer> lostBy(Planned planned) {
    return planned.orders().getFirst().partitionId() == Cluster.CONTROLLER_PARTITION
        ? null
        : planned.plan().absent();
  }

  private void plan(Scope scope, Consumer<Outcome> refused, Consumer<Planned> then) {
    if (planning) {
      refused.accept(new NotNow("This node is making another plan."));
      return;
    }
    movedNodes.callSeeds();
    survey(
        scope,
        refused,
        planned -> {
          List<LogJoin> joins =
              planned.joins().stream()
                  .filter(join -> !isAnyPeerOf(join, this::isTooOldToJoin))
                  .toList();
          if (joins.isEmpty()) {
            then.accept(planned);
          } else {
            join(joins, refused, () -> survey(scope, refused, then));
          }
        });
  }

  private boolean isAnyPeerOf(LogJoin join, IntPredicate condition) {
    return Stream.concat(Stream.of(join.receiver()), join.donors().stream())
        .mapToInt(ReplicaSlot::nodeOf)
        .anyMatch(node -> node != peers.self() && condition.test(node));
  }

  private boolean isTooOldToJoin(int node) {
    return peers.isUp(node) && peers.wireVersionWith(node) < LogJoin.WIRE_VERSION;
  }

  /**
   * A join gives nothing up, and needs no operator's word. It comes before the plan, so that the
   * plan tells of real logs: only the receiver can find out whether a donor's log fits its own.
   */
  private void join(List<LogJoin> joins, Consumer<Outcome> refused, Runnable then) {
    planning = true;
    var awaited = new HashSet<>(joins);
    var unfinished = new ArrayList<LogJoin>();
    for (LogJoin join : joins) {
      Consumer<@Nullable Boolean> answered =
          hasTakenAll -> {
            if (!Boolean.TRUE.equals(hasTakenAll)) {
              unfinished.add(join);
            }
            if (awaited.remove(join) && awaited.isEmpty()) {
              planning = false;
              if (unfinished.isEmpty()) {
                then.run();
              } else {
                refused.accept(awaiting(unfinished.getFirst()));
              }
            }
          };
      int node = ReplicaSlot.nodeOf(join.receiver());
      if (isAnyPeerOf(join, peer -> !peers.isUp(peer))) {
        answered.accept(false);
      } else {
        call(node, join.write(request(Kind.JOIN_LOGS)), RecoveryCoordinator::decodeFlag, answered);
      }
    }
  }

  private static NotNow awaiting(LogJoin join) {
    return new NotNow(
        "Node %d has yet to copy messages that only node %d has. If this lasts, look at their disks and the link between them."
            .formatted(
                ReplicaSlot.nodeOf(join.receiver()), ReplicaSlot.nodeOf(join.donors().getLast())));
  }

  private void survey(Scope scope, Consumer<Outcome> refused, Consumer<Planned> then) {
    planning = true;
    askEveryNode(
        MAX_SEARCHES,
        List.of(),
        answers -> {
          planning = false;
          Metadata metadata = cluster.metadata();
          // A controller refuses an order that rests on old metadata, but there may be no
          // controller.
          boolean hasController =
              answers.stream()
                  .anyMatch(
                      answer ->
                          !answer.holdsBack()
                              && answer.led().contains(Cluster.CONTROLLER_PARTITION));
          boolean isBehind =
              !hasController
                  && answers.stream()
                      .anyMatch(answer -> answer.metadataVersion() > metadata.version());
          if (history.isHoldingBack()) {
            refused.accept(
                new NotNow(
                    "This node missed the last recovery of the controller. Ask one that took part."));
          } else if (isBehind || metadata.nodes().isEmpty()) {
            refused.accept(
                new NotNow("This node has yet to catch up with the cluster's metadata."));
          } else {
            // A node that holds back waits for a controller, so it cannot help to recover one.
            List<NodeLogs> usable =
                answers.stream().filter(answer -> hasController || !answer.holdsBack()).toList();
            var planner =
                new RecoveryPlanner(
                    metadata,
                    usable,
                    this::announcedEpoch,
                    this::isFull,
                    controllerRecovery.loop().random());
            then.accept(planner.plan(scope, peers.lineage().rivals()));
          }
        });
  }

  private boolean isFull(int node) {
    DiskReport disk = peers.diskOf(node);
    return disk != null && disk.isFull();
  }

  private int announcedEpoch(long partitionId) {
    LeaderAndEpoch leader = cluster.leaderOf(partitionId);
    return leader == null ? 0 : leader.epoch();
  }

  private Collection<Integer> everyNode() {
    // A crash may have taken a node's registration from the metadata, and left its replicas.
    var nodes = new TreeSet<>(peers.up());
    nodes.add(peers.self());
    cluster.metadata().nodes().forEach(node -> nodes.add(node.id()));
    return nodes;
  }

  /** A node that has only moved must not be taken for lost, so it is looked for first. */
  private void askEveryNode(int searchesLeft, List<Address> tried, Consumer<List<NodeLogs>> done) {
    Collection<Integer> nodes = everyNode();
    askForLogs(
        nodes,
        new ListLogs(false, null),
        answers -> {
          var silent = new TreeSet<>(nodes);
          answers.forEach(answer -> silent.remove(answer.node()));
          List<Address> addresses =
              Stream.concat(
                      movedNodes.newAddresses().stream(),
                      answers.stream().flatMap(each -> each.newAddresses().stream()))
                  .distinct()
                  .toList();
          if (silent.isEmpty() || searchesLeft == 0 || tried.containsAll(addresses)) {
            done.accept(answers);
          } else {
            movedNodes.seek(
                silent, addresses, () -> askEveryNode(searchesLeft - 1, addresses, done));
          }
        });
  }

  private void askForLogs(
      Collection<Integer> nodes, ListLogs question, Consumer<List<NodeLogs>> done) {
    var awaited = new TreeSet<>(nodes);
    var answers = new ArrayList<NodeLogs>();
    for (int node : nodes) {
      Encoder request = request(Kind.LIST_LOGS);
      request.ignorable(9, question.isConfirmed(), false, request::flag);
      request.ignorable(10, question.lost(), null, ids -> request.list(ids, request::number));
      call(
          node,
          request,
          NodeLogs::decode,
          answer -> {
            if (answer != null) {
              answers.add(answer);
            }
            awaited.remove(node);
            if (awaited.isEmpty()) {
              done.accept(answers);
            }
          });
    }
  }

  private void carryOut(Actor actor, Planned planned, Consumer<Boolean> done) {
    List<RecoveryOrder> orders = planned.orders();
    if (orders.getFirst().partitionId() != Cluster.CONTROLLER_PARTITION) {
      submit(actor, orders, done);
      return;
    }
    ControllerRecovery.Start start = planned.start();
    Encoder request = request(Kind.RECOVER_CONTROLLER).number(start.plannedVersion());
    orders.getFirst().write(request);
    actor.write(request);
    request.ignorable(1, start.certainOffset(), Long.MAX_VALUE, request::number);
    request.ignorable(2, start.present(), null, nodes -> request.list(nodes, request::number));
    request.ignorable(3, start.overruled(), null, ids -> request.list(ids, request::number));
    request.ignorable(4, start.aboveVersion(), 0L, request::number);
    request.ignorable(
        6, start.unknownLogs(), List.<Long>of(), ids -> request.list(ids, request::number));
    request.ignorable(7, start.pausesCleanup(), true, request::flag);
    call(
        planned.plan().partitions().getFirst().survivor(),
        request,
        RecoveryCoordinator::decodeFlag,
        recovered -> {
          if (Boolean.TRUE.equals(recovered)) {
            // Even with no further orders, the answer shows that the new controller works.
            submit(actor, orders.subList(1, orders.size()), done);
          } else {
            done.accept(false);
          }
        });
  }

  private void submit(Actor actor, List<RecoveryOrder> orders, Consumer<Boolean> done) {
    int count = Math.min(orders.size(), ORDERS_PER_COMMAND);
    cluster.submit(
        actor,
        new Command.Recover(orders.subList(0, count)),
        result -> {
          boolean allDone =
              result instanceof CommandResult.Decided(var verdicts)
                  && IntStream.range(0, verdicts.size())
                      .allMatch(i -> verdicts.get(i) == Verdict.DONE || isDeleted(orders.get(i)));
          if (allDone && count < orders.size()) {
            submit(actor, orders.subList(count, orders.size()), done);
          } else {
            done.accept(allDone);
          }
        });
  }

  /** A deletion may have been only in the controller's log, or have waited for a controller. */
  private boolean isDeleted(RecoveryOrder order) {
    return cluster.metadata().isDeleted(order.partitionId());
  }

  /** An order comes again if its answer was lost. Its term is drawn at random, and so names it. */
  private boolean isCarriedOut(RecoveryOrder order) {
    Placement placement = cluster.metadata().placement(order.partitionId());
    return placement != null && placement.recovery().term() == order.point().term();
  }

  private static ByteBuffer encodeFlag(boolean flag) {
    return new Encoder().flag(flag).end().written();
  }

  private static boolean decodeFlag(ByteBuffer reply) {
    var in = new Decoder(reply);
    return in.end(in.flag());
  }

  static Encoder request(Kind kind) {
    return new Encoder().constant(kind);
  }

  private <T> void call(
      int node, Encoder request, Function<ByteBuffer, T> decoder, Consumer<@Nullable T> done) {
    long deadlineNanos = controllerRecovery.loop().nanos() + CALL_TIMEOUT_NANOS;
    call(node, request.end().written(), deadlineNanos, decoder, done);
  }

  /** A stall ends a link and its calls, so a node that may be alive is asked again. */
  private <T> void call(
      int node,
      ByteBuffer request,
      long deadlineNanos,
      Function<ByteBuffer, T> decoder,
      Consumer<@Nullable T> done) {
    boolean wasLinked = peers.isUp(node);
    Consumer<@Nullable T> answered =
        answer -> {
          if (answer == null
              && (wasLinked || cluster.isUp(node))
              && controllerRecovery.loop().nanos() < deadlineNanos) {
            call(node, request, deadlineNanos, decoder, done);
          } else {
            done.accept(answer);
          }
        };
    peers.rpc().call(node, Service.RECOVERY, request, CALL_TIMEOUT_NANOS, decoder, answered);
  }

  private static PeerRequest decode(ByteBuffer request) {
    var in = new Decoder(request);
    PeerRequest decoded =
        switch (in.constant(Kind.values())) {
          case LIST_LOGS ->
              new ListLogs(
                  in.tagged(9, in::flag, false), in.tagged(10, () -> in.list(in::integer)));
          case RECOVER_CONTROLLER -> readRecoverController(in);
          case JOIN_LOGS -> new JoinLogs(LogJoin.read(in));
          case MERGE -> new PassOn(ControllerRequest.Merge.read(in));
        };
    return in.end(decoded);
  }

  private static RecoverController readRecoverController(Decoder in) {
    long plannedVersion = in.number();
    RecoveryOrder order = RecoveryOrder.read(in);
    Actor actor = Actor.read(in);
    var start =
        new ControllerRecovery.Start(
            plannedVersion,
            in.tagged(1, in::number, Long.MAX_VALUE),
            in.tagged(2, () -> in.list(in::integer), List.of()),
            in.tagged(3, () -> in.list(in::number), List.of()),
            in.tagged(4, in::number, 0L),
            in.tagged(6, () -> in.list(in::number), List.of()),
            in.tagged(7, in::flag, true));
    return new RecoverController(start, order, actor);
  }

  private void handle(PeerRequest request, Consumer<ByteBuffer> reply) {
    switch (request) {
      case ListLogs(boolean isConfirmed, var lost) -> {
        if (isConfirmed) {
          peers.recoveryFence().onRecoveryConfirmed(lost);
        }
        // The shards will have been told of this version, and of no later one, when they answer.
        long version = cluster.metadata().version();
        int incarnation = peers.incarnation();
        List<Long> unknownLogs = history.unknownLogs();
        replicaRecovery.logs(
            logs ->
                reply.accept(
                    NodeLogs.of(
                            peers.self(),
                            incarnation,
                            version,
                            replicaRecovery.highestTerm(),
                            logs,
                            CopiedFolder.originalsOf(store),
                            history.isHoldingBack(),
                            peers.recoveryFence().highestRecoveryVersion(),
                            unknownLogs,
                            movedNodes.newAddresses())
                        .encode()));
      }
      case JoinLogs(var join) -> replicaRecovery.join(join, all -> reply.accept(encodeFlag(all)));
      case PassOn(var merge) ->
          history.passOn(merge, isTaken -> reply.accept(ByteBuffer.allocate(isTaken ? 1 : 0)));
      case RecoverController(var start, var order, var actor) ->
          controllerRecovery.carryOut(
              actor,
              start,
              order,
              recovered -> reply.accept(encodeFlag(recovered || isCarriedOut(order))));
    }
  }
}
