package dev.keelson.partition.produce;

import dev.keelson.partition.Outcome;
import dev.keelson.partition.Outcome.Duplicate;
import dev.keelson.partition.Outcome.OutOfSequence;
import dev.keelson.partition.Outcome.Reason;
import dev.keelson.partition.Outcome.Refused;
import dev.keelson.partition.Outcome.Reused;
import dev.keelson.partition.Outcome.Saved;
import dev.keelson.partition.Outcome.Unknown;
import dev.keelson.partition.Outcome.Used;
import dev.keelson.partition.state.Fence;
import dev.keelson.partition.state.Payload;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Carries a publish to the leader's node, and its outcome back. A node that does not lead after all
 * returns the publish instead of passing it on, so that the node which took it from the client
 * stays in charge of the order. It then returns the partition's later publishes from that node too,
 * even if it has become the leader meanwhile: they would overtake the first.
 */
final class ProduceForwarder {
  private static final int SAVED = 0;
  private static final int DUPLICATE = 1;
  private static final int OUT_OF_SEQUENCE = 2;
  private static final int REFUSED = 3;
  private static final int UNKNOWN = 4;
  private static final int SENT_BACK = 5;
  private static final int SAVED_AT = 6;
  private static final int REUSED = 7;
  private static final int USED = 8;

  // A request's flags.
  private static final int IS_FIRST = 1;
  private static final int HAS_FENCE = 2;

  private static final List<Reason> REASONS = List.of(Reason.values());

  /** Hears what became of a forwarded publish: see {@link PendingProduce#onForwardEnded}. */
  interface Callback {
    void accept(@Nullable Outcome outcome, int leader);
  }

  private record Request(
      int origin, long partitionId, boolean isFirst, long fence, ByteBuffer payload) {
    static Request decode(ByteBuffer in) {
      int origin = in.getInt();
      long partitionId = in.getLong();
      int flags = in.get();
      long fence = (flags & HAS_FENCE) == 0 ? Fence.NONE : in.getLong();
      var request = new Request(origin, partitionId, (flags & IS_FIRST) != 0, fence, in);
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
    static Reply decode(ByteBuffer in) {
      int type = in.get();
      long value = in.getLong();
      return type == SENT_BACK
          ? new Reply(null, (int) value)
          : new Reply(
              type == SAVED_AT
                  ? new Saved(value, in.getLong())
                  : ProduceForwarder.decode(type, value),
              -1);
    }
  }

  private final LoopLinks links;
  private final ProduceService service;

  /** The node that took a publish, and the one from which it came here: the same, or a relay. */
  private record Source(int origin, int from) {}

  /** For each source, the partitions whose publishes are being sent back to it. */
  private final Map<Source, LongHashSet> sentBack = new HashMap<>();

  private final Int2ObjectHashMap<ForwardWindow> windows = new Int2ObjectHashMap<>();

  ProduceForwarder(LoopLinks links, ProduceService service) {
    this.links = links;
    this.service = service;
    links.rpc().respond(Service.FORWARD, Request::decode, this::receive);
  }

  void onLinkDown(int peer) {
    sentBack.keySet().removeIf(source -> source.from == peer);
  }

  /** A link's queue can shrink with no word of it. */
  void tick() {
    List.copyOf(windows.values()).forEach(ForwardWindow::giveTurns);
  }

  ForwardWindow windowTo(int node) {
    ForwardWindow window = windows.get(node);
    if (window == null) {
      window = new ForwardWindow(links.rpc(), node);
      windows.put(node, window);
    }
    return window;
  }

  /** {@code isFirst} if no other publish to the partition is on its way from this node. */
  void send(
      int leader,
      long partitionId,
      ByteBuffer payload,
      long fence,
      boolean isFirst,
      Callback done) {

    Consumer<@Nullable Reply> onReply =
        reply -> {
          if (reply == null) {
            done.accept(new Unknown(), -1);
          } else {
            done.accept(reply.outcome, reply.leader);
          }
        };
    boolean hasFence = fence != Fence.NONE;
    int length = 13 + (hasFence ? Long.BYTES : 0) + payload.remaining();
    long timeoutNanos = ProduceRouter.ANSWER_WITHIN_NANOS;
    boolean isDirect = links.isUp(leader);
    ByteBuffer request =
        isDirect
            ? links
                .rpc()
                .composeCall(leader, Service.FORWARD, length, timeoutNanos, Reply::decode, onReply)
            : ByteBuffer.allocate(length);
    request.putInt(links.self()).putLong(partitionId);
    request.put((byte) ((isFirst ? IS_FIRST : 0) | (hasFence ? HAS_FENCE : 0)));
    if (hasFence) {
      request.putLong(fence);
    }
    request.put(payload.duplicate());
    if (!isDirect) {
      links
          .rpc()
          .call(leader, Service.FORWARD, request.flip(), timeoutNanos, Reply::decode, onReply);
    }
    windowTo(leader).sent(length);
  }

  private void receive(int from, Request request, Consumer<ByteBuffer> reply) {
    long partitionId = request.partitionId;
    LongHashSet turnedAway =
        sentBack.computeIfAbsent(new Source(request.origin, from), _ -> new LongHashSet());
    if (request.isFirst) {
      turnedAway.remove(partitionId);
    }
    IntConsumer sendBack =
        leader -> {
          turnedAway.add(partitionId);
          reply.accept(encode(SENT_BACK, leader));
        };

    if (turnedAway.contains(partitionId)) {
      sendBack.accept(service.leaderOf(partitionId));
      return;
    }

    service.takeForwarded(
        partitionId,
        request.payload.slice(),
        request.fence,
        sendBack,
        outcome -> reply.accept(encode(outcome)));
  }

  private static ByteBuffer encode(Outcome outcome) {
    return switch (outcome) {
      case Saved(long offset, long appendMillis) when appendMillis >= 0 ->
          ByteBuffer.allocate(17).put((byte) SAVED_AT).putLong(offset).putLong(appendMillis).flip();
      case Saved saved -> encode(SAVED, saved.offset());
      case Duplicate duplicate -> encode(DUPLICATE, duplicate.offset());
      case OutOfSequence gap -> encode(OUT_OF_SEQUENCE, gap.expected());
      case Reused(int sequence, int next) ->
          encode(REUSED, (long) sequence << 32 | Integer.toUnsignedLong(next));
      case Used(int next) -> encode(USED, next);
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
      case REUSED -> new Reused((int) (value >> 32), (int) value);
      case USED -> new Used((int) value);
      case REFUSED -> new Refused(REASONS.get((int) value));
      case UNKNOWN -> new Unknown();
      default -> throw new IllegalArgumentException("unknown outcome " + type);
    };
  }
}
