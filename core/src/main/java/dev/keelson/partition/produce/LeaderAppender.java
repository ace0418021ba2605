package dev.keelson.partition.produce;

import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Stage;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Outcome.Reason;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerAnswer;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.partition.TrafficCounters;
import dev.keelson.partition.milestone.Milestone;
import dev.keelson.partition.produce.ProducerRecall.Finding;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.partition.state.Fence;
import dev.keelson.partition.state.GateCommand;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.ProducerCommand;
import dev.keelson.partition.state.ProducerTrail;
import dev.keelson.partition.state.QuestionCodec;
import dev.keelson.partition.state.SequenceCheck;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.partition.state.Unstamped;
import dev.keelson.peer.health.MajorityClock;
import dev.keelson.raft.Entry;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leader's end of a publish: checks its sequence number, appends it, and answers when it has
 * committed. The answer may come after this node has handed off, as long as the entry survives.
 */
public final class LeaderAppender {
  public static final long TAKE_WHILE_STUCK_NANOS = Nanos.seconds(5);

  private static final long PARK_NANOS = Nanos.millis(200);
  private static final long WAIT_FOR_SUCCESSOR_NANOS = Nanos.millis(300);
  private static final int MAX_PARKED = 1024;

  /** What an appender needs from whoever hosts its replica. */
  public interface Listener {
    /** The appender now has something to do on its ticks. */
    void onActivity();

    /**
     * The appender has an answer ready, and must be given {@link #onCommit} before the cycle ends.
     */
    void notifySoon();

    /** Whether a batch must be refused, for lack of a majority whose disks have room. */
    boolean isOutOfSpace(int payloadBytes);

    /** Whether this node's disk has no room, while a majority of the others have. */
    boolean needsLeaderWithRoom();

    boolean mayCommitSoon();

    /** The age of this node's oldest write that is not durable. */
    long pendingWriteNanos();

    void onAppending(int payloadBytes);

    /** Publishes that wait in the {@link ProduceRouter} may be able to move. */
    void onMayTakeMore();

    /** Null unless the replica is serving as the leader. */
    @Nullable LeaderHandle leadership();
  }

  /** A batch that has overtaken its predecessor, as can happen when a client changes nodes. */
  private record Parked(long key, PendingProduce publish, long untilNanos) {}

  private final Loop loop;
  private final MajorityClock clock;
  private final Store store;
  private final int self;
  private final Replica replica;
  private final RememberedProducers producers;
  private final Listener listener;
  private final TrafficCounters traffic = new TrafficCounters();
  private final ArrayDeque<PendingProduce> inbox = new ArrayDeque<>(0);

  private final List<Parked> parked = new ArrayList<>(0);

  /** Batches that will not be appended, and whose answers wait for a ReadIndex. Oldest first. */
  private final ArrayDeque<PendingProduce> unconfirmed = new ArrayDeque<>(0);

  /** Retries that are being compared with the log. */
  private final List<PendingProduce> compared = new ArrayList<>(0);

  /** When the first publish arrived that waits in the {@link ProduceRouter} for room here. */
  private long routerWaitsSinceNanos = Long.MAX_VALUE;

  // The ends of the list of publishes that wait for a commit, in the order of their indexes.
  private @Nullable PendingProduce firstWaiting;
  private @Nullable PendingProduce lastWaiting;

  /** False only while the other lists are empty, which spares each publish a look at them. */
  private boolean mayHoldBatches;

  private long ledAtNanos;
  private long leaderKnownAtNanos;
  private boolean awaitingReadIndex;

  /** The last {@link ProducerCommand.ProducersOf} that this replica appended, and its term. */
  private int declaredUser;

  private long declaredInTerm = -1;

  /** By whether they are for self-named producers. Few partitions ever have one. */
  private final Map<Boolean, ProducerRecall> recalls = new HashMap<>(0);

  /** See {@code Directory.placeOf}. It is kept here, because a deletion takes the stream's name. */
  private long place;

