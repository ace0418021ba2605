package dev.keelson.kafka.network;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Lanes;
import dev.keelson.socket.DirectSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Divides the connections among the loop's lanes. A producer that keeps to one partition moves to
 * that partition's lane, so that its publishes never leave one core. It does not if that lane is
 * crowded already: one hot partition's sockets must be served by all lanes. Consumers have lanes of
 * their own.
 */
public final class ConnectionLanes {
  static final int READ_BUFFER_BYTES = 256 << 10;

  /** How many connections a lane may have beyond one and a half times its share. */
  private static final int SLACK = 4;

  private final Lanes lanes;
  private final DirectSocket.Poller poller;
  private final AtomicIntegerArray connections;
  private final @Nullable ByteBuf[] readBuffers;
  private int total;

  public ConnectionLanes(Lanes lanes, DirectSocket.Poller poller) {
    this.lanes = lanes;
    this.poller = poller;
    this.connections = new AtomicIntegerArray(lanes.count());
    this.readBuffers = new ByteBuf[lanes.count()];
  }

  /** Null if only serial code can serve the channel. */
  @Nullable DirectSocket open(Channel channel, Lane lane, Runnable onReadable) {
    DirectSocket socket = DirectSocket.of(channel, poller, lane, onReadable);
    if (socket != null) {
      connections.incrementAndGet(lane.index());
      total++;
    }
    return socket;
  }

  void leave(Lane lane) {
    connections.decrementAndGet(lane.index());
    total--;
  }

  Lane forNewConnection() {
    return emptiestOf(lanes.shards());
  }

  /** The lane in which a consumer belongs, which is in {@code present} now. */
  Lane forConsumer(Lane present) {
    return lanes.forConsumers().contains(present) ? present : emptiestOf(lanes.forConsumers());
  }

  private Lane emptiestOf(List<Lane> candidates) {
    return Collections.min(
        candidates, Comparator.comparingInt(lane -> connections.get(lane.index())));
  }

  Lane laneOf(long partitionId) {
    return lanes.of(partitionId);
  }

  boolean hasRoom(Lane shard) {
    return connections.get(shard.index()) < SLACK + (total + total / 2) / lanes.shards().size();
  }

  void move(Lane from, Lane to) {
    connections.decrementAndGet(from.index());
    connections.incrementAndGet(to.index());
  }

  /** The lane's own buffer, empty. The caller must release it before its task ends. */
  ByteBuf borrowReadBuffer(Lane lane, ByteBufAllocator allocator) {
    ByteBuf buffer = readBuffers[lane.index()];
    if (buffer == null) {
      buffer = allocator.directBuffer(READ_BUFFER_BYTES, READ_BUFFER_BYTES);
      readBuffers[lane.index()] = buffer;
    }
    return buffer.clear().retain();
  }
}
