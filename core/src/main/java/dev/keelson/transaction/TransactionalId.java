package dev.keelson.transaction;

import dev.keelson.partition.Transaction;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.transaction.TransactionReply.Description;
import dev.keelson.transaction.TransactionRequest.Origin;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * All that is stored of one transactional ID. A transaction in doubt is stored in the same way,
 * under a name that no client can use, and has no timeout.
 */
final class TransactionalId {
  private static final int FORMAT = 1;
  private static final int OVERHEAD_BYTES = 480;
  private static final String DOUBT_PREFIX = "\0in doubt ";

  /** Why the transaction before the current one is over. The ordinal is stored. */
  enum Ending {
    /** There was none, or another producer has taken the ID. */
    FENCED,
    COMMITTED,
    ABORTED,
    /** Its timeout or an operator aborted it. Its producer may go on, once it has taken note. */
    EXPIRED,
    /** Its own producer asked for a new epoch. */
    RESTARTED
  }

  /** An ended transaction, some of whose markers may not be saved yet. */
  record Decision(
      Transaction transaction, boolean commits, long wallMillis, Participants participants) {
    void write(Encoder out) {
      participants.write(transaction.write(out).flag(commits).number(wallMillis)).end();
    }

    static Decision read(Decoder in) {
      return in.end(
          new Decision(Transaction.read(in), in.flag(), in.number(), Participants.read(in)));
    }
  }

  /** A commit, and the transaction that its answer tells the producer to go on with. */
  record Commit(Transaction transaction, Transaction next) {
    TransactionReply granted() {
      return new TransactionReply(Errors.NONE, next, List.of());
    }

    void write(Encoder out) {
      next.write(transaction.write(out));
    }

    static Commit read(Decoder in) {
      return new Commit(Transaction.read(in), Transaction.read(in));
    }
  }

  final String name;

  /** Whose room it takes. */
  final String user;

  /** Oldest first. */
  final List<Decision> decisions = new ArrayList<>(0);

  /** The open transaction, or the next if that has no participants. */
  Transaction current;

  Participants participants = Participants.NONE;
  Transaction previous;
  Ending ending = Ending.FENCED;
  int timeoutMillis;

  /** The last acts of replaced producers, which may still ask for the answers. Oldest first. */
  List<Commit> partingCommits = List.of();

  /** The last request of the older protocol that began or went on with a transaction. */
  Origin origin = Origin.NONE;

  /** The last EndTxn that was refused since it may be late. It is not stored. */
  Origin doubted = Origin.NONE;

  /**
   * See {@link TransactionReply}. Release 0.4.0 does not store it, and the worst is then assumed.
   */
  long abortedBelow;

  /** Whether the open transaction has a write that may be late: see {@link Writers}. */
  boolean hasSuspect;

  /**
   * Only for an open transaction that follows an abort, unless its suspect was stored without them.
   */
  @Nullable Writers writers;

  /** Whether the open transaction's writers are stored from its beginning. */
  boolean expectsSuspects;

  /** Whether the holder has said so since its last transaction ended. It goes with the writers. */
  boolean leavesWritesBehind;

  /** The holder's first transaction that this coordinator knows of. It is not stored. */
  Transaction heldSince;

  /** When this coordinator gave the holder the ID. It is not stored. */
  long heldSinceNanos = Long.MIN_VALUE;

  /** The last request to join that a replaced producer made. It is not stored. */
  Origin fencedJoin = Origin.NONE;

  /** The lowest leader epoch since the last recovery of the coordinator's partition. */
  int recoveryEpoch;

  /** The metadata version of the cluster's last recovery when the open transaction began. */
  long beganAfterRecovery;

  // By the coordinator's clock.
  long savedMillis;
  long beganMillis;
  long abortedMillis;

  long beganWallMillis;

  TransactionalId(String name, String user, Transaction first) {
    this.name = name;
    this.user = user;
    current = first;
    previous = first;
    heldSince = first;
  }

  static String nameOfDoubt(Transaction transaction) {
    return DOUBT_PREFIX + transaction.name();
  }

  static boolean isOfDoubt(String name) {
    return name.startsWith(DOUBT_PREFIX);
  }

  boolean isOpen() {
    return participants.size() > 0;
  }

  /**
   * Whether each change of the writers is saved, for the next coordinator. That costs a round of
   * fsyncs, so it is done only where a suspect is known or possible.
   */
  boolean storesWriters() {
    return writers != null && (hasSuspect || expectsSuspects || current.serial() == abortedBelow);
  }

