package dev.keelson.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.agrona.collections.LongHashSet;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** A client as a producer: whose sequence numbers it uses, and which errors it understands. */
public final class ProducerSession {
  /** Every client takes this to mean "not stored", and sends the batch again as it is. */
  private static final Errors TRY_AGAIN = Errors.NOT_ENOUGH_REPLICAS;

  /**
   * While the leader keeps changing, librdkafka may resend a batch to one node and the batch before
   * it to another. No node can tell that from a batch that was withdrawn, or lost in a recovery. So
   * this many resends, about ten seconds' worth, decide only when the client gets an error. No
   * count ever lets a batch be stored.
   */
  private static final int RESENDS_BEFORE_AN_ERROR = 32;

  private final ClientContext client;

  /** Null until the first gap, which most connections never have. */
  private @Nullable RetryDetector retries;

  private long id = RecordBatch.NO_PRODUCER_ID;
  private String user = ClientContext.ANONYMOUS;
  private long key;
  private BatchSender sender = BatchSender.NOBODY;

  /** The partitions whose last answer was an error, so that the client may be retrying there. */
  private @Nullable LongHashSet failing;

  /** Null until the present producer's first final answer. */
  private @Nullable Acknowledged acknowledged;

  private final LongAdder nodeBytes;
  private int chargedBytes;

  /** {@code nodeBytes} counts the heap that all sessions take beyond their connections' own. */
  public ProducerSession(ClientContext client, LongAdder nodeBytes) {
    this.client = client;
    this.nodeBytes = nodeBytes;
    client.onClose(this::recharge);
  }

  private void recharge() {
    int bytes = acknowledged == null || client.hasClosed() ? 0 : acknowledged.heapBytes();
    if (bytes != chargedBytes) {
      nodeBytes.add(bytes - chargedBytes);
      chargedBytes = bytes;
    }
  }

  /**
   * The key under which partitions remember this producer. It is a one-way hash of the user and the
   * producer ID, so that no user can choose an ID that gives another user's key.
   */
  public long keyOf(long producerId, Supplier<MessageDigest> digests) {
    if (producerId == RecordBatch.NO_PRODUCER_ID) {
      return Partitions.NO_PRODUCER;
    }
    if (producerId != id || !client.user().equals(user)) {
      id = producerId;
      acknowledged = null;
      user = client.user();
      MessageDigest sha256 = digests.get();
      sha256.update("kafka\0".getBytes(UTF_8));
      sha256.update(ByteBuffer.allocate(Long.BYTES).putLong(0, producerId));
      key = ByteBuffer.wrap(sha256.digest(user.getBytes(UTF_8))).getLong() >>> 1;
      sender =
          user.equals(ClientContext.ANONYMOUS)
              ? BatchSender.NOBODY
              : new BatchSender(BatchSender.userOf(user));
    }
    return key;
  }

  /** The error for a batch that its transaction's coordinator has not accepted. */
  static Errors errorFor(Errors verdict) {
    return switch (verdict) {
      case PRODUCER_FENCED -> Errors.INVALID_PRODUCER_EPOCH;
      case NOT_COORDINATOR, CONCURRENT_TRANSACTIONS -> TRY_AGAIN;
      default -> verdict;
    };
  }

  static boolean beginsRaisedEpoch(RecordBatch batch) {
    return batch.baseSequence() == 0 && batch.producerEpoch() > 0;
  }

  /**
   * The sender of the batch for which {@link #keyOf} was last called. The checksum of its records
   * is needed only if it {@link #beginsRaisedEpoch}.
   */
  BatchSender senderOf(long partitionId, RecordBatch batch, int checksum) {
    return acknowledged != null
            && beginsRaisedEpoch(batch)
            && acknowledged.isNew(partitionId, batch.producerEpoch(), checksum)
        ? sender.afterAllAnswers()
        : sender;
  }

  /**
   * Tells the connection's {@link Acknowledged} of an outcome. A batch that only seems to be a
   * retry is to be sent again, and is then stored.
   *
   * @param position see {@link RetryDetector#position}
   * @param after the sequence number after the batch's last
   */
  Outcome review(
      Outcome outcome, long partitionId, long producerId, long position, int after, int checksum) {
    short epoch = (short) (position >>> 32);
    if (producerId != id) {
      return outcome;
    } else if (outcome instanceof Outcome.Saved || outcome instanceof Outcome.Duplicate) {
      acknowledged().note(partitionId, epoch, (int) position, after);
    } else if (outcome instanceof Outcome.Used(int next)) {
      if (acknowledged().vouchFor(partitionId, epoch, next)) {
        return new Outcome.Refused(Outcome.Reason.OVERLOADED);
      }
      acknowledged().noteFailure(partitionId, checksum);
    }
    recharge();
    return outcome;
  }

