package dev.keelson.loop;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * How a loop uses more than one core. The steady work of publishing and fetching runs in {@link
 * Lane}s, side by side and each at its own pace.
 *
 * <p>All other code is <i>serial</i>. It runs in a <i>pause</i>, for which every lane stands still
 * between two rounds. So it may touch anything, as if the node had one thread, and only the hot
 * paths must know of lanes. In return it must be seldom and brief.
 */
public final class Lanes {
  public static final int MAX_SHARDS = 32;

  private static final int SHARDS_PER_SERVICE_LANE = 4;

  /** Runs the lanes' rounds, and makes the pauses. Any thread may call it. */
  public interface Runner {
    /**
     * The lane has a new task or timer.
     *
     * @param atOnce false if the lane may first wait a moment for more, as it does when busy
     */
    void wake(Lane lane, boolean atOnce);

    /** A task waits for a pause, which must begin with {@link #runSerialTasks}. */
    void pauseSoon();
  }

  private final Loop loop;
  private final Runner runner;
  private final int shards;
  private final int serviceLanes;

  /** The shards' lanes, then those for links, then the log's, then those for consumers. */
  private final List<Lane> lanes = new ArrayList<>();

  private final Queue<Runnable> serial = new ConcurrentLinkedQueue<>();
  private int linksPlaced;
  private boolean stopped;

  /** {@code shards} is the number of lanes among which the partitions are divided. */
  public Lanes(Loop loop, int shards, Runner runner) {
    if (shards < 1 || shards > MAX_SHARDS) {
      throw new IllegalArgumentException("cannot run " + shards + " shards");
    }
    this.loop = loop;
    this.runner = runner;
    this.shards = shards;
    serviceLanes = Math.ceilDiv(shards, SHARDS_PER_SERVICE_LANE);
    int count = shards + 1 + 2 * serviceLanes;
    while (lanes.size() < count) {
      lanes.add(new Lane(this, lanes.size(), count));
    }
  }

  public int count() {
    return lanes.size();
  }

  public Lane get(int index) {
    return lanes.get(index);
  }

  /** The lanes that have partitions. They come first, so a shard's number is its lane's index. */
  public List<Lane> shards() {
    return lanes.subList(0, shards);
  }

  /** The lane of a partition. IDs are mixed, because placement may follow a pattern in them. */
  public Lane of(long partitionId) {
    long hash = (partitionId * 0x9e3779b97f4a7c15L) >>> 32;
    return lanes.get((int) ((hash * shards) >>> 32));
  }

  /** A lane to read and write one more peer's data connection. */
  public Lane nextForLink() {
    Lane.requireSerial();
    linksPlaced = (linksPlaced + 1) % serviceLanes;
    return lanes.get(shards + linksPlaced);
  }

  /** The lane that starts the write-ahead log's syncs, and hears of their ends. */
  public Lane forLog() {
    return lanes.get(shards + serviceLanes);
  }

  /** The lanes for consumers' connections, whose tasks are long enough to delay publishes. */
  public List<Lane> forConsumers() {
    return lanes.subList(shards + serviceLanes + 1, lanes.size());
  }

  /** Makes one object for each lane and one for serial code, and supplies the caller's own. */
  public <T> Supplier<T> local(Supplier<T> initial) {
    List<T> objects = Stream.generate(initial).limit(lanes.size() + 1).toList();
    return () -> {
      Lane lane = Lane.current();
      return lane == null ? objects.getLast() : objects.get(lane.index());
    };
  }

  /** Runs what the lanes have left for serial code. */
  public void runSerialTasks() {
    Lane.requireSerial();
    for (Runnable task; !stopped && (task = serial.poll()) != null; ) {
      task.run();
    }
  }

  /**
   * Runs all that has been posted, now and on this thread. It is for the rare serial code that must
   * come after that work.
   */
  public void drain() {
    for (boolean ranAny = true; ranAny && !stopped; ) {
      runSerialTasks();
      ranAny = false;
      for (Lane lane : lanes) {
        if (lane.hasTasks() && !stopped) {
          lane.runRound(() -> stopped);
          ranAny = true;
        }
      }
    }
  }

  /** The age of the oldest task that waits in any lane, or 0. Only for serial code. */
  public long oldestTaskNanos() {
    return nanos() - lanes.stream().mapToLong(Lane::oldestPostedNanos).min().orElseThrow();
  }

  /** No further task starts, as when the process is killed. */
  public void stop() {
    stopped = true;
  }

  long nanos() {
    return loop.nanos();
  }

  Runner runner() {
    return runner;
  }

  void leave(List<Runnable> tasks, boolean pauseWanted) {
    serial.addAll(tasks);
    if (pauseWanted) {
      runner.pauseSoon();
    }
  }
}
