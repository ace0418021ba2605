package dev.keelson.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.os.Libc;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One thread's wait for the {@link Poller}s of its shards, from which any thread can wake it. */
public final class PollWait {
  private static final MethodHandle POLL =
      Objects.requireNonNull(
          new Libc("ppoll", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG).handle());

  private static final long MAX_WAIT_NANOS = Nanos.millis(999);

  // struct pollfd
  private static final long ENTRY_BYTES = 8;
  private static final long WANTED_OFFSET = 4;
  private static final long FOUND_OFFSET = 6;
  private static final short READABLE = 1;

  private final FileDescriptor wakeUp = Native.newEventFd();
  private final MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private final MemorySegment entries =
      Arena.ofAuto().allocate(ENTRY_BYTES * (2 * Loops.MAX_SHARDS + 1), 8);
  private int count;

public PollWait() {
    await(0); // Links the call, so that the first real one need not.
  }

/** Includes a poller's sockets in the next wait. */
  public void add(Poller poller, boolean withPublishers) {
    want(poller.prompt.descriptor());
    if (withPublishers) {
      want(poller.publishers.descriptor());
    }
  }

/** Returns when there is something to read, when the time is up, or sooner. */
  public void await(long timeoutNanos) {
    want(wakeUp.intValue());
    timeout.setAtIndex(JAVA_LONG, 1, Math.clamp(timeoutNanos, 0, MAX_WAIT_NANOS));
    int found;
    try {
      found = (int) POLL.invokeExact(entries.address(), (long) count, timeout.address(), 0L);
    } catch (Throwable e) {
      throw new LinkageError("cannot call ppoll in the C library", e);
    }
    if (found > 0 && entries.get(JAVA_SHORT, (count - 1) * ENTRY_BYTES + FOUND_OFFSET) != 0) {
      Native.eventFdRead(wakeUp.intValue());
    }
    count = 0;
  }

  public void wake() {
    Native.eventFdWrite(wakeUp.intValue(), 1);
  }

private void want(int descriptor) {
    long at = count++ * ENTRY_BYTES;
    entries.set(JAVA_INT, at, descriptor);
    entries.set(JAVA_SHORT, at + WANTED_OFFSET, READABLE);
  }
}
