package dev.keelson.chaos;

import dev.keelson.chaos.TransactionRecord.Outcome;
import dev.keelson.chaos.TransactionRecord.Transaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A member of a group that copies the ledger to its mirror, with its offsets in the transaction.
 */
final class LedgerCopier extends ChaosClient {
  static final String GROUP = "copiers";

  private record Clients(TransactionalProducer producer, KafkaConsumer<byte[], byte[]> consumer) {}

  private final TransactionRecord record;
  private @Nullable Clients clients;

  LedgerCopier(String name, ChaosCluster cluster, ClientHistory history, TransactionRecord record) {
    super(name, cluster, history);
    this.record = record;
    history.progressed(GROUP, 0);
  }

  @Override
  protected void step() {
    if (clients == null) {
      clients = connect();
    } else if (clients.producer.isClosed()) {
      finish();
    } else {
      copyMore(clients);
      rest(100);
    }
  }

  private void copyMore(Clients both) {
    ConsumerRecords<byte[], byte[]> messages = both.consumer.poll(TIMEOUT.dividedBy(10));
    if (messages.isEmpty()) {
      return;
    }
    Transaction transaction = both.producer.transact(_ -> copy(both, messages));
    record.copied.add(transaction);
    if (transaction.outcome() == Outcome.COMMITTED) {
      history.progressed(GROUP, transaction.beganNanos());
    }
  }

  private void copy(Clients both, ConsumerRecords<byte[], byte[]> messages) {
    TransactionalProducer producer = both.producer;
    for (var one : messages) {
      var _ = producer.send(record.mirror.topic, one.partition(), ChaosMessage.idOf(one.value()));
    }
    producer.kafka.sendOffsetsToTransaction(messages.nextOffsets(), both.consumer.groupMetadata());
    producer.awaitSends();
    if (ThreadLocalRandom.current().nextInt(10) > 0) {
      producer.commit(false);
      return;
    }
    producer.kafka.abortTransaction();
    messages
        .partitions()
        .forEach(one -> both.consumer.seek(one, messages.records(one).getFirst().offset()));
  }

  /** The producer starts first, which settles what its predecessor left open. */
  private @Nullable Clients connect() {
    var producer = TransactionalProducer.start(name, kafkaSettings(Map.of()), history);
    if (producer == null) {
      return null;
    }
    KafkaConsumer<byte[], byte[]> consumer =
        consumer(
            Map.of(
                "group.id",
                GROUP,
                "isolation.level",
                "read_committed",
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                "earliest",
                "max.poll.interval.ms",
                15_000,
                "session.timeout.ms",
                6_000,
                "heartbeat.interval.ms",
                1_000));
    consumer.subscribe(List.of(record.ledger.topic));
    return new Clients(producer, consumer);
  }

  @Override
  protected void finish() {
    if (clients != null) {
      clients.producer.close();
      clients.consumer.close(CloseOptions.timeout(TIMEOUT));
      clients = null;
    }
  }
}
