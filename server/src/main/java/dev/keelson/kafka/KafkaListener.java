package dev.keelson.kafka;

import dev.keelson.cluster.Cluster;
import dev.keelson.door.FrontDoor;
import dev.keelson.group.Groups;
import dev.keelson.kafka.admin.AutoTopicCreator;
import dev.keelson.kafka.admin.CreatePartitionsApi;
import dev.keelson.kafka.admin.CreateTopicsApi;
import dev.keelson.kafka.admin.DeleteRecordsApi;
import dev.keelson.kafka.admin.DeleteTopicsApi;
import dev.keelson.kafka.admin.DescribeClusterApi;
import dev.keelson.kafka.admin.MetadataApi;
import dev.keelson.kafka.admin.UpdateFeaturesApi;
import dev.keelson.kafka.audit.AuditedApi;
import dev.keelson.kafka.configs.AlterConfigsApi;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.configs.ConfigEditor;
import dev.keelson.kafka.configs.DescribeConfigsApi;
import dev.keelson.kafka.configs.IncrementalAlterConfigsApi;
import dev.keelson.kafka.configs.ListConfigResourcesApi;
import dev.keelson.kafka.fetch.FetchApi;
import dev.keelson.kafka.fetch.ListOffsetsApi;
import dev.keelson.kafka.fetch.OffsetForLeaderEpochApi;
import dev.keelson.kafka.groups.GroupApis;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.ApiRegistry;
import dev.keelson.kafka.network.ApiVersionsApi;
import dev.keelson.kafka.network.Connections;
import dev.keelson.kafka.network.Dispatcher;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.kafka.network.SlowResponses;
import dev.keelson.kafka.produce.InitProducerIdApi;
import dev.keelson.kafka.produce.ProduceApi;
import dev.keelson.kafka.produce.SplitSends;
import dev.keelson.kafka.replicas.AlterReassignmentsApi;
import dev.keelson.kafka.replicas.AlterReplicaLogDirsApi;
import dev.keelson.kafka.replicas.DataFolder;
import dev.keelson.kafka.replicas.DescribeLogDirsApi;
import dev.keelson.kafka.replicas.DescribeProducersApi;
import dev.keelson.kafka.replicas.DescribeQuorumApi;
import dev.keelson.kafka.replicas.ElectLeadersApi;
import dev.keelson.kafka.replicas.ListReassignmentsApi;
import dev.keelson.kafka.routing.ListingApi;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.ProducerConnections;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.security.AccountWorker;
import dev.keelson.kafka.security.AlterClientQuotasApi;
import dev.keelson.kafka.security.DescribeClientQuotasApi;
import dev.keelson.kafka.share.ShareAcknowledgeApi;
import dev.keelson.kafka.share.ShareFetchApi;
import dev.keelson.kafka.share.ShareSessions;
import dev.keelson.kafka.transactions.TransactionApis;
import dev.keelson.kafka.transactions.TransactionRelay;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.record.BatchValidator;
import dev.keelson.socket.CloseLog;
import dev.keelson.socket.Poller;
import dev.keelson.transaction.Transactions;
import io.netty.channel.Channel;
import java.util.AbstractCollection;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashMultiCollection;

/** Speaks Kafka's protocol on the connections that it is given. It belongs to the control loop. */
public final class KafkaListener implements ApiRegistry {

  private static final long EVICTION_INTERVAL_NANOS = Nanos.millis(50);

  private final Partitions partitions;
  private final Cluster cluster;
  private final BrokerSettings settings;
  private final MetadataWaiters metadataWaiters;
  private final Routing routing;

  private final Dispatcher dispatcher;

  private final Connections connections;
  private final ProduceApi produce;
  private final InitProducerIdApi producerIds;
  private final UpdateFeaturesApi features;
  private final MemoryAccount.Share sessionRoom;
  private boolean wasReady;

