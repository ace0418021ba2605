package dev.keelson.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.os.Libc;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Native;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one thread waits for: its shards' {@link Poller}s, a timer and a wake-up. It watches their
 * sets and not their sockets, so a shard changes threads in four system calls, and not in two for
 * each connection.
 */
public final class ThreadPoller {
  /** The thread, as its poller needs it. */
  public interface Reader {
    /** What follows runs as this shard. */
    void enter(ShardLoop shard);

    /** Reads the clock, and makes that the shards' time. */
    long advanceClock();
  }

  /** What a call to {@link #read} has found. */
  public enum Input {
    NONE,
    ALL_READ,
    /** Some is left, so that sleeping would be wrong. */
    MORE
  }

  static final int READ_BUFFER_BYTES = 256 << 10;

  /**
   * A turn reads one line for no longer than this, so that its answers and acknowledgments leave.
   */
  private static final long MAX_READING_NANOS = Nanos.millis(1);

  /** Work from peers and other threads may never let up, and must not starve the publishers. */
  private static final long MAX_UNREAD_NANOS = Nanos.millis(5);

  private static final long RECHECK_CONGESTION_NANOS = Nanos.millis(1);
  private static final long MAX_WAIT_NANOS = Nanos.millis(999);
  private static final int EVENTS_PER_CLOCK_READ = 8;
  private static final MethodHandle SET_TIMER =
      Objects.requireNonNull(
          new Libc("timerfd_settime", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG).handle());

  private final EpollSet all = new EpollSet();
  private final int wakeUp = Native.newEventFd().intValue();

  /** It stays set through many waits. To set one for each is dear on a virtual machine. */
  private final int timer = Native.newTimerFd().intValue();

  /** A {@code struct itimerspec}, whose last field is the delay's nanoseconds. */
  private final MemorySegment timerSetting = Arena.ofAuto().allocate(JAVA_LONG, 4);

  private final List<Poller> pollers = new ArrayList<>();
  private final Int2ObjectHashMap<Poller.Group> groups = new Int2ObjectHashMap<>();
  private final ArrayDeque<Poller.Group> promptLine = new ArrayDeque<>();
  private final ArrayDeque<Poller.Group> publishersLine = new ArrayDeque<>();
  private @Nullable ByteBuf readBuffer;
  private boolean isCongested;
  private long publishersReadAtNanos;
  private long timerDueNanos;

  public ThreadPoller() {
    // With edges, neither ever has to be read.
    watch(wakeUp, 0, Native.EPOLLIN | Native.EPOLLET);
    watch(timer, 0, Native.EPOLLIN | Native.EPOLLET);
    await(0, 1); // Links the calls, so that a thread that is started under load need not.
  }

  /** Takes on a shard's sockets. Its last thread may have left events in their sets. */
  public void adopt(Poller poller) {
    setCongested(false);
    pollers.add(poller);
    for (Poller.Group group : List.of(poller.prompt, poller.publishers)) {
      groups.put(group.set.descriptor(), group);
      watch(group.set.descriptor(), 0, Native.EPOLLIN);
      putInLine(group);
    }
  }

  public void release(Poller poller) {
    setCongested(false);
    pollers.remove(poller);
    for (Poller.Group group : List.of(poller.prompt, poller.publishers)) {
      groups.remove(group.set.descriptor());
      watch(group.set.descriptor(), Native.EPOLLIN, 0);
      lineOf(group).remove(group);
      group.isInLine = false;
    }
  }

  private void setCongested(boolean value) {
    for (int i = 0; value != isCongested && i < pollers.size(); i++) {
      int set = pollers.get(i).publishers.set.descriptor();
      watch(set, value ? Native.EPOLLIN : 0, value ? 0 : Native.EPOLLIN);
    }
    isCongested = value;
  }

