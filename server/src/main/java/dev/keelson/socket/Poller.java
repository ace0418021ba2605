package dev.keelson.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.os.Libc;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of the shards on one thread. Those of publishers are in a set of their own, which is
 * left unread while the thread has enough to do. So back-pressure costs no system call, new work
 * waits in the kernel and in the clients, and peers and consumers never queue behind it.
 */
public final class Poller {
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
   * A turn reads one set for no longer than this, so that its answers and acknowledgments leave.
   */
  private static final long MAX_READING_NANOS = Nanos.millis(1);

  /** Work from peers and other threads may never let up, and must not starve the publishers. */
  private static final long MAX_UNREAD_NANOS = Nanos.millis(5);

  private static final long RECHECK_CONGESTION_NANOS = Nanos.millis(1);
  private static final long MAX_WAIT_NANOS = Nanos.millis(999);
  private static final int EVENTS_PER_CLOCK_READ = 8;

  private static final MethodHandle POLL =
      Objects.requireNonNull(
          new Libc("ppoll", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG).handle());

  // struct pollfd
  private static final long ENTRY_BYTES = 8;
  private static final long WANTED_OFFSET = 4;
  private static final long FOUND_OFFSET = 6;
  private static final short READABLE = 1;

  final EpollSet prompt = new EpollSet();
  final EpollSet publishers = new EpollSet();
  private final Int2ObjectHashMap<LoopSocket> sockets = new Int2ObjectHashMap<>();
  private final FileDescriptor wakeUp = Native.newEventFd();
  private final MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private final MemorySegment entries = Arena.ofAuto().allocate(3 * ENTRY_BYTES, 8);
  private BooleanSupplier congestion = () -> false;
  private @Nullable ByteBuf readBuffer;
  private boolean isCongested;
  private long publishersReadAtNanos;

  public Poller() {
    int[] descriptors = {wakeUp.intValue(), prompt.descriptor(), publishers.descriptor()};
    for (int i = 0; i < descriptors.length; i++) {
      entries.set(JAVA_INT, i * ENTRY_BYTES, descriptors[i]);
      entries.set(JAVA_SHORT, i * ENTRY_BYTES + WANTED_OFFSET, READABLE);
    }
    await(0); // Links the call, so that a thread that is started under load need not.
  }

  /** Only for start-up. {@code test} is asked on one of the thread's shards. */
  public void holdPublishersWhile(BooleanSupplier test) {
    congestion = test;
  }

  /**
   * Reads what has come. The reader must have entered a shard.
   *
   * @param isBehind whether work that is under way has had to wait
   */
  public Input read(Reader reader, boolean isBehind) {
    isCongested = congestion.getAsBoolean();
    Input urgent = read(prompt, reader);
    long nowNanos = reader.advanceClock();
    if (isCongested) {
      return urgent;
    } else if ((isBehind || urgent == Input.MORE)
        && nowNanos - publishersReadAtNanos < MAX_UNREAD_NANOS) {
      return Input.MORE;
    }
    publishersReadAtNanos = nowNanos;
    Input published = read(publishers, reader);
    return published.compareTo(urgent) > 0 ? published : urgent;
  }

  /** An event that is left for the next turn may be stale by then, which costs one empty read. */
  private Input read(EpollSet set, Reader reader) {
    set.fill();
    if (!set.hasEvent()) {
      return Input.NONE;
    }
    boolean hasMore = set.wasFull();
    long untilNanos = reader.advanceClock() + MAX_READING_NANOS;
    for (int i = 1; set.hasEvent(); i++) {
      int flags = set.flags();
      LoopSocket socket = sockets.get(set.takeSocket());
      if (socket != null) {
        reader.enter((ShardLoop) socket.owner());
        hasMore |= socket.onEvent(flags);
      }
      if (i % EVENTS_PER_CLOCK_READ == 0 && reader.advanceClock() > untilNanos) {
        break;
      }
    }
    return hasMore || set.hasEvent() ? Input.MORE : Input.ALL_READ;
  }

  /** Returns when there is something to read, when the time is up, or sooner. */
  public void await(long timeoutNanos) {
    long maxNanos = isCongested ? RECHECK_CONGESTION_NANOS : MAX_WAIT_NANOS;
    timeout.setAtIndex(JAVA_LONG, 1, Math.clamp(timeoutNanos, 0, maxNanos));
    long watched = isCongested ? 2 : 3; // The publishers are the last entry.
    int found;
    try {
      found = (int) POLL.invokeExact(entries.address(), watched, timeout.address(), 0L);
    } catch (Throwable e) {
      throw new LinkageError("cannot call ppoll in the C library", e);
    }
    if (found > 0 && entries.get(JAVA_SHORT, FOUND_OFFSET) != 0) {
      Native.eventFdRead(wakeUp.intValue());
    }
  }

  /** Ends an {@link #await}. Any thread may call. */
  public void wake() {
    Native.eventFdWrite(wakeUp.intValue(), 1);
  }

  /** Lets go of the sockets of a shard that is leaving. The reader must have entered it. */
  public void release(ShardLoop shard) {
    isCongested = false; // If it is the last, nothing would ever ask again.
    sockets.values().stream()
        .filter(socket -> shard.equals(socket.owner()))
        .toList()
        .forEach(LoopSocket::changeThread);
  }

  void add(int descriptor, LoopSocket socket) {
    sockets.put(descriptor, socket);
  }

  void remove(int descriptor) {
    sockets.remove(descriptor);
  }

  /** The thread's own buffer, empty. The caller must release it before its task ends. */
  ByteBuf borrowReadBuffer(ByteBufAllocator allocator) {
    if (readBuffer == null) {
      readBuffer = allocator.directBuffer(READ_BUFFER_BYTES, READ_BUFFER_BYTES);
    }
    return readBuffer.clear().retain();
  }
}
