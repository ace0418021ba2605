package dev.keelson.bench.load;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.DoubleStream;

/** One event loop, the clients that run on it, and what they share. */
final class ClientLoop {
  private static final int CONNECTING_AT_ONCE = 32;
  private static final int BATCH_OVERHEAD_BYTES = 256;

  /** Messages and answers closer together than this share a wake-up. It adds to their waits. */
  private static final long ROUND_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** A lane that is behind still reads its sockets this often. */
  private static final int MAX_OFFERS_IN_A_ROW = 128;

  private final Job job;
  private final EventLoop loop;
  private final Sockets sockets;
  private final SplittableRandom random;
  private final Tally tally;
  private final Payloads payloads;
  private final Directory directory;
  private final ByteBuffer scratch;
  private final List<Sender> senders = new ArrayList<>();
  private final DoubleStream.Builder rates = DoubleStream.builder();
  private int sendersStarted;
  private int sendersReady;
  private boolean offering;

  ClientLoop(Job job, EventLoop loop, Sockets sockets, SplittableRandom random) {
    this.job = job;
    this.loop = loop;
    this.sockets = sockets;
    this.random = random;
    this.tally = new Tally(job.workload());
    this.payloads = new Payloads(job.seed(), job.workload().sizes());
    this.scratch = ByteBuffer.allocate(payloads.maxBytes() + BATCH_OVERHEAD_BYTES);
    this.directory = new Directory(this, job.brokers());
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
    tally.startAt(nanoTime);
    if (!senders.isEmpty()) {
      var arrivals = new Arrivals(job.workload(), rates.build().toArray(), random);
      // A shard that is late for the warm-up joins it, and does not make up for what it missed.
      while (arrivals.dueNanos() < tally.nowNanos() && !tally.isMeasured(arrivals.dueNanos())) {
        arrivals.take();
      }
      offerWhatIsDue(arrivals);
    }
  }

  private void offerWhatIsDue(Arrivals arrivals) {
    long nowNanos = tally.nowNanos();
    int offers = 0;
    while (arrivals.hasNext() && arrivals.dueNanos() <= nowNanos && offers < MAX_OFFERS_IN_A_ROW) {
      long dueNanos = arrivals.dueNanos();
      senders.get(arrivals.take()).offer(dueNanos);
      offers++;
    }
    offering = arrivals.hasNext();
    if (offering) {
      if (offers < MAX_OFFERS_IN_A_ROW && arrivals.dueNanos() < nowNanos + ROUND_NANOS) {
        // Deaf to its sockets: waking this thread for each answer costs more than the answer does.
        LockSupport.parkNanos(nowNanos + ROUND_NANOS - tally.nowNanos());
      }
      after(Math.max(1, arrivals.dueNanos() - tally.nowNanos()), () -> offerWhatIsDue(arrivals));
    }
  }

  /** Whether messages remain to be offered: past the end of the run, only if the lane is late. */
  boolean isOffering() {
    return offering;
  }

  void stopSenders() {
    senders.forEach(Sender::stop);
  }

  /** The Java client's: 100 ms, doubling to 1 s, give or take a fifth. */
  long backOffNanos(int earlierFailures) {
    double millis = Math.min(1000, 100 * Math.pow(2, earlierFailures));
    return (long) (millis * random.nextDouble(0.8, 1.2) * 1e6);
  }

  void after(long delayNanos, Runnable task) {
    loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS)
        .addListener(
            done -> {
              if (done.cause() != null && !done.isCancelled()) {
                Worker.abort(done.cause());
              }
            });
  }

  ChannelFuture connect(Broker broker, ChannelHandler handler) {
    return sockets.connect(loop, broker, handler);
  }

  Sockets sockets() {
    return sockets;
  }

  /** Room to build one batch. */
  ByteBuffer scratch() {
    return scratch.clear();
  }

  EventLoop loop() {
    return loop;
  }

  Job job() {
    return job;
  }

  SplittableRandom random() {
    return random;
  }

  Tally tally() {
    return tally;
  }

  Payloads payloads() {
    return payloads;
  }

  Directory directory() {
    return directory;
  }
}
