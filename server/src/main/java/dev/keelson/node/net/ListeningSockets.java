package dev.keelson.node.net;

import dev.keelson.loop.Nanos;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sockets that listen for clients. The kernel accepts connections on them even while the
 * control loop is stuck, and each such client waits for its timeout. So a thread of their own then
 * has them refuse connections, which sends a client to another node. That needs Netty's native
 * transport.
 */
final class ListeningSockets {
  private static final Logger LOG = LoggerFactory.getLogger(ListeningSockets.class);
  private static final long LOOK_NANOS = Nanos.millis(250);

  /**
   * A client with no other node is better off waiting through a short stall. Looks are counted, and
   * not time, so that a pause of the whole process refuses nobody.
   */
  private static final long STUCK_AFTER_LOOKS = Nanos.seconds(10) / LOOK_NANOS;

  /** A descriptor must not be closed, and its number given out again, while the watcher uses it. */
  private enum State {
    OPEN,
    CHANGING,
    CLOSED
  }

  private final EventLoop loop;
  private final List<Channel> channels = new CopyOnWriteArrayList<>();
  private final AtomicInteger looksSinceTick = new AtomicInteger();
  private final AtomicReference<State> state = new AtomicReference<>(State.OPEN);

  private ListeningSockets(EventLoop loop) {
    this.loop = loop;
  }

  static ListeningSockets watching(EventLoop loop) {
    var sockets = new ListeningSockets(loop);
    loop.every(LOOK_NANOS, () -> sockets.looksSinceTick.set(0));
    Thread.ofPlatform().daemon().name("keelson-ports").start(sockets::watch);
    return sockets;
  }

  void add(Channel channel) {
    channels.add(channel);
  }

  /** Only for the control loop. */
  void close() {
    if (state.getAndSet(State.CLOSED) == State.OPEN) {
      channels.forEach(Channel::close);
    }
  }

  private void watch() {
    boolean refuses = false;
    while (state.get() != State.CLOSED) {
      LockSupport.parkNanos(LOOK_NANOS);
      boolean isStuck = looksSinceTick.incrementAndGet() > STUCK_AFTER_LOOKS;
      if (isStuck != refuses && state.compareAndSet(State.OPEN, State.CHANGING)) {
        boolean hasChangedAll = setRefusing(isStuck);
        refuses = isStuck || !hasChangedAll;
        if (!state.compareAndSet(State.CHANGING, State.OPEN)) {
          loop.execute(() -> channels.forEach(Channel::close));
        }
      }
    }
  }

  /**
   * On Linux, a listening socket that is shut down keeps its address, and can listen again. With
   * SO_REUSEADDR, another process could bind to that address meanwhile.
   */
  private boolean setRefusing(boolean refuses) {
    boolean hasChangedAll = true;
    for (Channel channel : channels) {
      if (channel instanceof UnixChannel unix && unix.fd().isOpen()) {
        var socket = new Socket(unix.fd().intValue());
        try {
          if (refuses) {
            socket.setReuseAddress(false);
            socket.shutdown(true, false);
          } else {
            socket.setReuseAddress(true); // Its earlier connections have the address too.
            socket.listen(ServerSockets.BACKLOG);
          }
        } catch (IOException e) {
          LOG.warn("Could not pause or resume listening on {}: {}", channel, e.toString());
          hasChangedAll = false;
        }
      }
    }
    return hasChangedAll;
  }
}
