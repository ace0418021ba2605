package dev.keelson.node.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.loop.Nanos;
import dev.keelson.os.Libc;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One thread's set of sockets in Linux's epoll, in which other threads can wake it. */
final class EpollSet {
  /** More would make one turn of the thread's lanes long. The others are reported next time. */
  private static final int MAX_EVENTS = 256;

  /** Only on x86-64 is {@code struct epoll_event} packed. */
  private static final int EVENT_BYTES = System.getProperty("os.arch").equals("amd64") ? 12 : 16;

  private static final int DESCRIPTOR_OFFSET = EVENT_BYTES - Long.BYTES;

  private static final @Nullable MethodHandle WAIT =
      new Libc("epoll_wait", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT).handle();

  /** It takes a time in nanoseconds, but only Linux 5.11 and later have it. */
  private static final @Nullable MethodHandle WAIT_NANOS =
      new Libc("epoll_pwait2", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG).handle();

  private static final long MAX_WAIT_NANOS = Nanos.millis(999);

  private final MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private boolean waitsInNanos = WAIT_NANOS != null;
  private final FileDescriptor epoll = Native.newEpollCreate();
  private final FileDescriptor wakeUp = Native.newEventFd();
  private final MemorySegment events = Arena.ofAuto().allocate((long) EVENT_BYTES * MAX_EVENTS, 8);

  EpollSet() {
    try {
      // Edge-triggered, so that the counter never has to be read.
      Native.epollCtlAdd(epoll.intValue(), wakeUp.intValue(), Native.EPOLLIN | Native.EPOLLET);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int _ = await(0);
  }

  void add(FileDescriptor socket) throws IOException {
    Native.epollCtlAdd(epoll.intValue(), socket.intValue(), Native.EPOLLIN);
  }

  void remove(FileDescriptor socket) throws IOException {
    Native.epollCtlDel(epoll.intValue(), socket.intValue());
  }

  /** Returns the number of events. It may return before the time is up. */
  int await(long timeoutNanos) {
    long nanos = Math.min(timeoutNanos, MAX_WAIT_NANOS);
    try {
      if (waitsInNanos && WAIT_NANOS != null) {
        timeout.setAtIndex(JAVA_LONG, 1, nanos);
        int count =
            (int)
                WAIT_NANOS.invokeExact(
                    epoll.intValue(), events.address(), MAX_EVENTS, timeout.address(), 0L);
        // A wait of no time is never interrupted, so its failure shows that the kernel lacks the
        // call.
        waitsInNanos = count >= 0 || nanos > 0;
        return Math.max(0, count);
      }
      int millis = (int) Math.ceilDiv(nanos, Nanos.millis(1));
      return Math.max(
          0,
          (int)
              Objects.requireNonNull(WAIT)
                  .invokeExact(epoll.intValue(), events.address(), MAX_EVENTS, millis));
    } catch (Throwable e) {
      throw new LinkageError("cannot call epoll_wait in the C library", e);
    }
  }

  /** The descriptor of one of the last events. It may be that of {@link #wake}. */
  int descriptor(int event) {
    return events.get(JAVA_INT, (long) event * EVENT_BYTES + DESCRIPTOR_OFFSET);
  }

  void wake() {
    Native.eventFdWrite(wakeUp.intValue(), 1);
  }
}
