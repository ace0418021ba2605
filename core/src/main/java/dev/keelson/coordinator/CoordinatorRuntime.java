package dev.keelson.coordinator;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.record.ChangeLog;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs one coordinator, for one leadership of its partition. The coordinator changes its state at
 * once, and adds each change to the {@link #log}. An answer that could reflect a change is held
 * until that change is saved. If the leadership ends first, the asker is sent on to the successor.
 */
public final class CoordinatorRuntime {
  public static final int MAX_UNANSWERED = 8_192;

  private static final long MAX_UNSENT_BYTES = 1 << 20;
  private static final long TICK_NANOS = Nanos.millis(200);

  private record Sharers(long contentVersion, int count) {}

  public final Loop loop;
  public final LeaderHandle leadership;

  /** The partition's last recovery. Another one ends the leadership. */
  public final RecoveryPoint recovery;

  public final ChangeLog log;
  public final StateClock clock;
  public final Partitions partitions;
  public final Cluster cluster;

  /** Narrows the coordinator's room while the heap of one of its replicas' nodes is short. */
  public final RoomPart room = new RoomPart(this::usedBytes);

  /** For each request that has no answer yet, what tells its asker that the leadership is over. */
  private final SequencedSet<Runnable> unanswered = new LinkedHashSet<>();

  private volatile boolean isLoaded;
  private volatile Sharers sharers = new Sharers(-1, 1);
  private volatile LongSupplier usedBytes = () -> 0;
  private boolean isClosed;

  CoordinatorRuntime(
      Loop loop,
      LeaderHandle leadership,
      RecoveryPoint recovery,
      StateClock clock,
      Partitions partitions,
      Cluster cluster,
      int batchesInFlight) {
    this.partitions = partitions;
    this.cluster = cluster;
    this.loop = loop;
    this.leadership = leadership;
    this.recovery = recovery;
    this.clock = clock;
    log = new ChangeLog(loop, leadership, batchesInFlight);
  }

  void start(HostedCoordinator coordinator, Runnable onOver) {
    usedBytes = coordinator::usedBytes;
    leadership.watch(
        () -> {
          if (leadership.isOver() && !isClosed) {
            isClosed = true;
            onOver.run();
            while (!unanswered.isEmpty()) {
              unanswered.removeFirst().run();
            }
            coordinator.onOver();
          }
        });
    log.load(
        coordinator::mayLoadMore,
        coordinator::replay,
        () -> {
          isLoaded = true;
          coordinator.onLoaded();
        });
  }

  private long usedBytes() {
    return usedBytes.getAsLong();
  }

  /** Any loop may ask. */
  public boolean isLoaded() {
    return isLoaded;
  }

  /** See {@link StateTopic#sharersOf}. Any loop may ask. */
  public int sharers() {
    Metadata metadata = cluster.metadata();
    long version = metadata.contentVersion();
    if (sharers.contentVersion != version) {
      sharers = new Sharers(version, StateTopic.sharersOf(leadership.partitionId(), metadata));
    }
    return sharers.count;
  }

  /** Whether changes are made faster than they are saved. Work that can wait should. */
  public boolean isBacklogged() {
    return log.unsentBytes() > MAX_UNSENT_BYTES;
  }

  /** Whether to take a request of a kind that may fill so many places. */
  public boolean admits(int places) {
    return isLoaded && !isBacklogged() && unanswered.size() < places;
  }

  /**
   * Takes a request, and returns where its answer goes. {@code asker} is called once: with the
   * first answer, or with {@code notHere} when the leadership ends, so that a hand-off costs it no
   * timeout.
   */
  public <R> Consumer<R> accept(Consumer<R> asker, R notHere) {
    Runnable sendOn = () -> asker.accept(notHere);
    unanswered.add(sendOn);
    return answer -> {
      if (unanswered.remove(sendOn)) {
        asker.accept(answer);
      }
    };
  }

  /**
   * Runs {@code task} once every change so far is saved, and this node is known to have led since
   * the call. A deposed leader's answer could be stale. The commit of a batch that has yet to be
   * appended is proof enough. If there is no such batch, a majority is asked (ReadIndex).
   */
  public void whenConfirmed(Runnable task) {
    log.whenSaved(log.unsentBytes() > 0 ? task : () -> afterReadIndex(task));
  }

  /**
   * Runs {@code task} once this node is known to have led since the call. Changes may be unsaved.
   */
  public void afterReadIndex(Runnable task) {
    leadership.readIndex(
        leads -> {
          if (leads) {
            task.run();
          } else {
            schedule(ChangeLog.RETRY_NANOS, () -> afterReadIndex(task));
          }
        });
  }

  /**
   * Gives {@code visitor} every batch of any partition, wherever that is led. Calls back unless the
   * leadership ends first.
   */
  public void readAll(long partitionId, Consumer<ByteBuffer> visitor, Runnable done) {
    readFrom(partitionId, 0, visitor, done);
  }

  private void readFrom(long id, long from, Consumer<ByteBuffer> visitor, Runnable done) {
    partitions.read(
        id,
        from,
        ChangeLog.PIECE_BYTES,
        0,
        result -> {
          switch (result) {
            case ReadResult.Batches read when !read.batches().isEmpty() -> {
              read.batches().forEach(visitor);
              long next = RecordBatches.offsetAfter(read.batches().getLast());
              schedule(0, () -> readFrom(id, next, visitor, done));
            }
            case ReadResult.Batches read when from >= read.endOffset() -> schedule(0, done);
            case ReadResult.OutOfRange range ->
                schedule(0, () -> readFrom(id, range.startOffset(), visitor, done));
            case ReadResult.Batches _, ReadResult.Unavailable _ ->
                schedule(TICK_NANOS, () -> readFrom(id, from, visitor, done));
          }
        });
  }

  /** Runs {@code task} five times a second, until the leadership ends. */
  public void everyTick(Runnable task) {
    schedule(
        TICK_NANOS,
        () -> {
          task.run();
          everyTick(task);
        });
  }

  /** Runs {@code task} later, unless the leadership has ended by then. */
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(
        delayNanos,
        () -> {
          if (!leadership.isOver()) {
            task.run();
          }
        });
  }
}
