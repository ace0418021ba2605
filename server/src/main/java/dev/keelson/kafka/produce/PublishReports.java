package dev.keelson.kafka.produce;

import dev.keelson.loop.Lane;
import dev.keelson.partition.Outcome;
import java.util.Arrays;

/**
 * Collects the ends of one lane's publishes, and tells a serial listener of them in the next pause.
 */
final class PublishReports {
  private static final Outcome SAVED = new Outcome.Saved(-1);
  private static final int FIELDS = 3;

  private final PublishListener listener;
  private long[] saved = new long[16 * FIELDS];
  private int used;

  PublishReports(PublishListener listener) {
    this.listener = listener;
  }

  void add(Outcome outcome, int messages, int bytes, long latencyNanos) {
    if (!(outcome instanceof Outcome.Saved) || Lane.current() == null) {
      Lane.atNextPause(() -> listener.published(outcome, messages, bytes, latencyNanos));
      return;
    }
    if (used == 0) {
      Lane.atNextPause(this::report);
    } else if (used == saved.length) {
      saved = Arrays.copyOf(saved, 2 * used);
    }
    saved[used++] = messages;
    saved[used++] = bytes;
    saved[used++] = latencyNanos;
  }

  private void report() {
    for (int i = 0; i < used; i += FIELDS) {
      listener.published(SAVED, (int) saved[i], (int) saved[i + 1], saved[i + 2]);
    }
    used = 0;
  }
}
