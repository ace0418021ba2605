package dev.keelson.bench.load;

import dev.keelson.bench.audit.Payloads;
import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.Job;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * One event-loop thread, and what the clients on it share: timers, sockets, randomness, the bytes
 * of messages and the measurements.
 */
final class ClientLoop {

  private static final int BATCH_OVERHEAD_BYTES = 256;

  private final Job job;
  private final EventLoop eventLoop;
  private final Sockets sockets;
  private final SplittableRandom random;
  private final Measurements measurements;
  private final Payloads payloads;

  private final ByteBuffer scratch;

  ClientLoop(Job job, EventLoop loop, Sockets sockets, SplittableRandom random) {
    this.job = job;
    this.eventLoop = loop;
    this.sockets = sockets;
    this.random = random;
    this.measurements = new Measurements(job.workload());
    this.payloads = new Payloads(job.seed(), job.workload().sizes());
    this.scratch = ByteBuffer.allocate(payloads.maxBytes() + BATCH_OVERHEAD_BYTES);
  }

  /** The retry back-off of Kafka's Java client: 100 ms, doubling to 1 s, with 20% of jitter. */
  long backOffNanos(int earlierFailures) {
    double millis = Math.min(1000, 100 * Math.pow(2, earlierFailures));
    return (long) (millis * random.nextDouble(0.8, 1.2) * 1e6);
  }

  void after(long delayNanos, Runnable task) {
    eventLoop
        .schedule(task, delayNanos, TimeUnit.NANOSECONDS)
        .addListener(
            done -> {
              if (done.cause() != null && !done.isCancelled()) {
                abort(done.cause());
              }
            });
  }

  /** A generator that has lost one of its tasks must not go on to report figures. */
  private static void abort(Throwable bug) {
    System.err.println("keelson: the load generator failed. Please report this.");
    bug.printStackTrace(System.err);
    Runtime.getRuntime().halt(1);
  }

  ChannelFuture connect(Broker broker, ChannelHandler handler) {
    return sockets.connect(eventLoop, broker, handler);
  }

  Sockets sockets() {
    return sockets;
  }

  /** Room to build one batch. */
  ByteBuffer scratch() {
    return scratch.clear();
  }

  EventLoop eventLoop() {
    return eventLoop;
  }

  Job job() {
    return job;
  }

  SplittableRandom random() {
    return random;
  }

  Measurements measurements() {
    return measurements;
  }

  Payloads payloads() {
    return payloads;
  }
}