  public LeaderAppender(
      Loop loop,
      MajorityClock clock,
      Store store,
      int self,
      Replica replica,
      RememberedProducers producers,
      Listener listener) {
    this.loop = loop;
    this.clock = clock;
    this.store = store;
    this.self = self;
    this.replica = replica;
    this.producers = producers;
    this.listener = listener;
    leaderKnownAtNanos = loop.nanos();
  }

  public TrafficCounters traffic() {
    return traffic;
  }

  Replica replica() {
    return replica;
  }

  /**
   * Whether an entry may be appended now. One partition must not fill the store with entries that
   * it cannot commit. Nor may many partitions together, as they would if each publish that timed
   * out made room for another, so a leader that is stuck takes no more, and while much waits in the
   * store, nor does one that would get stuck. Nor does a new leader that has yet to forget
   * producers whom its predecessor may have told to start again.
   */
  boolean canTake() {
    return replica.raft().isAccepting()
        && !replica.awaitsRecovery()
        && !replica.awaitsUnsealing()
        && (!replica.state().producers().isForgetting() || replica.raft().isEstablished())
        && replica.raft().stuckNanos() < TAKE_WHILE_STUCK_NANOS
        && storeHasRoom()
        && !waitsForBacklog()
        && replica.state().uncommittedBytes() < store.capacityBytes() / 8
        && (!isMuchWaiting() || listener.mayCommitSoon());
  }

  /**
   * Whether a small command may be appended now, ahead of the publishes that wait. So an overload
   * of publishes does not stop a queue's workers.
   */
  public boolean canTakeCommand(int epoch) {
    return knowsAllCommitted()
        && epoch == replica.state().logEpoch().number()
        && !replica.awaitsRecovery()
        && !replica.awaitsUnsealing()
        && !replica.isHidden()
        && replica.raft().stuckNanos() < TAKE_WHILE_STUCK_NANOS
        && storeHasRoom();
  }

  private boolean storeHasRoom() {
    return store.roomBytes() > 0 && !listener.needsLeaderWithRoom();
  }

  public boolean isOutOfSpace(int payloadBytes) {
    return listener.isOutOfSpace(payloadBytes);
  }

  /**
   * An overload waits outside the store, or each checkpoint would write it twice more. A partition
   * may always have one entry on its way, so that none starves, and its commit brings the next.
   */
  private boolean waitsForBacklog() {
    return replica.state().uncommittedBytes() > 0 && store.isBacklogged();
  }

  private boolean isMuchWaiting() {
    long shareBytes = store.capacityBytes() / 8;
    return store.waitingBytes() >= shareBytes
        || (store.appendedPosition() - store.durablePosition() >= shareBytes
            && listener.pendingWriteNanos() >= TAKE_WHILE_STUCK_NANOS);
  }

  /**
   * Queues a publish that does not wait in this node's {@link ProduceRouter}, because it was
   * forwarded or is tied to one epoch. It is appended as soon as possible.
   */
  void offer(PendingProduce publish) {
    if (!mayHoldBatches && routerWaitsSinceNanos == Long.MAX_VALUE && canTake()) {
      take(publish);
    } else {
      onHolding();
      inbox.addLast(publish);
      drainInbox();
    }
  }

  /**
   * A publish waits in the {@link ProduceRouter} because this appender could not take it. When
   * there is room, the queue with the older publish goes first, so that neither starves the other.
   */
  void keepTurnFor(PendingProduce publish) {
    routerWaitsSinceNanos = publish.arrivedNanos;
  }

  private void onHolding() {
    mayHoldBatches = true;
    listener.onActivity();
  }

  /** Something has changed that may let publishes move. */
  public void drain() {
    drainInbox();
    routerWaitsSinceNanos = Long.MAX_VALUE;
    listener.onMayTakeMore();
    if (!unconfirmed.isEmpty()) {
      confirm();
    }
  }

  private void drainInbox() {
    int leader = replica.leaderNode();
    if (leader >= 0 && leader != self) {
      sendAllBack(leader);
    }
    while (!inbox.isEmpty() && canTake()) {
      if (routerWaitsSinceNanos < inbox.getFirst().arrivedNanos) {
        routerWaitsSinceNanos = Long.MAX_VALUE;
        listener.onMayTakeMore();
      } else {
        take(inbox.removeFirst());
      }
    }
  }

