package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.StoredLog.Read;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * The reads through one reader that are waiting for the disk. Any loop may begin one. It gets its
 * turn on the control loop, is made by the partition's shard, and is answered where it began.
 *
 * <p>A frozen disk never finishes a read, so each has a deadline, after which the consumer is free
 * to try another node.
 */
final class DiskReads {
  private static final long PATIENCE_NANOS = Nanos.seconds(20);
  private static final long BEFORE_RETRY_NANOS = Nanos.millis(100);

  /** Starts a read of the log, on the partition's shard. */
  interface Source {
    void read(int maxBytes, Consumer<Read> done);
  }

  private final Loop shard;
  private final ColdReadThrottle throttle;
  private final Queue<DiskRead> awaited = new ConcurrentLinkedQueue<>();
  private final AtomicInteger overdue = new AtomicInteger();
  private volatile boolean over;

  DiskReads(Loop shard, ColdReadThrottle throttle) {
    this.shard = shard;
    this.throttle = throttle;
  }

  /**
   * Starts a read, unless the disk has yet to finish one that timed out: retries would only pile up
   * behind that read.
   */
  void begin(int maxBytes, Source source, Consumer<Read> done) {
    var read = new DiskRead(source, done);
    awaited.add(read);
    if (over || overdue.get() > 0) {
      read.refuse();
    } else {
      shard
          .loops()
          .control()
          .execute(
              () -> {
                if (!throttle.tryRead(maxBytes, read)) {
                  read.caller.execute(read::refuse);
                }
              });
    }
  }

  /** Called on the partition's shard, whose log may be deleted afterwards. */
  void giveUpAll() {
    over = true;
    awaited.forEach(read -> read.caller.execute(() -> read.answer(new Read.Gone())));
  }

  private final class DiskRead implements ColdReadThrottle.Source {
    private final Loop caller = shard.loops().current();
    private final Loop.Timer deadline = caller.schedule(PATIENCE_NANOS, this::timeOut);
    private final Source source;
    private final Consumer<Read> done;
    private boolean timedOut;

    DiskRead(Source source, Consumer<Read> done) {
      this.source = source;
      this.done = done;
    }

    @Override
    public void read(int maxBytes, Runnable whenTaken) {
      Consumer<Read> handOver =
          read ->
              caller.execute(
                  () -> {
                    overdue.addAndGet(timedOut ? -1 : 0);
                    answer(read);
                    shard.loops().control().execute(whenTaken);
                  });
      shard.execute(
          () -> {
            if (over) {
              handOver.accept(new Read.Gone());
            } else {
              source.read(maxBytes, handOver);
            }
          });
    }

    private void refuse() {
      deadline.cancel();
      caller.schedule(BEFORE_RETRY_NANOS, () -> answer(new Read.Gone()));
    }

    private void timeOut() {
      timedOut = true;
      overdue.incrementAndGet();
      answer(new Read.Gone());
    }

    private void answer(Read read) {
      if (awaited.remove(this)) {
        deadline.cancel();
        done.accept(read);
      }
    }
  }
}
