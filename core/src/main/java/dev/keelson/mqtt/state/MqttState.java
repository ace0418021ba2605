package dev.keelson.mqtt.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.PartitionFate;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.returned.RetainedSender;
import dev.keelson.coordinator.CoordinatorHost;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.coordinator.SharedRoom;
import dev.keelson.coordinator.StateRoom;
import dev.keelson.coordinator.StateTopic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ServiceClock;
import dev.keelson.mqtt.feed.PageMaker;
import dev.keelson.mqtt.feed.StreamReads;
import dev.keelson.mqtt.position.ShareProgress;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.mqtt.will.WillPublisher;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.state.Payload;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.record.decode.RecordReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's way to the state, and its part in keeping it. Every node has one, whether or not it
 * listens for MQTT, since any may come to lead a partition. Any loop may call.
 */
public final class MqttState {
  /** How long a connection waits for a partition to have a leader and a majority again. */
  public static final long PATIENCE_NANOS = Nanos.seconds(10);

  private static final long PAGE_PATIENCE_NANOS = Nanos.millis(500);

  /** Fixed, because a session's partition follows from its name. */
  private static final int PARTITIONS = 16;

  private final Loops loops;
  private final Function<Loop, PeerRpc> rpcs;
  private final Cluster cluster;
  private final StateTopic topic;
  private final CoordinatorHost<StateLeader> leaders;
  private final PageMaker pages;
  private final ServiceClock clock;
  private final long nodeBytes;
  private final Predicate<String> hasNoStream;
  private final Predicate<String> isRevoked;
  private final Function<ByteBuffer, List<String>> sharesIn;
  private final NarrowedSessions.Reader narrowing;
  private final long run;
  private final SettledMetadata settled;
  private @Nullable WillPublisher wills;

  /** Each entry belongs to its partition's shard. */
  private final Map<Long, StateCalls> calls = new ConcurrentHashMap<>();

  /**
   * {@code nodeBytes} is the heap for all the partitions that this node may come to lead. {@code
   * hasNoStream} tells whether a user may neither read nor write any, and {@code isRevoked} whether
   * it is a device that has been revoked by name. {@code sharesIn} finds the shared subscriptions
   * in a session's contents.
   */
  public MqttState(
      Loop control,
      Function<Loop, PeerRpc> rpcs,
      Partitions partitions,
      Cluster cluster,
      PageMaker pages,
      long nodeBytes,
      Predicate<String> hasNoStream,
      Predicate<String> isRevoked,
      Function<ByteBuffer, List<String>> sharesIn,
      NarrowedSessions.Reader narrowing) {
    this.narrowing = narrowing;
    this.sharesIn = sharesIn;
    this.isRevoked = isRevoked;
    this.hasNoStream = hasNoStream;
    this.pages = pages;
    this.loops = control.loops();
    this.rpcs = rpcs;
    this.cluster = cluster;
    this.nodeBytes = nodeBytes;
    clock = new ServiceClock(control, 0);
    run = newId(control);
    settled = new SettledMetadata(cluster);
    topic = new StateTopic(cluster, Topic.MQTT, StateTopic.COMPACTED, () -> PARTITIONS);
    leaders =
        new CoordinatorHost<>(
            control, partitions, cluster, topic::partitionIds, 1, this::newLeader);
    leaders.serve(rpcs, StateCalls.PROTOCOL, StateLeader::serve);
  }

  /** Call this before the node's loops start. */
  public void publishWillsWith(WillPublisher publisher) {
    wills = publisher;
  }

  /**
   * For how long this node has been paused in all. Only a difference between two readings has a
   * meaning.
   */
  public long stoodStillNanos() {
    return loops.nanos() - clock.awakeNanos();
  }

  public SettledMetadata settled() {
    return settled;
  }

  /** Creates the internal topic if need be. {@code done} runs on the control loop in any case. */
  public void prepare(Runnable done) {
    loops.control().execute(() -> topic.prepare(done));
  }

  /** Whether this node knows of the internal topic. Nothing can be asked before it does. */
  public boolean exists() {
    return !topic.partitionIds().isEmpty();
  }

  /** Whether sessions that a recovery lacks may yet return. No client is told that it has none. */
  public boolean awaitsLostSessions() {
    return DisplacedState.isAwaited(cluster.metadata());
  }

  /** {@code home} runs tasks on the connection's loop. */
  public SessionHold hold(SessionName name, Executor home) {
    return hold(name, home, loops.nanos());
  }

  /** For a connection that has waited since {@code beganNanos}. Its client may have a later one. */
  public SessionHold hold(SessionName name, Executor home, long beganNanos) {
    return new SessionHold(callsFor(name.hash()), home, name, newId(loops.current()), beganNanos);
  }

  // Each of these gives its reply to `done` on `home`. It is NOT_HERE if no leader answered in
  // time.

  /** Comes before a message that is to be retained goes to its stream. {@code id} is random. */
  public void announce(
      long id,
      String user,
      ApplicationMessage message,
      Destination to,
      long partitionId,
      boolean isWill,
      Executor home,
      Consumer<StateReply> done) {
    int weightBytes = message.payload().hasRemaining() ? message.weightBytes() : 0;
    var announce =
        new StateRequest.Announce(
            id, user, message.topic(), to, partitionId, message.payload().remaining(), weightBytes);
    ask(
        Hash.of(message.topic()),
        isWill ? new StateRequest.AnnounceWill(announce) : announce,
        home,
        done);
  }

