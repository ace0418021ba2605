package dev.keelson.peer;

import dev.keelson.loop.Loop;
import dev.keelson.peer.Batch.Kind;
import dev.keelson.peer.Peers.Receiver;
import dev.keelson.peer.Peers.Responder;
import dev.keelson.peer.Peers.Service;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a cycle's messages into one frame for each node, and hands out those that arrive. */
public final class Post {
  private static final int FULL_BATCH_BYTES = 256 << 10;

  final Calls calls = new Calls();
  final Map<Service, Receiver> receivers = new EnumMap<>(Service.class);
  final Map<Service, Responder> responders = new EnumMap<>(Service.class);
  private final Loop loop;
  private final Store store;
  private final List<Peer> dueForFlush = new ArrayList<>();
  private final Runnable flush = this::flush;
  private Runnable beforeFlush = () -> {};
  private boolean flushScheduled;

  Post(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /** Runs {@code task} before each flush, so that what it sends shares the frames. */
  public void beforeFlush(Runnable task) {
    beforeFlush = task;
  }

  public void flushSoon() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.atCycleEnd(flush);
    }
  }

  void flushSoon(Peer peer) {
    if (!peer.flushDue) {
      peer.flushDue = true;
      dueForFlush.add(peer);
      flushSoon();
    }
  }

  /** Starts a message. The caller puts exactly {@code length} bytes into the buffer returned. */
  ByteBuffer add(Peer peer, Kind kind, Service service, int call, int length) {
    if (peer.link != null && peer.batch.sizeBytes() >= FULL_BATCH_BYTES) {
      peer.link.send(peer.batch, store.durablePosition());
    }
    if (peer.batch.sizeBytes() == 0) {
      peer.waitingSinceNanos = loop.nanos();
    }
    flushSoon(peer);
    return peer.batch.add(kind, service, call, length);
  }

  void add(Peer peer, Kind kind, Service service, int call, ByteBuffer bytes) {
    add(peer, kind, service, call, bytes.remaining()).put(bytes.duplicate());
  }

  private void flush() {
    beforeFlush.run();
    flushScheduled = false;
    for (Peer peer : dueForFlush) {
      peer.flushDue = false;
      if (peer.link != null) {
        peer.link.send(peer.batch, store.durablePosition());
      }
    }
    dueForFlush.clear();
  }

  /** Drops what has not been sent to the peer, and fails the calls that it has not answered. */
  void abandon(Peer peer) {
    peer.batch.clear();
    calls.failTo(peer.node);
  }

  void callSelf(int self, Service service, int call, ByteBuffer request) {
    ByteBuffer copy = copyOf(request);
    loop.atCycleEnd(() -> respond(self, service, copy, reply -> answerLater(call, copyOf(reply))));
  }

  void answerLater(int call, @Nullable ByteBuffer reply) {
    loop.atCycleEnd(() -> calls.answer(call, reply));
  }

  void deliver(Peer peer, Kind kind, Service service, int call, ByteBuffer bytes) {
    switch (kind) {
      case MESSAGE -> receivers.getOrDefault(service, (_, _) -> {}).received(peer.node, bytes);
      case REPLY -> calls.answer(call, bytes);
      case CALL -> {
        Link link = peer.link;
        Consumer<ByteBuffer> reply =
            answer -> {
              if (link != null && link.equals(peer.link)) {
                add(peer, Kind.REPLY, service, call, answer);
              }
            };
        respond(peer.node, service, bytes, reply);
      }
    }
  }

  private void respond(int from, Service service, ByteBuffer request, Consumer<ByteBuffer> reply) {
    responders.getOrDefault(service, (_, _, _) -> {}).called(from, request, reply);
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
  }
}
