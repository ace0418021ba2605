package dev.keelson.chaos;

import dev.keelson.chaos.TransactionRecord.FencedSend;
import dev.keelson.chaos.TransactionRecord.Outcome;
import dev.keelson.chaos.TransactionRecord.Transaction;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.jspecify.annotations.Nullable;

/**
 * Commits most of its transactions, aborts some, and abandons a few. Now and then a successor takes
 * its ID, while the old producer goes on until it is refused.
 */
final class LedgerWriter extends StreamClient {
  private final TransactionRecord record;
  private String id;
  private @Nullable TransactionalProducer producer;
  private @Nullable CompletableFuture<@Nullable TransactionalProducer> successor;

  LedgerWriter(String name, ChaosCluster cluster, ClientHistory history, TransactionRecord record) {
    super(name, cluster, history, record.ledger);
    this.record = record;
    id = name;
    history.progressed(name, 0);
  }

  @Override
  protected void step() {
    if (producer == null || producer.isClosed()) {
      producer = successor == null ? startProducer() : successor.join();
      successor = null;
      return;
    }
    if (successor == null && oneIn(15)) {
      successor = CompletableFuture.supplyAsync(this::startProducer, Thread::startVirtualThread);
    } else if (successor != null && successor.isDone() && successor.join() == null) {
      successor = null;
    }
    Transaction transaction = producer.transact(this::write);
    record.written.add(transaction);
    if (transaction.outcome() == Outcome.COMMITTED) {
      history.progressed(name, transaction.beganNanos());
    }
    if (successor == null) {
      rest(60);
    }
  }

  private void write(TransactionalProducer current) {
    for (int left = ThreadLocalRandom.current().nextInt(2, 6); left > 0; left--) {
      if (successor == null) {
        var _ = current.send(stream.topic, anyPartition().partition(), history.newMessage());
      } else {
        sendAlone(current);
      }
    }
    if (oneIn(10)) {
      current.kafka.abortTransaction();
      return;
    }
    current.awaitSends();
    if (oneIn(10)) {
      current.kafka.abortTransaction();
    } else if (successor == null && oneIn(1_000)) {
      // Only its timeout can end this one.
      current.close();
      id = name + "-" + history.newMessage();
    } else {
      if (successor != null && oneIn(20)) {
        var _ = successor.join();
      }
      record.committing.put(name, current.parts());
      current.commit(successor != null && successor.getNow(null) != null);
    }
  }

  /** A refusal is then the node's answer to this message, and not the client's to a whole queue. */
  private void sendAlone(TransactionalProducer current) {
    long message = history.newMessage();
    double retries = current.retries();
    try {
      current.send(stream.topic, anyPartition().partition(), message).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof InvalidProducerEpochException
          || e.getCause() instanceof ProducerFencedException) {
        record.fencedSends.add(new FencedSend(message, current.retries() > retries));
      }
      throw e;
    }
  }

  private @Nullable TransactionalProducer startProducer() {
    return TransactionalProducer.start(id, kafkaSettings(Map.of()), history);
  }

  private static boolean oneIn(int times) {
    return ThreadLocalRandom.current().nextInt(times) == 0;
  }

  @Override
  protected void finish() {
    TransactionalProducer next = successor == null ? null : successor.join();
    if (next != null) {
      next.close();
    }
    if (producer != null) {
      producer.close();
    }
  }
}