  /** Only while {@link #canTake()}. */
  void take(PendingProduce publish) {
    if (publish.isAnswered()) {
      return;
    }
    if (publish.epoch != PendingProduce.ANY_EPOCH
        && publish.epoch != replica.state().logEpoch().number()) {
      publish.refuse(Reason.NO_LEADER);
    } else if (publish.kind == Entry.Kind.COMMAND && replica.isHidden()) {
      publish.refuse(Reason.NO_LEADER);
    } else if (publish.kind == Entry.Kind.COMMAND) {
      long offset =
          PartitionCommand.decode(publish.payload()) instanceof CleanupCommand.Trim trim
              ? trim.offset()
              : -1;
      await(
          replica.raft().propose(Entry.Kind.COMMAND, 0, 0, publish.payload()),
          publish,
          new Outcome.Saved(offset));
    } else {
      long key = Payload.producerKey(publish.payload());
      if (!appendOrAnswer(publish, false)) {
        park(key, publish);
      } else if (mayHoldBatches && !parked.isEmpty()) {
        unpark(key);
      }
    }
  }

  /**
   * Appends or answers a batch, according to its sequence number. Returns false if earlier batches
   * are missing, or its producer is being looked for in the log, and it must wait.
   *
   * <p>An append is confirmed by its commit. Any other answer is given only once a ReadIndex that
   * began after the batch arrived has {@code confirmed} this leader. A deposed leader would not
   * know of later batches, nor that the producer has been forgotten or the stream replaced, after
   * which the same number stands for a new message.
   */
  private boolean appendOrAnswer(PendingProduce publish, boolean confirmed) {
    if (replica.isHidden() && !Payload.isMarker(publish.payload())) {
      publish.refuse(Reason.NO_LEADER); // The sender's metadata will soon say why.
      return true;
    }
    if (confirmed
        && Unstamped.isQuestion(publish.payload())
        && !barEarlierAttempts(publish.payload())) {
      publish.refuse(Reason.OVERLOADED);
      return true;
    }
    int spread = Unstamped.spread(publish.payload());
    ProducerQuestion question = QuestionCodec.questionIn(publish.payload());
    if (spread > replica.state().logGates().spread()
        && !ProducerQuestion.DEVICES.equals(question)) {
      var command = new GateCommand.KeysSpread(spread);
      replica.raft().propose(Entry.Kind.COMMAND, 0, 0, command.encode());
    }
    long last = replica.log().lastIndex();
    boolean isAboutNoProducer = question != null && question.isAboutNoProducer();
    Finding finding = isAboutNoProducer ? Finding.NOTHING : recall(publish.payload());
    if (finding == null) {
      if (confirmed) {
        publish.refuse(Reason.OVERLOADED); // The search goes on, for the client's next attempt.
      }
      return confirmed;
    }
    if (question != null
        && !question.searchesLog()
        && (isAboutNoProducer || spread == replica.state().logGates().spread())) {
      if (confirmed) {
        answer(question, publish, finding);
      } else {
        holdUntilConfirmed(publish);
      }
      return true;
    }
    boolean mustRestart = finding.cannotJudge(replica, publish.payload());
    SequenceCheck check =
        mustRestart
            ? new SequenceCheck.Early(0)
            : replica.state().checkSequence(publish.payload(), finding.lastBatch());
    if (check instanceof SequenceCheck.Early
        && finding.lastBatch() == null
        && inherits(publish.payload())) {
      check = SequenceCheck.NEXT;
    }
    if (!confirmed && !(check instanceof SequenceCheck.Next)) {
      if (check instanceof SequenceCheck.Early) {
        return false;
      }
      holdUntilConfirmed(publish);
      return true;
    }
    switch (check) {
      case SequenceCheck.Next _, SequenceCheck.Early _
          when finding.mayHideOriginalOf(replica, publish.payload()) ->
          publish.answer(new Outcome.Used(0));
      case SequenceCheck.Next _ when mayBeRenumbered(publish.payload(), finding) -> {
        return appendUnlessRenumbered(publish, finding, confirmed);
      }
      case SequenceCheck.Next _ -> append(publish);
      case SequenceCheck.Repeat _, SequenceCheck.Overlap _
          when replica.state().isOfAnotherTransaction(publish.payload()) ->
          publish.answer(new Outcome.Used(0));
      case SequenceCheck.Repeat(long offset, boolean saved) when saved && replica.mayCommit() ->
          answerRetry(publish, finding, new Outcome.Duplicate(offset));
      case SequenceCheck.Repeat repeat ->
          awaitOriginal(publish, new Outcome.Duplicate(repeat.offset()));
      case SequenceCheck.Fenced _ -> publish.refuse(Reason.FENCED);
      case SequenceCheck.Early _ when mustRestart ->
          restartAfter(ProducerCommand.RestartProducer::new, publish);
      case SequenceCheck.Early _
          when finding.lastBatch() == null && othersMayKnow(publish.payload()) ->
          restartAfter(ProducerCommand.ForgetProducer::new, publish);
      case SequenceCheck.Early(int expected) ->
          await(last, publish, new Outcome.OutOfSequence(expected));
      case SequenceCheck.Overlap(int expected)
          when expected <= Unstamped.firstNumber(publish.payload()) ->
          await(last, publish, new Outcome.OutOfSequence(expected));
      case SequenceCheck.Overlap(int expected) when finding.lastBatch() != null ->
          answerRetry(publish, finding, new Outcome.OutOfSequence(expected));
      case SequenceCheck.Overlap(int expected) ->
          awaitOriginal(publish, new Outcome.OutOfSequence(expected));
    }
    return true;
  }

