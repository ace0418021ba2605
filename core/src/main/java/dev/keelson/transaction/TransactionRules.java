package dev.keelson.transaction;

import dev.keelson.coordinator.StateClock;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Transaction;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import dev.keelson.transaction.TransactionalId.Commit;
import dev.keelson.transaction.TransactionalId.Decision;
import dev.keelson.transaction.TransactionalId.Ending;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Carries out requests on one coordinator's IDs. It answers as if every change were saved at once,
 * and the {@link TransactionCoordinator} holds each answer back until that is true.
 */
final class TransactionRules {

  /** Kafka's clients keep the last epoch for their brokers. */
  private static final short LAST_EPOCH = Short.MAX_VALUE - 1;

  /**
   * A producer waits once so many of its transactions lack markers. A backup's cut holds back a
   * few.
   */
  private static final int MAX_DECISIONS = 64;

  // Each change saves all of an ID again.
  private static final int MAX_PARTITIONS = 20_000;
  private static final int MAX_GROUPS = 64;
  private static final int MAX_PARTING_COMMITS = 8;

  private final Loop loop;
  private final TransactionalIds ids;
  private final StateClock clock;

  private final LongSupplier producerIds;
  private final int recoveryEpoch;
  private final BiConsumer<TransactionalId, Decision> onDecided;

  /** For each decision that lacks markers, the participants that have theirs. */
  private final Map<Transaction, Set<Participants>> marked = new HashMap<>();

  TransactionRules(
      Loop loop,
      TransactionalIds ids,
      StateClock clock,
      LongSupplier producerIds,
      int recoveryEpoch,
      BiConsumer<TransactionalId, Decision> onDecided) {
    this.loop = loop;
    this.ids = ids;
    this.clock = clock;

    this.producerIds = producerIds;
    this.recoveryEpoch = recoveryEpoch;
    this.onDecided = onDecided;
  }

  TransactionReply apply(TransactionRequest request) {
    return switch (request) {
      case TransactionRequest.Init init -> init(init);
      case TransactionRequest.Join join -> {
        noteIfParted(join);
        yield ifHeld(join.holder(), id -> join(id, join.participants(), join.origin()));
      }
      case TransactionRequest.Verify(Holder holder, Participants some) ->
          ifHeld(
              holder,
              id ->
                  id.participants.include(some)
                      ? id.granted()
                      : TransactionReply.of(Errors.INVALID_TXN_STATE));
      case TransactionRequest.End end -> end(end);
      case TransactionRequest.Inquire inquiry -> inquire(inquiry.transaction(), inquiry.asker());
      case TransactionRequest.Abort abort -> abort(abort.producerId(), abort.epoch());
      case TransactionRequest.Describe(String name) -> describe(name);
      case TransactionRequest.ListAfter(_, String name) ->
          TransactionReply.of(
              ids.after(name)
                  .limit(Transactions.IDS_PER_PAGE)
                  .map(id -> id.describe(false))
                  .toList());
    };
  }

  private TransactionReply describe(String name) {
    TransactionalId id = ids.named(name);
    return id == null
        ? TransactionReply.of(List.of())
        : TransactionReply.describing(id.describe(true), id.isInherited);
  }

  private TransactionReply ifHeld(Holder holder, Function<TransactionalId, TransactionReply> then) {
    TransactionalId id = ids.named(holder.id());
    if (id == null) {
      return TransactionReply.of(Errors.INVALID_PRODUCER_ID_MAPPING);
    }
    return holds(holder, id.current) ? then.apply(id) : TransactionReply.of(Errors.PRODUCER_FENCED);
  }

  private static boolean holds(Holder holder, Transaction transaction) {
    return transaction.isOf(holder.producerId(), holder.epoch());
  }

  /**
   * Whether the holder has only missed the last change of epoch, and nobody has taken the ID from
   * it.
   */
  private static boolean isOneBehind(Holder holder, TransactionalId id) {
    return id.ending != Ending.FENCED && holds(holder, id.previous) && !holds(holder, id.current);
  }

  private TransactionReply init(TransactionRequest.Init init) {
    Holder holder = init.holder();
    TransactionalId id = ids.named(holder.id());
    boolean isNewHolder = holder.producerId() == RecordBatch.NO_PRODUCER_ID;
    if (id == null) {
      // A restore may have undone commits that the old holder would go on from.
      return isNewHolder ? create(init) : TransactionReply.of(Errors.PRODUCER_FENCED);
    } else if (!isNewHolder && !holds(holder, id.current)) {
      return isOneBehind(holder, id) ? id.granted() : TransactionReply.of(Errors.PRODUCER_FENCED);
    } else if (isNewHolder && init.replaces() != null && !init.replaces().equals(id.heldSince)) {
      return TransactionReply.heldSince(id.heldSince);
    }
    id.timeoutMillis = init.timeoutMillis();
    if (isNewHolder) {
      keepPartingCommit(id);
    }
    conclude(id, isNewHolder ? Ending.FENCED : Ending.RESTARTED, inNextEpoch(id));
    return id.granted();
  }