  boolean isIdle() {
    return !isOpen() && decisions.isEmpty();
  }

  /** The producer IDs that a participant may ask about. */
  List<Long> producerIds() {
    return Stream.concat(Stream.of(current), decisions.stream().map(Decision::transaction))
        .filter(_ -> !isOfDoubt(name))
        .map(Transaction::producerId)
        .distinct()
        .toList();
  }

  static long weightBytesOf(String name) {
    return OVERHEAD_BYTES + 2L * name.length();
  }

  long weightBytes() {
    return weightBytesOf(name)
        + participants.weightBytes()
        + 96L * partingCommits.size()
        + decisions.stream().mapToLong(each -> 128 + each.participants.weightBytes()).sum();
  }

  TransactionReply granted() {
    return new TransactionReply(Errors.NONE, current, List.of());
  }

  /** For a write, whose node must judge whether it was sent after the last abort. */
  TransactionReply admitting(long nowMillis) {
    long agoMillis = abortedBelow == 0 ? 0 : nowMillis - abortedMillis;
    return new TransactionReply(
        Errors.NONE, current, List.of(), abortedBelow, agoMillis, -1, false);
  }

  Description describe(boolean withParticipants) {
    Participants shown = participants;
    String state;
    if (isOpen()) {
      state = Description.OPEN;
    } else if (!decisions.isEmpty()) {
      state = decisions.getLast().commits ? "PrepareCommit" : "PrepareAbort";
      shown = decisions.getLast().participants;
    } else {
      state =
          switch (ending) {
            case COMMITTED -> "CompleteCommit";
            case ABORTED, EXPIRED -> "CompleteAbort";
            case FENCED, RESTARTED -> "Empty";
          };
    }
    return new Description(
        name,
        state,
        current,
        timeoutMillis,
        isIdle() ? -1 : beganWallMillis,
        withParticipants ? shown : Participants.NONE);
  }

  byte[] encode() {
    var out = new Encoder().number(FORMAT).text(user);
    origin.write(previous.write(participants.write(current.write(out))));
    out.constant(ending).number(timeoutMillis).number(recoveryEpoch);
    out.number(savedMillis).number(beganMillis).number(beganWallMillis);
    out.list(decisions, each -> each.write(out));
    return out.ignorable(
            1, partingCommits, List.<Commit>of(), all -> out.list(all, each -> each.write(out)))
        .ignorable(2, abortedBelow, worstAbortedBelow(), out::number)
        .ignorable(3, abortedBelow == 0 ? savedMillis : abortedMillis, savedMillis, out::number)
        .ignorable(4, hasSuspect, false, out::flag)
        .ignorable(5, storesWriters() ? writers : null, null, known -> known.write(out))
        .ignorable(6, storesWriters() && leavesWritesBehind, false, out::flag)
        .ignorable(7, isOpen() ? beganAfterRecovery : 0L, 0L, out::number)
        .end()
        .toArray();
  }

  private long worstAbortedBelow() {
    return current.sharesEpoch() ? current.serial() : 0;
  }

  static TransactionalId decode(String name, ByteBuffer value) {
    var in = new Decoder(value).format(FORMAT);
    var id = new TransactionalId(name, in.text(), Transaction.read(in));
    id.participants = Participants.read(in);
    id.previous = Transaction.read(in);
    id.origin = Origin.read(in);
    id.ending = in.constant(Ending.values());
    id.timeoutMillis = in.integer();
    id.recoveryEpoch = in.integer();
    id.savedMillis = in.number();
    id.beganMillis = in.number();
    id.beganWallMillis = in.number();
    id.decisions.addAll(in.list(() -> Decision.read(in)));
    id.partingCommits = in.tagged(1, () -> in.list(() -> Commit.read(in)), List.of());
    id.abortedBelow = in.tagged(2, in::number, id.worstAbortedBelow());
    id.abortedMillis = in.tagged(3, in::number, id.savedMillis);
    id.hasSuspect = in.tagged(4, in::flag, false);
    id.writers = in.tagged(5, () -> Writers.read(in));
    id.expectsSuspects = id.writers != null;
    if (id.writers == null && id.isOpen() && id.abortedBelow > 0 && !id.hasSuspect) {
      id.writers = Writers.unknownOf(id.participants);
    }
    id.leavesWritesBehind = in.tagged(6, in::flag, false);
    id.beganAfterRecovery = in.tagged(7, in::number, 0L);

    return in.end(id);
  }
}
