package dev.keelson.peer.fault;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.fault.Retransmissions.Hold;
import dev.keelson.peer.health.Packets;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Impairs a node's connections to its peers from inside the process, so it needs no privilege. It
 * only ever holds frames back, as TCP would over a bad wire. With no fault they pass straight
 * through. The control loop holds them, since a fault need not be cheap.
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
  private final Set<HeldFrames> holding = new LinkedHashSet<>();
  private Impairment impairment = Impairment.NONE;
  private volatile boolean impaired;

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

  @Override
  public void passOver(Address address) {
    network.passOver(address);
  }

  /** A frame that is held back, or with no bytes a close. */
  private record Held(long dueNanos, Hold hold, @Nullable ByteBuffer frame) {}

  /** One direction of a connection. Its frames leave in order. */
  private final class HeldFrames {
    private final ArrayDeque<Held> queue = new ArrayDeque<>(0);
    private final Consumer<@Nullable ByteBuffer> sink;
    private Loop.@Nullable Timer timer;
    private @Nullable ShardLoop reader;

    /** The frames that are held, and those on their way here or on to the shard that reads. */
    private final AtomicInteger frames = new AtomicInteger();

    private final AtomicLong bytes = new AtomicLong();

    HeldFrames(Consumer<@Nullable ByteBuffer> sink) {
      this.sink = sink;
    }

    boolean isClear() {
      return !impaired && frames.get() == 0;
    }

    /**
     * Any loop may call. {@code hold} is asked on the control loop, and with null drops the frame.
     */
    void add(@Nullable ByteBuffer frame, Supplier<@Nullable Hold> hold) {
      ByteBuffer copy =
          frame == null
              ? null
              : ByteBuffer.allocate(frame.remaining()).put(frame.duplicate()).flip();
      count(copy, 1);
      loop.execute(() -> enqueue(copy, hold.get()));
    }

    private void enqueue(@Nullable ByteBuffer frame, @Nullable Hold hold) {
      if (hold == null) {
        count(frame, -1);
        return;
      }
      queue.add(new Held(loop.nanos() + impairment.delayNanos, hold, frame));
      holding.add(this);
      if (queue.size() == 1 || !queue.getFirst().hold.equals(Hold.NONE)) {
        setTimer();
      }
    }

    private void count(@Nullable ByteBuffer frame, int sign) {
      frames.addAndGet(sign);
      bytes.addAndGet(frame == null ? 0 : (long) sign * frame.capacity());
    }

    void clear() {
      queue.forEach(held -> count(held.frame, -1));
      queue.clear();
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
        timer = loop.schedule(Math.max(0, waitNanos()), this::release);
      }
    }

    private long waitNanos() {
      Held first = queue.getFirst();
      return Math.max(first.dueNanos, first.hold.untilNanos()) - loop.nanos();
    }

    private void release() {
      while (!queue.isEmpty() && waitNanos() <= 0) {
        ByteBuffer frame = queue.remove().frame;
        Runnable passOn =
            () -> {
              sink.accept(frame);
              count(frame, -1);
            };
        if (reader == null || frame == null) {
          passOn.run();
        } else {
          reader.execute(passOn);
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
    private volatile @Nullable Connection real;

    /** Null once the handler has closed the connection, or has heard that it is closed. */
    private volatile @Nullable Handler handler;

    private final AtomicLong arrivedBytes = new AtomicLong();

    @Override
    public void send(ByteBuffer frame) {
      if (outbound.isClear()) {
        transmit(frame);
      } else {
        int bytes = frame.remaining();
        outbound.add(frame, () -> holdOf(bytes));
      }
    }

    private @Nullable Hold holdOf(int bytes) {
      long roundTripNanos = USUAL_ROUND_TRIP_NANOS + 2 * impairment.delayNanos;
      return real == null || handler == null
          ? null
          : retransmissions.send(loop.nanos(), bytes, impairment.lossShare, roundTripNanos);
    }

    @Override
    public long queuedBytes() {
      Connection open = real;
      return outbound.bytes.get() + (open == null ? 0 : open.queuedBytes());
    }

    @Override
    public long arrivedBytes() {
      Connection open = real;
      return arrivedBytes.accumulateAndGet(
          open != null && inbound.isClear() ? open.arrivedBytes() : 0, Math::max);
    }

    @Override
    public boolean hasUnreadInput() {
      Connection open = real;
      return open != null && inbound.isClear() && open.hasUnreadInput();
    }

    @Override
    public Packets packets() {
      Connection open = real;
      return open == null
          ? Packets.NONE
          : open.packets().plus(new Packets(0, retransmissions.packets().lost()));
    }

    @Override
    public void moveTo(ShardLoop shard) {
      inbound.reader = shard;
      if (real != null) {
        real.moveTo(shard);
      }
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
        outbound.add(null, () -> Hold.NONE);
      } else {
        transmit(null);
      }
    }

    @Override
    public void received(ByteBuffer frame) {
      Handler told = handler;
      if (told == null) {
        return;
      }
      if (inbound.isClear()) {
        told.received(frame);
      } else if (inbound.bytes.get() < MAX_QUEUED_BYTES) {
        inbound.add(frame, () -> handler == null ? null : Hold.NONE);
      } else {
        handler = null;
        loop.execute(
            () -> {
              transmit(null);
              closed();
              told.closed();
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
        inbound.add(null, () -> Hold.NONE);
      }
    }

    private void transmit(@Nullable ByteBuffer frame) {
      Connection open = real;
      if (open == null) {
        return;
      }
      if (frame == null) {
        open.close();
        real = null;
      } else {
        open.send(frame);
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
        arrivedBytes.addAndGet(frame.remaining());
        told.received(frame);
      }
    }
  }
}