  /** A transaction's new epoch follows an abort, after which its messages are sent again. */
  private boolean mayBeRenumbered(ByteBuffer payload, Finding finding) {
    ByteBuffer recalled = finding.lastBatch();
    return Payload.sequence(payload) == 0
        && Payload.producerKey(payload) != Partitions.NO_PRODUCER
        && !Payload.isSelfNamed(payload)
        && !Payload.isTransactional(payload)
        && !Unstamped.hadAllAnswers(payload)
        && (recalled != null || replica.state().producers().isOfAnotherEpoch(payload));
  }

  /** Returns false if the batch must wait for its producer's earlier ones to commit. */
  private boolean appendUnlessRenumbered(
      PendingProduce publish, Finding finding, boolean confirmed) {
    if (!replica.state().producers().isSettled(Payload.producerKey(publish.payload()))) {
      if (confirmed) {
        publish.refuse(Reason.OVERLOADED);
      }
      return confirmed;
    }
    ProducerTrail trail = trailOf(publish.payload(), finding);
    if (trail == null || trail.equals(publish.comparedWith)) {
      append(publish);
      return true;
    }
    onHolding();
    compared.add(publish);
    Runnable ifNew =
        () -> {
          compared.remove(publish);
          publish.comparedWith = trail;
          offer(publish);
        };
    RenumberingComparison.start(producers.scans(), replica, publish, trail, ifNew);
    return true;
  }

  private @Nullable ProducerTrail trailOf(ByteBuffer payload, Finding finding) {
    ByteBuffer recalled = finding.lastBatch();
    return recalled == null
        ? replica.state().producers().trailOf(Payload.producerKey(payload))
        : ProducerTrail.endingWith(recalled);
  }

  private void holdUntilConfirmed(PendingProduce publish) {
    onHolding();
    unconfirmed.addLast(publish);
    confirm();
  }

  /** The answer describes the whole log, so it waits until that has committed. */
  private void answer(ProducerQuestion question, PendingProduce publish, Finding finding) {
    ByteBuffer payload = publish.payload();
    ProducerAnswer answer =
        replica
            .state()
            .producers()
            .answer(
                question,
                Payload.producerKey(payload),
                finding.lastBatch(),
                finding.mayLackLaterBatches(replica, payload));
    await(replica.log().lastIndex(), publish, QuestionCodec.outcomeOf(answer));
  }

