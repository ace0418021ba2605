package dev.keelson.stream;

import static dev.keelson.stream.Assignment.Seat.nodeOf;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.peer.DiskReport;
import dev.keelson.peer.DiskReport.Fitness;
import dev.keelson.peer.Links;
import dev.keelson.peer.Peers;
import dev.keelson.peer.Peers.Service;
import dev.keelson.raft.Raft;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import dev.keelson.stream.Assignment.Seat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** All the replicas on this node. It hands each its messages, its ticks and its news of links. */
public final class Replicas implements Hosting {
  private static final int TICKS_PER_REVIEW = 8;
  private static final int TICKS_PER_SETTLED = 40;
  private static final int REPLICAS_PER_COUNT = 5_000;

  private final List<Replica> all = new ArrayList<>();
  final Rota rota = new Rota(all);
  final ElectionThrottle elections = new ElectionThrottle();
  final LinkChanges linkChanges = new LinkChanges(all);
  final WantedLinks wantedLinks;
  final Loop loop;
  final Store store;
  final Links links;
  final Gateway gateway;
  final Succession succession;
  final Repairs repairs;
  final Receipts receipts;
  final Conflicts conflicts;
  Directory directory = new NoDirectory();

  private final Forgetting forgetting;

  private final Long2ObjectHashMap<Replica> byStream = new Long2ObjectHashMap<>();
  private final Int2ObjectHashMap<Feeder> feedersByNode = new Int2ObjectHashMap<>();
  private final List<Feeder> feeders = new ArrayList<>();
  private final List<Consumer<StreamEvent>> listeners = new ArrayList<>();
  private final ArrayDeque<Replica> toNotify = new ArrayDeque<>();
  private final Runnable notifyWaiting = this::notifyWaiting;
  private boolean producersMayBeTooMany;
  private long ticks;

  /** Brings back the replicas that the store has recovered. They need no controller to work. */
  public Replicas(
      Loop loop,
      Store store,
      Links links,
      HeapAccount account,
      long unansweredBudgetBytes,
      LongSupplier maxProducers) {
    this.loop = loop;
    this.store = store;
    this.links = links;
    wantedLinks = new WantedLinks(loop, links);
    gateway = new Gateway(this, account, unansweredBudgetBytes);
    succession = new Succession(this);
    repairs = new Repairs(this);
    receipts = new Receipts(this);
    conflicts = new Conflicts(loop, event -> emit(event.kind(), event.stream(), event.node()));
    forgetting = new Forgetting(links, all, maxProducers);

    List.copyOf(store.logs()).forEach(log -> open(log, false));
    links.post().receive(Service.RAFT, RaftCodec.Envelope::decode, this::receive);
    links.post().beforeFlush(this::beforeFlush);
    links.onNewIncarnation(() -> all.forEach(replica -> replica.raft.rename(replica.member())));
    links.addListener(
        new Peers.Listener() {
          @Override
          public void up(int node) {
            succession.onLinkUp(node);
            linkChanges.changed(node);
          }

          @Override
          public void down(int node) {
            gateway.forwarding.onLinkDown(node);
            linkChanges.changed(node);
          }
        });
    loop.every(Links.TICK_NANOS, this::tick);
  }

  /** As of the last review, and so with no walk over the replicas. */
  public long lastCountedProducers() {
    return forgetting.lastCounted();
  }

  public Streams streams() {
    return gateway;
  }

  /** The consensus state of a replica, for those who check or display it. */
  public @Nullable Raft raftOf(long stream) {
    Replica replica = replica(stream);
    return replica == null ? null : replica.raft;
  }

  /** Whether the replica is waiting for an absent peer after a restart. */
  public boolean isWaitingAfterRestart(long stream) {
    Replica replica = replica(stream);
    return replica != null && !replica.takesPart() && links.restartWait().isRollCalled();
  }

  @Nullable Replica replica(long stream) {
    return byStream.get(stream);
  }

