package dev.keelson.kafka.network;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Lanes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Divides the plain-text connections among the loop's lanes. A connection that keeps to one
 * partition moves to that partition's lane, so that its publishes never leave one core. It does not
 * if that lane is crowded already: one hot partition's sockets must be served by all lanes.
 */
public final class ConnectionLanes {
  static final int READ_BUFFER_BYTES = 256 << 10;

  /** How many connections a lane may have beyond one and a quarter times its share. */
  private static final int SLACK = 4;

  private final Lanes lanes;
  private final DirectSocket.Diverter diverter;
  private final int[] connections;
  private final @Nullable ByteBuf[] readBuffers;
  private int total;

  public ConnectionLanes(Lanes lanes, DirectSocket.Diverter diverter) {
    this.lanes = lanes;
    this.diverter = diverter;
    this.connections = new int[lanes.count()];
    this.readBuffers = new ByteBuf[lanes.count()];
  }

  DirectSocket.Diverter diverter() {
    return diverter;
  }

  /** Takes a place in the lane that has the fewest connections. */
  Lane join() {
    int emptiest = 0;
    for (int i = 1; i < connections.length; i++) {
      emptiest = connections[i] < connections[emptiest] ? i : emptiest;
    }
    connections[emptiest]++;
    total++;
    return lanes.get(emptiest);
  }

  void leave(Lane lane) {
    connections[lane.index()]--;
    total--;
  }

  Lane laneOf(long partitionId) {
    return lanes.of(partitionId);
  }

  boolean hasRoom(Lane lane) {
    return connections[lane.index()] < SLACK + (total + total / 4) / connections.length;
  }

  /** Runs {@code task} when a connection can change lanes, because none has a task waiting. */
  void whenEmpty(Runnable task) {
    Lane.serially(() -> lanes.whenEmpty(task));
  }

  void move(Lane from, Lane to) {
    connections[from.index()]--;
    connections[to.index()]++;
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
