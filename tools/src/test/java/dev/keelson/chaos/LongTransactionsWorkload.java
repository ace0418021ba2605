package dev.keelson.chaos;

import dev.keelson.chaos.TransactionRecord.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that overlap in one partition, and each outlast the lease with which they begin.
 * Only progress is checked: new readers must be told the end, and must get messages.
 */
final class LongTransactionsWorkload implements Workload {
  private static final TopicPartition PARTITION = new TopicPartition("slow", 0);
  private static final int WRITERS = 18;
  private static final Duration OPEN = Duration.ofSeconds(18);

  private final ChaosCluster cluster;
  private final ClientHistory history;
  private final List<ChaosClient> clients = new ArrayList<>();
  private final LongAdder commits = new LongAdder();
  private final LongAdder ends = new LongAdder();

  LongTransactionsWorkload(ChaosCluster cluster, ClientHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void start() {
    cluster.createStream(PARTITION.topic(), "{\"partitions\":1}");
    for (int number = 0; number < WRITERS; number++) {
      clients.add(new Writer(number));
    }
    clients.add(new Newcomer());
    clients.add(new Pager());
    clients.forEach(ChaosClient::start);
  }

  @Override
  public void stop() {
    clients.forEach(ChaosClient::stop);
  }

  @Override
  public void drain() throws InterruptedException {
    for (ChaosClient client : clients) {
      client.join();
    }
  }

  @Override
  public Verdict check() {
    var verdict = new Verdict();
    verdict.count("long transactions", commits.sum());
    verdict.count("ends beside them", ends.sum());
    return verdict;
  }

  @Override
  public Map<String, Supplier<Verdict>> plants() {
    return Map.of();
  }

  private final class Writer extends ChaosClient {
    private Duration delay;
    private @Nullable TransactionalProducer producer;

    Writer(int number) {
      super(
          "slow-writer-" + number,
          LongTransactionsWorkload.this.cluster,
          LongTransactionsWorkload.this.history);
      delay = OPEN.multipliedBy(number).dividedBy(WRITERS);
    }

    @Override
    protected void step() {
      pause(delay);
      delay = Duration.ZERO;
      if (producer == null || producer.isClosed()) {
        producer =
            TransactionalProducer.start(
                name, kafkaSettings(Map.of("transaction.timeout.ms", 45_000)), history);
      } else if (producer.transact(this::write).outcome() == Outcome.COMMITTED) {
        commits.increment();
      }
    }

    private void write(TransactionalProducer current) {
      var _ = current.send(PARTITION.topic(), 0, history.newMessage());
      current.awaitSends();
      pause(OPEN);
      current.commit(false);
    }

    private void pause(Duration duration) {
      long untilNanos = history.nanos() + duration.toNanos();
      while (history.nanos() < untilNanos) {
        LockSupport.parkNanos(untilNanos - history.nanos());
      }
    }

    @Override
    protected void finish() {
      if (producer != null) {
        producer.close();
      }
    }
  }

  /** Begins at the end again and again, as a new consumer does, and waits there for a message. */
  private final class Newcomer extends ChaosClient {
    private final KafkaConsumer<byte[], byte[]> consumer =
        consumer(Map.of("isolation.level", "read_committed"));
    private long beganNanos;

    Newcomer() {
      super(
          "slow-newcomer",
          LongTransactionsWorkload.this.cluster,
          LongTransactionsWorkload.this.history);
      consumer.assign(List.of(PARTITION));
      history.progressed(name, 0);
    }

    @Override
    protected void step() {
      try {
        if (!consumer.poll(TIMEOUT).isEmpty()) {
          history.progressed(name, beganNanos);
          beganNanos = history.nanos();
          consumer.seekToEnd(List.of(PARTITION));
        }
      } catch (KafkaException e) {
        if (history.losses.isEmpty()) {
          throw e;
        }
      }
    }

    @Override
    protected void finish() {
      consumer.close();
    }
  }

  private final class Pager extends ChaosClient {
    private final HttpCaller caller = new HttpCaller(cluster);

    Pager() {
      super(
          "slow-pager",
          LongTransactionsWorkload.this.cluster,
          LongTransactionsWorkload.this.history);
      history.progressed(name, 0);
    }

    @Override
    protected void step() {
      long askedNanos = history.nanos();
      if (caller.send("GET", "/v1/streams/slow/messages?from=end&wait=0", "").status() == 200) {
        history.progressed(name, askedNanos);
        ends.increment();
      }
      rest(100);
    }

    @Override
    protected void finish() {}
  }
}
