package dev.keelson.kafka.transactions;

import dev.keelson.cluster.Cluster;
import dev.keelson.group.Groups;
import dev.keelson.kafka.network.ApiRegistry;
import dev.keelson.kafka.produce.InitProducerIdApi;
import dev.keelson.kafka.routing.MetadataWaiters;
import java.util.concurrent.Executor;

/** Registers the calls for transactions. */
public final class TransactionApis {
  private TransactionApis() {}

  /** {@code plain} serves the producers that have no transactional ID. */
  public static void register(
      ApiRegistry registry,
      TransactionRelay relay,
      Groups groups,
      Cluster cluster,
      MetadataWaiters waiters,
      InitProducerIdApi plain,
      boolean repeatsCommits,
      Executor matcher) {
    plain.passTransactionalTo(new InitTransactionsApi(relay)::handle);
    registry.register(new AddPartitionsToTxnApi(relay, cluster, waiters));
    registry.register(new AddOffsetsToTxnApi(relay));
    registry.register(new TxnOffsetCommitApi(relay, groups, cluster, waiters));
    registry.register(new EndTxnApi(relay, repeatsCommits));
    registry.register(new DescribeTransactionsApi(relay, cluster));
    registry.register(new ListTransactionsApi(relay, matcher));
    registry.register(new WriteTxnMarkersApi(relay));
  }
}
