package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.socket.CloseLog;
import dev.keelson.socket.TcpState;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a TLS port begin handshakes no faster than they get done, and with the newest connection
 * first. In a crowd the oldest has left, or is about to, so the kernel's queue, which gives out the
 * oldest, can let nobody in. Those that wait here are not read, and hold under a kilobyte.
 */
final class AcceptThrottle extends ChannelInboundHandlerAdapter {
  /** What the port has room for just now. */
  interface Room {
    /** Whether one more connection may wait here, and not in the kernel. */
    boolean toWait(int waiting);

    /** Whether so few are signing in that a quicker pace would push none of them out. */
    boolean toHurry();
  }

  /**
   * At one for each tick, a connection has at least two seconds to sign in, before newer ones push
   * it out of {@link UnauthenticatedConnections}.
   */
  private static final long TICK_NANOS = Nanos.millis(1);

  private static final int STARTS_IN_A_HURRY = 2;

  /** So many are accepted, and so many are looked at to see whether their client has left. */
  private static final int LOOKS_PER_TICK = 8;

  /**
   * A client that has stayed for so long has a long timeout, and will not come back as the newest.
   */
  private static final long PATIENT_NANOS = Nanos.seconds(3);

  /** Such clients get one start in so many. That is all that is lost if they are about to leave. */
  private static final int STARTS_PER_PATIENT = 4;

  private static final long MAX_WAIT_NANOS = Nanos.seconds(30);

  private record Waiter(Channel channel, long sinceNanos) {}

  private final Loop loop;
  private final Channel listener;
  private final BooleanSupplier isBehind;
  private final @Nullable Room room;

  /** The newest is last. */
  private final List<Waiter> waiters = new ArrayList<>();

  private long begun;
  private int nextToLookAt;
  private int acceptedInTick;
  private boolean isTicking;

  private AcceptThrottle(
      Loop loop, Channel listener, BooleanSupplier isBehind, @Nullable Room room) {
    this.loop = loop;
    this.listener = listener;
    this.isBehind = isBehind;
    this.room = room;
  }

  /**
   * Throttles a port.
   *
   * @param isBehind whether handshakes that have begun are waiting for this node
   * @param room null to leave all but one connection waiting in the kernel
   */
  static AcceptThrottle impose(
      Loop loop, Channel listener, BooleanSupplier isBehind, @Nullable Room room) {
    var throttle = new AcceptThrottle(loop, listener, isBehind, room);
    listener
        .config()
        .setRecvByteBufAllocator(
            new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(LOOKS_PER_TICK));
    listener.pipeline().addFirst(throttle);
    return throttle;
  }

  int waiting() {
    return waiters.size();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    waiters.add(new Waiter((Channel) connection, loop.nanos()));
    acceptedInTick++;
    if (isTicking) {
      acceptIfRoom();
    } else {
      tick();
    }
  }

  private void tick() {
    isTicking = !waiters.isEmpty();
    acceptedInTick = 0;
    dropDeparted();
    int starts = room != null && room.toHurry() ? STARTS_IN_A_HURRY : 1;
    for (; starts > 0 && !waiters.isEmpty() && !isBehind.getAsBoolean(); starts--) {
      boolean isOldestDue =
          ++begun % STARTS_PER_PATIENT == 0
              && loop.nanos() - waiters.getFirst().sinceNanos() > PATIENT_NANOS;
      Waiter next = isOldestDue ? waiters.removeFirst() : waiters.removeLast();
      if (!dropIfDeparted(next)) {
        listener.pipeline().context(this).fireChannelRead(next.channel());
      }
    }
    acceptIfRoom();
    if (isTicking) {
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  private void acceptIfRoom() {
    boolean mayWait = waiters.isEmpty() || (room != null && room.toWait(waiters.size()));
    listener.config().setAutoRead(mayWait && acceptedInTick < LOOKS_PER_TICK);
  }

  /** Goes round them all, a few at a time. */
  private void dropDeparted() {
    for (int looks = Math.min(LOOKS_PER_TICK, waiters.size()); looks > 0; looks--) {
      nextToLookAt %= waiters.size();
      if (dropIfDeparted(waiters.get(nextToLookAt))) {
        waiters.remove(nextToLookAt);
      } else {
        nextToLookAt++;
      }
    }
  }

  private boolean dropIfDeparted(Waiter waiter) {
    boolean isWanted = listener.isOpen() && TcpState.of(waiter.channel()).isOpen();
    boolean stays = isWanted && loop.nanos() - waiter.sinceNanos() < MAX_WAIT_NANOS;
    if (isWanted && !stays) {
      CloseLog.note(waiter.channel(), "it has waited too long for its turn at a TLS handshake");
    }
    if (!stays) {
      waiter.channel().unsafe().closeForcibly(); // It has no loop yet.
    }
    return !stays;
  }
}
