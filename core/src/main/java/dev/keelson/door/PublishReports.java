package dev.keelson.door;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import java.util.Arrays;
import java.util.Objects;

/** Collects the ends of one loop's publishes, and sends them to a listener on the control loop. */
public final class PublishReports {
  /** All loops send at the same moments, so that the control loop is seldom woken. */
  private static final long PERIOD_NANOS = Nanos.millis(50);

  private static final Outcome SAVED = new Outcome.Saved(-1);
  private static final int FIELDS = 3;

  private final Loop loop;
  private final PublishListener listener;
  private long[] numbers = new long[16 * FIELDS];
  private Outcome[] outcomes = new Outcome[16];
  private int count;

  public PublishReports(Loop loop, PublishListener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  public void add(Outcome outcome, int messages, int bytes, long latencyNanos) {
    if (count == 0) {
      loop.schedule(PERIOD_NANOS - loop.nanos() % PERIOD_NANOS, this::send);
    } else if (count == outcomes.length) {
      numbers = Arrays.copyOf(numbers, 2 * count * FIELDS);
      outcomes = Arrays.copyOf(outcomes, 2 * count);
    }
    numbers[FIELDS * count] = messages;
    numbers[FIELDS * count + 1] = bytes;
    numbers[FIELDS * count + 2] = latencyNanos;
    // Nearly all are saved, and storing a reference in a long-lived array costs the collector.
    if (!(outcome instanceof Outcome.Saved)) {
      outcomes[count] = outcome;
    }
    count++;
  }

  private void send() {
    long[] sentNumbers = Arrays.copyOf(numbers, FIELDS * count);
    Outcome[] sent = Arrays.copyOf(outcomes, count);
    Arrays.fill(outcomes, 0, count, null);
    count = 0;
    loop.loops()
        .control()
        .execute(
            () -> {
              for (int i = 0; i < sent.length; i++) {
                int at = FIELDS * i;
                listener.published(
                    Objects.requireNonNullElse(sent[i], SAVED),
                    (int) sentNumbers[at],
                    (int) sentNumbers[at + 1],
                    sentNumbers[at + 2]);
              }
            });
  }
}
