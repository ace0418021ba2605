package dev.keelson.chaos;

import dev.keelson.chaos.TransactionRecord.Outcome;
import dev.keelson.chaos.TransactionRecord.Part;
import dev.keelson.chaos.TransactionRecord.Transaction;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;

/** Ends each transaction that the status names as in doubt, as docs/transactions.md says. */
final class DoubtOperator extends ChaosClient {
  private static final Pattern DOUBT =
      Pattern.compile("transaction of producer (\\d+).*?keelson transaction commit (\\w+)");

  private final TransactionRecord record;

  DoubtOperator(ChaosCluster cluster, ClientHistory history, TransactionRecord record) {
    super("doubt-operator", cluster, history);
    this.record = record;
  }

  @Override
  protected void step() {
    rest(500);
    if (history.losses.isEmpty()) {
      return;
    }
    Matcher doubt = DOUBT.matcher(ask("GET", "/v1/status").body().toString());
    if (!doubt.find()) {
      return;
    }
    long producerId = Long.parseLong(doubt.group(1));
    Admin admin = Admin.create(kafkaSettings(Map.of()));
    try {
      boolean commits =
          wasCommitted(admin, producerId, record.ledger, record.written)
              || wasCommitted(admin, producerId, record.mirror, record.copied);
      String verb = commits ? "commit" : "abort";
      if (ask("POST", "/v1/transactions/" + doubt.group(2) + "/" + verb).status() / 100 == 2) {
        history.excuses.add("an operator had to " + verb + " a transaction in doubt");
      }
    } catch (ExecutionException notNow) {
      rest(500);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  /** Finds the producer's open transaction by where it begins. */
  private boolean wasCommitted(
      Admin admin, long producerId, StreamRecord stream, Collection<Transaction> transactions)
      throws ExecutionException, InterruptedException {
    for (var partition : admin.describeProducers(stream.partitions).all().get().entrySet()) {
      for (var producer : partition.getValue().activeProducers()) {
        long offset = producer.currentTransactionStartOffset().orElse(Long.MIN_VALUE);
        int number = partition.getKey().partition();
        if (producer.producerId() == producerId
            && transactions.stream()
                .filter(one -> one.parts().stream().anyMatch(part -> isAt(part, number, offset)))
                .anyMatch(one -> one.outcome() == Outcome.COMMITTED || wasRead(one, stream))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isAt(Part part, int partition, long offset) {
    return part.partition() == partition && part.offset() == offset;
  }

  private static boolean wasRead(Transaction transaction, StreamRecord stream) {
    var messages = transaction.parts().stream().map(Part::message).toList();
    return stream.reads.stream().anyMatch(read -> messages.contains(read.message()));
  }

  private ChaosCluster.Reply ask(String method, String path) {
    return cluster.call(cluster.anyMember(), method, path, "");
  }

  @Override
  protected void finish() {}
}