  private Acknowledged acknowledged() {
    acknowledged = acknowledged == null ? new Acknowledged() : acknowledged;
    return acknowledged;
  }

  /** The batch was refused before it reached its partition. The client may send it again. */
  void turnedAway(long partitionId, long position) {
    noteFailure(partitionId);
    arrived(partitionId, position);
  }

  /**
   * The error for a batch that may or may not be saved. Only NETWORK_EXCEPTION makes the Java
   * client look for the leader again, but librdkafka would take it as final, so other clients get
   * REQUEST_TIMED_OUT. Either way the client retries.
   */
  Errors maybeSaved() {
    return client.has(Quirk.RETRIES_NETWORK_ERROR)
        ? Errors.NETWORK_EXCEPTION
        : Errors.REQUEST_TIMED_OUT;
  }

  /** See {@link RetryDetector#arrived}. To be called as each batch is published, in their order. */
  int arrived(long partitionId, long position) {
    return retries == null ? 0 : retries.arrived(partitionId, position);
  }

  Errors errorFor(Outcome outcome, long partitionId, long position, int resends, long nowNanos) {
    Errors error =
        switch (outcome) {
          case Outcome.Saved _ -> Errors.NONE;
          case Outcome.Duplicate(long offset, _) ->
              offset < 0 ? Errors.DUPLICATE_SEQUENCE_NUMBER : Errors.NONE;
          // librdkafka then starts again from 0, but only if it knows the batch to be no retry.
          case Outcome.OutOfSequence(int expected)
              when expected == 0
                  && !client.has(Quirk.INSISTS_ON_OLDEST_BATCH)
                  && !client.has(Quirk.RENUMBERS_AFTER_GAP)
                  && !isFailing(partitionId) ->
              Errors.UNKNOWN_PRODUCER_ID;
          case Outcome.OutOfSequence(int expected) ->
              outOfSequence(partitionId, expected, position, resends, nowNanos);
          case Outcome.Reused _ -> Errors.INVALID_RECORD;
          // Every client takes this as final, and it does not say that nothing is stored.
          case Outcome.Used _ -> Errors.UNKNOWN_SERVER_ERROR;
          case Outcome.Unknown _ -> maybeSaved();
          case Outcome.Refused(Outcome.Reason reason) ->
              switch (reason) {
                case NO_LEADER -> Errors.NOT_LEADER_OR_FOLLOWER;
                case OVERLOADED, TOO_MANY_PRODUCERS, SUPERSEDED -> TRY_AGAIN;
                case DISK_FULL -> Errors.KAFKA_STORAGE_ERROR;
                // The Java client raises its epoch without waiting for the batches on their way.
                // It has renumbered them, but would fail one that was told of its old epoch.
                case FENCED ->
                    client.has(Quirk.RENUMBERS_AFTER_GAP)
                        ? TRY_AGAIN
                        : Errors.INVALID_PRODUCER_EPOCH;
              };
        };
    if (error == Errors.NONE && retries != null) {
      retries.saved(partitionId);
    }
    if (error != Errors.NONE && error != Errors.DUPLICATE_SEQUENCE_NUMBER) {
      noteFailure(partitionId);
    } else if (failing != null) {
      failing.remove(partitionId);
    }
    return error;
  }

  private void noteFailure(long partitionId) {
    if (failing == null) {
      failing = new LongHashSet();
    }
    if (!isFailing(partitionId)) {
      failing.add(partitionId);
    }
  }

  /** A table that is full stands for every partition. */
  private boolean isFailing(long partitionId) {
    return failing != null
        && (failing.size() == RetryDetector.MAX_PARTITIONS || failing.contains(partitionId));
  }

  /**
   * A client that is told of a gap raises its epoch and renumbers its batches, after which the
   * partition cannot recognize a duplicate of them. So it is not told while the missing batch may
   * yet be saved: the client may have sent it through another node, or may retry it.
   */
  private Errors outOfSequence(
      long partitionId, int expected, long position, int resends, long nowNanos) {
    retries = retries == null ? new RetryDetector() : retries;
    retries.foundGap(partitionId, expected, position, nowNanos);
    boolean insists = client.has(Quirk.INSISTS_ON_OLDEST_BATCH);
    if (resends < (insists ? RESENDS_BEFORE_AN_ERROR : 1)) {
      return TRY_AGAIN;
    }
    // librdkafka dies of a sequence error, but after any other it fails the batch and goes on.
    return insists && retries.failsFirstBatch(partitionId)
        ? Errors.INVALID_RECORD
        : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
  }
}
