package dev.keelson.partition.state;

import dev.keelson.partition.Transaction;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/** The part of a {@link PartitionState} that only a partition with transactions has. */
final class PartitionTransactions {
  /** An entry that has yet to commit. */
  private record Step(
      long index,
      long offset,
      int sequence,
      int checksum,
      Transaction transaction,
      boolean isMarker,
      boolean commits) {
    Transaction.Open asFirst() {
      return new Transaction.Open(transaction, offset, sequence, checksum);
    }
  }

  private final ArrayDeque<Step> uncommitted = new ArrayDeque<>();

  /** The oldest first. */
  private final SequencedMap<Transaction, Transaction.Open> open = new LinkedHashMap<>();

  private RecentAborts aborts;

  /** It is small until the shard has said how many replicas share the node's room. */
  private int mostAborts = 4;

  PartitionTransactions(RecentAborts aborts) {
    this.aborts = aborts.latest(mostAborts);
  }

  void shareAbortsAmong(int replicas) {
    mostAborts = RecentAborts.shareAmong(replicas);
    aborts = aborts.latest(mostAborts);
  }

  RecentAborts aborts() {
    return aborts;
  }

  long firstOpenOffset() {
    return open.isEmpty() ? Long.MAX_VALUE : open.firstEntry().getValue().firstOffset();
  }

  List<Transaction.Open> open() {
    return List.copyOf(open.values());
  }

  /** Whether the batch's transaction has begun here, with this very batch or an earlier one. */
  boolean hasBegunBy(ByteBuffer payload) {
    Transaction transaction = TransactionalBatches.transactionOf(payload);
    return Stream.concat(
            Stream.ofNullable(open.get(transaction)),
            uncommitted.stream()
                .filter(step -> !step.isMarker && step.transaction.equals(transaction))
                .map(Step::asFirst))
        .limit(1)
        .anyMatch(
            first -> {
              int after =
                  (Payload.sequence(payload) - first.firstSequence())
                      & ProducerStates.SEQUENCE_MASK;
              return after == 0
                  ? first.firstChecksum() == checksumOf(payload)
                  : after < ProducerStates.OLDEST_RECOGNIZED;
            });
  }

  /**
   * Of the records. A transaction that shares its epoch with an earlier one may begin with a late
   * batch of that one, whose numbers its producer then uses again. For other transactions this is
   * 0.
   */
  private static int checksumOf(ByteBuffer payload) {
    int header = Payload.BATCH + DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    var checksum = new CRC32C();
    if (TransactionalBatches.transactionOf(payload).sharesEpoch()) {
      checksum.update(payload.slice(payload.position() + header, payload.remaining() - header));
    }
    return (int) checksum.getValue();
  }

  void appended(long index, long offset, ByteBuffer payload) {
    boolean isMarker = Payload.isMarker(payload);
    boolean commits = isMarker && TransactionalBatches.commits(payload);
    uncommitted.addLast(
        new Step(
            index,
            offset,
            Payload.sequence(payload),
            checksumOf(payload),
            TransactionalBatches.transactionOf(payload),
            isMarker,
            commits));
  }

  void truncateAfter(long index) {
    uncommitted.removeIf(step -> step.index > index);
  }

  void commit(long index) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().index <= index) {
      Step step = uncommitted.removeFirst();
      Transaction.Open ended = step.isMarker ? open.remove(step.transaction) : null;
      if (!step.isMarker) {
        open.putIfAbsent(step.transaction, step.asFirst());
      } else if (ended != null && !step.commits) {
        aborts =
            aborts
                .with(new RecentAborts.Abort(step.transaction, ended.firstOffset(), step.offset))
                .latest(mostAborts);
      }
    }
  }

  void write(Encoder out) {
    aborts.write(out);
    out.list(
            open(),
            each ->
                each.transaction()
                    .write(out)
                    .number(each.firstOffset())
                    .number(each.firstSequence())
                    .number(each.firstChecksum()))
        .end();
  }

  static PartitionTransactions read(Decoder in) {
    var read = new PartitionTransactions(RecentAborts.read(in));
    in.list(
            () ->
                new Transaction.Open(Transaction.read(in), in.number(), in.integer(), in.integer()))
        .forEach(each -> read.open.put(each.transaction(), each));
    return in.end(read);
  }
}