  private Replica open(StoredLog log, boolean isNew) {
    var replica = new Replica(this, log, isNew);
    byStream.put(log.id(), replica);
    all.add(replica);
    replica.reviewLinks();
    replica.wake();
    return replica;
  }

  @Override
  public void consult(Directory newDirectory) {
    directory = newDirectory;
  }

  @Override
  public void assign(Assignment assignment) {
    long generation = ownSeat(assignment).generation();
    Replica replica = replica(assignment.stream());
    if (replica == null) {
      replica = open(store.create(assignment.stream(), generation), true);
    }
    if (replica.log.generation() < assignment.recovery().version()) {
      replica.keepThroughRecovery(assignment, generation);
    }
    if (replica.log.generation() == generation) {
      replica.assign(assignment);
    }
  }

  private Seat ownSeat(Assignment assignment) {
    return assignment
        .seatsAndLeaving()
        .filter(seat -> seat.node() == links.self())
        .findFirst()
        .orElseThrow();
  }

  @Override
  public List<Long> deleteUnseated(long version, Map<Long, Long> generations) {
    var deleted = new ArrayList<Long>();
    for (Replica replica : List.copyOf(all)) {
      long generation = replica.log.generation();
      if (generation <= version && generation != generations.getOrDefault(replica.stream, -1L)) {
        byStream.remove(replica.stream);
        replica.delete();
        gateway.forget(replica.stream);
        deleted.add(replica.stream);
      }
    }
    all.removeIf(Replica::isDeleted);
    return deleted;
  }

  @Override
  public Salvage salvage() {
    return new LocalSalvage(links, byStream);
  }

  @Override
  public void leave(Runnable done) {
    links.health().leave();
    awaitHandOffs(loop.nanos() + LEAVE_WITHIN_NANOS, done);
  }

  private void awaitHandOffs(long deadlineNanos, Runnable done) {
    boolean leads = all.stream().anyMatch(r -> r.raft.isLeader() && !r.raft.followers().isEmpty());
    if (leads && loop.nanos() < deadlineNanos) {
      loop.schedule(Links.TICK_NANOS, () -> awaitHandOffs(deadlineNanos, done));
    } else {
      done.run();
    }
  }

  @Override
  public DiskReport disk() {
    return links.health().report();
  }

  @Override
  public List<ReplicaStatus> replicas() {
    return all.stream().map(ReplicaStatus::of).toList();
  }

  @Override
  public void describeReplicas(Consumer<List<ReplicaStatus>> done) {
    var described = new ArrayList<ReplicaStatus>(all.size());
    Consumer<Replica> describe =
        replica -> {
          if (!replica.isDeleted()) {
            described.add(ReplicaStatus.of(replica));
          }
        };
    Slices.forEach(loop, all, describe, () -> done.accept(described));
  }

  @Override
  public int damagedReplicas() {
    return repairs.count();
  }

  @Override
  public List<Divergence> divergences() {
    return conflicts.divergences();
  }

  @Override
  public Holdups holdups() {
    return Holdups.among(all, links);
  }

  @Override
  public long unansweredBytes() {
    return gateway.unansweredBytes();
  }

  @Override
  public long producers() {
    return forgetting.remembered();
  }

  @Override
  public void onEvent(Consumer<StreamEvent> listener) {
    listeners.add(listener);
  }

  void emit(StreamEvent.Kind kind, long stream, int node) {
    var event = new StreamEvent(kind, stream, node);
    listeners.forEach(listener -> listener.accept(event));
  }

  private void receive(int from, RaftCodec.Envelope envelope) {
    Replica replica = replica(envelope.stream());
    if (replica != null) {
      replica.receive(from, envelope);
    }
    Feeder feeder = feedersByNode.get(from);
    if (feeder != null && feeder.hasBacklog()) {
      links.post().flushSoon(); // The frame has brought fresh credit.
    }
  }

  Feeder feederOf(int node) {
    Feeder feeder = feedersByNode.get(node);
    if (feeder == null) {
      feeder = new Feeder(this, node);
      feedersByNode.put(node, feeder);
      feeders.add(feeder);
    }
    return feeder;
  }

