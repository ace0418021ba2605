package dev.keelson.transaction;

import dev.keelson.partition.Transaction;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.TooNewException;
import org.jspecify.annotations.Nullable;

/** What a node asks of a coordinator. Each may be carried out twice. */
public sealed interface TransactionRequest {
  /** A transactional ID, and the producer that claims to hold it. */
  record Holder(String id, long producerId, short epoch) {
    Encoder write(Encoder out) {
      return out.text(id).bits(producerId).number(epoch);
    }

    static Holder read(Decoder in) {
      return new Holder(in.text(), in.bits(), (short) in.integer());
    }
  }

  /** The connection that a request came by, and its place among that connection's. */
  record Origin(long connection, long number) {
    public static final Origin NONE = new Origin(0, 0);

    Encoder write(Encoder out) {
      return out.bits(connection).number(number);
    }

    static Origin read(Decoder in) {
      return new Origin(in.bits(), in.number());
    }
  }

  /**
   * InitProducerId. A new holder has the producer ID -1.
   *
   * @param replaces stands for the holder whom a new one may fence. If another has the ID, the
   *     reply is CONCURRENT_TRANSACTIONS, and names what stands for that one. Null fences any.
   */
  record Init(Holder holder, String user, int timeoutMillis, @Nullable Transaction replaces)
      implements TransactionRequest {
    public Init(Holder holder, String user, int timeoutMillis) {
      this(holder, user, timeoutMillis, null);
    }

    Init replacing(Transaction known) {
      return new Init(holder, user, timeoutMillis, known);
    }
  }

  /**
   * Adds participants to the holder's transaction, and begins that if need be.
   *
   * @param isEarly a grant may come before it is saved: see {@link Admission}
   * @param provesRepeats the client's writes are never suspects, so its {@link Writers} need not be
   *     stored. If one is all the same, the worst is assumed.
   */
  record Join(
      Holder holder,
      Participants participants,
      Origin origin,
      boolean isEarly,
      boolean provesRepeats)
      implements TransactionRequest {
    public Join(Holder holder, Participants participants, Origin origin) {
      this(holder, participants, origin, false, false);
    }
  }

  /**
   * Asks whether they have joined it, before a write to them is stored. See {@link Writers}.
   *
   * @param connection the write's
   */
  record Verify(Holder holder, Participants participants, long connection, boolean isSuspect)
      implements TransactionRequest {}

  /** EndTxn. In KIP-890's protocol it {@code raisesEpoch}. */
  record End(Holder holder, boolean commits, boolean raisesEpoch, Origin origin)
      implements TransactionRequest {}

  /**
   * A participant asks whether it will get a marker. If the reply is INVALID_TXN_STATE, it must
   * abort what it has, unless a recovery may have lost the commit.
   *
   * @param isInDoubt it has had that reply, and suspects such a loss. The transaction then stays
   *     open until an operator {@linkplain Resolve resolves} it.
   */
  record Inquire(Transaction transaction, Participants asker, boolean isInDoubt)
      implements TransactionRequest {
    Inquire(Transaction transaction, Participants asker) {
      this(transaction, asker, false);
    }
  }

  /** An operator ends a transaction that is in doubt. It is asked on the control loop. */
  record Resolve(Transaction transaction, boolean commits) implements TransactionRequest {}

  /** An operator aborts the open transaction of this producer. */
  record Abort(long producerId, short epoch) implements TransactionRequest {}

  /**
   * Describes one ID in full.
   *
   * @param leavesWritesBehind the ID's producer asks, and is one that aborts with writes unanswered
   */
  record Describe(String id, boolean leavesWritesBehind) implements TransactionRequest {
    public Describe(String id) {
      this(id, false);
    }
  }

  /** Describes some of the IDs that follow this one, without their participants. */
  record ListAfter(int partition, String id) implements TransactionRequest {}

  default Encoder write(Encoder out) {
    return switch (this) {
      case Init init ->
          init.holder
              .write(out.number(0))
              .text(init.user)
              .number(init.timeoutMillis)
              .ignorable(1, init.replaces, null, known -> known.write(out));
      case Join join ->
          join.origin
              .write(join.participants.write(join.holder.write(out.number(1))))
              .ignorable(1, join.isEarly, false, out::flag)
              .ignorable(2, join.provesRepeats, false, out::flag);
      case Verify verify ->
          verify
              .participants
              .write(verify.holder.write(out.number(2)))
              .ignorable(1, verify.connection, 0L, out::bits)
              .ignorable(2, verify.isSuspect, false, out::flag);
      case End end ->
          end.origin.write(end.holder.write(out.number(3)).flag(end.commits).flag(end.raisesEpoch));
      case Inquire inquiry ->
          inquiry
              .asker
              .write(inquiry.transaction.write(out.number(4)))
              .ignorable(1, inquiry.isInDoubt, false, out::flag);
      case Abort abort -> out.number(5).bits(abort.producerId).number(abort.epoch);
      case Describe describe ->
          out.number(6)
              .text(describe.id)
              .ignorable(1, describe.leavesWritesBehind, false, out::flag);
      case ListAfter(int partition, String id) -> out.number(7).number(partition).text(id);
      case Resolve resolve -> resolve.transaction.write(out.number(8)).flag(resolve.commits);
    };
  }

  static TransactionRequest read(Decoder in) {
    int kind = in.integer();
    return in.end(
        switch (kind) {
          case 0 ->
              new Init(
                  Holder.read(in),
                  in.text(),
                  in.integer(),
                  in.tagged(1, () -> Transaction.read(in)));
          case 1 ->
              new Join(
                  Holder.read(in),
                  Participants.read(in),
                  Origin.read(in),
                  in.tagged(1, in::flag, false),
                  in.tagged(2, in::flag, false));
          case 2 ->
              new Verify(
                  Holder.read(in),
                  Participants.read(in),
                  in.tagged(1, in::bits, 0L),
                  in.tagged(2, in::flag, false));
          case 3 -> new End(Holder.read(in), in.flag(), in.flag(), Origin.read(in));
          case 4 ->
              new Inquire(
                  Transaction.read(in), Participants.read(in), in.tagged(1, in::flag, false));
          case 5 -> new Abort(in.bits(), (short) in.integer());
          case 6 -> new Describe(in.text(), in.tagged(1, in::flag, false));
          case 7 -> new ListAfter(in.integer(), in.text());
          case 8 -> new Resolve(Transaction.read(in), in.flag());
          default -> throw new TooNewException("transaction request " + kind);
        });
  }
}