  private void watch(int descriptor, int before, int after) {
    try {
      all.change(descriptor, before, after);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Finds what there is to {@link #read}. If there is nothing, it waits until {@code dueNanos}.
   * Returns whether any socket is to be read.
   */
  public boolean await(long nowNanos, long dueNanos) {
    long maxNanos = isCongested ? RECHECK_CONGESTION_NANOS : MAX_WAIT_NANOS;
    long waitNanos = Math.min(dueNanos - nowNanos, maxNanos);
    if (waitNanos > 0 && (timerDueNanos <= nowNanos || timerDueNanos > nowNanos + waitNanos)) {
      timerDueNanos = nowNanos + waitNanos;
      setTimer(waitNanos);
    }
    all.fill(waitNanos > 0);
    while (all.hasEvent()) {
      Poller.Group group = groups.get(all.takeSocket());
      if (group != null) {
        putInLine(group);
      }
    }
    return !promptLine.isEmpty() || (!isCongested && !publishersLine.isEmpty());
  }

  private void setTimer(long delayNanos) {
    timerSetting.setAtIndex(JAVA_LONG, 3, delayNanos);
    try {
      int _ = (int) SET_TIMER.invokeExact(timer, 0, timerSetting.address(), 0L);
    } catch (Throwable e) {
      throw new LinkageError("cannot call timerfd_settime in the C library", e);
    }
  }

  /** Ends an {@link #await}. Any thread may call. */
  public void wake() {
    Native.eventFdWrite(wakeUp, 1);
  }

  private ArrayDeque<Poller.Group> lineOf(Poller.Group group) {
    return group == group.poller().prompt ? promptLine : publishersLine;
  }

  private void putInLine(Poller.Group group) {
    if (!group.isInLine) {
      group.isInLine = true;
      lineOf(group).addLast(group);
    }
  }

  /**
   * Reads what has been found. The thread must have a shard.
   *
   * @param isBehind whether work that is under way has had to wait
   */
  public Input read(Reader reader, boolean isBehind) {
    reader.enter(pollers.getFirst().shard);
    setCongested(pollers.getFirst().congestion.getAsBoolean());
    Input urgent = read(promptLine, reader);
    if (isCongested) {
      return urgent;
    }
    long nowNanos = reader.advanceClock();
    if ((isBehind || urgent == Input.MORE) && nowNanos - publishersReadAtNanos < MAX_UNREAD_NANOS) {
      return Input.MORE;
    }
    publishersReadAtNanos = nowNanos;
    Input published = read(publishersLine, reader);
    return published.compareTo(urgent) > 0 ? published : urgent;
  }

  /**
   * Reads the links to peers, whichever thread has them. What they bring for this thread would
   * otherwise wait for a turn of that thread, and then for the next of this one.
   */
  public void readShared(Reader reader) {
    Poller first = pollers.getFirst();
    reader.enter(first.shard);
    for (LoopSocket socket : first.shared) {
      socket.tryRead(this);
    }
    reader.advanceClock();
  }

  private Input read(ArrayDeque<Poller.Group> line, Reader reader) {
    if (line.isEmpty()) {
      return Input.NONE;
    }
    boolean hasMore = false;
    long untilNanos = reader.advanceClock() + MAX_READING_NANOS;
    do {
      hasMore |= read(line.removeFirst(), reader, untilNanos);
    } while (reader.advanceClock() <= untilNanos && !line.isEmpty());
    return hasMore || !line.isEmpty() ? Input.MORE : Input.ALL_READ;
  }

  /** An event that is left for the next turn may be stale by then, which costs one empty read. */
  private boolean read(Poller.Group group, Reader reader, long untilNanos) {
    Poller poller = group.poller();
    EpollSet set = group.set;
    group.isInLine = false;
    reader.enter(poller.shard);
    set.fill(false);
    boolean hasMore = set.wasFull();
    for (int i = 1; set.hasEvent(); i++) {
      if (i % EVENTS_PER_CLOCK_READ == 0 && reader.advanceClock() > untilNanos) {
        putInLine(group);
        break;
      }
      int flags = set.flags();
      LoopSocket socket = poller.sockets.get(set.takeSocket());
      hasMore |= socket != null && socket.onEvent(flags, this);
    }
    return hasMore;
  }

  /** The thread's own buffer, empty. The caller must release it before its task ends. */
  ByteBuf borrowReadBuffer(Channel channel) {
    if (readBuffer == null) {
      readBuffer = channel.alloc().directBuffer(READ_BUFFER_BYTES, READ_BUFFER_BYTES);
    }
    return readBuffer.clear().retain();
  }
}