  /**
   * The answer to a question lets the stream's settings refuse a batch for good. So the log must
   * first keep out the attempts that earlier settings admitted, and that are still on their way.
   * False if this node has yet to hear of the settings: it could not tell their version for sure.
   */
  private boolean barEarlierAttempts(ByteBuffer question) {
    long known = replica.metadataVersion();
    long version = Unstamped.judgedAt(question, known);
    if (version > replica.state().logGates().admitsSince() && version <= known) {
      var command = new GateCommand.AdmitSince(version);
      replica.raft().propose(Entry.Kind.COMMAND, 0, 0, command.encode());
    }
    return version <= known;
  }

  /** If its client is still there, it tries again, and is judged by the present settings. */
  private boolean isBarred(PendingProduce publish) {
    long since = replica.state().logGates().admitsSince();
    return since > 0
        && publish.epoch == PendingProduce.ANY_EPOCH
        && Payload.producerKey(publish.payload()) != Partitions.NO_PRODUCER
        && Unstamped.judgedAt(publish.payload(), replica.metadataVersion()) < since;
  }

  /**
   * Readers take all that follows a growth's milestone to be placed by the new count. So what this
   * leader knows closes the partition, as well as what its log says.
   */
  private boolean isOfAFormerSpread(ByteBuffer payload) {
    int spread = Unstamped.spread(payload);
    return spread > 0
        && (spread < replica.state().logGates().spread()
            || spread < replica.latestMilestone().partitions());
  }

  /** A sender that was paused cannot know that it is late, so the log must keep it out. */
  private boolean passesFence(long fence) {
    if (fence == Fence.NONE) {
      return true;
    }
    long highest = replica.state().logGates().fences().in(Fence.laneOf(fence));
    if (fence > highest) {
      replica.raft().propose(Entry.Kind.COMMAND, 0, 0, new GateCommand.RaiseFence(fence).encode());
    }
    return fence >= highest;
  }

  /**
   * What the log has of a producer, if memory cannot judge the batch. Null while it is being read.
   */
  private @Nullable Finding recall(ByteBuffer payload) {
    PartitionState state = replica.state();
    boolean isSelfNamed = Payload.isSelfNamed(payload);
    if (state.producers().forgottenBelow().of(isSelfNamed) <= state.startOffset()
        || !state.producers().isBeyondMemory(payload)
        || (!isSelfNamed
            && producers.isRecent(Payload.producerId(payload))
            && !state.producers().hasDroppedFromPeriodOf(Payload.producerId(payload)))) {
      return Finding.NOTHING;
    } else if (!knowsAllCommitted()) {
      return null;
    }
    recalls.values().removeIf(recall -> !recall.isWanted());
    return recalls
        .computeIfAbsent(isSelfNamed, kind -> producers.newRecall(replica, kind, this::unparkAll))
        .find(payload);
  }

  /** A self-named producer numbers from 0 in a stream that is made again. */
  private boolean inherits(ByteBuffer payload) {
    return !Payload.isSelfNamed(payload)
        && replica.state().producers().isOfNewProducer(payload)
        && producers.inherits(replica, payload);
  }

  /** Answers a batch whose first numbers are in the log, once those have committed. */
  private void awaitOriginal(PendingProduce publish, Outcome ifEqual) {
    if (!mayReuseNumbers(publish.payload())) {
      publish.releasePayload();
    }
    awaitCommit(replica.log().lastIndex(), publish, ifEqual);
  }

  /**
   * A self-named producer can lose its counter. A Kafka client uses the numbers of an aborted batch
   * again, and a late copy of that batch may have taken them.
   */
  private static boolean mayReuseNumbers(ByteBuffer payload) {
    return Payload.isSelfNamed(payload)
        || Unstamped.reusesNumbers(payload)
        || (Payload.isTransactional(payload)
            && TransactionalBatches.transactionOf(payload).sharesEpoch());
  }