  private static void keepPartingCommit(TransactionalId id) {
    if (id.ending == Ending.COMMITTED && !id.isOpen()) {
      id.partingCommits =
          Stream.concat(id.partingCommits.stream(), Stream.of(new Commit(id.previous, id.current)))
              .skip(id.partingCommits.size() < MAX_PARTING_COMMITS ? 0 : 1)
              .toList();
    }
  }

  private TransactionReply create(TransactionRequest.Init init) {
    String name = init.holder().id();
    if (!ids.hasRoomForId(init.user(), name)) {
      return TransactionReply.of(Errors.POLICY_VIOLATION);
    }
    var id = new TransactionalId(name, init.user(), ofNewProducer());
    id.timeoutMillis = init.timeoutMillis();
    id.recoveryEpoch = recoveryEpoch;
    ids.save(id);
    return id.granted();
  }

  private TransactionReply join(TransactionalId id, Participants more, Origin origin) {
    if (isOvertaken(origin, id) || (!id.isOpen() && id.decisions.size() >= MAX_DECISIONS)) {
      return TransactionReply.of(Errors.CONCURRENT_TRANSACTIONS);
    }
    if (!origin.equals(Origin.NONE)) {
      // If two connections add to one transaction, either may be the one that is late.
      id.origin =
          !id.isOpen() || origin.connection() == id.origin.connection() ? origin : Origin.NONE;
    }
    if (id.participants.include(more)) {
      return id.granted();
    }
    Participants all = id.participants.plus(more);
    if (all.partitions().size() > MAX_PARTITIONS || all.groups().size() > MAX_GROUPS) {
      return TransactionReply.of(Errors.POLICY_VIOLATION);
    } else if (!ids.hasRoomFor(id.user, more)) {
      return TransactionReply.of(
          id.decisions.isEmpty() ? Errors.POLICY_VIOLATION : Errors.CONCURRENT_TRANSACTIONS);
    }
    if (!id.isOpen()) {
      id.beganMillis = clock.millis();
      id.beganWallMillis = loop.wallMillis();
    }
    id.participants = all;
    ids.save(id);
    return id.granted();
  }

  /**
   * In the older protocol, a commit that follows on the same connection is of the transaction that
   * the request would begin. Any other is a repeat, and the request was late: a producer that has
   * had no answer, or a refusal, does not go on to commit.
   */
  private void noteIfParted(TransactionRequest.Join join) {
    TransactionalId id = ids.named(join.holder().id());
    if (id != null
        && id.partingCommits.stream().anyMatch(each -> holds(join.holder(), each.transaction()))) {
      id.fencedJoin = join.origin();
    }
  }

  private static boolean isOvertaken(Origin origin, TransactionalId id) {
    return origin.connection() == id.origin.connection() && origin.number() < id.origin.number();
  }

  private TransactionReply end(TransactionRequest.End end) {
    Ending wanted = end.commits() ? Ending.COMMITTED : Ending.ABORTED;
    TransactionalId id = ids.named(end.holder().id());
    for (Commit parting :
        id == null || followsFencedJoin(end, id) ? List.<Commit>of() : id.partingCommits) {
      if (end.commits() && holds(end.holder(), parting.transaction())) {
        return parting.granted();
      }
    }
    if (id == null || !isOneBehind(end.holder(), id)) {
      return ifHeld(
          end.holder(),
          held ->
              end.raisesEpoch()
                  ? endWithEpoch(held, wanted)
                  : endWithinEpoch(held, wanted, end.origin()));
    } else if (id.ending == wanted
        || (id.ending == Ending.EXPIRED && !end.commits() && end.raisesEpoch())) {
      return id.granted();
    }
    boolean wasItsChoice = id.ending == Ending.COMMITTED || id.ending == Ending.ABORTED;
    return TransactionReply.of(wasItsChoice ? Errors.INVALID_TXN_STATE : Errors.PRODUCER_FENCED);
  }

  private static boolean followsFencedJoin(TransactionRequest.End end, TransactionalId id) {
    return !end.raisesEpoch() && end.origin().connection() == id.fencedJoin.connection();
  }

  private TransactionReply endWithEpoch(TransactionalId id, Ending wanted) {
    conclude(id, wanted, inNextEpoch(id));
    return id.granted();
  }

