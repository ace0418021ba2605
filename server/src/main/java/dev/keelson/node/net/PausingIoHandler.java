package dev.keelson.node.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.unix.FileDescriptor;
import java.nio.channels.SelectableChannel;

/**
 * Netty waits for its channels and handles them in one call. This begins a pause in between, so
 * that the lanes run while Netty waits, and never beside a channel's handlers.
 */
final class PausingIoHandler implements IoHandler {
  private final IoHandler handler;
  private final Runnable pause;
  private final Runnable pauseForSocket;

  /** Both tasks must do nothing if the lanes are paused already. */
  PausingIoHandler(IoHandler handler, Runnable pause, Runnable pauseForSocket) {
    this.handler = handler;
    this.pause = pause;
    this.pauseForSocket = pauseForSocket;
  }

  @Override
  public IoRegistration register(IoHandle channel) throws Exception {
    return handler.register(
        channel instanceof EpollIoHandle ? new EpollHandle(channel) : new NioHandle(channel));
  }

  @Override
  public int run(IoHandlerContext context) {
    int events = handler.run(context);
    pause.run();
    return events;
  }

  @Override
  public void initialize() {
    handler.initialize();
  }

  @Override
  public void prepareToDestroy() {
    handler.prepareToDestroy();
  }

  @Override
  public void destroy() {
    handler.destroy();
  }

  @Override
  public void wakeup() {
    handler.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return handler.isCompatible(type);
  }

  @SuppressWarnings("try") // Netty's interface lets close() throw anything.
  private abstract class Handle implements IoHandle {
    final IoHandle channel;

    Handle(IoHandle channel) {
      this.channel = channel;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      pauseForSocket.run();
      channel.handle(registration, event);
    }

    @Override
    public void registered() {
      channel.registered();
    }

    @Override
    public void unregistered() {
      channel.unregistered();
    }

    @Override
    public void close() throws Exception {
      channel.close();
    }
  }

  @SuppressWarnings("try")
  private final class EpollHandle extends Handle implements EpollIoHandle {
    EpollHandle(IoHandle channel) {
      super(channel);
    }

    @Override
    public FileDescriptor fd() {
      return ((EpollIoHandle) channel).fd();
    }
  }

  @SuppressWarnings("try")
  private final class NioHandle extends Handle implements NioIoHandle {
    NioHandle(IoHandle channel) {
      super(channel);
    }

    @Override
    public SelectableChannel selectableChannel() {
      return ((NioIoHandle) channel).selectableChannel();
    }
  }
}
