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
 * @param openMillis if an EndTxn is refused since it may be late, the least time for which the
 *     transaction has been open. Otherwise -1.
 */
public record TransactionReply(
    Errors error,
    Transaction current,
    List<Description> descriptions,
    long abortedBelow,
    long openMillis) {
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

  public static TransactionReply of(Errors error) {
    return new TransactionReply(error, Transaction.firstOf(-1, -1), List.of(), 0, -1);
  }

  static TransactionReply of(List<Description> descriptions) {
    return new TransactionReply(Errors.NONE, NOT_HERE.current, descriptions, 0, -1);
  }

  /** It has a {@code current} transaction only if that began under another coordinator. */
  static TransactionReply describing(Description id, boolean isInherited) {
    return new TransactionReply(
        Errors.NONE, isInherited ? id.transaction : NOT_HERE.current, List.of(id), 0, -1);
  }

  /** See {@link TransactionRequest.Init}. */
  static TransactionReply heldSince(Transaction first) {
    return new TransactionReply(Errors.CONCURRENT_TRANSACTIONS, first, List.of(), 0, -1);
  }

  static TransactionReply doubting(Transaction open, long openMillis) {
    return new TransactionReply(Errors.CONCURRENT_TRANSACTIONS, open, List.of(), 0, openMillis);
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
        .end();
  }

  static TransactionReply read(Decoder in) {
    Errors error = Errors.forCode((short) in.integer());
    Transaction current = Transaction.read(in);
    in.flag();
    return in.end(
        new TransactionReply(
            error,
            current,
            in.list(() -> Description.read(in)),
            in.tagged(1, in::number, 0L),
            in.tagged(2, in::number, -1L)));
  }
}
