package dev.keelson.kafka;

import dev.keelson.core.Core;
import dev.keelson.door.FrontDoor;
import dev.keelson.group.Groups;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.groups.GroupApis;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.kafka.replicas.DataFolder;
import dev.keelson.kafka.security.AccountWorker;
import dev.keelson.kafka.security.SaslAuthorizer;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.host.QueueHost;
import dev.keelson.security.SimSignIn;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.transaction.Transactions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Kafka's protocol on a simulated node. */
public final class SimKafka {
  private SimKafka() {}

  public static KafkaListener listenerOn(SimNode node) {
    return listenerOn(node, 48 << 20, BrokerSettings.DEFAULT);
  }

  static KafkaListener listenerOn(SimNode node, long limitBytes, BrokerSettings settings) {
    return new KafkaListener(
        node.loop(),
        node.core().partitions(),
        node.core().cluster(),
        new FrontDoor(
            node.loop(),
            node.core().partitions(),
            node.core().cluster(),
            Runnable::run,
            Runnable::run),
        settings,
        new DataFolder("/data", 0, () -> 0, done -> done.accept(List.of())),
        limitBytes,
        MemoryAccount.unlimited(),
        MemoryAccount.unlimited(),
        Runnable::run,
        List.of());
  }

  /** Adds the calls for groups, queues and transactions to a listener that runs on {@code loop}. */
  public static QueueHost serveGroups(
      KafkaListener listener, SimNode node, Loop loop, Groups groups) {
    Core core = node.core();
    var transactions =
        new Transactions(loop, core::rpcOf, core.partitions(), core.cluster(), groups, 1 << 20);
    GroupApis.register(
        listener,
        loop,
        groups,
        transactions,
        core.cluster(),
        listener.metadataWaiters(),
        listener.routing());
    listener.serveTransactions(loop, transactions, groups, Runnable::run);
    var host =
        new QueueHost(
            loop, core::rpcOf, core.partitions(), core.cluster(), 16 << 20, (_, _) -> true);
    var door = new FrontDoor(loop, core.partitions(), core.cluster(), Runnable::run, Runnable::run);
    listener.serveQueues(groups, new QueueDirectory(loop, core.cluster(), door, groups, host));
    return host;
  }

  /** Sends one request about users or rules, as a client that may do anything. */
  static AbstractResponse askAboutAccounts(
      Simulation cluster, SimNode node, Executor worker, ApiMessage request) {
    return ask(node, connectForAccounts(node, worker), request.highestSupportedVersion(), request);
  }

  static EmbeddedChannel connectForAccounts(SimNode node, Executor worker) {
    KafkaListener listener = listenerOn(node);
    SaslAuthorizer.install(
        listener, node.core().cluster(), SimSignIn.on(node), new AccountWorker(worker));
    listener.authorizeWith(KafkaAuthorizer.OPEN);
    var channel = new EmbeddedChannel();
    listener.serve(channel);

    return channel;
  }

  static RequestHeader send(
      SimNode node, EmbeddedChannel channel, short version, ApiMessage request) {
    return send(node, channel, version, "test", request);
  }

  private static RequestHeader send(
      SimNode node, EmbeddedChannel channel, short version, String clientId, ApiMessage request) {
    var header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, clientId, 1);
    ByteBuf sent = frameOf(header, request);
    node.loop().execute(() -> channel.writeInbound(sent));
    return header;
  }

  static ByteBuf frameOf(RequestHeader header, ApiMessage request) {
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion());
    return Unpooled.buffer().writeInt(body.remaining()).writeBytes(body);
  }

  static AbstractResponse ask(
      SimNode node, EmbeddedChannel channel, short version, ApiMessage request) {
    return ask(node, channel, version, "test", request);
  }

  static AbstractResponse ask(
      SimNode node, EmbeddedChannel channel, short version, String clientId, ApiMessage request) {
    RequestHeader header = send(node, channel, version, clientId, request);
    node.simulation.await("an answer", () -> !channel.outboundMessages().isEmpty());
    return answerTo(header, channel);
  }

  static AbstractResponse answerTo(RequestHeader header, EmbeddedChannel channel) {
    ByteBuf frame = channel.readOutbound();
    try {
      return AbstractResponse.parseResponse(frame.skipBytes(Integer.BYTES).nioBuffer(), header);
    } finally {
      frame.release();
    }
  }
}
