package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One shard's calls whose replies hold batches. A reply has at least one whole batch, so it can be
 * megabytes longer than was meant, and neither node may hold many such.
 *
 * <p>The caller takes room for the reply from its {@link CopyMemory}, and ends the request with how
 * much that is. If the reply is longer, only its length is sent, and the caller asks again once it
 * has that much room.
 *
 * <p>A long reply may also need more time than the caller allows. A peer that has just sent the
 * length has a disk that works, so the call that follows measures the link.
 */
final class BatchCalls {
  /** Beyond this, a reply would probably come too late, and only be asked for again. */
  private static final long MAX_QUEUED_BYTES = Peers.MAX_QUEUED_BYTES / 4;

  private static final int LONG_REPLY_BYTES = 256 << 10;

  /** A call's share of the {@link CopyMemory}. */
  final class Room {
    private int bytes;

    private Room(int bytes) {
      this.bytes = bytes;
    }

    /** Called once the batches have been written or dropped. Further calls do nothing. */
    void release() {
      shrinkTo(0);
    }

    private void shrinkTo(int keptBytes) {
      memory.giveBack(bytes - keptBytes);
      bytes = keptBytes;
    }
  }

  /** {@code reply} is null if there was no room for its {@code bytes}. */
  private record Sized<T>(int bytes, @Nullable T reply) {}

  private record Asked<T>(T request, int roomBytes) {}

  private record Question(int from, Record request) {}

  private final Loop loop;
  private final LoopLinks links;
  private final CopyMemory memory;
  private final Set<Question> beingServed = new HashSet<>();

  /** The latest repeat of each question that is still being served. */
  private final Map<Question, Runnable> repeats = new HashMap<>();

  /** By peer, twice as long as its last measured reply took, or was awaited in vain. */
  private final Map<Integer, Long> longReplyNanos = new HashMap<>();

  BatchCalls(Loop loop, LoopLinks links, CopyMemory memory) {
    this.loop = loop;
    this.links = links;
    this.memory = memory;
  }

  void takeRoom(int bytes, Consumer<Room> whenTaken) {
    memory.take(bytes, () -> whenTaken.accept(new Room(bytes)));
  }

  /** As {@code PeerRpc.call}. {@code done} must release the room, even if it is given no reply. */
  <T> void call(
      int peer,
      Service service,
      ByteBuffer request,
      int expectedBytes,
      long timeoutNanos,
      Function<ByteBuffer, T> decoder,
      BiConsumer<@Nullable T, Room> done) {
    call(peer, service, request, expectedBytes, false, timeoutNanos, decoder, done);
  }

  private <T> void call(
      int peer,
      Service service,
      ByteBuffer request,
      int expectedBytes,
      boolean measuresLink,
      long timeoutNanos,
      Function<ByteBuffer, T> decoder,
      BiConsumer<@Nullable T, Room> done) {
    int roomBytes = expectedBytes + expectedBytes / 4;
    takeRoom(
        roomBytes,
        room -> {
          var out = ByteBuffer.allocate(request.remaining() + Integer.BYTES);
          out.put(request.duplicate()).putInt(roomBytes);
          long sentNanos = loop.nanos();
          links
              .rpc()
              .call(
                  peer,
                  service,
                  out.flip(),
                  Math.max(timeoutNanos, nanosToCarry(peer, expectedBytes)),
                  in -> decodeReply(in, roomBytes, decoder),
                  sized -> {
                    if (sized != null && sized.bytes > roomBytes) {
                      room.release();
                      call(peer, service, request, sized.bytes, true, timeoutNanos, decoder, done);
                    } else {
                      if (measuresLink && expectedBytes > LONG_REPLY_BYTES) {
                        longReplyNanos.put(peer, 2 * (loop.nanos() - sentNanos));
                      }
                      room.shrinkTo(sized == null ? 0 : sized.bytes);
                      done.accept(sized == null ? null : sized.reply, room);
                    }
                  });
        });
  }

  private long nanosToCarry(int peer, int bytes) {
    return bytes <= LONG_REPLY_BYTES ? 0 : longReplyNanos.getOrDefault(peer, 0L);
  }

  private static <T> Sized<T> decodeReply(
      ByteBuffer in, int roomBytes, Function<ByteBuffer, T> decoder) {
    int bytes = in.remaining();
    if (bytes != Integer.BYTES) {
      return new Sized<>(bytes, bytes > roomBytes ? null : decoder.apply(in));
    }
    int neededBytes = in.getInt();
    if (neededBytes <= roomBytes || neededBytes > Peers.MAX_QUEUED_BYTES) {
      throw new IllegalArgumentException("a reply cannot need " + neededBytes + " bytes");
    }
    return new Sized<>(neededBytes, null);
  }

  /** {@code server} must reply exactly once, and never with just four bytes. */
  <T extends Record> void respond(
      Service service,
      Function<ByteBuffer, T> decoder,
      BiConsumer<T, Consumer<ByteBuffer>> server) {
    links
        .rpc()
        .respond(
            service,
            in -> new Asked<>(decoder.apply(in), in.getInt()),
            (from, asked, reply) -> serve(from, asked, server, reply));
  }

  /**
   * A peer repeats a request that has timed out, as often as a stalled disk makes it. Only the last
   * repeat is answered. It is served afresh, since the log may have changed its history meanwhile.
   */
  private <T extends Record> void serve(
      int from,
      Asked<T> asked,
      BiConsumer<T, Consumer<ByteBuffer>> server,
      Consumer<ByteBuffer> reply) {
    var question = new Question(from, asked.request);
    if (!beingServed.add(question)) {
      repeats.put(question, () -> serve(from, asked, server, reply));
      return;
    }
    server.accept(
        asked.request,
        answer -> {
          beingServed.remove(question);
          Runnable repeat = repeats.remove(question);
          if (repeat != null) {
            repeat.run();
          } else if (answer.remaining() > asked.roomBytes) {
            reply.accept(ByteBuffer.allocate(Integer.BYTES).putInt(0, answer.remaining()));
          } else if (links.rpc().queuedBytes(from) < MAX_QUEUED_BYTES) {
            reply.accept(answer);
          }
        });
  }
}
