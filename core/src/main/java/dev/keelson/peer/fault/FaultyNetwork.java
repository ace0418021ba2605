package dev.keelson.peer.fault;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.fault.Retransmissions.Hold;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Impairs a node's connections to its peers from inside the process, so it needs no privilege. It
 * only ever holds frames back, as TCP would over a bad wire. With no fault they pass straight
 * through. A connection that has moved to a lane holds its frames back in that lane.
 */
public final class FaultyNetwork implements Network {
  /**
   * What is wrong with the network.
   *
   * @param cut whether nothing gets in or out, not even the news of a close
   * @param lossShare the share, below 1, of the packets sent that are lost
   * @param delayNanos added to all that is sent and to all that is received
   */
  public record Impairment(boolean cut, double lossShare, long delayNanos) {
    public static final Impairment NONE = new Impairment(false, 0, 0);
  }

  private static final long USUAL_ROUND_TRIP_NANOS = Nanos.micros(500);

  private final Loop loop;
  private final Network network;
  private final Set<HeldFrames> holding = Collections.synchronizedSet(new LinkedHashSet<>());
  private Impairment impairment = Impairment.NONE;
  private boolean impaired;

  public FaultyNetwork(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** Replaces the last impairment. */
  public void impair(Impairment value) {
    impairment = value;
    impaired = !value.equals(Impairment.NONE);
    List.copyOf(holding).forEach(HeldFrames::setTimer);
  }

  @Override
  public void listen(Function<Connection, Handler> acceptor) {
    network.listen(
        accepted -> {
          var connection = new FaultyConnection();
          connection.real = accepted;
          connection.handler = acceptor.apply(connection);
          return connection;
        });
  }

  @Override
  public Connection dial(Address address, Handler handler) {
    var connection = new FaultyConnection();
    connection.handler = handler;
    connection.real = network.dial(address, connection);
    return connection;
  }

  /** A frame that is held back, or with no bytes a close. */
  private record Held(long dueNanos, Hold hold, @Nullable ByteBuffer frame) {}

  /** One direction of a connection. Its frames leave in order. */
  private final class HeldFrames {
    private final ArrayDeque<Held> queue = new ArrayDeque<>(0);
    private final Consumer<@Nullable ByteBuffer> sink;
    private Loop.@Nullable Timer timer;
    private @Nullable Lane lane;
    private long bytes;

    HeldFrames(Consumer<@Nullable ByteBuffer> sink) {
      this.sink = sink;
    }

    boolean isClear() {
      return !impaired && queue.isEmpty();
    }

    void add(@Nullable ByteBuffer frame, Hold hold) {
      ByteBuffer copy =
          frame == null
              ? null
              : ByteBuffer.allocate(frame.remaining()).put(frame.duplicate()).flip();
      queue.add(new Held(loop.nanos() + impairment.delayNanos, hold, copy));
      bytes += copy == null ? 0 : copy.remaining();
      holding.add(this);
      if (queue.size() == 1 || !queue.getFirst().hold.equals(Hold.NONE)) {
        setTimer();
      }
    }

    void clear() {
      queue.clear();
      bytes = 0;
      setTimer();
    }

    private void setTimer() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
      if (queue.isEmpty()) {
        holding.remove(this);
      } else if (!impairment.cut) {
        long nanos = Math.max(0, waitNanos());
        timer =
            lane == null
                ? loop.schedule(nanos, this::release)
                : lane.schedule(nanos, this::release);
      }
    }

    private long waitNanos() {
      Held first = queue.getFirst();
      return Math.max(first.dueNanos, first.hold.untilNanos()) - loop.nanos();
    }

    private void release() {
      while (!queue.isEmpty() && waitNanos() <= 0) {
        ByteBuffer frame = queue.remove().frame;
        bytes -= frame == null ? 0 : frame.remaining();
        if (frame == null) {
          Lane.serially(() -> sink.accept(null));
        } else {
          sink.accept(frame);
        }
      }
      setTimer();
    }
  }

  /** Stands between a real connection and its handler. */
  private final class FaultyConnection implements Connection, Handler {
    private final HeldFrames outbound = new HeldFrames(this::transmit);
    private final HeldFrames inbound = new HeldFrames(this::deliver);
    private final Retransmissions retransmissions =
        new Retransmissions(new SplittableRandom(loop.random().nextLong()));

    /** Null once the real connection has closed. */
    private @Nullable Connection real;

    /** Null once the handler has closed the connection, or has heard that it is closed. */
    private @Nullable Handler handler;

    private long arrivedBytes;

    @Override
    public void send(ByteBuffer frame) {
      if (outbound.isClear()) {
        transmit(frame);
      } else if (real != null && handler != null) {
        long roundTripNanos = USUAL_ROUND_TRIP_NANOS + 2 * impairment.delayNanos;
        outbound.add(
            frame,
            retransmissions.send(
                loop.nanos(), frame.remaining(), impairment.lossShare, roundTripNanos));
      }
    }

    @Override
    public long queuedBytes() {
      return outbound.bytes + (real == null ? 0 : real.queuedBytes());
    }

    @Override
    public long arrivedBytes() {
      if (real != null && inbound.isClear()) {
        arrivedBytes = Math.max(arrivedBytes, real.arrivedBytes());
      }
      return arrivedBytes;
    }

    @Override
    public void moveTo(Lane lane) {
      inbound.lane = lane;
      outbound.lane = lane;
      if (real != null) {
        real.moveTo(lane);
      }
    }

    @Override
    public long lentBytes() {
      return real == null ? 0 : real.lentBytes();
    }

    @Override
    public void trust() {
      if (real != null) {
        real.trust();
      }
    }

    @Override
    public void close() {
      handler = null;
      inbound.clear();
      outbound.clear();
      if (real != null && impaired) {
        outbound.add(null, Hold.NONE);
      } else {
        transmit(null);
      }
    }

    @Override
    public void received(ByteBuffer frame) {
      if (handler == null) {
        return;
      }
      if (inbound.isClear()) {
        handler.received(frame);
      } else if (inbound.bytes < MAX_QUEUED_BYTES) {
        inbound.add(frame, Hold.NONE);
      } else {
        Lane.serially(
            () -> {
              transmit(null);
              closed();
            });
      }
    }

    @Override
    public void closed() {
      real = null;
      outbound.clear();
      if (handler == null || inbound.isClear()) {
        deliver(null);
      } else {
        inbound.add(null, Hold.NONE);
      }
    }

    private void transmit(@Nullable ByteBuffer frame) {
      if (real == null) {
        return;
      }
      if (frame == null) {
        real.close();
        real = null;
      } else {
        real.send(frame);
      }
    }

    private void deliver(@Nullable ByteBuffer frame) {
      Handler told = handler;
      if (told == null) {
        return;
      }
      if (frame == null) {
        handler = null;
        told.closed();
      } else {
        arrivedBytes += frame.remaining();
        told.received(frame);
      }
    }
  }
}
