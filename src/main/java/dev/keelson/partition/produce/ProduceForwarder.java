package dev.keelson.partition.produce;

import dev.keelson.partition.Outcome;
import dev.keelson.partition.Outcome.Duplicate;
import dev.keelson.partition.Outcome.OutOfSequence;
import dev.keelson.partition.Outcome.Reason;
import dev.keelson.partition.Outcome.Refused;
import dev.keelson.partition.Outcome.Saved;
import dev.keelson.partition.Outcome.Unknown;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.Payload;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Carries a publish to the leader's node, and its outcome back. A node that does not lead after all
 * sends it back instead of on, so that the node that took it stays in charge of the order. It then
 * sends back all that were on their way behind that one too, even if it has come to lead.
 */
public final class ProduceForwarder {
  private static final int SAVED = 0;
  private static final int DUPLICATE = 1;
  private static final int OUT_OF_SEQUENCE = 2;
  private static final int REFUSED = 3;
  private static final int UNKNOWN = 4;
  private static final int SENT_BACK = 5;
  private static final int MAX_ATTEMPTS = 20;
  private static final List<Reason> REASONS = List.of(Reason.values());

  private record Request(int origin, long partitionId, boolean isFirst, ByteBuffer payload) {
    static Request decode(ByteBuffer in) {
      var request = new Request(in.getInt(), in.getLong(), in.get() != 0, in);
      Payload.requireValid(request.payload);
      return request;
    }
  }

  /**
   * What the other node did with a publish.
   *
   * @param outcome null if it sent the publish back
   * @param leader the node to try next, or -1
   */
  private record Reply(@Nullable Outcome outcome, int leader) {
    static final Reply NONE = new Reply(new Unknown(), -1);

    static Reply decode(ByteBuffer in) {
      int type = in.get();
      long value = in.getLong();
      return type == SENT_BACK
          ? new Reply(null, (int) value)
          : new Reply(ProduceForwarder.decode(type, value), -1);
    }
  }

  private final ReplicaHost node;
  private final ProduceService gateway;

  /** The node that took a publish, and the one from which it came here: the same, or a relay. */
  private record Source(int origin, int from) {}

  /** For each source, the partitions whose publishes are being sent back to it. */
  private final Map<Source, LongHashSet> sendingBack = new HashMap<>();

  ProduceForwarder(ReplicaHost node, ProduceService gateway) {
    this.node = node;
    this.gateway = gateway;
    node.links.rpc().respond(Service.FORWARD, Request::decode, this::receive);
  }

  /** {@code isFirst} if no other publish to the partition is on its way from this node. */
  void send(int leader, PendingProduce publish, boolean isFirst, ProduceRouter router) {
    var request = ByteBuffer.allocate(13 + publish.payload.remaining());
    request
        .putInt(node.links.self())
        .putLong(router.partitionId)
        .put((byte) (isFirst ? 1 : 0))
        .put(publish.payload.duplicate())
        .flip();
    publish.attempts++;
    publish.forwarded = true;
    node.links
        .rpc()
        .call(
            leader,
            Service.FORWARD,
            request,
            ProduceRouter.ANSWER_WITHIN_NANOS,
            Reply::decode,
            reply -> {
              onReply(publish, reply == null ? Reply.NONE : reply);
              router.forwardEnded();
            });
  }

  private static void onReply(PendingProduce publish, Reply reply) {
    publish.forwarded = false;
    if (publish.isAnswered()) {
      return;
    }
    boolean unknown = reply.outcome instanceof Unknown;
    // Only a batch that the leader can recognize may be sent again when its fate is unknown.
    boolean repeatable = Payload.producerKey(publish.payload) != Partitions.NO_PRODUCER;
    publish.perhapsStored |= unknown;
    if (reply.outcome != null && !(unknown && repeatable)) {
      publish.answer(reply.outcome);
    } else if (publish.attempts < MAX_ATTEMPTS) {
      publish.redirect(reply.leader);
    } else {
      publish.refuse(Reason.NO_LEADER);
    }
  }

  public void onLinkDown(int peer) {
    sendingBack.keySet().removeIf(source -> source.from == peer);
  }

  private void receive(int from, Request request, Consumer<ByteBuffer> reply) {
    long partitionId = request.partitionId;
    LongHashSet turnedAway =
        sendingBack.computeIfAbsent(new Source(request.origin, from), _ -> new LongHashSet());
    if (request.isFirst) {
      turnedAway.remove(partitionId);
    }
    IntConsumer sendBack =
        leader -> {
          turnedAway.add(partitionId);
          reply.accept(encode(SENT_BACK, leader));
        };
    Replica replica = node.replica(partitionId);
    if (replica == null || turnedAway.contains(partitionId)) {
      sendBack.accept(
          replica == null ? node.directory.leaderOf(partitionId) : replica.leaderNode());
      return;
    }
    var payload = ByteBuffer.allocate(request.payload.remaining()).put(request.payload).flip();
    PendingProduce publish =
        gateway
            .router(partitionId)
            .admit(Entry.Kind.DATA, payload, done -> reply.accept(encode(done)));
    if (publish != null) {
      publish.sendBack = sendBack;
      replica.writer.offer(publish);
    }
  }

  private static ByteBuffer encode(Outcome outcome) {
    return switch (outcome) {
      case Saved saved -> encode(SAVED, saved.offset());
      case Duplicate duplicate -> encode(DUPLICATE, duplicate.offset());
      case OutOfSequence gap -> encode(OUT_OF_SEQUENCE, gap.expected());
      case Refused refused -> encode(REFUSED, REASONS.indexOf(refused.reason()));
      case Unknown _ -> encode(UNKNOWN, -1);
    };
  }

  private static ByteBuffer encode(int type, long value) {
    return ByteBuffer.allocate(9).put((byte) type).putLong(value).flip();
  }

  private static Outcome decode(int type, long value) {
    return switch (type) {
      case SAVED -> new Saved(value);
      case DUPLICATE -> new Duplicate(value);
      case OUT_OF_SEQUENCE -> new OutOfSequence((int) value);
      case REFUSED -> new Refused(REASONS.get((int) value));
      case UNKNOWN -> new Unknown();
      default -> throw new IllegalArgumentException("unknown outcome " + type);
    };
  }
}
