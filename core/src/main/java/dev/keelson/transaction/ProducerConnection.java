package dev.keelson.transaction;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import java.util.List;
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
  /**
   * A write that may be late gets a retriable error, until the connection repeats such a write.
   *
   * @param writes a hash for each of the request's writes, which a retry has too
   * @param isProof the client repeats a write on one connection only once that has been answered.
   *     Otherwise both copies may be late.
   */
  public record Challenge(Errors refusal, List<Long> writes, boolean isProof) {
    /** For a client that would hang at the error, or drop the write. */
    public static final Challenge NONE = new Challenge(Errors.NONE, List.of(), false);
  }

  private final RefusedWrites refused = new RefusedWrites();
  private final long id;
  private final LongSupplier sinceHandshakeNanos;
  private volatile long requests;

  /** The last transaction to which this connection has written as a suspect. */
  private volatile @Nullable Transaction suspectIn;

  /** The last transaction in which this connection has repeated a refused write. */
  private volatile @Nullable Transaction repeatedIn;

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

  /** As {@link #admit}, but the batch may be stored while its partitions' join is being saved. */
  public void admitBatch(
      Holder holder,
      Participants participants,
      boolean joins,
      Challenge challenge,
      Coordinator coordinator,
      Consumer<Admission> done) {
    Consumer<TransactionReply> onVerdict =
        verdict -> {
          var admission = new Admission(verdict);
          if (verdict.isUnsaved()) {
            coordinator.ask(
                new TransactionRequest.Verify(holder, participants, id, false),
                admission::onVerified);
          }
          done.accept(admission);
        };
    if (joins) {
      coordinator.ask(
          new TransactionRequest.Join(holder, participants, Origin.NONE, true, false), onVerdict);
    } else {
      admit(holder, participants, false, challenge, coordinator, onVerdict);
    }
  }

  /**
   * Gets the coordinator's leave to store a batch or an offset. Without {@code joins}, as in the
   * older protocol, the producer must have added the participants itself. A write that may be from
   * before the producer's last abort must pass the challenge. Unless that is proof, the coordinator
   * is then told of the doubt: see {@link Writers}.
   */
  public void admit(
      Holder holder,
      Participants participants,
      boolean joins,
      Challenge challenge,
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
          } else if (!passes(challenge, verdict)) {
            done.accept(TransactionReply.of(challenge.refusal));
          } else if (challenge.isProof) {
            done.accept(verdict);
          } else {
            coordinator.ask(
                new TransactionRequest.Verify(holder, participants, id, true),
                noted -> {
                  suspectIn = noted.error() == Errors.NONE ? noted.current() : suspectIn;
                  done.accept(noted);
                });
          }
        });
  }

  private boolean passes(Challenge challenge, TransactionReply verdict) {
    if (challenge.equals(Challenge.NONE) || isSinceLastAbort(repeatedIn, verdict)) {
      return true;
    } else if (!refused.isRepeated(verdict.abortedBelow(), challenge.writes)) {
      return false;
    }
    repeatedIn = verdict.current();
    return true;
  }

  /** A suspect whose transaction has committed was sent after the abort, and so is what follows. */
  private boolean followsLastAbort(TransactionReply verdict) {
    Transaction earlier = suspectIn;
    return verdict.abortedBelow() == 0
        || hadHandshakeWithin(verdict.abortedMillisAgo())
        || (isSinceLastAbort(earlier, verdict) && !verdict.current().equals(earlier));
  }

  private static boolean isSinceLastAbort(@Nullable Transaction known, TransactionReply verdict) {
    return known != null
        && known.producerId() == verdict.current().producerId()
        && known.serial() >= verdict.abortedBelow()
        && known.serial() <= verdict.current().serial();
  }

  private boolean hadHandshakeWithin(long millis) {
    return sinceHandshakeNanos.getAsLong() < Nanos.millis(millis);
  }
}
