package dev.keelson.node;

import static java.util.Objects.requireNonNull;

import dev.keelson.access.Accounts;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.archive.ArchiveHealth;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.returned.ReturnedMessages;
import dev.keelson.coordinator.StateAccount;
import dev.keelson.core.Core;
import dev.keelson.door.Confirmations;
import dev.keelson.door.FrontDoor;
import dev.keelson.fault.FaultLayer;
import dev.keelson.group.ConsumerSettings;
import dev.keelson.group.Groups;
import dev.keelson.group.assignor.TargetAssignor;
import dev.keelson.http.ClientAuthorizer;
import dev.keelson.http.HttpListener;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.kafka.KafkaListener;
import dev.keelson.kafka.groups.GroupApis;
import dev.keelson.kafka.replicas.DataFolder;
import dev.keelson.kafka.security.AccountWorker;
import dev.keelson.kafka.security.DescribeNoUsersApi;
import dev.keelson.kafka.security.SaslAuthorizer;
import dev.keelson.keys.KeyReads;
import dev.keelson.logging.LogQueue;
import dev.keelson.loop.KeptBuffers;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.metrics.ArchiveMetrics;
import dev.keelson.metrics.Metrics;
import dev.keelson.metrics.NodeMetrics;
import dev.keelson.metrics.QueueMetrics;
import dev.keelson.metrics.QuotaMetrics;
import dev.keelson.mqtt.MqttBroker;
import dev.keelson.mqtt.listener.MqttListener;
import dev.keelson.node.memory.Memory;
import dev.keelson.node.memory.MemoryDivision;
import dev.keelson.node.memory.NodeLimits;
import dev.keelson.node.net.ClientPorts;
import dev.keelson.node.net.ConnectionBudget;
import dev.keelson.node.net.EventLoop;
import dev.keelson.node.net.Wire;
import dev.keelson.peer.node.Peers;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.host.QueueHost;
import dev.keelson.security.CertificateWatcher;
import dev.keelson.security.DeviceTrust;
import dev.keelson.security.SignIn;
import dev.keelson.status.NodeMonitor;
import dev.keelson.status.NodeStatus.Notice;
import dev.keelson.status.ReturnedNotices;
import dev.keelson.store.Store;
import dev.keelson.store.engine.DiskStore;
import dev.keelson.transaction.Transactions;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The Kafka, HTTP and MQTT listeners, wired to a node's core. */
final class Listeners {
  private static final long RECOUNT_NANOS = Nanos.millis(100);

  private final KafkaListener kafka;
  private final HttpListener http;
  private final MqttListener mqtt;
  private final NodeLimits limits = new NodeLimits();
  private final Metrics metrics = new Metrics();
  private final Confirmations confirmations;

  /** Null on a node that asks nobody to sign in. */
  private final @Nullable SignIn signIn;

  private final NodeMonitor monitor;
  private Supplier<List<String>> unresolvedPeers = List::of;