  /**
   * The older protocol does not say which of an epoch's transactions is meant. So a request counts
   * only if it follows the transaction's last on the same connection. Any other gets an error,
   * which only a client that still waits will retry.
   */
  private TransactionReply endWithinEpoch(TransactionalId id, Ending wanted, Origin origin) {
    boolean isFirstOfEpoch = !id.current.sharesEpoch();
    if (!id.isOpen() && !isFirstOfEpoch) {
      // An abort may mean the transaction that has just committed, and must not seem to undo it.
      return id.ending == wanted ? id.granted() : TransactionReply.of(Errors.INVALID_TXN_STATE);
    } else if (isOvertaken(origin, id)) {
      return TransactionReply.of(Errors.CONCURRENT_TRANSACTIONS);
    }
    // A node may have sent one request twice, so the retry must be a later one.
    boolean isRetry =
        origin.connection() == id.doubted.connection() && origin.number() > id.doubted.number();
    if (!isFirstOfEpoch && origin.connection() != id.origin.connection() && !isRetry) {
      id.doubted = origin;
      return TransactionReply.doubting(id.current, clock.millis() - id.beganMillis);
    }
    id.origin = origin;
    if (wanted == Ending.ABORTED) {
      id.abortedBelow = id.current.serial() + 1;
    }
    conclude(id, wanted, new Transaction(id.current.producerId(), id.current.serial() + 1));
    return id.granted();
  }

  /**
   * A participant that has part of the current transaction joins it, so that the timeout covers
   * that part too. One that has had its marker gets no other, however long the rest wait for
   * theirs.
   */
  private TransactionReply inquire(Transaction transaction, Participants asker) {
    TransactionalId id = ids.ofProducer(transaction.producerId());
    if (id != null && id.current.equals(transaction)) {
      TransactionReply joined = join(id, asker, Origin.NONE);
      if (joined.error() == Errors.POLICY_VIOLATION) {
        conclude(id, Ending.EXPIRED, inNextEpoch(id));
      }
      return joined;
    }
    boolean isOwed =
        id != null
            && !isMarked(transaction, asker)
            && id.decisions.stream()
                .anyMatch(
                    each ->
                        each.transaction().equals(transaction)
                            && each.participants().include(asker));
    return TransactionReply.of(isOwed ? Errors.NONE : Errors.INVALID_TXN_STATE);
  }

  boolean isMarked(Transaction transaction, Participants one) {
    return marked.getOrDefault(transaction, Set.of()).contains(one);
  }

  void onMarked(Decision decision, Participants one) {
    marked.computeIfAbsent(decision.transaction(), _ -> new HashSet<>()).add(one);
  }

  void onAllMarked(TransactionalId id, Decision decision) {
    marked.remove(decision.transaction());
    id.decisions.removeIf(each -> each.transaction().equals(decision.transaction()));
  }

  private TransactionReply abort(long producerId, short epoch) {
    TransactionalId id = ids.ofProducer(producerId);
    if (id != null && id.isOpen()) {
      if (!id.current.isOf(producerId, epoch)) {
        return TransactionReply.of(Errors.INVALID_PRODUCER_EPOCH);
      }
      conclude(id, Ending.EXPIRED, inNextEpoch(id));
    }
    return TransactionReply.of(Errors.NONE);
  }

  /** No client can reach a displaced topic, so its transactions are due at once. */
  void expireIfDue(TransactionalId id, boolean isDisplaced) {
    if (id.isOpen() && (isDisplaced || clock.millis() - id.beganMillis > id.timeoutMillis)) {
      conclude(id, Ending.EXPIRED, inNextEpoch(id));
    }
  }

  /**
   * A recovery or a restore may have taken the ID back to an epoch that partitions have seen the
   * end of. So it gets a new producer ID, which fences its holder.
   */
  void fenceIfRecovered(TransactionalId id, Consumer<String> onDoubt) {
    if (id.recoveryEpoch != recoveryEpoch) {
      if (id.isOpen()) {
        onDoubt.accept(
            "the open transaction of producer %d was aborted by its coordinator"
                .formatted(id.current.producerId()));
      }
      id.recoveryEpoch = recoveryEpoch;
      // Within an epoch, a later commit that the recovery lost would look the same.
      if (!id.current.sharesEpoch()) {
        keepPartingCommit(id);
      }
      conclude(id, Ending.FENCED, ofNewProducer());
    }
  }

  private void conclude(TransactionalId id, Ending ending, Transaction next) {
    var decision =
        new Decision(id.current, ending == Ending.COMMITTED, loop.wallMillis(), id.participants);
    boolean needsMarkers = id.isOpen();
    if (needsMarkers) {
      id.decisions.add(decision);
    }
    id.participants = Participants.NONE;
    id.doubted = Origin.NONE;
    id.isInherited = false;
    id.previous = id.current;
    id.ending = ending;
    id.current = next;
    id.abortedBelow = next.sharesEpoch() ? id.abortedBelow : 0;
    if (ending == Ending.FENCED) {
      id.heldSince = next;
    }
    ids.save(id);
    if (needsMarkers) {
      onDecided.accept(id, decision);
    }
  }

  private Transaction inNextEpoch(TransactionalId id) {
    return id.current.epoch() == LAST_EPOCH
        ? ofNewProducer()
        : Transaction.firstOf(id.current.producerId(), id.current.epoch() + 1);
  }

  private Transaction ofNewProducer() {
    long producerId = producerIds.getAsLong();
    return ids.ofProducer(producerId) == null
        ? Transaction.firstOf(producerId, 0)
        : ofNewProducer();
  }
}
