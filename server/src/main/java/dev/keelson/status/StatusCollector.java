package dev.keelson.status;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.FeatureStatus;
import dev.keelson.cluster.gossip.ClusterQuery;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.placement.Racks;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.fetch.ConfirmedEnds;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Encoder;
import dev.keelson.status.TroubledPartitions.Suspects;
import dev.keelson.status.history.ClusterHistory;
import dev.keelson.status.history.NodeHistory;
import dev.keelson.status.streams.ExposedStreams;
import dev.keelson.status.streams.LedPartitions;
import dev.keelson.status.streams.StreamView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.agrona.collections.LongHashSet;

/**
 * Gathers views of the whole cluster on demand, by a {@link ClusterQuery}, and answers the queries
 * of other nodes. A caller that has abandoned its request may never be called back.
 */
public final class StatusCollector {
  // The first byte of a question. A node gives an empty answer to a kind that it does not know.
  private static final byte STATUS = 0;
  private static final byte PARTITIONS = 1;
  private static final byte HISTORY = 2;
  private static final byte SUSPECTS = 3;
  private static final byte CLAIM_STOP = 4;
  private static final byte WITHDRAW_STOP = 5;

  private static final int PARTITIONS_PER_QUESTION = 10_000;
  private static final int ROUNDS_FOR_HAND_OFFS = 3;
  private static final long SLOW_ROUND_NANOS = Nanos.seconds(1);

  /** Does work on another thread, and passes on the result on the loop. */
  public interface OffLoop {
    <T> void run(Supplier<T> work, Consumer<T> then);
  }

  /** Builds a view, off the loop, from what is known of some partitions. */
  private interface Viewer<T> {
    T view(Map<Long, Placement> placements, Set<Integer> down, Map<Long, ReplicaStatus> led);
  }

  private final Loop loop;
  private final Partitions partitions;
  private final Cluster cluster;
  private final NodeMonitor monitor;
  private final ConfirmedEnds confirmedEnds;
  private final ClusterQuery query;
  private final StopClaim stopClaim;
  private final boolean faults;
  private final Map<Byte, ClusterQuery.Responder> responders = new HashMap<>();

  /**
   * {@code faults} says whether this node was started with {@code --faults}, not whether a fault is
   * switched on.
   */
  public StatusCollector(
      Loop loop,
      Peers peers,
      Partitions partitions,
      Cluster cluster,
      NodeMonitor monitor,
      boolean faults) {
    this.loop = loop;
    this.partitions = partitions;
    this.cluster = cluster;
    this.monitor = monitor;
    this.faults = faults;
    this.stopClaim = new StopClaim(loop);
    this.confirmedEnds = new ConfirmedEnds(loop, partitions);
    this.query = new ClusterQuery(loop, peers, Service.STATUS, cluster::neighbours, this::decode);
  }

  /** Adds a kind of question. Those from 16 on are for other classes. */
  public void answer(byte kind, ClusterQuery.Responder responder) {
    responders.put(kind, responder);
  }

  /** Gives the answers of the nodes that could be reached, and know that kind of question. */
  public void ask(
      byte kind, Encoder question, BooleanSupplier abandoned, Consumer<List<ByteBuffer>> done) {
    ByteBuffer body = question.written();
    query.ask(
        ByteBuffer.allocate(1 + body.remaining()).put(kind).put(body).flip(),
        abandoned,
        answers -> done.accept(ClusterQuery.split(answers)));
  }

  public List<Topic> topics() {
    return cluster.metadata().topics();
  }

  public List<NodeSummary> members() {
    var members = new ArrayList<NodeSummary>();
    for (Node node : cluster.metadata().nodes()) {
      members.add(
          new NodeSummary(
              node.id(),
              node.rack(),
              node.state(),
              cluster.isUp(node.id()),
              cluster.metadata().partitionsOn(node.id()),
              node.kafka().toString(),
              node.http().toString(),
              node.release()));
    }
    return members;
  }

