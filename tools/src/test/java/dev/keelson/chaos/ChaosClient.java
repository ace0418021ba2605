package dev.keelson.chaos;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Somebody who uses the cluster, a step at a time on a thread of their own, until told to stop. */
public abstract class ChaosClient {
  /** Shorter than a stock client's, so that a paused node does not hold up a run for long. */
  public static final Duration TIMEOUT = Duration.ofSeconds(3);

  protected final String name;
  protected final ChaosCluster cluster;
  protected final ClientHistory history;
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean stopping;

  protected ChaosClient(String name, ChaosCluster cluster, ClientHistory history) {
    this.name = name;
    this.cluster = cluster;
    this.history = history;
  }

  protected abstract void step();

  /** Settles what is still unanswered, and lets go of connections. */
  protected abstract void finish();

  public final void start() {
    Thread.ofPlatform().name(name).daemon().start(this::run);
  }

  public final void stop() {
    stopping = true;
  }

  public final void join() throws InterruptedException {
    ended.await();
  }

  protected final Map<String, Object> kafkaSettings(Map<String, Object> own) {
    var settings = new HashMap<>(own);
    settings.put("bootstrap.servers", cluster.bootstrapServers());
    settings.put("client.id", name);
    settings.put("request.timeout.ms", (int) TIMEOUT.toMillis());
    settings.put("socket.connection.setup.timeout.ms", TIMEOUT.toMillis());
    settings.put("socket.connection.setup.timeout.max.ms", TIMEOUT.toMillis());
    return settings;
  }

  protected final KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> own) {
    var bytes = new ByteArrayDeserializer();
    return new KafkaConsumer<>(kafkaSettings(own), bytes, bytes);
  }

  protected final void rest(int millis) {
    LockSupport.parkNanos(Duration.ofMillis(millis).toNanos() * (cluster.isLight ? 4 : 1));
  }

  private void run() {
    try {
      while (!stopping) {
        step();
      }
      finish();
    } catch (RuntimeException e) {
      history.breach(Promise.NO_FATAL_ERROR, name + " got " + e + ", caused by " + e.getCause());
    } finally {
      ended.countDown();
    }
  }
}
