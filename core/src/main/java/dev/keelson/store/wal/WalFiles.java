package dev.keelson.store.wal;

import dev.keelson.loop.Loop;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.FreeSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of the write-ahead log. Each is filled and synced before the log enters it, and used
 * again and again, so that syncing the log changes no metadata and waits for no journal commit.
 * Filling is a third write of each byte, so a disk that has little to spare gets sparse files.
 */
public final class WalFiles {
  private static final Pattern NAME = Pattern.compile("([0-9]{1,9})\\.wal");
  private static final int WANTED_SPARES = 2;
  private static final int MAX_SPARSE_AT_ONCE = 8;
  private static final int MAX_AHEAD_AT_ONCE = 32;
  private static final int NO_ROOM = -1;

  /** A spare file leaves the last inodes to checkpoints and to the next start. */
  private static final int MIN_FREE_FILES = FreeSpace.KEPT_FILES / 4;

  /**
   * Linux caches a file in pieces as large as the writes that filled it. Each small write to the
   * log then walks a whole piece, and counts as having dirtied all of it.
   */
  private static final int MAX_FILL_BYTES = 64 << 10;

  /** Filling a file may take this fraction of the time in which the log goes through one. */
  private static final int FILLS_PER_FILE_LIFE = 4;

  private final Loop loop;
  private final Disk disk;
  private final StoreSettings settings;
  private final DiskWorkers.Worker maintenance;
  private final DiskWorkers.Worker aheadMaker;
  private final AtomicBoolean isMakingAhead = new AtomicBoolean();
  private final WalWindow window;
  private final Queue<Integer> spares = new ConcurrentLinkedQueue<>();
  private final Deque<Integer> inUse = new ArrayDeque<>();

  /** One more each time that no spare is ready, and 0 again at each checkpoint. */
  private volatile int sparseAtOnce;

  private volatile long makeAheadAgainAtNanos;

  private int nextNumber;
  private boolean preparing;
  private long fillNanos;
  private long enteredAtNanos;
  private long fileLifeNanos = Long.MAX_VALUE;

  /** The log starts in file {@code first}, and there is no other. */
  WalFiles(
      Loop loop,
      Disk disk,
      StoreSettings settings,
      DiskWorkers.Worker maintenance,
      DiskWorkers.Worker aheadMaker,
      WalWindow window,
      int first) {
    this.window = window;
    this.loop = loop;
    this.enteredAtNanos = loop.nanos();
    this.disk = disk;
    this.settings = settings;
    this.maintenance = maintenance;
    this.aheadMaker = aheadMaker;
    this.nextNumber = first + 1;
    inUse.add(first);
  }

  public static String name(int number) {
    return number + ".wal";
  }