  /**
   * Makes a listener with the APIs for topics. Those for groups and security are registered
   * afterwards. {@link Codecs#load} must have been called.
   *
   * @param limitBytes the size of each of four budgets: for requests that have not fully arrived or
   *     cannot start yet, for requests in progress, for fetch sessions, and for answers that
   *     clients have not read. Connections are bounded by the caller.
   * @param account the heap, which requests in progress and fetch sessions borrow from
   * @param direct what the other two budgets borrow from
   * @param background for large batches and answers. It gets at most one task a connection.
   * @param pollers with which the shards read their sockets, if they can
   */
  public KafkaListener(
      Loop loop,
      Partitions partitions,
      Cluster cluster,
      FrontDoor door,
      BrokerSettings settings,
      DataFolder folder,
      long limitBytes,
      MemoryAccount account,
      MemoryAccount direct,
      Executor background,
      List<Poller> pollers) {
    if (ImplicitLinkedHashMultiCollection.class.getSuperclass() != AbstractCollection.class) {
      throw new IllegalStateException(
          "keelson-core.jar must come before kafka-clients on the class path. Use bin/keelson.");
    }
    this.partitions = partitions;
    this.cluster = cluster;
    this.settings = settings;

    this.metadataWaiters = new MetadataWaiters(loop, partitions, cluster);
    this.routing = new Routing(loop, partitions, cluster, metadataWaiters);
    this.dispatcher = new Dispatcher(loop, cluster, AuditedApi::isDenial);
    var versions =
        new ApiVersionsApi(dispatcher::signatures, routing::isThisNode, routing::hasTurn);
    dispatcher.register(versions);
    this.connections =
        new Connections(loop, pollers, partitions, dispatcher, door, limitBytes, account, direct);
    var validator = new BatchValidator(loop, background, loop);
    var slowResponses = new SlowResponses(loop, background);
    var splitSends =
        new SplitSends(loop, () -> routing.isUnfitAsGateway() || partitions.isCutOff());
    this.produce = new ProduceApi(loop, partitions, routing, splitSends);
    register(produce);
    var producers = new ProducerConnections();
    producerIds = new InitProducerIdApi(loop, partitions, producers);
    register(producerIds);
    sessionRoom = account.lastingShare(limitBytes + limitBytes / 4);
    register(
        new FetchApi(
            loop, partitions, routing, metadataWaiters, connections.responseBudget(), sessionRoom));
    register(new ListOffsetsApi(loop, routing, validator));
    register(new OffsetForLeaderEpochApi(routing));
    register(new DeleteRecordsApi(cluster, routing));
    register(
        new MetadataApi(
            cluster,
            routing,
            producers,
            metadataWaiters,
            new AutoTopicCreator(loop, cluster, settings),
            slowResponses));
    register(new DescribeClusterApi(cluster, routing));
    register(new DescribeQuorumApi(cluster, routing, metadataWaiters));
    register(new CreateTopicsApi(cluster, metadataWaiters, settings));
    register(new DeleteTopicsApi(cluster, routing, metadataWaiters));
    register(new CreatePartitionsApi(cluster, door, metadataWaiters));
    register(new DescribeConfigsApi(cluster, metadataWaiters, slowResponses, settings));
    var configEditor = new ConfigEditor(cluster, metadataWaiters);
    register(new AlterConfigsApi(configEditor));
    register(new IncrementalAlterConfigsApi(configEditor));
    register(new ListConfigResourcesApi(cluster, slowResponses));
    register(new AlterReassignmentsApi(cluster, metadataWaiters));
    register(new ListReassignmentsApi(cluster, slowResponses));
    register(new DescribeLogDirsApi(cluster, folder, slowResponses));
    register(new AlterReplicaLogDirsApi(cluster, folder));
    register(new DescribeProducersApi(loop, routing));
    register(new ElectLeadersApi(loop, cluster, routing, metadataWaiters));
    features = new UpdateFeaturesApi(loop, cluster);
    register(features);
    versions.describeFeaturesWith(features::describe);
    register(new DescribeClientQuotasApi(cluster, new AccountWorker(background)));
    register(new AlterClientQuotasApi(cluster));
    loop.every(EVICTION_INTERVAL_NANOS, connections::evict);
    partitions.onCutOff(
        () -> {
          splitSends.look();
          connections.hangUp(splitSends::isLikely);
        });
  }

  /** See {@link ProduceApi#sessionBytes}. */
  public long producerSessionBytes() {
    return produce.sessionBytes();
  }

  /** Offers transactions to clients. The APIs for groups must be given them too. */
  public void serveTransactions(
      Loop loop, Transactions transactions, Groups groups, Executor matcher) {
    produce.serve(transactions);
    features.announceTransactions();

    TransactionApis.register(
        this,
        new TransactionRelay(loop, transactions),
        groups,
        cluster,
        metadataWaiters,
        producerIds,
        settings.repeatsCommits(),
        matcher);
  }

  /** Offers share groups to clients. */
  public void serveQueues(Groups groups, QueueDirectory directory) {
    GroupApis.registerForQueues(this, groups, directory, metadataWaiters);
    var sessions =
        new ShareSessions(
            directory,
            partitions,
            routing,
            metadataWaiters,
            connections.responseBudget(),
            sessionRoom);
    register(new ShareFetchApi(sessions));
    register(new ShareAcknowledgeApi(sessions));
  }

  @Override
  public void register(Api<?> api) {
    dispatcher.register(AuditedApi.of(ListingApi.of(api, metadataWaiters), cluster));
  }

  @Override
  public void authorizeWith(KafkaAuthorizer authorizer) {
    dispatcher.authorizeWith(authorizer);
  }

  /** Takes a new connection, behind whatever handlers (such as TLS) its pipeline already has. */
  public void serve(Channel channel) {
    // A node that has yet to catch up would tell clients that their topics do not exist.
    wasReady = wasReady || cluster.isReady();
    if (!wasReady || partitions.hasFoundItselfCutOff()) {
      CloseLog.note(
          "Kafka",
          channel.remoteAddress(),
          wasReady ? "this node is cut off" : "this node is still starting");
      channel.close();
      return;
    }
    connections.serve(channel);
  }

  /** For a node that is about to stop: sends producers to their leaders, instead of forwarding. */
  public void redirectProducers() {
    produce.redirect();
  }

  /**
   * For a node that began to stop then: whether a client could lose a part of a send if it went.
   */
  public boolean awaitsPartOfSend(long stopNanos) {
    return connections.anyClient(client -> SplitSends.mayBeComing(client, stopNanos));
  }

  /**
   * For a node's last moments: refuses every further publish, so that the node can stop without
   * leaving a producer in doubt whether its batch was saved.
   */
  public void refusePublishes() {
    produce.refuseAll();
  }

  /** Answers what is pending and closes every connection, so that clients look elsewhere. */
  public void dismissClients() {
    connections.dismissAll();
  }

  /** For the APIs that are registered afterwards. */
  public MetadataWaiters metadataWaiters() {
    return metadataWaiters;
  }

  public Routing routing() {
    return routing;
  }

  public KafkaStats stats() {
    return new KafkaStats(
        connections.count(),
        connections.waiting(),
        connections.requestBytes(),
        connections.decodedBytes(),
        connections.responseBudget().heldBytes(),
        dispatcher.failures());
  }
}
