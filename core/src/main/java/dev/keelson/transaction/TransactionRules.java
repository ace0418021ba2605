package dev.keelson.transaction;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.coordinator.StateClock;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import dev.keelson.schema.Feature;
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
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out requests on one coordinator's IDs. It answers as if every change were saved at once,
 * and the {@link TransactionCoordinator} holds each answer back until that is true.
 */
final class TransactionRules {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionRules.class);

  /** Kafka reserves the epoch after this for a coordinator that fences a producer. */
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

  /** This error makes a client abort, and ask for a new epoch. */
  private static final TransactionReply MUST_ABORT =
      TransactionReply.of(Errors.UNKNOWN_PRODUCER_ID);

  private final Loop loop;
  private final TransactionalIds ids;
  private final StateClock clock;

  private final LongSupplier producerIds;

  private final Cluster cluster;
  private final int recoveryEpoch;
  private final boolean isRecovered;

  /** Whether it may stand in for a coordinator that a recovery of the controller has given up. */
  private final boolean isStandIn;

  private final long startedNanos;
  private final BiConsumer<TransactionalId, Decision> onDecided;

  /** For each decision that lacks markers, the participants that have theirs. */
  private final Map<Transaction, Set<Participants>> marked = new HashMap<>();

  TransactionRules(
      CoordinatorRuntime runtime,
      TransactionalIds ids,
      LongSupplier producerIds,
      BiConsumer<TransactionalId, Decision> onDecided) {
    loop = runtime.loop;
    clock = runtime.clock;
    cluster = runtime.cluster;
    this.ids = ids;
    this.producerIds = producerIds;
    recoveryEpoch = runtime.recovery.epoch();
    isRecovered = runtime.recovery.isOfRecovery();
    startedNanos = loop.nanos();
    Placement controller = cluster.metadata().placement(Cluster.CONTROLLER_PARTITION);
    isStandIn =
        controller != null
            && controller.recovery().isOfRecovery()
            && runtime.leadership.partitionId() >= controller.recovery().version();
    this.onDecided = onDecided;
  }

  TransactionReply apply(TransactionRequest request) {
    return switch (request) {
      case TransactionRequest.Init init -> init(init);
      case TransactionRequest.Join join -> {
        noteIfParted(join);
        yield ifHeld(join.holder(), id -> join(id, join));
      }
      case TransactionRequest.Verify verify -> ifHeld(verify.holder(), id -> verify(id, verify));
      case TransactionRequest.End end -> end(end);
      case TransactionRequest.Inquire inquiry -> inquire(inquiry);
      case TransactionRequest.Resolve resolve -> resolve(resolve);
      case TransactionRequest.Abort abort -> abort(abort.producerId(), abort.epoch());
      case TransactionRequest.Describe describe -> describe(describe);
      case TransactionRequest.ListAfter(_, String name) ->
          TransactionReply.of(
              ids.after(name)
                  .filter(id -> !TransactionalId.isOfDoubt(id.name))
                  .limit(Transactions.IDS_PER_PAGE)
                  .map(id -> id.describe(false))
                  .toList());
    };
  }

  private TransactionReply describe(TransactionRequest.Describe request) {
    TransactionalId id = ids.named(request.id());
    if (id == null) {
      return TransactionReply.of(List.of());
    }
    if (request.leavesWritesBehind() && !id.leavesWritesBehind) {
      id.leavesWritesBehind = true;
      saveWriters(id);
    }
    return TransactionReply.of(List.of(id.describe(true)));
  }

  private TransactionReply verify(TransactionalId id, TransactionRequest.Verify write) {
    if (!id.participants.include(write.participants())) {
      return TransactionReply.of(Errors.INVALID_TXN_STATE);
    }
    boolean isNews =
        id.writers != null
            && id.writers.note(write.participants(), write.connection(), write.isSuspect());
    if (write.isSuspect() && !id.hasSuspect && id.abortedBelow > 0) {
      id.hasSuspect = true;
      ids.save(id);
    } else if (isNews) {
      saveWriters(id);
    }
    return id.admitting(clock.millis());
  }

  private void saveWriters(TransactionalId id) {
    if (id.storesWriters()) {
      ids.save(id);
    }
  }

  /**
   * A new coordinator knows a transaction's writers only if they were stored. If two connections
   * have added to it, a late request may have added a participant that only late writes reach.
   */
  private boolean mayHaveLateWrite(TransactionalId id) {
    if (!id.hasSuspect) {
      return false;
    } else if (id.writers == null) {
      return true;
    }
    // kafkajs adds by any connection.
    return id.writers.mayIncludeLate(id.leavesWritesBehind)
        || (!id.leavesWritesBehind && id.origin.equals(Origin.NONE));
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
      long heldNanos = loop.nanos() - Math.max(startedNanos, id.heldSinceNanos);
      return TransactionReply.heldSince(id.heldSince, Nanos.toMillis(heldNanos));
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
    id.heldSinceNanos = loop.nanos();
    ids.save(id);
    return id.granted();
  }

  private TransactionReply join(TransactionalId id, TransactionRequest.Join request) {
    if (!id.isOpen()) {
      // A coordinator of 0.6.0 would leave the stored writers as they are, and then incomplete.
      id.expectsSuspects =
          !request.provesRepeats() && cluster.metadata().isOn(Feature.STORED_WRITERS);
    }
    return join(id, request.participants(), request.origin());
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
      if (!origin.equals(Origin.NONE)) {
        saveWriters(id); // The origin may have changed.
      }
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
      id.beganAfterRecovery = cluster.metadata().lastRecoveryVersion();

      id.writers = id.abortedBelow == 0 ? null : new Writers(origin.connection());
    }
    id.participants = all;
    ids.save(id);
    return id.granted();
  }

  /**
   * Notes a request to join from a producer that was replaced just after a commit. In the older
   * protocol, its next EndTxn could be a repeat of that commit, or end the transaction that it is
   * trying to begin. On this request's connection it is the latter, and is refused. On any other it
   * is the repeat, since a producer whose join has not been granted does not go on to commit.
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
    if (id != null
        && end.commits()
        && !followsFencedJoin(end, id)
        && mayHaveForgotten(end.holder(), id)) {
      // The protocol has no final error for "unknown". The client retries, and then times out.
      return TransactionReply.of(Errors.CONCURRENT_TRANSACTIONS);
    } else if (id == null || !isOneBehind(end.holder(), id)) {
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

  /** Whether a replaced producer's last commit may have taken effect, with no trace left here. */
  private boolean mayHaveForgotten(Holder holder, TransactionalId id) {
    boolean hasDroppedCommits = id.partingCommits.size() == MAX_PARTING_COMMITS;
    if (holder.producerId() != id.current.producerId()) {
      return (isRecovered || hasDroppedCommits) && !isOneBehind(holder, id);
    } else if (!hasDroppedCommits) {
      return false;
    }
    Transaction oldest = id.partingCommits.getFirst().transaction();
    return holder.producerId() == oldest.producerId() && holder.epoch() < oldest.epoch();
  }

  private static boolean followsFencedJoin(TransactionRequest.End end, TransactionalId id) {
    return !end.raisesEpoch() && end.origin().connection() == id.fencedJoin.connection();
  }

  private TransactionReply endWithEpoch(TransactionalId id, Ending wanted) {
    if (wanted == Ending.COMMITTED && mayLackAPart(id)) {
      return MUST_ABORT;
    }
    conclude(id, wanted, inNextEpoch(id));
    return id.granted();
  }

  private boolean mayLackAPart(TransactionalId id) {
    boolean mayLack = id.participants.wereRecoveredAfter(id.beganAfterRecovery, cluster.metadata());
    if (mayLack) {
      LOG.info(
          "A commit of producer {} is refused, since a recovery may have dropped some of its messages or offsets.",
          id.current.producerId());
    }
    return mayLack;
  }

  /**
   * The older protocol does not say which of an epoch's transactions is meant. So a request counts
   * only if it follows the transaction's last on the same connection. Any other is doubted, and its
   * node asks again if it {@linkplain ProducerConnection#vouchesForEnd vouches} for the request.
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
    if (wanted == Ending.COMMITTED && mayHaveLateWrite(id)) {
      LOG.info(
          "A commit of producer {} is refused, since {} a late write of the transaction that it aborted.",
          id.current.producerId(),
          id.writers == null ? "its new coordinator cannot rule out" : "its connections allow for");
      return MUST_ABORT;
    } else if (wanted == Ending.COMMITTED && mayLackAPart(id)) {
      return MUST_ABORT;
    }
    id.origin = origin;
    if (wanted == Ending.ABORTED) {
      id.abortedMillis = clock.millis();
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
  private TransactionReply inquire(TransactionRequest.Inquire inquiry) {
    Transaction transaction = inquiry.transaction();
    Participants asker = inquiry.asker();
    TransactionalId doubt = ids.named(TransactionalId.nameOfDoubt(transaction));
    if (doubt != null || inquiry.isInDoubt()) {
      return inquireInDoubt(doubt == null ? newDoubt(transaction) : doubt, asker);
    }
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
    if (isOwed) {
      return TransactionReply.of(Errors.NONE);
    }
    // A recovery gives every ID a new producer ID.
    boolean mayBeLost =
        (isRecovered || isStandIn)
            && !isMarked(transaction, asker)
            && (id == null || id.current.producerId() != transaction.producerId());
    return mayBeLost
        ? TransactionReply.mayHaveLost(transaction)
        : TransactionReply.of(Errors.INVALID_TXN_STATE);
  }

  private TransactionalId newDoubt(Transaction transaction) {
    var doubt = new TransactionalId(TransactionalId.nameOfDoubt(transaction), "", transaction);
    doubt.timeoutMillis = Integer.MAX_VALUE;
    doubt.recoveryEpoch = recoveryEpoch;
    doubt.beganMillis = clock.millis();
    doubt.beganWallMillis = loop.wallMillis();
    LOG.warn(
        "Transaction {} of producer {} is in doubt, since a recovery may have lost its commit. It"
            + " stays open until 'keelson transaction commit' or 'abort' ends it.",
        transaction.name(),
        transaction.producerId());
    return doubt;
  }

  /** A participant that asks only after the operator's decision gets the same marker. */
  private TransactionReply inquireInDoubt(TransactionalId doubt, Participants asker) {
    if (doubt.ending == Ending.FENCED) {
      if (!doubt.participants.include(asker)) {
        doubt.participants = doubt.participants.plus(asker);
        ids.save(doubt);
      }
      return doubt.granted();
    } else if (doubt.decisions.isEmpty()) {
      var decision =
          new Decision(
              doubt.previous,
              doubt.ending == Ending.COMMITTED,
              loop.wallMillis(),
              Participants.NONE.plus(asker));
      doubt.decisions.add(decision);
      ids.save(doubt);
      onDecided.accept(doubt, decision);
    }
    return TransactionReply.of(Errors.NONE);
  }

  private TransactionReply resolve(TransactionRequest.Resolve request) {
    Ending wanted = request.commits() ? Ending.COMMITTED : Ending.ABORTED;
    TransactionalId doubt = ids.named(TransactionalId.nameOfDoubt(request.transaction()));
    if (doubt == null) {
      return TransactionReply.of(Errors.TRANSACTIONAL_ID_NOT_FOUND);
    } else if (doubt.ending == Ending.FENCED) {
      conclude(doubt, wanted, doubt.current);
    }
    return TransactionReply.of(doubt.ending == wanted ? Errors.NONE : Errors.INVALID_TXN_STATE);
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
    if (id.isOpen() && TransactionalId.isOfDoubt(id.name)) {
      if (isDisplaced) {
        ids.remove(id); // No operator can reach it here. Its participants raise the doubt again.
      }
    } else if (id.isOpen() && (isDisplaced || clock.millis() - id.beganMillis > id.timeoutMillis)) {
      conclude(id, Ending.EXPIRED, inNextEpoch(id));
    }
  }

  /**
   * A recovery or a restore may have taken the ID back to an epoch that partitions have seen the
   * end of. So it gets a new producer ID, which fences its holder. After a recovery its open
   * transaction may have committed, so that gets no marker: its participants will inquire.
   */
  void fenceIfRecovered(TransactionalId id) {
    if (id.recoveryEpoch != recoveryEpoch && !TransactionalId.isOfDoubt(id.name)) {
      id.recoveryEpoch = recoveryEpoch;
      // Within an epoch, a later commit that the recovery lost would look the same.
      if (!id.current.sharesEpoch()) {
        keepPartingCommit(id);
      }
      id.participants = isRecovered ? Participants.NONE : id.participants;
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
    id.hasSuspect = false;
    id.expectsSuspects = false;
    id.writers = null;
    id.leavesWritesBehind = false;
    id.previous = id.current;
    id.ending = ending;
    id.current = next;
    id.abortedBelow = next.sharesEpoch() ? id.abortedBelow : 0;
    if (ending == Ending.FENCED) {
      id.heldSince = next;
      id.heldSinceNanos = loop.nanos();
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
