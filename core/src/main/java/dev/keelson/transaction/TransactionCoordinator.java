package dev.keelson.transaction;

import dev.keelson.cluster.archive.CommittedPartitions;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.coordinator.HostedCoordinator;
import dev.keelson.coordinator.StateClock;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Transaction;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.transaction.TransactionReply.Description;
import dev.keelson.transaction.TransactionalId.Decision;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.MutableBoolean;
import org.agrona.collections.MutableInteger;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * One leadership of one partition of the internal topic. It passes requests to the {@link
 * TransactionRules}, and writes the markers of each decision once that is saved. A successor writes
 * them again.
 */
final class TransactionCoordinator implements HostedCoordinator {
  /**
   * How long an ID waits before it saves that its markers are written. A busy ID is saved again
   * within that time anyway, and so needs no extra record.
   */
  private static final long SAVE_COMPLETION_AFTER_MILLIS = 500;

  private static final long MAX_WAIT_FOR_MARKERS_NANOS = Nanos.seconds(1);

  /**
   * The next leader's clock goes on from the last saved time. Saving it this often limits how far a
   * change of leader puts timeouts off.
   */
  private static final long SAVE_CLOCK_AFTER_MILLIS = 5_000;

  /** An answer that is sent once its ID has all its markers, or else at the deadline. */
  private record Held(long deadlineNanos, Runnable send) {}

  private final CoordinatorRuntime runtime;
  private final Loop loop;
  private final LeaderHandle leadership;
  private final StateClock clock;
  private final Markers markers;
  private final MarkerGate gate;
  private final TransactionalIds ids;
  private final TransactionRules rules;
  private final CommitRecord commits;

  /** An ID's markers go to groups in order, since a later offset must replace an earlier one. */
  private final Map<String, Queue<Runnable>> turnsAtGroups = new HashMap<>();

  private final Map<TransactionalId, List<Held>> awaitingMarkers = new LinkedHashMap<>();

  /** For each commit that lacks markers, when it is acknowledged all the same. */
  private final Map<Transaction, Long> commitDueNanos = new HashMap<>();

  private volatile List<Description> lasting = List.of();

  TransactionCoordinator(
      CoordinatorRuntime runtime, long idBytes, Markers markers, LongSupplier producerIds) {
    this.runtime = runtime;
    this.markers = markers;
    loop = runtime.loop;
    leadership = runtime.leadership;
    clock = runtime.clock;
    gate = new MarkerGate(loop);
    commits = new CommitRecord(runtime);
    ids =
        new TransactionalIds(
            runtime.log, clock, () -> runtime.room.limitBytes(idBytes), idBytes / 2);
    rules = new TransactionRules(runtime, ids, producerIds, this::writeMarkersOnceSaved);
  }

  /** See {@link Transactions#lasting}. Any loop may ask. */
  List<Description> lasting() {
    return lasting;
  }

  @Override
  public long usedBytes() {
    return ids.usedBytes();
  }

  @Override
  public double fullness() {
    return ids.fullness();
  }

  private boolean isDisplaced() {
    Topic topic = markers.cluster().metadata().topicOf(leadership.partitionId());
    return topic != null && !topic.name().equals(Topic.TRANSACTIONS);
  }

  @Override
  public void replay(ByteBuffer batch) {
    RecordReader.forEach(
        batch,
        record -> {
          if (!commits.replay(record)) {
            ids.replay(record);
          }
        });
  }

  @Override
  public void onLoaded() {
    runtime.everyTick(this::tick);
    ids.active()
        .forEach(id -> List.copyOf(id.decisions).forEach(each -> writeMarkersOnceSaved(id, each)));
    ids.after("").toList().forEach(rules::fenceIfRecovered);
  }

