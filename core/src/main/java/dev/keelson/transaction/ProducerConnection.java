package dev.keelson.transaction;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of when the requests on one of a producer's connections were sent. The older
 * protocol's requests do not name their transaction, and any of them may arrive after its client
 * has given it up. Any loop may call, for one of the connection's requests at a time.
 */
public final class ProducerConnection {
  private final long id;
  private final LongSupplier sinceHandshakeNanos;
  private volatile long requests;

  /** The last transaction to which this connection has written as a suspect. */
  private volatile @Nullable Transaction suspectIn;

  /** The transaction that was open when the client last looked for its coordinator here. */
  private volatile @Nullable Transaction lookedUp;

  /**
   * @param id is not 0, and no other connection has it
   * @param sinceHandshakeNanos the age of an answer that the client awaited before it sent anything
   *     else, or else the greatest value. The connection's own age would not do, since a proxy may
   *     connect late.
   */
  public ProducerConnection(long id, LongSupplier sinceHandshakeNanos) {
    this.id = id;
    this.sinceHandshakeNanos = sinceHandshakeNanos;
  }

  /** The next place among the connection's requests. */
  public Origin nextOrigin() {
    long number = requests + 1;
    requests = number;
    return new Origin(id, number);
  }

  /** The client awaits the answer before it ends that transaction. */
  public void noteLookUp(Transaction open) {
    lookedUp = open;
  }

  /** Whether an EndTxn that the coordinator has doubted was sent after its transaction began. */
  public boolean vouchesForEnd(TransactionReply doubt) {
    return doubt.current().equals(lookedUp) || hadHandshakeWithin(doubt.openMillis());
  }

  /**
   * Gets the coordinator's leave to store a batch or an offset. Without {@code joins}, as in the
   * older protocol, the producer must have added the participants itself. If the write may be from
   * before the producer's last abort, the coordinator is told so first: see {@link Writers}.
   */
  public void admit(
      Holder holder,
      Participants participants,
      boolean joins,
      Coordinator coordinator,
      Consumer<TransactionReply> done) {
    if (joins) {
      coordinator.ask(new TransactionRequest.Join(holder, participants, Origin.NONE), done);
      return;
    }
    coordinator.ask(
        new TransactionRequest.Verify(holder, participants, id, false),
        verdict -> {
          if (verdict.error() != Errors.NONE || followsLastAbort(verdict)) {
            done.accept(verdict);
            return;
          }
          coordinator.ask(
              new TransactionRequest.Verify(holder, participants, id, true),
              noted -> {
                suspectIn = noted.error() == Errors.NONE ? noted.current() : suspectIn;
                done.accept(noted);
              });
        });
  }

  /** A suspect whose transaction has committed was sent after the abort, and so is what follows. */
  private boolean followsLastAbort(TransactionReply verdict) {
    Transaction earlier = suspectIn;
    return verdict.abortedBelow() == 0
        || hadHandshakeWithin(verdict.abortedMillisAgo())
        || (earlier != null
            && earlier.producerId() == verdict.current().producerId()
            && earlier.serial() >= verdict.abortedBelow()
            && earlier.serial() < verdict.current().serial());
  }

  private boolean hadHandshakeWithin(long millis) {
    return sinceHandshakeNanos.getAsLong() < Nanos.millis(millis);
  }
}
