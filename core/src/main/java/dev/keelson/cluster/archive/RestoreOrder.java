package dev.keelson.cluster.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The steps of one restore on the control loop, and whoever waits to hear of it. */
final class RestoreOrder {
  private static final long ANSWER_AFTER_NANOS = Nanos.seconds(2);
  private static final long WANTED_FOR_NANOS = Nanos.seconds(30);

  /** A job's result, or else what went wrong. */
  private record Attempt<T>(@Nullable T result, String failure) {}

  private final Loop loop;
  private final BucketClient client;
  private final SequencedSet<Consumer<RestoreResult>> waiters = new LinkedHashSet<>();
  private String step = "Looking for the backup";
  private @Nullable String obstacle;
  private @Nullable RestoreResult result;
  private long keptUntilNanos = Long.MAX_VALUE;
  private long askedAtNanos;
  private boolean canLapse;

  RestoreOrder(Loop loop, BucketClient client) {
    this.loop = loop;
    this.client = client;
  }

  Loop loop() {
    return loop;
  }

  /** Answers when the restore has ended, or soon with its progress. */
  void await(Consumer<RestoreResult> done) {
    askedAtNanos = loop.nanos();
    waiters.add(done);
    loop.schedule(result == null ? ANSWER_AFTER_NANOS : 0, this::answer);
  }

  private void answer() {
    while (!waiters.isEmpty()) {
      keptUntilNanos = result == null ? keptUntilNanos : Long.MIN_VALUE;
      waiters
          .removeFirst()
          .accept(result == null ? new RestoreResult.Running(step, obstacle) : result);
    }
  }

  /** Whether the same order would now begin another run. */
  boolean isOver() {
    return loop.nanos() > keptUntilNanos;
  }

  /** Has the restore end at its next obstacle or step, once nobody repeats the order. */
  void lapseUnlessAsked() {
    canLapse = true;
  }

  boolean isWanted() {
    return !canLapse || loop.nanos() - askedAtNanos < WANTED_FOR_NANOS;
  }

  /** Takes the next step after a pause, if the restore is still wanted. */
  void later(long pauseNanos, Runnable next) {
    loop.schedule(
        pauseNanos,
        () -> {
          if (result != null) {
            return;
          } else if (isWanted()) {
            next.run();
          } else {
            refuse("Nothing was restored, because the order was not repeated. Ask again.");
          }
        });
  }

  void report(String nextStep) {
    step = nextStep;
    obstacle = null;
  }

  void refuse(String reason) {
    end(new RestoreResult.Refused(reason));
  }

  void end(RestoreResult outcome) {
    result = outcome;
    keptUntilNanos = loop.nanos() + ANSWER_AFTER_NANOS;
    answer();
  }

  void retry(String why, Runnable again) {
    obstacle = why;
    later(client.settings().retryNanos(), again);
  }

  /** Repeats the job until it succeeds. A damaged object is never passed over unasked. */
  <T> void persist(BucketClient.Job<T> job, Consumer<T> done) {
    attempt(job, done, failure -> retry(failure, () -> persist(job, done)));
  }

  /** The job may read another cluster's bucket, so its failure is not held against this one's. */
  <T> void attempt(BucketClient.Job<T> job, Consumer<T> done, Consumer<String> failed) {
    client.<Attempt<T>>call(
        bucket -> {
          try {
            return new Attempt<>(job.run(bucket), "");
          } catch (Bucket.BadObjectException e) {
            return new Attempt<>(
                null, e.getMessage() + ". Put it back, or delete it to do without it");
          } catch (IOException | RuntimeException e) {
            return new Attempt<>(null, String.valueOf(e.getMessage()));
          }
        },
        attempt -> {
          T value = requireNonNull(attempt).result;
          if (value == null) {
            failed.accept(attempt.failure);
          } else {
            done.accept(value);
          }
        });
  }
}