  void serve(TransactionRequest request, Consumer<TransactionReply> asker) {
    if (!runtime.admits(CoordinatorRuntime.MAX_UNANSWERED)) {
      asker.accept(TransactionReply.NOT_HERE);
      return;
    }
    Consumer<TransactionReply> answer = runtime.accept(asker, TransactionReply.NOT_HERE);
    TransactionReply reply = rules.apply(request);
    if (request instanceof TransactionRequest.Join join
        && join.isEarly()
        && reply.error() == Errors.NONE
        && !reply.current().sharesEpoch()) {
      grantEarly(answer, reply);
    } else {
      runtime.whenConfirmed(() -> answerInDueTime(request, answer, reply));
    }
  }

  /**
   * The grant names the first transaction of the holder's epoch. The holder has that epoch from an
   * answer that was saved, so no successor can give the name another meaning.
   */
  private void grantEarly(Consumer<TransactionReply> answer, TransactionReply reply) {
    var isSaved = new MutableBoolean();
    runtime.log.whenSaved(() -> isSaved.set(true));
    runtime.afterReadIndex(
        () -> answer.accept(isSaved.get() ? reply : TransactionReply.unsaved(reply.current())));
  }

  /**
   * Whoever hears of a commit must find all of it, and so must a new holder of the ID. While a
   * participant lacks its marker, both get an error that clients retry. The committer gets it for
   * {@link Transaction#MARKER_WAIT_NANOS} at most.
   */
  private void answerInDueTime(
      TransactionRequest request, Consumer<TransactionReply> asker, TransactionReply reply) {
    boolean isGranted = reply.error() == Errors.NONE;
    if (isGranted && request instanceof TransactionRequest.Init init) {
      boolean isNewHolder = init.holder().producerId() == RecordBatch.NO_PRODUCER_ID;
      answerAfterMarkers(
          init.holder().id(),
          asker,
          reply,
          id -> delaysCommit(id) || (isNewHolder && hidesCommit(id)),
          Errors.CONCURRENT_TRANSACTIONS);
    } else if (isGranted && request instanceof TransactionRequest.End end && end.commits()) {
      answerAfterMarkers(
          end.holder().id(), asker, reply, this::delaysCommit, Errors.COORDINATOR_LOAD_IN_PROGRESS);
    } else {
      asker.accept(reply);
    }
  }

  private void answerAfterMarkers(
      String name,
      Consumer<TransactionReply> asker,
      TransactionReply reply,
      Predicate<TransactionalId> mustWait,
      Errors notYet) {
    TransactionalId id = ids.named(name);
    if (id == null || id.decisions.isEmpty()) {
      asker.accept(reply);
      return;
    }
    Runnable send = () -> asker.accept(mustWait.test(id) ? TransactionReply.of(notYet) : reply);
    awaitingMarkers
        .computeIfAbsent(id, _ -> new ArrayList<>(1))
        .add(new Held(loop.nanos() + MAX_WAIT_FOR_MARKERS_NANOS, send));
  }

  private boolean delaysCommit(TransactionalId id) {
    return id.decisions.stream()
        .anyMatch(
            each ->
                each.commits()
                    && loop.nanos()
                        < commitDueNanos.getOrDefault(each.transaction(), Long.MAX_VALUE));
  }

  /** Whether readers may still lack a transaction that has committed. */
  private boolean hidesCommit(TransactionalId id) {
    return id.decisions.stream().anyMatch(each -> each.commits() && holdsReadersBack(each));
  }

  private boolean holdsReadersBack(TransactionalId id) {
    return id.isOpen() || id.decisions.stream().anyMatch(this::holdsReadersBack);
  }

  /** A partition that is gone or hidden has no readers. */
  private boolean holdsReadersBack(Decision decision) {
    Metadata metadata = markers.cluster().metadata();
    return Stream.concat(
            decision.participants().partitions().stream()
                .filter(
                    partitionId -> !metadata.isGone(partitionId) && !metadata.isHidden(partitionId))
                .map(partitionId -> Participants.ofPartitions(List.of(partitionId))),
            decision.participants().groups().stream().map(Participants::ofGroup))
        .anyMatch(one -> !rules.isMarked(decision.transaction(), one));
  }

  private void sendHeldAnswers(TransactionalId id) {
    List<Held> held = awaitingMarkers.remove(id);
    if (held != null) {
      held.forEach(each -> each.send.run());
    }
  }

