package dev.keelson.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.LongSerializer;

/**
 * One producer that ends transactions without a pause, and two whose transactions stay open from
 * start to finish. Each transaction writes to both partitions of the stream.
 */
final class SteadyTransactions implements AutoCloseable {
  private static final int ABORT_EVERY = 5;

  private final String servers;
  private final String stream;
  private final KafkaProducer<Long, Long> committing;
  private final KafkaProducer<Long, Long> aborting;
  private final KafkaProducer<Long, Long> busy;
  private final List<Long> committed = new ArrayList<>();
  private final Repeater repeater;

  SteadyTransactions(String servers, String stream) {
    this.servers = servers;
    this.stream = stream;
    committing = producer("committing");
    aborting = producer("aborting");
    busy = producer("busy");
    begin(committing, -1);
    begin(aborting, -2);
    repeater = new Repeater(this::runOne);
  }

  void awaitProgress() throws Exception {
    repeater.awaitRounds(ABORT_EVERY);
  }

  /** Checks that a reader of committed messages finds exactly those, in both partitions. */
  void finishAndCheck() throws Exception {
    repeater.finish();
    committing.commitTransaction();
    aborting.abortTransaction();
    committed.addFirst(-1L);
    long last = Long.MAX_VALUE;
    begin(busy, last);
    busy.commitTransaction();
    committed.add(last);

    // A commit is answered before its markers are written.
    List<List<Long>> found;
    do {
      found = SteadyLoad.readCommitted(servers, stream);
    } while (!found.stream().allMatch(values -> values.contains(last)));
    assertThat(found).containsExactly(committed, committed);
  }

  @Override
  public void close() {
    repeater.close();
    List.of(committing, aborting, busy).forEach(each -> each.close(Duration.ZERO));
  }

  private void runOne(long number) {
    begin(busy, number);
    if (number % ABORT_EVERY == 0) {
      busy.abortTransaction();
    } else {
      busy.commitTransaction();
      committed.add(number);
    }
  }

  private void begin(KafkaProducer<Long, Long> producer, long number) {
    producer.beginTransaction();
    for (int partition = 0; partition < 2; partition++) {
      var _ = producer.send(new ProducerRecord<>(stream, partition, number, number));
    }
    producer.flush();
  }

  private KafkaProducer<Long, Long> producer(String id) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            servers,
            "transactional.id",
            id,
            "transaction.timeout.ms",
            900_000);
    var producer = new KafkaProducer<>(settings, new LongSerializer(), new LongSerializer());
    producer.initTransactions();
    return producer;
  }
}
