package dev.keelson.chaos;

import dev.keelson.chaos.TransactionRecord.Outcome;
import dev.keelson.chaos.TransactionRecord.Part;
import dev.keelson.chaos.TransactionRecord.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.IsolationLevel;

/** Transactions that write a ledger, its readers, and a group that copies it exactly once. */
final class TransactionsWorkload implements Workload {
  private final ChaosCluster cluster;
  private final ClientHistory history;
  private final TransactionRecord record = new TransactionRecord();
  private final List<ChaosClient> clients = new ArrayList<>();

  TransactionsWorkload(ChaosCluster cluster, ClientHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void start() {
    String settings = "{\"partitions\":" + TransactionRecord.PARTITIONS + "}";
    cluster.createStream(record.ledger.topic, settings);
    cluster.createStream(record.mirror.topic, settings);
    clients.addAll(
        List.of(
            new LedgerWriter("writer-1", cluster, history, record),
            new LedgerWriter("writer-2", cluster, history, record),
            new LedgerCopier("copier-1", cluster, history, record),
            new LedgerCopier("copier-2", cluster, history, record),
            AssignedConsumer.live("ledger-reader", cluster, history, record.ledger),
            AssignedConsumer.wandering("ledger-wanderer", cluster, history, record.ledger),
            new HttpReader("ledger-http-reader", cluster, history, record.ledger)));
    clients.forEach(ChaosClient::start);
  }

  @Override
  public boolean hasSeenCommit(long producerId, Admin admin)
      throws ExecutionException, InterruptedException {
    // In this order, so that a commit that is answered meanwhile is not missed.
    var written = new ArrayList<>(record.committing.values());
    written.removeIf(parts -> !wasRead(parts, record.ledger));
    written.addAll(knownCommits(record.written, record.ledger));
    return isOpenAmong(written, admin, producerId, record.ledger)
        || isOpenAmong(
            knownCommits(record.copied, record.mirror), admin, producerId, record.mirror);
  }

  private static List<List<Part>> knownCommits(
      Collection<Transaction> transactions, StreamRecord stream) {
    return transactions.stream()
        .filter(one -> one.outcome() == Outcome.COMMITTED || wasRead(one.parts(), stream))
        .map(Transaction::parts)
        .toList();
  }

  /** Finds the producer's open transaction by where it begins. */
  private static boolean isOpenAmong(
      List<List<Part>> transactions, Admin admin, long producerId, StreamRecord stream)
      throws ExecutionException, InterruptedException {
    for (var partition : admin.describeProducers(stream.partitions).all().get().entrySet()) {
      for (var producer : partition.getValue().activeProducers()) {
        long offset = producer.currentTransactionStartOffset().orElse(Long.MIN_VALUE);
        int number = partition.getKey().partition();
        if (producer.producerId() == producerId
            && transactions.stream()
                .flatMap(List::stream)
                .anyMatch(part -> part.partition() == number && part.offset() == offset)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean wasRead(List<Part> parts, StreamRecord stream) {
    var messages = parts.stream().map(Part::message).toList();
    return stream.reads.stream().anyMatch(read -> messages.contains(read.message()));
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
    var ledger = new LastReader(cluster, history, record.ledger.partitions);
    record.ledger.logs.addAll(ledger.read(IsolationLevel.READ_COMMITTED));
    ledger
        .read(IsolationLevel.READ_UNCOMMITTED)
        .forEach(log -> record.stored.addAll(log.messages().values()));
    record.mirror.logs.addAll(
        new LastReader(cluster, history, record.mirror.partitions)
            .read(IsolationLevel.READ_COMMITTED));
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers()))) {
      admin
          .listConsumerGroupOffsets(LedgerCopier.GROUP)
          .partitionsToOffsetAndMetadata()
          .get()
          .forEach((one, next) -> record.copiedBelow.put(one.partition(), next.offset()));
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public Verdict check() {
    return TransactionChecker.check(history, record);
  }

  @Override
  public Map<String, Supplier<Verdict>> plants() {
    return Workload.plants(
        TransactionWrongs.ALL, record::copy, copy -> TransactionChecker.check(history, copy));
  }
}