  /**
   * Refused until the state is loaded, since the last leader may have left markers half written.
   */
  void holdMarkers(long cut, Consumer<Optional<CommittedPartitions>> done) {
    if (runtime.isLoaded()) {
      gate.hold(cut, isHeld -> done.accept(Optional.of(commits.forCut()).filter(_ -> isHeld)));
    } else {
      done.accept(Optional.empty());
    }
  }

  /**
   * {@code done} is told whether the markers were held all along. If this node has been deposed
   * they were not, since its successor writes them too.
   */
  void releaseMarkers(long cut, Consumer<Boolean> done) {
    if (gate.release(cut)) {
      leadership.readIndex(done);
    } else {
      done.accept(false);
    }
  }

  private void writeMarkersOnceSaved(TransactionalId id, Decision decision) {
    commits.note(decision);
    runtime.log.whenSaved(() -> writeMarkers(id, decision));
  }

  private void writeMarkers(TransactionalId id, Decision decision) {
    if (decision.commits()) {
      commitDueNanos.put(decision.transaction(), loop.nanos() + Transaction.MARKER_WAIT_NANOS);
    }
    gate.pass(() -> sendMarkers(id, decision));
  }

  private void sendMarkers(TransactionalId id, Decision decision) {
    var left = new MutableInteger(2);
    Runnable countDown =
        () -> {
          if (left.decrementAndGet() == 0) {
            rules.onAllMarked(id, decision);
            commitDueNanos.remove(decision.transaction());
            gate.onWritten();
            if (id.decisions.isEmpty() || (decision.commits() && !delaysCommit(id))) {
              sendHeldAnswers(id);
            }
          }
        };
    markers.insist(
        decision.participants().partitions(),
        (partitionId, then) -> markers.tryPartition(decision, partitionId, then),
        () -> !leadership.isOver(),
        partitionId -> rules.onMarked(decision, Participants.ofPartitions(List.of(partitionId))),
        countDown);
    if (decision.participants().groups().isEmpty()) {
      countDown.run();
    } else {
      writeToGroupsInTurn(id.name, decision, countDown);
    }
  }

  private void writeToGroupsInTurn(String name, Decision decision, Runnable done) {
    Queue<Runnable> turns = turnsAtGroups.computeIfAbsent(name, _ -> new ArrayDeque<>());
    Runnable endTurn =
        () -> {
          done.run();
          turns.remove();
          if (turns.isEmpty()) {
            turnsAtGroups.remove(name);
          } else {
            turns.element().run();
          }
        };
    turns.add(
        () ->
            markers.insist(
                decision.participants().groups(),
                (group, then) -> markers.tryGroup(decision, group, then),
                () -> !leadership.isOver(),
                group -> rules.onMarked(decision, Participants.ofGroup(group)),
                endTurn));
    if (turns.size() == 1) {
      turns.element().run();
    }
  }

  private void tick() {
    awaitingMarkers.entrySet().stream()
        .filter(each -> each.getValue().getFirst().deadlineNanos <= loop.nanos())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::sendHeldAnswers);
    if (!runtime.isBacklogged()) {
      review(ids.active());
      ids.expireSome();
    }
  }

  private void review(List<TransactionalId> active) {
    long nowMillis = clock.millis();
    for (TransactionalId id : active) {
      rules.expireIfDue(id, isDisplaced());
      if (id.isIdle() && nowMillis - id.savedMillis > SAVE_COMPLETION_AFTER_MILLIS) {
        ids.save(id);
      }
    }
    if (!active.isEmpty()
        && !isDisplaced()
        && nowMillis - active.getLast().savedMillis > SAVE_CLOCK_AFTER_MILLIS) {
      ids.save(active.getLast());
    }
    lasting =
        active.stream()
            .filter(
                id ->
                    nowMillis - id.beganMillis > Transactions.LASTING_MILLIS
                        || (id.isOpen() && TransactionalId.isOfDoubt(id.name)))
            .filter(this::holdsReadersBack)
            .map(id -> id.describe(true))
            .toList();
  }
}