  private void beforeFlush() {
    for (int i = 0; i < feeders.size(); i++) {
      feeders.get(i).drain();
    }
  }

  /** Has the replica tell its waiters, once Raft has returned: they may publish again at once. */
  void afterRaft(Replica replica) {
    if (!replica.notifying) {
      replica.notifying = true;
      if (toNotify.isEmpty()) {
        loop.atCycleEnd(notifyWaiting);
      }
      toNotify.addLast(replica);
    }
  }

  private void notifyWaiting() {
    while (!toNotify.isEmpty()) {
      toNotify.removeFirst().notifyWaiting();
    }
  }

  private void tick() {
    long nowNanos = loop.nanos();
    hearPeers();
    elections.review(nowNanos);
    boolean anyFull = isFull(links.self()) || links.up().stream().anyMatch(this::isFull);
    if (anyFull || !links.health().fitness().canLead()) {
      all.forEach(Replica::wake);
    }
    var led = new ArrayList<Replica>();
    for (int i = 0; i < rota.awake().size(); i++) {
      Replica replica = rota.awake().get(i);
      if (replica.isDeleted()) {
        continue;
      }
      replica.catchUpOnLinks();
      replica.raft.tick();
      replica.writer.tick(nowNanos);
      if (replica.raft.isLeader()) {
        led.add(replica);
      }
    }
    ticks++;
    for (Replica replica : led) {
      replica.writer.setOutOfSpace(anyFull && isOutOfSpace(replica));
      if (rota.hasPeriodEnded(replica, TICKS_PER_REVIEW)) {
        reseat(replica);
      }
    }
    producersMayBeTooMany |= !rota.awake().isEmpty();
    // Counting them takes a walk over all replicas, so the more there are, the rarer it is.
    if (ticks % (TICKS_PER_REVIEW * (1L + all.size() / REPLICAS_PER_COUNT)) == 0
        && producersMayBeTooMany) {
      producersMayBeTooMany = forgetting.review(nowNanos);
    }
    succession.tick(led);
    feeders.forEach(Feeder::tick);
    conflicts.tick();
    gateway.tick(nowNanos, links.isInMinority() && all.stream().noneMatch(r -> r.raft.isLeader()));
    rota.review();
  }

  /** A peer is heard once its metadata is here too, which may name more replicas to wait for. */
  private void hearPeers() {
    if (!links.restartWait().isOver()) {
      links.up().stream().filter(directory::hasCaughtUpWith).forEach(links.restartWait()::heard);
    }
  }

  private void reseat(Replica replica) {
    if (Reseating.advance(replica, links)
        && replica.assignment != null
        && rota.hasPeriodEnded(replica, TICKS_PER_SETTLED)) {
      directory.settled(replica.stream, replica.assignment.version());
    }
  }

  /** Whether a commit would need a full disk: one of a follower, or this one with no way out. */
  private boolean isOutOfSpace(Replica replica) {
    LongPredicate hasSpace =
        member ->
            !isFull(nodeOf(member))
                && (member == replica.raft.self() || replica.isReachable(member));
    // Deleting a stream frees space, and takes a write to the controller's.
    return replica.stream != CONTROLLER_STREAM && !replica.raft.membership().isMajority(hasSpace);
  }

  private boolean isFull(int node) {
    DiskReport disk = links.diskOf(node);
    return disk != null && disk.fitness() == Fitness.FULL;
  }

  private static final class NoDirectory implements Directory {
    @Override
    public int leaderOf(long stream) {
      return -1;
    }

    @Override
    public boolean isAfterStart(long version) {
      return false;
    }

    @Override
    public boolean isUp(int node) {
      return false;
    }

    @Override
    public List<Integer> replicasOf(long stream) {
      return List.of();
    }

    @Override
    public boolean hasCaughtUpWith(int node) {
      return false;
    }

    @Override
    public void settled(long stream, long version) {}
  }
}