  /** Answers a batch whose first numbers have committed. */
  private void answerRetry(PendingProduce publish, Finding finding, Outcome ifEqual) {
    ByteBuffer payload = publish.payload();
    if (!payload.hasRemaining() || !mayReuseNumbers(payload)) {
      publish.answer(ifEqual);
      return;
    }
    ProducerTrail trail = trailOf(payload, finding);
    if (trail == null) {
      publish.refuse(Reason.OVERLOADED); // It has just left memory. The next attempt recalls it.
    } else if (Payload.hasRecords(payload) || QuestionCodec.questionIn(payload) != null) {
      onHolding();
      compared.add(publish);
      RetryComparison.start(producers.scans(), replica, publish, trail, ifEqual);
    } else {
      publish.answer(new Outcome.Used(trail.next()));
    }
  }

  /** A replica that was short of room may have forgotten other producers than the rest. */
  private boolean othersMayKnow(ByteBuffer payload) {
    return replica.state().producers().forgottenBelow().issued() > 0
        && replica.state().producers().isOfNewProducer(payload);
  }

  /**
   * The producer will number its new messages from 0, and a later leader that still knew it would
   * take them for duplicates.
   */
  private void restartAfter(LongFunction<PartitionCommand> commandForKey, PendingProduce publish) {
    if (listener.isOutOfSpace(publish.payload().remaining())) {
      publish.refuse(Reason.DISK_FULL);
      return;
    }
    PartitionCommand command = commandForKey.apply(Payload.producerKey(publish.payload()));
    long index = replica.raft().propose(Entry.Kind.COMMAND, 0, 0, command.encode());
    await(index, publish, new Outcome.OutOfSequence(0));
  }

  /** Takes room for a new producer, and has the log say whose it is. False if there is none. */
  private boolean admit(ByteBuffer payload) {
    int user = Unstamped.user(payload);
    if (!producers.admit(replica, user)) {
      return false;
    }
    long term = replica.raft().term();
    boolean isDue =
        declaredInTerm == term
            ? declaredUser != user
            : user != 0
                || Payload.sequence(payload) != 0
                || replica.state().producers().mustDeclare();
    if (isDue) {
      declaredInTerm = term;
      declaredUser = user;
      var command = new ProducerCommand.ProducersOf(declaredUser);
      replica.raft().propose(Entry.Kind.COMMAND, 0, 0, command.encode());
    }
    return true;
  }

  private void append(PendingProduce publish) {
    // A transaction's marker is small, and lets readers and compaction go on.
    if (listener.isOutOfSpace(publish.payload().remaining())
        && !Payload.isMarker(publish.payload())) {
      publish.refuse(Reason.DISK_FULL);
      return;
    }
    if (!passesFence(publish.fence)) {
      publish.refuse(Reason.SUPERSEDED);
      return;
    }
    if (isOfAFormerSpread(publish.payload())) {
      publish.refuse(Reason.FENCED);
      return;
    }
    if (isBarred(publish)) {
      publish.refuse(Reason.OVERLOADED);
      return;
    }
    ByteBuffer payload = publish.payload();
    if (replica.state().producers().isOfNewProducer(payload) && !admit(payload)) {
      publish.refuse(Reason.TOO_MANY_PRODUCERS);
      return;
    }
    long offset = replica.log().endOffset();
    if (offset != replica.state().logEndOffset()) {
      throw new AssertionError("broken invariant: the log and the state agree on offsets");
    }
    if (Stage.isSampled(publish.arrival)) {
      loop.waitedSince(publish.arrivedNanos, Stage.QUEUE);
    }
    listener.onAppending(payload.remaining());
    traffic.published(Payload.records(payload), payload.remaining());
    Payload.stamp(payload, offset, replica.state().logEpoch().number());
    // What this node appends by itself is a copy, which keeps the time of its first append.
    boolean isPublished = publish.epoch == PendingProduce.ANY_EPOCH;
    if (isPublished) {
      noteMilestone();
    }
    long appendMillis =
        isPublished && Payload.wantsAppendTime(payload)
            ? Payload.stampTime(payload, clock.latestMillis())
            : -1;
    long index =
        replica
            .raft()
            .propose(
                Entry.Kind.DATA, Payload.records(payload), Payload.timeMillis(payload), payload);
    await(index, publish, new Outcome.Saved(offset, appendMillis));
  }