  /** The numbers of the log's files among {@code names}. */
  public static List<Integer> numbers(List<String> names) {
    return names.stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> Integer.valueOf(name.group(1)))
        .toList();
  }

  /** Blocks while it writes zeros. The caller syncs them. */
  public static void fill(Disk disk, int number, long from, long to, int chunkBytes)
      throws IOException {
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(chunkBytes, MAX_FILL_BYTES));
    try (Disk.File file = disk.openOrCreate(name(number))) {
      for (long at = from; at < to; at += zeros.capacity()) {
        file.write(zeros.clear(), at);
      }
    }
  }

  /**
   * Returns the number of the file in which the log goes on. Called by one of the log's own
   * threads. With no spare file ready, it makes a sparse file itself. Letting the present file grow
   * would be quicker, but recovery could then mistake a truncated file for a torn write. The whole
   * log waits for the sync that this takes, so the more often it happens, and the longer the
   * backlog, the more files share it.
   */
  int take(long backlogBytes) throws IOException {
    Integer spare = spares.poll();
    if (spare != null) {
      return spare;
    }
    int count =
        Math.clamp(
            sparseAtOnce + 1 + backlogBytes / settings.walFileBytes(), 1, MAX_SPARSE_AT_ONCE);
    sparseAtOnce = count;
    List<Integer> numbers = makeSparse(count);
    spares.addAll(numbers.subList(1, numbers.size()));
    return numbers.getFirst();
  }

  private List<Integer> makeSparse(int count) throws IOException {
    List<Integer> numbers = new ArrayList<>();
    while (numbers.size() < count) {
      numbers.add(newNumber());
      fill(disk, numbers.getLast(), settings.walFileBytes() - 1, settings.walFileBytes(), 1);
    }
    disk.syncWithFolder(numbers.stream().map(WalFiles::name).toList());
    return numbers;
  }

  /**
   * Makes sparse files for this much, beside the syncs that are under way. On a disk that has
   * stalled no checkpoint frees any in time, and {@link #take} would double a sync's wait. Any loop
   * may call.
   */
  void makeAhead(long bytes, long nowNanos) {
    long wanted = Math.min(bytes, settings.memoryBytes()) / settings.walFileBytes() + 1;
    if (nowNanos < makeAheadAgainAtNanos
        || spares.size() >= wanted
        || isMakingAhead.getAndSet(true)) {
      return;
    }
    makeAheadAgainAtNanos = nowNanos + WalWindow.STALL_NANOS;
    int count = Math.clamp(wanted - spares.size(), 1, MAX_AHEAD_AT_ONCE);
    aheadMaker.call(
        () ->
            disk.freeBytes() < settings.reserveBytes() + 2L * count * settings.walFileBytes()
                    || disk.freeFiles() < FreeSpace.KEPT_FILES + count
                ? List.<Integer>of()
                : makeSparse(count),
        numbers -> {
          spares.addAll(numbers);
          isMakingAhead.set(false);
        });
  }

  /** Whether so much more would need the files that {@link #makeAhead} is making. */
  boolean needsThoseBeingMade(long bytes) {
    // Files are left a little early, and each sector has a header.
    return isMakingAhead.get() && bytes > spares.size() * (settings.walFileBytes() / 8 * 7);
  }

  /** Only disk threads call this, so the loop never waits for its lock. */
  private synchronized int newNumber() {
    return nextNumber++;
  }

  /**
   * Records that the log has moved into these files, and prepares a spare file if too few are left.
   */
  void entered(List<Integer> numbers) {
    if (inUse.addAll(numbers)) {
      fileLifeNanos = loop.nanos() - enteredAtNanos;
      enteredAtNanos = loop.nanos();
    }
    // On a saturated volume each sync waits its turn, and these would take the segments' turns.
    if (!preparing && spares.size() < WANTED_SPARES && !window.isSaturated(loop.nanos())) {
      preparing = true;
      maintenance.call(
          () ->
              disk.freeBytes() < 2 * settings.walFileBytes() || disk.freeFiles() < MIN_FREE_FILES
                  ? NO_ROOM
                  : newNumber(),
          number -> {
            preparing = number != NO_ROOM;
            if (preparing) {
              prepare(number, 0);
            }
          });
    }
  }

  /** A new file is sent in pieces, so that the log's own syncs never queue behind all of it. */
  private void prepare(int number, long from) {
    if (from >= settings.walFileBytes()) {
      maintenance.run(
          () -> disk.syncWithFolder(List.of(name(number))),
          () -> {
            spares.add(number);
            preparing = false;
          });
      return;
    }
    long to = Math.min(settings.walFileBytes(), from + Disk.OPERATION_BYTES);
    maintenance.time(
        () -> {
          fill(disk, number, from, to, settings.chunkBytes());
          disk.send(name(number), from, to - from);
          return true;
        },
        (_, tookNanos) -> {
          fillNanos = from == 0 ? tookNanos : fillNanos + tookNanos;
          // One piece's time says little, since a volume that has been idle allows a burst.
          boolean isTooSlow =
              window.isSaturated(loop.nanos())
                  || (to > Disk.OPERATION_BYTES
                      && (double) fillNanos * (double) (settings.walFileBytes() - to) / (double) to
                          > (double) fileLifeNanos / FILLS_PER_FILE_LIFE);
          prepare(number, isTooSlow ? Math.max(to, settings.walFileBytes() - 1) : to);
        });
  }

  /**
   * Recovery will start in file {@code number}, and needs none before it. Enough of those are kept
   * for the log to grow by {@code expectedBytes} with no new file.
   */
  public void recycleBefore(int number, long expectedBytes) {
    sparseAtOnce = 0;
    long maxSpares = expectedBytes / settings.walFileBytes() + 2 * WANTED_SPARES;
    while (inUse.getFirst() != number) {
      spares.add(inUse.removeFirst());
    }
    for (long excess = spares.size() - maxSpares; excess > 0; excess--) {
      Integer spare = spares.poll();
      if (spare != null) {
        maintenance.run(() -> disk.delete(name(spare)), () -> {});
      }
    }
  }
}
