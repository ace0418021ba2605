package dev.keelson.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.os.Libc;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;

/** A set of sockets in Linux's epoll, and the events that were last taken from it. */
final class EpollSet {
  private static final int MAX_EVENTS = 256;

  /** Only on x86-64 is {@code struct epoll_event} packed. */
  private static final int EVENT_BYTES = System.getProperty("os.arch").equals("amd64") ? 12 : 16;

  private static final int DESCRIPTOR_OFFSET = EVENT_BYTES - Long.BYTES;

  private static final MethodHandle WAIT =
      Objects.requireNonNull(
          new Libc("epoll_wait", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT).handle());

  private final FileDescriptor epoll = Native.newEpollCreate();
  private final MemorySegment events = Arena.ofAuto().allocate((long) EVENT_BYTES * MAX_EVENTS, 8);
  private int count;
  private int next;

  /** Is readable while any socket in the set has an event. */
  int descriptor() {
    return epoll.intValue();
  }

  /** Changes the events that are wanted of a socket. With none it is not in the set. */
  void change(int socket, int before, int after) throws IOException {
    if (before == 0) {
      Native.epollCtlAdd(descriptor(), socket, after);
    } else if (after == 0) {
      Native.epollCtlDel(descriptor(), socket);
    } else {
      Native.epollCtlMod(descriptor(), socket, after);
    }
  }

  /** Takes new events, unless some of the last are left. */
  void fill(boolean waitsForOne) {
    if (!hasEvent()) {
      try {
        int timeout = waitsForOne ? -1 : 0;
        count =
            Math.max(
                0, (int) WAIT.invokeExact(descriptor(), events.address(), MAX_EVENTS, timeout));
        next = 0;
      } catch (Throwable e) {
        throw new LinkageError("cannot call epoll_wait in the C library", e);
      }
    }
  }

  boolean hasEvent() {
    return next < count;
  }

  /** Whether the last {@link #fill} may have left events in the kernel. */
  boolean wasFull() {
    return count == MAX_EVENTS;
  }

  int flags() {
    return events.get(JAVA_INT, (long) next * EVENT_BYTES);
  }

  /** Returns the socket of the next event, and moves on. */
  int takeSocket() {
    return events.get(JAVA_INT, (long) next++ * EVENT_BYTES + DESCRIPTOR_OFFSET);
  }
}
