package dev.keelson.chaos.queue;

import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.queue.QueueRecord.Saved;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes jobs in transactions, and aborts some, so that workers must pass markers and aborted
 * batches. After any failure it starts again as a new producer.
 */
final class TransactionalPublisher extends ChaosClient {
  private final QueueRecord record;
  private @Nullable KafkaProducer<String, String> producer;

  TransactionalPublisher(ChaosCluster cluster, ClientHistory history, QueueRecord record) {
    super("job-transactions", cluster, history);
    this.record = record;
  }

  @Override
  protected void step() {
    try {
      if (producer == null) {
        var settings =
            kafkaSettings(
                Map.of(
                    "transactional.id", name,
                    "transaction.timeout.ms", 5_000,
                    "delivery.timeout.ms", 5_000,
                    "max.block.ms", 5_000,
                    "compression.type", "lz4"));
        producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
      }
      transact(producer);
    } catch (KafkaException | IllegalStateException _) {
      finish();
    }
    rest(100);
  }

  private void transact(KafkaProducer<String, String> open) {
    List<String> jobs = Stream.generate(() -> Plan.newJob(history.newMessage())).limit(6).toList();
    long sentNanos = history.nanos();
    open.beginTransaction();
    jobs.forEach(job -> open.send(new ProducerRecord<>(QueueWorkload.JOBS, job, job)));
    open.flush();
    if (Plan.oneIn(3)) {
      open.abortTransaction();
    } else {
      open.commitTransaction();
      jobs.forEach(job -> record.saved.add(new Saved(job, sentNanos, history.nanos())));
    }
  }

  @Override
  protected void finish() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }
}