  /** Follows {@link #announce}: with the message as it was stored, or with null if it was not. */
  public void retain(
      long id,
      String topic,
      @Nullable StoredMessage stored,
      Executor home,
      Consumer<StateReply> done) {
    ask(Hash.of(topic), new StateRequest.Retain(id, stored), home, done);
  }

  /** See {@link RetainedSender.Keeper}. */
  public void takeBack(List<ByteBuffer> batches, Consumer<Boolean> done) {
    var offers = new ArrayList<StateRequest.TakeBack>();
    for (ByteBuffer batch : batches) {
      int epoch = Payload.leaderEpochOfBatch(batch);
      RecordReader.forEach(
          batch,
          record ->
              Optional.ofNullable(RetainedKeeper.offerOf(record, epoch)).ifPresent(offers::add));
    }
    offer(offers.iterator(), done);
  }

  private void offer(Iterator<StateRequest.TakeBack> left, Consumer<Boolean> done) {
    if (!left.hasNext()) {
      done.accept(true);
      return;
    }
    StateRequest.TakeBack next = left.next();
    ask(
        Hash.of(next.stored().message().topic()),
        next,
        loops.control(),
        reply -> {
          if (reply == StateReply.Plain.DONE) {
            offer(left, done);
          } else {
            done.accept(false);
          }
        });
  }

  /** The parts in which a filter's retained messages are kept, as a bit for each. */
  public static int partsFor(TopicFilter filter) {
    return filter.hasWildcard() ? (1 << PARTITIONS) - 1 : 1 << partOf(filter.toString());
  }

  public static int partOf(String topic) {
    return Math.floorMod(Hash.of(topic), PARTITIONS);
  }

  /**
   * Asks for the page of one part that follows a topic, or with an empty one, for the first. The
   * caller holds {@code roomBytes} for it meanwhile, so this soon gives up.
   */
  public void findRetained(
      TopicFilter filter,
      int part,
      String after,
      long roomBytes,
      Executor home,
      Consumer<StateReply> done) {
    var request = new StateRequest.FindRetained(filter.toString(), after, roomBytes);
    ask(part, request, PAGE_PATIENCE_NANOS, home, done);
  }

  /** Changes when a recovery or a restore may have set the session back. */
  public long historyOf(SessionName name) {
    return cluster.metadata().fateOf(topic.partitionOf(name.hash()))
            instanceof PartitionFate.Live live
        ? live.history()
        : 0;
  }

  /** Says how far a member of a shared subscription has got, and asks what it is to read. */
  public void report(
      SessionName share,
      long member,
      boolean isConnected,
      long expirySeconds,
      ShareProgress progress,
      Executor home,
      Consumer<StateReply> done) {
    ask(
        share.hash(),
        new StateRequest.Report(
            share, member, isConnected, expirySeconds, settled.mark().nextPartitionId(), progress),
        home,
        done);
  }

  private void ask(long hash, StateRequest request, Executor home, Consumer<StateReply> done) {
    ask(hash, request, PATIENCE_NANOS, home, done);
  }

  private void ask(
      long hash,
      StateRequest request,
      long patienceNanos,
      Executor home,
      Consumer<StateReply> done) {
    StateCalls to = callsFor(hash);
    to.loop.execute(
        () -> to.call(request, patienceNanos, reply -> home.execute(() -> done.accept(reply))));
  }

  long run() {
    return run;
  }

  int partitions() {
    return topic.partitionIds().size();
  }

  CoordinatorHost<StateLeader> leaders() {
    return leaders;
  }

  /** The sessions with a narrowed subscription, in the partitions that are led here. */
  public NarrowedSessions.Tally narrowed() {
    return leaders
        .all()
        .map(leader -> leader.narrowed.tally())
        .reduce(NarrowedSessions.Tally.NONE, NarrowedSessions.Tally::plus);
  }

  /** The heap that the partitions led here take. */
  public long usedBytes() {
    return leaders.usedBytes();
  }

  /** It has {@linkplain StateRoom#hasReserve a reserve}. */
  public SharedRoom room() {
    return leaders.room(nodeBytes, 1.5);
  }

  /** The share of its room that is in use in the fullest partition that is led here. */
  public double fullness() {
    return leaders.fullness();
  }

  /** A recovery of the controller can take the topic away. Requests then find no leader. */
  private StateCalls callsFor(long hash) {
    long partitionId = topic.partitionOf(hash);
    Loop shard = loops.shardOf(partitionId);
    return calls.computeIfAbsent(
        partitionId, _ -> new StateCalls(shard, rpcs.apply(shard), cluster, partitionId, run));
  }

  private StateLeader newLeader(CoordinatorRuntime runtime) {
    return new StateLeader(
        runtime,
        new StateRoom(() -> runtime.room.limitBytes(nodeBytes / runtime.sharers()), hasNoStream),
        requireNonNull(wills),
        new ShareLeaver(runtime.loop, this, sharesIn),
        isRevoked,
        narrowing,
        new StreamReads(runtime.loop, runtime.partitions, pages),
        settled);
  }

  private static long newId(Loop loop) {
    return loop.random().nextLong(1, Long.MAX_VALUE);
  }
}
