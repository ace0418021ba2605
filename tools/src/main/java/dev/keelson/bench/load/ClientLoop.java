package dev.keelson.bench.load;

import dev.keelson.bench.audit.Payloads;
import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.Job;
import dev.keelson.bench.result.Watch;
import dev.keelson.bench.socket.FrameSocket;
import dev.keelson.bench.socket.Framing;
import dev.keelson.bench.socket.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One event-loop thread, and what the clients on it share: timers, sockets, randomness, the bytes
 * of messages and the measurements.
 */
final class ClientLoop {
  private static final int READ_BUFFER_BYTES = 256 << 10;

  /** Room for the request line and the headers, with the longest names and a password. */
  private static final int MAX_HTTP_HEAD_BYTES = 4096;

  private final Job job;
  private final EventLoop eventLoop;
  private final Sockets sockets;
  private final SplittableRandom random;
  private final Measurements measurements;
  private final Payloads payloads;
  private final List<Watch> clientDelays;
  private final ProduceFrames produceFrames;
  private final ByteBuffer request;
  private final ByteBuf readBuffer = Unpooled.directBuffer(READ_BUFFER_BYTES);

  ClientLoop(Job job, EventLoop loop, Sockets sockets, SplittableRandom random) {
    this.job = job;
    this.eventLoop = loop;
    this.sockets = sockets;
    this.random = random;
    this.measurements = new Measurements(job.workload());
    this.clientDelays = job.watches().stream().filter(w -> w.clientDelayMillis() > 0).toList();
    this.payloads = Payloads.of(job.seed(), job.workload().sizes());
    this.produceFrames =
        new ProduceFrames(payloads.maxBytes(), job.clients().requestTimeoutMillis());
    int batchBytes = 2 * Math.max(HttpPublisher.MAX_BATCH_BYTES, payloads.maxBytes());
    int bodyBytes = job.clients().devices().batchMessages() > 0 ? batchBytes : payloads.maxBytes();
    this.request = ByteBuffer.allocateDirect(MAX_HTTP_HEAD_BYTES + bodyBytes);
  }

  /** The retry back-off of Kafka's Java client: 100 ms, doubling to 1 s, with 20% of jitter. */
  long backOffNanos(int earlierFailures) {
    double millis = Math.min(1000, 100 * Math.pow(2, earlierFailures));
    return (long) (millis * random.nextDouble(0.8, 1.2) * 1e6);
  }

  /** What a fault adds just now to the round trip of a call to this node. */
  long addedRoundTripNanos(Broker broker) {
    long nanos = 0;
    for (Watch watch : clientDelays) {
      if (watch.covers(measurements.measuredSecond())
          && watch.nodes().ids().contains(broker.id())) {
        nanos = 2 * TimeUnit.MILLISECONDS.toNanos(watch.clientDelayMillis());
      }
    }
    return nanos;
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
    return sockets.connect(eventLoop, broker, Framing.LENGTH_FIRST, null, handler);
  }

  FrameSocket open(
      Broker broker, Framing framing, @Nullable SslContext ownTls, FrameSocket.Listener listener) {
    return sockets.open(eventLoop, readBuffer, broker, framing, ownTls, listener);
  }

  Sockets sockets() {
    return sockets;
  }

  ProduceFrames produceFrames() {
    return produceFrames;
  }

  /** Room for one request, which each device uses in turn. */
  ByteBuffer request() {
    return request.clear();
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