  private void noteMilestone() {
    Milestone known = replica.latestMilestone();
    if (replica.state().logMilestones().lack(known)) {
      replica.raft().propose(Entry.Kind.COMMAND, 0, 0, new PartitionCommand.Passed(known).encode());
    }
  }

  private void await(long index, PendingProduce publish, Outcome outcome) {
    publish.releasePayload();
    awaitCommit(index, publish, outcome);
  }

  /** A leader with an entry that has yet to commit gets ticks already. */
  private void awaitCommit(long index, PendingProduce publish, Outcome outcome) {
    publish.awaitedIndex = index;
    publish.answerOnCommit = outcome;
    addWaiting(publish);
    ledAtNanos = loop.nanos();
    if (index <= replica.log().commitIndex()) {
      listener.onActivity();
      listener.notifySoon();
    }
  }

  private void addWaiting(PendingProduce publish) {
    if (lastWaiting == null) {
      firstWaiting = publish;
    } else {
      lastWaiting.nextWaiting = publish;
    }
    lastWaiting = publish;
  }

  private PendingProduce removeFirstWaiting() {
    PendingProduce first = requireNonNull(firstWaiting);
    firstWaiting = first.nextWaiting;
    first.nextWaiting = null;
    if (firstWaiting == null) {
      lastWaiting = null;
    }
    return first;
  }

  private void park(long key, PendingProduce publish) {
    if (parked.size() < MAX_PARKED) {
      onHolding();
      parked.add(new Parked(key, publish, loop.nanos() + PARK_NANOS));
    } else {
      publish.refuse(Reason.OVERLOADED);
    }
  }

  private void unparkAll() {
    parked.stream().map(Parked::key).distinct().toList().forEach(this::unpark);
  }

