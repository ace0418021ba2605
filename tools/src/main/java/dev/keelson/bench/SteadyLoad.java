package dev.keelson.bench;

import dev.keelson.bench.result.LatencyHistogram;
import dev.keelson.bench.result.Numbers;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Publishes that are timed beside some other work, from now on. It never waits for an answer, and
 * counts each wait from when the publish was due.
 */
final class SteadyLoad {
  private final long startNanos = System.nanoTime();
  private final AtomicLong failures = new AtomicLong();
  private final Thread thread;

  /** The waits, by the second in which each publish was due. */
  private final TreeMap<Long, LatencyHistogram> seconds = new TreeMap<>();

  SteadyLoad(
      KafkaProducer<byte[], byte[]> producer,
      int rate,
      Function<SplittableRandom, ProducerRecord<byte[], byte[]>> records) {
    thread = Thread.ofPlatform().daemon().start(() -> publish(producer, rate, records));
  }

  private void publish(
      KafkaProducer<byte[], byte[]> producer,
      int rate,
      Function<SplittableRandom, ProducerRecord<byte[], byte[]>> records) {
    var random = new SplittableRandom(2);
    try (producer) {
      for (long dueNanos = startNanos; !Thread.interrupted(); ) {
        long earlyNanos = dueNanos - System.nanoTime();
        if (earlyNanos > 0) {
          LockSupport.parkNanos(earlyNanos);
          continue;
        }
        long due = dueNanos;
        producer.send(
            records.apply(random),
            (_, error) -> {
              failures.addAndGet(error == null ? 0 : 1);
              seconds
                  .computeIfAbsent(secondAt(due), _ -> new LatencyHistogram())
                  .record(System.nanoTime() - due);
            });
        dueNanos += (long) (random.nextExponential() * 1e9 / rate);
      }
    }
  }

  long secondAt(long nanos) {
    return Duration.ofNanos(nanos - startNanos).toSeconds();
  }

  /** Returns how many publishes have failed. */
  long stop() throws InterruptedException {
    thread.interrupt();
    thread.join();
    return failures.get();
  }

  /** Only once it has stopped. */
  String figures(String name, long fromSecond, long toSecond) {
    var all = new LatencyHistogram();
    double worstMillis = 0;
    for (LatencyHistogram second : seconds.subMap(fromSecond, toSecond).values()) {
      all.add(second);
      worstMillis = Math.max(worstMillis, second.quantileMillis(0.99));
    }
    return "%1$s_p50_ms=%2$s %1$s_p99_ms=%3$s %1$s_worst_second_p99_ms=%4$s"
        .formatted(
            name,
            Numbers.plain(all.quantileMillis(0.5)),
            Numbers.plain(all.quantileMillis(0.99)),
            Numbers.plain(worstMillis));
  }
}