  /** {@code accounts} is null on a node that asks nobody to sign in. */
  Listeners(
      EventLoop loop,
      DiskStore store,
      Core core,
      NodeSettings settings,
      MemoryDivision division,
      int consumerSessionMillis,
      @Nullable Accounts accounts,
      @Nullable FaultLayer faults) {
    Memory memory = settings.memory();
    // Not shared with the HTTP listener, whose readers could otherwise delay a large publish.
    Executor workers = threads("keelson-work-", 2);

    var door =
        new FrontDoor(
            loop, core.partitions(), core.cluster(), workers, threads("keelson-compress-", 2));

    confirmations = door.confirmations();
    signIn =
        accounts == null
            ? null
            : new SignIn(
                accounts,
                loop,
                core.cluster(),
                confirmations,
                threads("keelson-hash-", Wire.SIGN_IN_THREADS),
                memory.tokenBytes());

    long kafkaBytes = memory.kafkaListenerBytes();
    kafka =
        new KafkaListener(
            loop,
            core.partitions(),
            core.cluster(),
            door,
            settings.broker(),
            new DataFolder(
                settings.data().toAbsolutePath().toString(),
                settings.data().toFile().getTotalSpace(),
                store::freeBytes,
                done -> core.replicaManager().describeReplicas(all -> done.accept(all.replicas()))),
            kafkaBytes,
            division.heap(),
            division.direct(),
            workers,
            loop.pollers());
    var assignor =
        new TargetAssignor(
            threads("keelson-assign-", 1),
            loop.loops(),
            accounts == null ? _ -> _ -> true : accounts::topicsVisibleTo);
    var groups =
        new Groups(
            loop,
            core::rpcOf,
            core.partitions(),
            core.cluster(),
            division.heap(),
            memory.groupBytes(),
            new ConsumerSettings(consumerSessionMillis, assignor));
    var transactions =
        new Transactions(
            loop,
            core::rpcOf,
            core.partitions(),
            core.cluster(),
            groups,
            memory.transactionBytes());
    core.cutSteps().setCoordinators(transactions);
    var queueHost =
        new QueueHost(
            loop,
            core::rpcOf,
            core.partitions(),
            core.cluster(),
            memory.queueBytes(),
            (user, stream) ->
                accounts == null
                    || accounts
                        .streamRightsOf(user)
                        .allow(AclOperation.READ, ResourceType.TOPIC, stream));
    var queues = new QueueDirectory(loop, core.cluster(), door, groups, queueHost);
    var queueMetrics = new QueueMetrics(loop, core.cluster(), queueHost);
    queueMetrics.register(metrics);
    limits.add("queues", queueHost::fullness);
    var broker =
        new MqttBroker(
            new MqttBroker.Parts(
                loop,
                core::rpcOf,
                core.partitions(),
                core.cluster(),
                door,
                signIn == null ? null : signIn.accounts(),
                workers),
            settings.mqtt(),
            division.heap(),
            memory.mqttListenerBytes(),
            memory.mqttStateBytes());
    mqtt =
        new MqttListener(
            broker, signIn, division.direct(), memory.mqttListenerBytes(), loop.pollers());
    mqtt.measure(metrics);
    limits.add("MQTT's sessions and retained messages", broker.state()::fullness);
    var subscriptions = broker.sources().memory();
    limits.add(
        "MQTT's subscriptions",
        () -> (double) subscriptions.usedBytes() / subscriptions.ceilingBytes());
    limits.add("transactional IDs", transactions::fullness);
    // New producers may be refused from two thirds on.
    limits.add(
        "producers", () -> 1.5 * core.replicaManager().producers() / division.maxProducers());
    var rooms = new ArrayList<>(List.of(groups.room(), transactions.room(), broker.state().room()));
    rooms.addAll(queueHost.rooms());
    if (signIn != null) {
      rooms.add(signIn.room());
    }
    var account = new StateAccount(core.peers(), core.cluster(), rooms);
    // Links and the shards' read buffers use this pool, and clients do not.
    var linkBuffers = ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
    loop.every(
        RECOUNT_NANOS,
        () -> {
          KeptBuffers kept = loop.loops().keptBuffers();
          long producers = core.replicaManager().producerWeight();
          boolean hasArchive = core.archive() != null;
          long inRoomsBytes =
              groups.stateBytes()
                  + transactions.usedBytes()
                  + queueHost.usedBytes()
                  + broker.state().usedBytes()
                  + (signIn == null ? 0 : signIn.heapBytes());
          long forRoomsBytes = Math.max(inRoomsBytes, account.keptBytes());
          long ownBytes =
              core.replicaManager().windowBytes()
                  + kafka.producerSessionBytes()
                  + store.heapBytes();
          // The controller itself takes the metadata from the room for replicas. Producers count as
          // idle, since what busy ones take beyond that comes and goes, and gives way to replicas.
          long idleProducers = core.replicaManager().producers();
          core.setRoomForReplicas(
              division.roomForReplicas(idleProducers, ownBytes + forRoomsBytes, hasArchive));
          ownBytes +=
              Math.max(0, kept.usedBytes() - Memory.MIN_KEPT_BUFFER_BYTES)
                  + core.cluster().metadata().sizeBytes() * Room.HEAP_PER_BYTE
                  + (hasArchive ? memory.archiveStateBytes(core.replicaCount()) : 0);
          account.divide(division.roomsBytes(core.replicaCount(), idleProducers, ownBytes));
          division.update(
              core.replicaCount(),
              producers,
              ownBytes + inRoomsBytes,
              forRoomsBytes - inRoomsBytes);
          kept.setLimitBytes(division.keptBufferBytes());
          division.updateDirect(linkBuffers.usedDirectMemory() + store.offHeapBytes());
        });
    GroupApis.register(
        kafka,
        loop,
        groups,
        transactions,
        core.cluster(),
        kafka.metadataWaiters(),
        kafka.routing());
    kafka.serveQueues(groups, queues);
    kafka.serveTransactions(loop, transactions, groups, threads("keelson-match-", 1));

    if (signIn == null) {
      kafka.register(new DescribeNoUsersApi());
    } else {
      SaslAuthorizer.install(
          kafka, core.cluster(), signIn, new AccountWorker(threads("keelson-accounts-", 1)));
      metrics.counter(
          "sign_ins_refused_total",
          "Passwords, tokens and certificates that were refused.",
          signIn::refusals);
      signIn.start();
    }
    monitor =
        new NodeMonitor(loop, store, core.partitions(), core.replicaManager(), core.cluster());
    if (accounts != null) {
      monitor.expectUsers();
    }
    if (settings.listen().mqtt() != null) {
      broker.listen();
      monitor.reportMqttRules(settings.mqtt().topics().digest());
    }
    var returned =
        new ReturnedMessages(
            loop, core.cluster(), core.partitions(), core.peers().rpc(), core.setAsideFiles());
    returned.setCoordinators(transactions);
    returned.setKeeper(broker.state()::takeBack);
    var archive = new ArchiveHealth(loop, core.cluster(), core.archive());
    ArchiveMetrics.register(metrics, archive);
    monitor.reportNotices(
        () ->
            Stream.of(
                    Notice.of(settings.id(), store.uncompactableLogs(), groups.fullness()),
                    Notice.ofUnloadedGroups(settings.id(), groups.waitsForMemory()),
                    Notice.of(settings.id(), archive),
                    queueMetrics.notices(),
                    Notice.of(settings.id(), broker.state().narrowed()),
                    Notice.ofUnresolved(unresolvedPeers.get()),
                    Stream.ofNullable(signIn)
                        .flatMap(each -> each.faults().stream())
                        .map(text -> new Notice(true, text))
                        .toList(),
                    limits.warnings(settings.id()).stream()
                        .map(text -> new Notice(false, text))
                        .toList(),
                    Notice.of(transactions.lasting(), core.cluster().metadata(), loop.wallMillis()),
                    ReturnedNotices.of(settings.id(), core.cluster().metadata(), returned))
                .flatMap(List::stream)
                .toList());
    metrics.gauge(
        "metadata_bytes",
        "The size of the cluster's metadata.",
        () -> core.cluster().metadata().sizeBytes());
    metrics.gauge(
        "returned_streams",
        "Streams of lost messages that have come back, and wait to be appended or dropped.",
        () -> ReturnedStreams.allIn(core.cluster().metadata()).size());
    metrics.gauge(
        "partitions_uncompactable",
        "Replicas on this node that have a batch which compaction cannot write again.",
        store::uncompactableLogs);
    metrics.gauge(
        "group_room_used_ratio",
        "How much of its room is in use in the fullest partition of consumer groups that this node coordinates.",
        groups::fullness);
    var parts =
        new HttpListener.Parts(
            loop,
            core.peers(),
            core.partitions(),
            core.cluster(),
            core.restores(),
            groups,
            queues,
            new KeyReads(
                loop,
                core.rpcOf(loop),
                core.partitions(),
                core.cluster(),
                threads("keelson-search-", 2),
                division.heap(),
                memory.keyFilterBytes()),
            broker.sessions(),
            transactions::ask,
            door,
            accounts,
            monitor,
            metrics);
    http =
        new HttpListener(
            parts,
            settings.hosts(),
            memory.httpListenerBytes(),
            division.heap(),
            division.direct(),
            faults,
            threads(
                "keelson-http-", Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8)),
            loop.pollers());
    door.onPublish(monitor::published);
    limits.add("HTTP readers", http::readersRatio);

