package dev.keelson.mqtt.feed;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.mqtt.topic.StoredMessage;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What has been read for one subscriber and not yet sent. Any shard adds, and the subscriber's loop
 * takes. It is short, since a backlog is a position in a stream, and never a queue.
 */
public final class Inbox {
  public static final int MAX_BYTES = 256 << 10;

  /** With no message, it says that the tap has stopped. */
  public record Item(Tap tap, @Nullable StoredMessage message, int weightBytes) {}

  private final MemoryAccount.Share memory;
  private final Runnable wake;
  private final Queue<Item> items = new ConcurrentLinkedQueue<>();
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicBoolean isWakeDue = new AtomicBoolean();
  private final AtomicLong added = new AtomicLong();
  private long removed;

  /** About what the client has taken in the last two ticks. Only its own loop writes this. */
  private volatile long paceBytes;

  /** {@code onItems} runs on {@code home}, and must empty the inbox even if its client has gone. */
  Inbox(MemoryAccount.Share memory, Executor home, Runnable onItems) {
    this.memory = memory;
    Runnable woken =
        () -> {
          isWakeDue.set(false);
          onItems.run();
        };
    wake = () -> home.execute(woken);
  }

  /**
   * Once an eighth of the node's memory is in use, an inbox holds only what its client is likely to
   * take soon. Half is kept for subscribers that have nothing waiting.
   */
  boolean hasRoom() {
    long held = heldBytes.get();
    int part = held == 0 ? 1 : held < paceBytes ? 2 : 8;
    return held < MAX_BYTES && memory.usedBytes() < memory.limitBytes() / part;
  }

  /** The client has been sent a message of this weight. */
  public void onTaken(int weightBytes) {
    long pace = paceBytes;
    if (pace < MAX_BYTES) {
      paceBytes = pace + weightBytes;
    }
  }

  /** To be called a few times a second. */
  public void tick() {
    long pace = paceBytes;
    if (pace > 0) {
      paceBytes = pace / 2;
    }
  }

  /** Whether the inboxes of clients that take nothing must make room for the others. */
  public boolean isMemoryShort() {
    return memory.usedBytes() > memory.limitBytes() / 4;
  }

  void add(Item item) {
    charge(item.weightBytes());
    item.tap().itemsInInbox.incrementAndGet();
    items.add(item);
    added.incrementAndGet();
    if (!isWakeDue.getAndSet(true)) {
      wake.run();
    }
  }

  public @Nullable Item peek() {
    return items.peek();
  }

  public void remove() {
    Item item = items.remove();
    item.tap().itemsInInbox.decrementAndGet();
    charge(-item.weightBytes());
    removed++;
  }

  /** How many items have ever been added, at least. */
  public long added() {
    return added.get();
  }

  public long removed() {
    return removed;
  }

  private void charge(long bytes) {
    heldBytes.addAndGet(bytes);
    memory.charge(bytes);
  }
}
