package dev.keelson.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.DoubleStream;

/**
 * Connects the senders of one {@link ClientLoop}, and offers each its messages as they fall due.
 */
final class SendSchedule {
  private static final int CONNECTING_AT_ONCE = 32;

  /**
   * Messages and answers closer together than this share a wake-up, which adds to their latency.
   */
  private static final long ROUND_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** A loop that is behind its schedule still reads its sockets after this many messages. */
  private static final int MAX_OFFERS_IN_A_ROW = 128;

  private final ClientLoop loop;
  private final Measurements measurements;
  private final List<Sender> senders = new ArrayList<>();
  private final DoubleStream.Builder rates = DoubleStream.builder();
  private int sendersStarted;
  private int sendersReady;
  private boolean offering;

  SendSchedule(ClientLoop loop) {
    this.loop = loop;
    this.measurements = loop.measurements();
  }

  void add(Sender sender, double rate) {
    senders.add(sender);
    rates.add(rate);
  }

  /** Connects the senders a few at a time, so that no node's accept queue overflows. */
  void connectSenders() {
    while (sendersStarted < Math.min(senders.size(), sendersReady + CONNECTING_AT_ONCE)) {
      senders
          .get(sendersStarted++)
          .start(
              () -> {
                sendersReady++;
                connectSenders();
              });
    }
  }

  int sendersNotReady() {
    return senders.size() - sendersReady;
  }

  void startAt(long nanoTime) {
    measurements.startAt(nanoTime);
    if (!senders.isEmpty()) {
      var arrivals = new Arrivals(loop.job().workload(), rates.build().toArray(), loop.random());
      // A shard that is late for the warm-up joins it, and does not make up for what it missed.
      while (arrivals.dueNanos() < measurements.nowNanos()
          && !measurements.isMeasured(arrivals.dueNanos())) {
        arrivals.take();
      }
      offerWhatIsDue(arrivals);
    }
  }

  private void offerWhatIsDue(Arrivals arrivals) {
    long nowNanos = measurements.nowNanos();
    int offers = 0;
    while (arrivals.hasNext() && arrivals.dueNanos() <= nowNanos && offers < MAX_OFFERS_IN_A_ROW) {
      long dueNanos = arrivals.dueNanos();
      senders.get(arrivals.take()).offer(dueNanos);
      offers++;
    }
    offering = arrivals.hasNext();
    if (offering) {
      if (offers < MAX_OFFERS_IN_A_ROW && arrivals.dueNanos() < nowNanos + ROUND_NANOS) {
        // Parks without watching the sockets: waking this thread for each answer would cost more
        // than handling the answer does.
        LockSupport.parkNanos(nowNanos + ROUND_NANOS - measurements.nowNanos());
      }
      loop.after(
          Math.max(1, arrivals.dueNanos() - measurements.nowNanos()),
          () -> offerWhatIsDue(arrivals));
    }
  }

  /** Whether messages remain to be offered: past the end of the run, only if the loop is late. */
  boolean isOffering() {
    return offering;
  }

  void stopSenders() {
    senders.forEach(Sender::stop);
  }
}