    NodeMetrics.register(metrics, monitor);
    NodeMetrics.registerStages(metrics, loop.loops());
    NodeMetrics.registerRelease(metrics, Version.current(), core.cluster());
    QuotaMetrics.register(metrics, door.quotas());
    measure(loop, store, core, memory, division);
    http.warmUp();
  }

  private void measure(
      EventLoop loop, Store store, Core core, Memory memory, MemoryDivision division) {
    var cycles = new LongestCycle(loop);
    metrics.gauge(
        "loop_longest_cycle_seconds",
        "The longest that the control loop has been busy at a stretch, in the last minute.",
        () -> cycles.nanos() / 1e9);
    metrics.gauge(
        "shard_threads", "How many threads the shards are divided among.", loop::shardThreads);
    metrics.gauge(
        "shard_longest_wait_seconds",
        "The age of the oldest task that waits for any shard.",
        () -> loop.loops().longestWaitNanos() / 1e9);
    metrics.gauge(
        "kafka_connections",
        "Open connections to the Kafka port.",
        () -> kafka.stats().connections());
    long kafkaBytes = memory.kafkaListenerBytes();
    metrics.buffer("kafka_requests", () -> kafka.stats().requestBytes(), kafkaBytes);
    metrics.buffer("kafka_requests_in_progress", () -> kafka.stats().decodedBytes(), kafkaBytes);
    metrics.buffer("kafka_responses", () -> kafka.stats().responseBytes(), kafkaBytes);
    metrics.buffer(
        "unanswered_publishes", core.replicaManager()::unansweredBytes, memory.unansweredBytes());
    metrics.buffer("store", () -> store.capacityBytes() - store.roomBytes(), store.capacityBytes());
    measure("heap", division.heap());
    measure("direct", division.direct());
    metrics.buffer("fullest_peer_link", core.peers()::longestQueueBytes, Peers.MAX_QUEUED_BYTES);
    metrics.gauge(
        "producer_memory_used_ratio",
        "How much of the memory for recognizing producers' retries is in use. From 0.67, new producers may be refused.",
        () -> (double) core.replicaManager().producers() / division.maxProducers());
    metrics.gauge(
        "log_queue_used_ratio",
        "How full the queue of lines for the log is. At 1, lines are dropped.",
        LogQueue.STANDARD_ERROR::fullness);
  }

  private void measure(String kind, MemoryAccount account) {
    metrics.gauge(
        kind + "_lendable_bytes",
        "The memory of this kind that the node leaves for clients' budgets, beyond their floors.",
        account::lendableBytes);
    metrics.gauge(
        kind + "_borrowed_bytes",
        "How much of that the budgets hold. When they hold it all, each counts as full.",
        account::borrowedBytes);
  }

  void open(ClientPorts ports, NodeSettings.Listen listen) {
    if (listen.mqtt() != null) {
      ports.open(listen.mqtt(), "--mqtt-listen", Memory.MQTT_CONNECTION_BYTES, mqtt::serve);
    }
    ports.open(
        listen.kafka(),
        "--listen",
        Memory.KAFKA_CONNECTION_BYTES,
        (channel, onSignIn, onHeldBytes) -> {
          kafka.serve(channel);
          if (signIn != null) {
            new SaslAuthorizer(signIn).greet(channel, onSignIn, onHeldBytes);
          }
        });
    ports.open(
        listen.http(),
        "--http-listen",
        Memory.HTTP_CONNECTION_BYTES,
        (channel, onSignIn, onHeldBytes) ->
            http.serve(channel, authorizerOf(channel).withSignInListener(onSignIn), onHeldBytes));
  }

  private HttpAuthorizer authorizerOf(Channel channel) {
    return signIn == null
        ? HttpAuthorizer.OPEN
        : new ClientAuthorizer(signIn, confirmations, channel);
  }

  DeviceTrust deviceTrust() {
    return requireNonNull(signIn).deviceTrust();
  }

  /** Adds the budgets of the node's three ports to its metrics. */
  void measureConnections(ClientPorts ports, ConnectionBudget peers) {
    limits.add(
        "connections",
        "raise --memory or the limit on open files, or add nodes",
        ports.served()::usedRatio);
    metrics.buffer("connections", ports.served()::usedBytes, ports.served().capacityBytes());
    Map<String, ConnectionBudget> budgets =
        Map.of(
            "connection_buffers", ports.authenticated(),
            "unauthenticated_clients", ports.unauthenticated(),
            "unauthenticated_peers", peers);
    budgets.forEach((name, each) -> metrics.buffer(name, each::usedBytes, each.capacityBytes()));
    metrics.counter(
        "connections_evicted_total",
        "Connections that were closed because their budget of memory was full.",
        () -> budgets.values().stream().mapToLong(ConnectionBudget::evictions).sum());
  }

  void reportUnresolved(Supplier<List<String>> peerNames) {
    unresolvedPeers = peerNames;
  }

  void reportOn(CertificateWatcher certificates) {
    monitor.reportOn(certificates);
  }

  void redirectClients() {
    kafka.redirectProducers();
  }

  void reportWrongPasswords() {
    if (signIn != null) {
      signIn.reportWrongPasswords();
    }
  }

  boolean awaitsPartOfSend(long stopNanos) {
    return kafka.awaitsPartOfSend(stopNanos);
  }

  void stopKeepingAlive() {
    http.stopKeepingAlive();
  }

  /** Each HTTP connection already ends with its next response. */
  void refusePublishes() {
    kafka.refusePublishes();
    mqtt.refusePublishes();
  }

  void dismissClients() {
    kafka.dismissClients();
    mqtt.dismissClients();
  }

  /** Whoever is given these bounds what it queues. */
  private static Executor threads(String name, int count) {
    return Executors.newFixedThreadPool(
        count, Thread.ofPlatform().name(name, 0).daemon().factory());
  }
}
