package dev.keelson.kafka;

import dev.keelson.access.Rights;
import dev.keelson.cluster.ScriptedCluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.door.FrontDoor;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.kafka.replicas.DataFolder;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.resource.ResourceType;

/** The Kafka listener of node 1, on simulated time, over partitions in memory. */
final class TestKafkaListener {
  private List<AclOperation> allowed = List.of();
  final Scheduler time = new Scheduler(1);
  final SimLoop loop = new SimLoop(time);
  final MemoryPartitions memoryPartitions = new MemoryPartitions(loop);
  final ScriptedCluster cluster = new ScriptedCluster(loop);
  final Queue<Runnable> background = new ArrayDeque<>();
  final UnpooledByteBufAllocator buffers = new UnpooledByteBufAllocator(true, true);
  final MemoryAccount heap = MemoryAccount.unlimited();
  final MemoryAccount direct = MemoryAccount.unlimited();
  final List<ReplicaStatus> replicas = new ArrayList<>();
  final FrontDoor door =
      new FrontDoor(loop, memoryPartitions, cluster, background::add, background::add);
  final KafkaListener listener;

  TestKafkaListener() {
    this(48 << 20);
  }

  TestKafkaListener(long limitBytes) {
    this(limitBytes, BrokerSettings.DEFAULT);
  }

  TestKafkaListener(long limitBytes, BrokerSettings settings) {
    listener =
        new KafkaListener(
            loop,
            memoryPartitions,
            cluster,
            door,
            settings,
            new DataFolder("/data", 1_000, () -> 400, done -> done.accept(replicas)),
            limitBytes,
            heap,
            direct,
            background::add,
            List.of());
  }

  /** Adds a topic whose partitions this node leads at epoch 1. */
  List<MemoryPartitions.Led> lead(String topic, int partitions) {
    var leaderships = new ArrayList<MemoryPartitions.Led>();
    for (long partitionId :
        cluster.addTopic(topic, partitions, TopicSettings.DEFAULT).partitionIds()) {
      leaderships.add(memoryPartitions.lead(partitionId, 1));
      cluster.announce(partitionId, new LeaderAndEpoch(1, 1));
    }
    return leaderships;
  }

  MemoryPartitions.Led lead(String topic) {
    return lead(topic, 1).getFirst();
  }

  /** Lets every client do only these things, to any resource. */
  void allowOnly(AclOperation... operations) {
    allowed = List.of(operations);
    grant((what, _, _) -> allowed.contains(what));
  }

  void grant(Rights rights) {
    listener.authorizeWith(
        new KafkaAuthorizer() {
          @Override
          public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
            return true;
          }

          @Override
          public boolean allows(
              ClientContext client, AclOperation what, ResourceType type, String name) {
            return rights.allow(what, type, name);
          }

          @Override
          public Rights rightsOf(ClientContext client) {
            return rights;
          }
        });
  }

  void runMillis(long millis) {
    time.runFor(Nanos.millis(millis));
  }

  void runBackground() {
    while (!background.isEmpty()) {
      background.remove().run();
      runMillis(0);
    }
  }

  Wire connect() {
    return new Wire();
  }

  static byte[] frame(ApiMessage request, int version, int correlationId) {
    return frame(request, version, correlationId, "test");
  }

  static byte[] frame(ApiMessage request, int version, int correlationId, String clientId) {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, clientId, correlationId);
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    return ByteBuffer.allocate(4 + body.remaining()).putInt(body.remaining()).put(body).array();
  }

  /** A client's end of a connection. What the listener will not read waits, as in a socket. */
  final class Wire extends ChannelOutboundHandlerAdapter {
    private record Sent(ApiKeys api, short version, int correlationId) {}

    final EmbeddedChannel channel = new EmbeddedChannel(this);
    String clientId = "test";
    int flushes;

    private final Queue<Sent> unanswered = new ArrayDeque<>();
    private final Queue<byte[]> unread = new ArrayDeque<>();
    private int requests;
    private boolean deaf;

    private Wire() {
      channel.config().setAllocator(buffers);
      listener.serve(channel);
    }

    /** Sends the requests in one packet. */
    void send(int version, ApiMessage... messages) {
      ByteBuf packet = Unpooled.buffer();
      for (ApiMessage request : messages) {
        packet.writeBytes(expect(request, version));
      }
      sendBytes(Arrays.copyOf(packet.array(), packet.readableBytes()));
    }

    /** Frames a request that the test will send itself. */
    byte[] expect(ApiMessage request, int version) {
      unanswered.add(new Sent(ApiKeys.forId(request.apiKey()), (short) version, ++requests));
      return frame(request, version, requests, clientId);
    }

    void sendBytes(byte[] bytes) {
      unread.add(bytes);
      pump();
    }

    /** Gives the listener as much as it will read. */
    void pump() {
      while (!unread.isEmpty() && isOpen() && channel.config().isAutoRead()) {
        byte[] packet = unread.remove();
        loop.deliver(
            loop, () -> channel.writeInbound(buffers.ioBuffer(packet.length).writeBytes(packet)));
      }
      runMillis(0);
    }

    <T extends ApiMessage> T ask(int version, ApiMessage request, Class<T> type) {
      send(version, request);
      return answer(type);
    }

    boolean hasAnswer() {
      runMillis(0);
      return !channel.outboundMessages().isEmpty();
    }

    /** The next answer, which must be to the oldest request that has had none. */
    <T extends ApiMessage> T answer(Class<T> type) {
      Sent sent = unanswered.remove();
      var in = new ByteBufferAccessor(answerBytes());
      var header = new ResponseHeaderData(in, sent.api().responseHeaderVersion(sent.version()));
      ApiMessage response = sent.api().messageType.newResponse();
      response.read(in, sent.version());
      if (header.correlationId() != sent.correlationId() || in.remaining() > 0) {
        throw new AssertionError("not the answer to " + sent + ": " + header + response);
      }
      return type.cast(response);
    }

    ByteBuffer answerBytes() {
      runMillis(0);
      ByteBuf frame = Objects.requireNonNull(channel.readOutbound(), "there is no answer");
      var bytes = ByteBuffer.allocate(frame.readInt());
      frame.readBytes(bytes).release();
      return bytes.flip();
    }

    boolean isOpen() {
      return channel.isOpen();
    }

    void stopReading() {
      deaf = true;
    }

    void hangUp() {
      channel.close();
      runMillis(0);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      flushes++;
      if (!deaf) {
        context.flush();
      }
    }
  }
}