  public void status(BooleanSupplier abandoned, Consumer<Supplier<ClusterStatus>> done) {
    query.ask(
        ByteBuffer.wrap(new byte[] {STATUS}),
        abandoned,
        answers -> {
          var askedNode =
              new ClusterStatus.AskedNode(
                  cluster.self(),
                  monitor.whyOutOfTouch(),
                  faults,
                  cluster.backup().restorableMillis() > 0
                      || ValueFamily.ARCHIVE.has(cluster.metadata(), ValueFamily.ONLY));
          List<NodeSummary> members = members();
          Map<Placement, Integer> all = cluster.metadata().shapes();
          List<Votes> ofTopics = Votes.ofTopicsIn(cluster);
          Supplier<ExposedStreams> exposed = ExposedStreams.in(cluster.metadata());
          FeatureStatus features = FeatureStatus.of(cluster.metadata());
          Room room = monitor.room();
          var racks = new Racks(cluster.metadata().nodes());
          boolean wasRecovered = cluster.metadata().lastRecoveryVersion() > 0;
          done.accept(
              () ->
                  ClusterStatus.of(
                      askedNode,
                      features,
                      members,
                      ofTopics,
                      RackAudit.of(racks, all),
                      exposed.get(),
                      room,
                      wasRecovered,
                      reportsIn(answers)));
        });
  }

  public void history(BooleanSupplier abandoned, Consumer<Supplier<ClusterHistory>> done) {
    int seconds = ClusterHistory.secondsFor(cluster.metadata().nodes().size());
    query.ask(
        ByteBuffer.allocate(5).put(HISTORY).putInt(seconds).flip(),
        abandoned,
        answers ->
            done.accept(
                () ->
                    ClusterHistory.of(
                        ClusterQuery.split(answers).stream().map(NodeHistory::decode).toList())));
  }

  public void troubled(
      BooleanSupplier abandoned, OffLoop offLoop, Consumer<Supplier<TroubledPartitions>> done) {
    query.ask(
        ByteBuffer.wrap(new byte[] {SUSPECTS}),
        abandoned,
        answers -> {
          List<Topic> allTopics =
              cluster.metadata().allTopics().stream()
                  .map(each -> each.withName(each.label()))
                  .toList();
          List<Placement> allPlacements = cluster.metadata().placements();
          offLoop.run(
              () ->
                  Suspects.of(
                      ClusterQuery.split(answers), allTopics, allPlacements, cluster::rosterOf),
              suspects -> {
                if (suspects.chosen().isEmpty()) {
                  done.accept(() -> new TroubledPartitions(List.of(), false));
                } else {
                  askLeaders(suspects.partitionIds(), abandoned, suspects::confirmedBy, done);
                }
              });
        });
  }

  public void describe(
      List<Topic> wanted, BooleanSupplier abandoned, Consumer<Supplier<List<StreamView>>> done) {
    askLeaders(
        wanted.stream().flatMap(topic -> topic.partitionIds().stream()).toList(),
        abandoned,
        (placed, down, led) ->
            wanted.stream().map(each -> StreamView.of(each, placed, down, led)).toList(),
        done);
  }

  /**
   * The caller has had the metadata confirmed, so that no partition of the node is overlooked.
   *
   * @param claims whether the answer "safe" must come with a {@link StopClaim}
   */
  public void checkStop(
      int node,
      boolean allowsFewReplicas,
      boolean claims,
      BooleanSupplier abandoned,
      OffLoop offLoop,
      Consumer<StopCheck> done) {
    List<Placement> all = cluster.metadata().placements();
    offLoop.run(
        () -> all.stream().filter(placement -> placement.slotOf(node) != null).toList(),
        held -> {
          var check = new Check(node, allowsFewReplicas, held, abandoned, offLoop);
          check.look(
              verdict -> {
                if (claims && verdict.safe()) {
                  check.claim(done);
                } else {
                  done.accept(verdict);
                }
              });
        });
  }

  /** One check of whether a node is safe to stop. */
  private final class Check {
    private final int node;
    private final boolean allowsFewReplicas;
    private final List<Placement> held;
    private final BooleanSupplier abandoned;
    private final OffLoop offLoop;
    private final Map<Long, ReplicaStatus> led = new HashMap<>();

