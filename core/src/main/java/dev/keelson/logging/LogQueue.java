package dev.keelson.logging;

import java.io.PrintStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/** Lines on their way to an output that may stall, as a file on the slow disk does. */
public final class LogQueue {
  public static final LogQueue STANDARD_ERROR = new LogQueue(System.err);

  static final int MAX_LINES = 2_048;
  private static final int MAX_MESSAGE_CHARS = 2_000;
  private static final long FLUSH_MILLIS = 500;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

  private final BlockingQueue<Runnable> writes = new ArrayBlockingQueue<>(MAX_LINES);
  private final AtomicLong dropped = new AtomicLong();
  private final PrintStream out;

  LogQueue(PrintStream out) {
    this.out = out;
    Thread.ofPlatform().name("keelson-log").daemon().start(this::writeForEver);
  }

  void add(Level level, String logger, String message, @Nullable Throwable cause) {
    long atMillis = System.currentTimeMillis();
    String kept = message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS));
    if (!writes.offer(() -> write(atMillis, level, logger, kept, cause))) {
      dropped.incrementAndGet();
    }
  }

  /** How full it is, from 0 to 1. */
  public double fullness() {
    return (double) writes.size() / MAX_LINES;
  }

  /** Waits for the lines queued so far to be written, but not for long. */
  public void flush() {
    var written = new CountDownLatch(1);
    try {
      if (writes.offer(written::countDown, FLUSH_MILLIS, TimeUnit.MILLISECONDS)) {
        var _ = written.await(FLUSH_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeForEver() {
    try {
      while (true) {
        writes.take().run();
        long lost = dropped.getAndSet(0);
        if (lost > 0) {
          String message = "dropped " + lost + " lines, because the log could not keep up";
          write(System.currentTimeMillis(), Level.WARN, "LogQueue", message, null);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void write(
      long atMillis, Level level, String logger, String message, @Nullable Throwable cause) {
    String time = TIME.format(Instant.ofEpochMilli(atMillis));
    String source = logger.substring(logger.lastIndexOf('.') + 1);
    // A message may quote a client, who must not be able to forge a line.
    String oneLine = message.replace('\n', ' ').replace('\r', ' ');
    out.println(String.format("%s %-5s %s: %s", time, level, source, oneLine));
    if (cause != null) {
      cause.printStackTrace(out);
    }
  }
}
