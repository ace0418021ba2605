package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.StoredLog.Read;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The reads through one leader handle that are waiting for the disk. A frozen disk never finishes a
 * read, so each has a deadline, after which the consumer is free to try another node.
 */
final class DiskReads {
  private static final long PATIENCE_NANOS = Nanos.seconds(20);
  private static final long BEFORE_RETRY_NANOS = Nanos.millis(100);

  private final Loop loop;
  private final TreeMap<Long, Consumer<Read>> awaited = new TreeMap<>();
  private long begun;
  private int unfinished;

  DiskReads(Loop loop) {
    this.loop = loop;
  }

  /**
   * Starts a read, unless the disk has yet to finish one that timed out: retries would only pile up
   * behind that read.
   */
  void begin(Consumer<Consumer<Read>> reading, Consumer<Read> done) {
    if (unfinished > awaited.size()) {
      loop.schedule(BEFORE_RETRY_NANOS, () -> done.accept(new Read.Gone()));
      return;
    }
    long number = begun++;
    unfinished++;
    awaited.put(number, done);
    Loop.Timer deadline = loop.schedule(PATIENCE_NANOS, () -> answer(number, new Read.Gone()));
    reading.accept(
        read -> {
          deadline.cancel();
          unfinished--;
          answer(number, read);
        });
  }

  void giveUpAll() {
    while (!awaited.isEmpty()) {
      answer(awaited.firstKey(), new Read.Gone());
    }
  }

  private void answer(long number, Read read) {
    Consumer<Read> done = awaited.remove(number);
    if (done != null) {
      done.accept(read);
    }
  }
}