    Check(
        int node,
        boolean allowsFewReplicas,
        List<Placement> held,
        BooleanSupplier abandoned,
        OffLoop offLoop) {
      this.node = node;
      this.allowsFewReplicas = allowsFewReplicas;
      this.held = held;
      this.abandoned = abandoned;
      this.offLoop = offLoop;
    }

    /** The nodes are asked last, so that one which has just died or begun to stop is noticed. */
    void look(Consumer<StopCheck> done) {
      gatherClaimsInPages(
          held.stream().map(Placement::partitionId).toList(),
          led,
          abandoned,
          () -> askNodes(this::judge, done));
    }

    /** The nodes are asked again, since another check may have made its claim meanwhile. */
    void claim(Consumer<StopCheck> done) {
      long id = loop.random().nextLong();
      Consumer<StopCheck> conclude =
          verdict -> {
            if (!verdict.safe()) {
              tellNode(WITHDRAW_STOP, id, () -> {});
            }
            done.accept(verdict);
          };
      tellNode(CLAIM_STOP, id, () -> askNodes(this::judgeClaimed, conclude));
    }

    private void tellNode(byte kind, long id, Runnable done) {
      query.ask(
          ByteBuffer.allocate(13).put(kind).putInt(node).putLong(id).flip(),
          abandoned,
          _ -> done.run());
    }

    private void askNodes(Function<List<NodeReport>, StopCheck> judge, Consumer<StopCheck> done) {
      query.ask(
          ByteBuffer.wrap(new byte[] {STATUS}),
          abandoned,
          answers -> offLoop.run(() -> judge.apply(reportsIn(answers)), done));
    }

    /** A node that does not answer needs no claim, since other checks count it as gone. */
    private StopCheck judgeClaimed(List<NodeReport> reports) {
      return reports.stream()
              .anyMatch(
                  each ->
                      each.status().node() == node && Boolean.FALSE.equals(each.isStopClaimed()))
          ? StopCheck.cannotTell(node, "it was out of reach a moment ago")
          : judge(reports);
    }

    private StopCheck judge(List<NodeReport> reports) {
      var judge = new StopJudge(node, allowsFewReplicas, reports);
      for (Placement each : held) {
        judge.add(each, led.get(each.partitionId()));
      }
      return judge.verdict();
    }
  }

  private static List<NodeReport> reportsIn(ByteBuffer answers) {
    return ClusterQuery.split(answers).stream().map(NodeReport::decode).toList();
  }

  private void gatherClaimsInPages(
      List<Long> ids, Map<Long, ReplicaStatus> led, BooleanSupplier abandoned, Runnable done) {
    if (ids.isEmpty()) {
      done.run();
      return;
    }
    int end = Math.min(ids.size(), PARTITIONS_PER_QUESTION);
    gatherClaims(
        ids.subList(0, end),
        led,
        ROUNDS_FOR_HAND_OFFS,
        abandoned,
        () -> gatherClaimsInPages(ids.subList(end, ids.size()), led, abandoned, done));
  }

  private <T> void askLeaders(
      List<Long> partitionIds,
      BooleanSupplier abandoned,
      Viewer<T> viewer,
      Consumer<Supplier<T>> done) {
    var placed = new HashMap<Long, Placement>();
    partitionIds.forEach(id -> placed.put(id, cluster.metadata().placement(id)));
    Set<Integer> down = monitor.nodesDown();
    var led = new HashMap<Long, ReplicaStatus>();
    gatherClaims(
        partitionIds,
        led,
        ROUNDS_FOR_HAND_OFFS,
        abandoned,
        () -> done.accept(() -> viewer.view(placed, down, led)));
  }

