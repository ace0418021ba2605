package dev.keelson.socket;

import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sockets that one shard reads. Those of publishers are in a set of their own, which is left
 * unread while the shard has enough to do. So back-pressure costs no system call, new work waits in
 * the kernel and in the clients, and peers and consumers never queue behind it.
 */
public final class Poller {
  static final int READ_BUFFER_BYTES = 256 << 10;

  /** No more publishers are read while tasks have waited this long in the shard's mailbox. */
  private static final long MAX_BACKLOG_NANOS = Nanos.millis(2);

  /**
   * A cycle reads one set for no longer than this, so that its answers and acknowledgments leave.
   */
  private static final long MAX_READING_NANOS = Nanos.millis(1);

  /** Work from other shards may never let up, and must not starve this shard's own publishers. */
  private static final long MAX_UNREAD_NANOS = Nanos.millis(5);

  private static final int EVENTS_PER_CLOCK_READ = 8;

  private final ShardLoop shard;
  final EpollSet prompt = new EpollSet();
  final EpollSet publishers = new EpollSet();
  private final Int2ObjectHashMap<LoopSocket> sockets = new Int2ObjectHashMap<>();

  private final Runnable read = this::read;
  private BooleanSupplier isCongested = () -> false;
  private @Nullable ByteBuf readBuffer;
  private boolean hasRead; private boolean hasMore;
  private long publishersReadAtNanos;

  public Poller(ShardLoop shard) {
    this.shard = shard;
  }

  /** Only for start-up. {@code test} is asked on the shard. */
  public void holdPublishersWhile(BooleanSupplier test) {
    isCongested = test;
  }

/** Whether the publishers are to be left unread, however little else there is to do. */
  public boolean isCongested() {
    return isCongested.getAsBoolean();
  }





  /** What the shard's cycle runs to read its sockets. */
  public Runnable reader() {
    return read;
  }

/** Whether the last cycle found any input. */
  public boolean hasRead() {
    return hasRead;
  }

  /** Whether the last cycle has left input behind, so that sleeping would be wrong. */
  public boolean hasMore() {
    return hasMore;
  }

private void read() {
    hasRead = false;
    hasMore = false;
    read(prompt);
    boolean isBehind = hasMore || shard.waitNanos() > MAX_BACKLOG_NANOS;
    if (isBehind && shard.nanos() - publishersReadAtNanos < MAX_UNREAD_NANOS) {
      hasMore = true;
    } else if (!isCongested()) {
      read(publishers);
      publishersReadAtNanos = shard.nanos();
    }
  }

  /** An event that is left for the next cycle may be stale by then, which costs one empty read. */
  private void read(EpollSet set) {
    set.fill();
if (!set.hasEvent()) { return; }
 hasRead = true;
    long untilNanos = System.nanoTime() + MAX_READING_NANOS;
    for (int i = 1; set.hasEvent(); i++) {
      int flags = set.flags();
      LoopSocket socket = sockets.get(set.takeSocket());
      if (socket != null) {
        hasMore |= socket.onEvent(flags);
      }
      if (i % EVENTS_PER_CLOCK_READ == 0 && System.nanoTime() - untilNanos > 0) {
        break;
      }
    }
    hasMore |= set.hasEvent() || set.wasFull();
  }

  void add(int descriptor, LoopSocket socket) {
    sockets.put(descriptor, socket);
  }

  void remove(int descriptor) {
    sockets.remove(descriptor);
  }





  /** The shard's own buffer, empty. The caller must release it before its task ends. */
  ByteBuf borrowReadBuffer(ByteBufAllocator allocator) {
    if (readBuffer == null) {
      readBuffer = allocator.directBuffer(READ_BUFFER_BYTES, READ_BUFFER_BYTES);
    }
    return readBuffer.clear().retain();
  }
}