  private void unpark(long key) {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (Parked batch : parked.stream().filter(other -> other.key == key).toList()) {
        moved |= retry(batch, false);
      }
    }
  }

  private boolean retry(Parked batch, boolean confirmed) {
    if (!replica.raft().isAccepting() || !parked.remove(batch)) {
      return false;
    }
    if (batch.publish.isAnswered() || appendOrAnswer(batch.publish, confirmed)) {
      return true;
    }
    parked.add(batch);
    return false;
  }

  /**
   * Begins a ReadIndex for the unconfirmed batches, and for those that have waited too long for
   * their predecessors. Batches that arrive meanwhile share the next round.
   */
  private void confirm() {
    LeaderHandle leadership = listener.leadership();
    if (awaitingReadIndex || leadership == null || !knowsAllCommitted()) {
      return;
    }
    long nowNanos = loop.nanos();
    List<Parked> overdue = parked.stream().filter(batch -> nowNanos >= batch.untilNanos).toList();
    List<PendingProduce> covered = List.copyOf(unconfirmed);
    if (!overdue.isEmpty() || !covered.isEmpty()) {
      awaitingReadIndex = true;
      leadership.readIndex(confirmed -> onReadIndex(confirmed, covered, overdue));
    }
  }

  private void onReadIndex(boolean confirmed, List<PendingProduce> covered, List<Parked> overdue) {
    if (confirmed && knowsAllCommitted()) {
      for (PendingProduce publish : covered) {
        // It is no longer the first if it has been sent back, or given up.
        if (publish.equals(unconfirmed.peekFirst()) && !unconfirmed.removeFirst().isAnswered()) {
          appendOrAnswer(publish, true);
        }
      }
      overdue.forEach(batch -> retry(batch, true));
    }
    awaitingReadIndex = false;
    if (confirmed && !unconfirmed.isEmpty()) {
      confirm();
    }
  }

  /** Until a leader has committed in its term, its state may lack entries that have committed. */
  private boolean knowsAllCommitted() {
    return replica.raft().isAccepting() && replica.raft().isEstablished();
  }

  public boolean isWaiting() {
    return firstWaiting != null;
  }

  public void onCommit() {
    while (hasAnswerReady()) {
      PendingProduce first = removeFirstWaiting();
      answerRetry(first, Finding.NOTHING, requireNonNull(first.answerOnCommit));
    }
    if (mayHoldBatches || routerWaitsSinceNanos != Long.MAX_VALUE) {
      drain();
    }
  }

  /** What was committed before a pause may have been given up during it. */
  private boolean hasAnswerReady() {
    return firstWaiting != null
        && firstWaiting.awaitedIndex <= replica.log().commitIndex()
        && replica.mayCommit();
  }

  /**
   * Answers the publishes after {@code index} as unknown. They cannot be refused, because an entry
   * that was truncated here may yet commit from another replica's copy.
   */
  public void giveUpAfter(long index) {
    if (lastWaiting == null || lastWaiting.awaitedIndex <= index) {
      return;
    }
    var kept = new ArrayList<PendingProduce>();
    var lost = new ArrayList<PendingProduce>();
    while (isWaiting()) {
      PendingProduce publish = removeFirstWaiting();
      (publish.awaitedIndex > index ? lost : kept).add(publish);
    }
    kept.forEach(this::addWaiting);
    loop.atCycleEnd(() -> lost.forEach(publish -> publish.answer(new Outcome.Unknown())));
  }

  /** Refuses the queued publishes that are tied to this epoch, which has ended. */
  public void refuseWithin(int epoch) {
    List.copyOf(inbox).stream()
        .filter(publish -> publish.epoch == epoch)
        .forEach(publish -> publish.refuse(Reason.NO_LEADER));
  }

  public boolean isQuiet() {
    return !isWaiting() && holdsNoBatch();
  }

  public boolean holdsNoBatch() {
    return !mayHoldBatches
        || (unconfirmed.isEmpty() && parked.isEmpty() && inbox.isEmpty() && compared.isEmpty());
  }

  /** Restarts the wait for a leader: the replica had one for as long as it slept. */
  public void onWake() {
    leaderKnownAtNanos = loop.nanos();
  }

  /** The replica has led until now, though it has left out some ticks. */
  public void onHavingLed() {
    ledAtNanos = loop.nanos();
    leaderKnownAtNanos = ledAtNanos;
  }

  public void tick() {
    long nowNanos = loop.nanos();
    // A successor that holds the entries will say when they commit, however slow the disks.
    if (replica.raft().isLeader()
        || (lastWaiting != null && replica.raft().sharesWithLeader(lastWaiting.awaitedIndex))) {
      ledAtNanos = nowNanos;
    } else if (nowNanos - ledAtNanos > WAIT_FOR_SUCCESSOR_NANOS && isWaiting()) {
      giveUpAfter(0);
    }
    if (hasAnswerReady()) {
      listener.notifySoon();
    }
    if (replica.leaderNode() >= 0) {
      leaderKnownAtNanos = nowNanos;
    } else if (nowNanos - leaderKnownAtNanos > ProduceRouter.PATIENCE_FOR_LEADER_NANOS) {
      sendAllBack(-1);
    }
    if (holdsNoBatch()) {
      mayHoldBatches = false;
      return;
    }
    if (!parked.isEmpty() || !unconfirmed.isEmpty()) {
      unconfirmed.removeIf(PendingProduce::isAnswered);
      confirm();
    }
    if (!compared.isEmpty()) {
      compared.removeIf(PendingProduce::isAnswered);
    }
    if (!inbox.isEmpty()) {
      inbox.removeIf(PendingProduce::isAnswered);
      drainInbox();
    }
  }

  public void onAssigned() {
    bequeathIfNameless();
    place = place == 0 ? producers.placeOf(replica) : place;
  }

  private void bequeathIfNameless() {
    if (place != 0 && producers.placeOf(replica) == 0) {
      producers.bequeath(replica, place);
      place = 0;
    }
  }

  public void close() {
    bequeathIfNameless();
    giveUpAfter(0);
    sendAllBack(-1);
  }

  private void sendAllBack(int leader) {
    if (!holdsNoBatch()) {
      var all = new ArrayList<>(unconfirmed);
      parked.forEach(batch -> all.add(batch.publish));
      all.addAll(inbox);
      unconfirmed.clear();
      parked.clear();
      inbox.clear();
      all.addAll(compared);
      compared.clear();
      all.forEach(publish -> publish.redirect(leader));
    }
  }
}