  /** A partition that is being handed off may be claimed by no node, and is asked for again. */
  private void gatherClaims(
      List<Long> partitionIds,
      Map<Long, ReplicaStatus> led,
      int roundsLeft,
      BooleanSupplier abandoned,
      Runnable done) {
    var question = ByteBuffer.allocate(1 + 8 * partitionIds.size()).put(PARTITIONS);
    partitionIds.forEach(question::putLong);
    var unclaimed = new ArrayList<Long>();
    Runnable conclude =
        () -> {
          if (unclaimed.isEmpty() || roundsLeft == 0) {
            done.run();
          } else {
            loop.schedule(
                ReplicaStatus.HAND_OFF_NANOS / ROUNDS_FOR_HAND_OFFS,
                () -> gatherClaims(unclaimed, led, roundsLeft - 1, abandoned, done));
          }
        };
    long askedNanos = loop.nanos();
    Consumer<Long> noteIfUnclaimed =
        id -> {
          // After a round that waited for a silent node, the next would keep the caller too long.
          if (!led.containsKey(id)
              && loop.nanos() - askedNanos < SLOW_ROUND_NANOS
              && mayBeLed(id)) {
            unclaimed.add(id);
          }
        };
    query.ask(
        question.flip(),
        abandoned,
        answers -> {
          ClusterQuery.split(answers).forEach(answer -> LedPartitions.decodeInto(led, answer));
          Slices.forEach(loop, partitionIds, noteIfUnclaimed, conclude);
        });
  }

  private boolean mayBeLed(long partitionId) {
    Placement placement = cluster.metadata().placement(partitionId);
    return placement != null && placement.hasMajority(cluster.rosterOf(partitionId), cluster::isUp);
  }

  private ClusterQuery.Answer decode(ByteBuffer question) {
    byte kind = question.get();
    return switch (kind) {
      case STATUS ->
          fromMonitor(() -> monitor.report().withStopClaimed(stopClaim.stands()).encode());
      case CLAIM_STOP -> ifForThisNode(question, stopClaim::make);
      case WITHDRAW_STOP -> ifForThisNode(question, stopClaim::withdraw);
      case PARTITIONS -> {
        var wanted = new LongHashSet(question.remaining() / 4);
        while (question.hasRemaining()) {
          wanted.add(question.getLong());
        }
        yield reply -> {
          if (hasBegunToLeadAnyOf(wanted)) {
            monitor.outdate();
          }
          monitor.whenFresh(
              () ->
                  confirmedEnds.of(
                      ledAmong(wanted), led -> reply.accept(LedPartitions.encode(led))));
        };
      }
      case HISTORY -> {
        int seconds = question.getInt();
        yield fromMonitor(() -> monitor.encodeHistory(seconds));
      }
      case SUSPECTS ->
          fromMonitor(
              () ->
                  TroubledPartitions.encodeSuspects(
                      cluster.self(), monitor.replicas(), cluster.metadata()::placement));
      default ->
          responders
              .getOrDefault(kind, _ -> reply -> reply.accept(ByteBuffer.allocate(0)))
              .decode(question.slice());
    };
  }

  private ClusterQuery.Answer ifForThisNode(ByteBuffer question, LongConsumer action) {
    int node = question.getInt();
    long check = question.getLong();
    return reply -> {
      if (node == cluster.self()) {
        action.accept(check);
      }
      reply.accept(ByteBuffer.allocate(0));
    };
  }

  private ClusterQuery.Answer fromMonitor(Supplier<ByteBuffer> answer) {
    return reply -> monitor.whenFresh(() -> reply.accept(answer.get()));
  }

  private boolean hasBegunToLeadAnyOf(LongHashSet wanted) {
    return monitor.replicas().stream()
        .anyMatch(
            replica ->
                replica.leader() != cluster.self()
                    && wanted.contains(replica.partitionId())
                    && partitions.leadership(replica.partitionId()) != null);
  }

  private List<ReplicaStatus> ledAmong(LongHashSet wanted) {
    return monitor.replicas().stream()
        .filter(
            replica -> replica.leader() == cluster.self() && wanted.contains(replica.partitionId()))
        .map(replica -> monitor.isOverdue() ? replica.withNoneCaughtUp() : replica)
        .toList();
  }
}
