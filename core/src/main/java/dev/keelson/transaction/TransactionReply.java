package dev.keelson.transaction;

import dev.keelson.partition.Transaction;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.protocol.Errors;

/**
 * A coordinator's answer.
 *
 * @param current the holder's present transaction, or its next
 * @param abortedBelow the serial that follows the last of its transactions that may have aborted
 *     within an epoch, or 0
 * @param abortedMillisAgo the least time since that abort
 * @param openMillis if an EndTxn is refused since it may be late, the least time for which the
 *     transaction has been open. If an Init must name the holder that it replaces, the least time
 *     for which that has had the ID. Otherwise -1.
 * @param isUnsaved it grants an early join, which a change of coordinator could still undo
 */
public record TransactionReply(
    Errors error,
    Transaction current,
    List<Description> descriptions,
    long abortedBelow,
    long abortedMillisAgo,
    long openMillis,
    boolean isUnsaved) {
  /** No leader has answered. The request may have been carried out all the same. */
  public static final TransactionReply NOT_HERE = of(Errors.NOT_COORDINATOR);

  /**
   * A transactional ID, for an operator.
   *
   * @param state Kafka's name for it
   * @param beganMillis the wall time at which its open transaction began, or -1
   */
  public record Description(
      String id,
      String state,
      Transaction transaction,
      int timeoutMillis,
      long beganMillis,
      Participants participants) {
    static final String OPEN = "Ongoing";

    public boolean isOpen() {
      return state.equals(OPEN);
    }

    /** Whether it stands for no ID, but for a transaction that awaits an operator. */
    public boolean isInDoubt() {
      return isOpen() && TransactionalId.isOfDoubt(id);
    }

    void write(Encoder out) {
      participants
          .write(
              transaction.write(out.text(id).text(state)).number(timeoutMillis).number(beganMillis))
          .end();
    }

    static Description read(Decoder in) {
      return in.end(
          new Description(
              in.text(),
              in.text(),
              Transaction.read(in),
              in.integer(),
              in.number(),
              Participants.read(in)));
    }
  }

  public TransactionReply(Errors error, Transaction current, List<Description> descriptions) {
    this(error, current, descriptions, 0, 0, -1, false);
  }

  public static TransactionReply of(Errors error) {
    return new TransactionReply(error, Transaction.firstOf(-1, -1), List.of());
  }

  static TransactionReply of(List<Description> descriptions) {
    return new TransactionReply(Errors.NONE, NOT_HERE.current, descriptions);
  }

  /** See {@link TransactionRequest.Init}. */
  static TransactionReply heldSince(Transaction first, long heldMillis) {
    return new TransactionReply(
        Errors.CONCURRENT_TRANSACTIONS, first, List.of(), 0, 0, heldMillis, false);
  }

  /** The coordinator knows nothing of the transaction, but has been through a recovery. */
  static TransactionReply mayHaveLost(Transaction unknown) {
    return new TransactionReply(Errors.INVALID_TXN_STATE, unknown, List.of());
  }

  static TransactionReply doubting(Transaction open, long openMillis) {
    return new TransactionReply(
        Errors.CONCURRENT_TRANSACTIONS, open, List.of(), 0, 0, openMillis, false);
  }

  static TransactionReply unsaved(Transaction joined) {
    return new TransactionReply(Errors.NONE, joined, List.of(), 0, 0, -1, true);
  }

  /** The described ID's transaction, if that is open. */
  public Optional<Transaction> openTransaction() {
    return descriptions.stream()
        .filter(Description::isOpen)
        .map(Description::transaction)
        .findAny();
  }

  boolean namesTransaction() {
    return !current.equals(NOT_HERE.current);
  }

  Encoder write(Encoder out) {
    return current
        .write(out.number(error.code()))
        .flag(false) // True would let a node of 0.4.0 store batches before it asks.
        .list(descriptions, each -> each.write(out))
        .ignorable(1, abortedBelow, 0L, out::number)
        .ignorable(2, openMillis, -1L, out::number)
        .ignorable(3, abortedMillisAgo, 0L, out::number)
        .ignorable(4, isUnsaved, false, out::flag);
  }

  static TransactionReply read(Decoder in) {
    Errors error = Errors.forCode((short) in.integer());
    Transaction current = Transaction.read(in);
    in.flag();
    List<Description> descriptions = in.list(() -> Description.read(in));
    long abortedBelow = in.tagged(1, in::number, 0L);
    long openMillis = in.tagged(2, in::number, -1L);
    return in.end(
        new TransactionReply(
            error,
            current,
            descriptions,
            abortedBelow,
            in.tagged(3, in::number, 0L),
            openMillis,
            in.tagged(4, in::flag, false)));
  }
}
