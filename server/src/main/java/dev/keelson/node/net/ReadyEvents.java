package dev.keelson.node.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stands between epoll and Netty's channels, so that a lane can read a socket in Netty's place.
 * Only the plain event "there is something to read" is diverted. Netty still sees a hang-up, an
 * error or room to write, and reads the socket itself when one of those comes with data.
 */
final class ReadyEvents implements IoHandler {
  private final IoHandler epoll;
  private final IdentityHashMap<FileDescriptor, Handle> handles = new IdentityHashMap<>();

  ReadyEvents(IoHandler epoll) {
    this.epoll = epoll;
  }

  /** From now on {@code onReadable} runs instead of Netty's read. False if that is not possible. */
  boolean divert(FileDescriptor socket, Runnable onReadable) {
    Handle handle = handles.get(socket);
    if (handle != null) {
      handle.onReadable = onReadable;
    }
    return handle != null;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return epoll.register(new Handle((EpollIoHandle) handle));
  }

  @Override
  public void initialize() {
    epoll.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return epoll.run(context);
  }

  @Override
  public void prepareToDestroy() {
    epoll.prepareToDestroy();
  }

  @Override
  public void destroy() {
    epoll.destroy();
  }

  @Override
  public void wakeup() {
    epoll.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return epoll.isCompatible(type);
  }

  @SuppressWarnings("try") // Netty's interface lets close() throw anything.
  private final class Handle implements EpollIoHandle {
    private final EpollIoHandle channel;
    private @Nullable Runnable onReadable;

    Handle(EpollIoHandle channel) {
      this.channel = channel;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (onReadable != null
          && ((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value()) {
        onReadable.run();
      } else {
        channel.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channel.fd();
    }

    @Override
    public void registered() {
      handles.put(fd(), this);
      channel.registered();
    }

    @Override
    public void unregistered() {
      handles.remove(fd());
      channel.unregistered();
    }

    @Override
    public void close() throws Exception {
      channel.close();
    }
  }
}
