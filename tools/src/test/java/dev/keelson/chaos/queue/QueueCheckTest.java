package dev.keelson.chaos.queue;

import static dev.keelson.chaos.queue.QueueWorkload.DELIVERY_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.chaos.Loss;
import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.queue.QueueRecord.Ack;
import dev.keelson.chaos.queue.QueueRecord.Counts;
import dev.keelson.chaos.queue.QueueRecord.Delivery;
import dev.keelson.chaos.queue.QueueRecord.Door;
import dev.keelson.chaos.queue.QueueRecord.Letter;
import dev.keelson.chaos.queue.QueueRecord.Outcome;
import dev.keelson.chaos.queue.QueueRecord.Place;
import dev.keelson.chaos.queue.QueueRecord.Saved;
import dev.keelson.chaos.queue.QueueRecord.Stored;
import dev.keelson.chaos.queue.QueueRecord.Verb;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QueueCheckTest {
  private static final String GROUP = QueueWorkload.ONLY_HTTP;

  private final QueueRecord record = new QueueRecord(new ArrayList<>(), new ArrayList<>());

  @BeforeEach
  void recordASoundRun() {
    ack(give(publish("plain"), Door.HTTP, 1, 10), Verb.ACCEPT, 11, Outcome.DONE);

    Stored hung = publish("hung");
    Delivery late = give(hung, Door.HTTP, 1, 10);
    ack(give(hung, Door.KAFKA, 2, 14), Verb.ACCEPT, 15, Outcome.UNKNOWN);
    ack(late, Verb.ACCEPT, 16, Outcome.REFUSED);

    Stored invalid = publish("invalid");
    ack(give(invalid, Door.KAFKA, 1, 10), Verb.REJECT, 11, Outcome.DONE);
    record.letters.add(new Letter(GROUP, invalid.job(), invalid.place(), 1, true));

    Stored poison = publish("poison");
    for (int count = 1; count <= DELIVERY_LIMIT; count++) {
      give(poison, Door.HTTP, count, 10 * count);
    }
    record.letters.add(new Letter(GROUP, poison.job(), poison.place(), DELIVERY_LIMIT, false));
    record.counts.add(new Counts(GROUP, 0, 2, 0));
  }

  @Test
  void aSoundRecordNeedsNoExcuse() {
    Verdict verdict = QueueCheck.of(record);

    assertThat(verdict.breaches()).isEmpty();
    assertThat(verdict.excuses()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void eachWrongIsFound(QueueWrong wrong) {
    assertThat(QueueCheck.of(wrong.plantedIn(record)).breaches()).containsKey(wrong.breaks.name());
  }

  @Test
  void aRestoreExcusesOnlyTheAcceptancesThatItMayHaveLost() {
    QueueRecord repeated = QueueWrong.GIVEN_AFTER_ACCEPTANCE.plantedIn(record);

    record.losses.add(new Loss(Loss.Kind.RESTORE, nanos(100), nanos(170), Map.of()));
    assertThat(QueueCheck.of(repeated).breaches()).containsKey("ENDED_STAYS_ENDED");

    record.losses.add(new Loss(Loss.Kind.RESTORE, nanos(5), nanos(12), Map.of()));
    assertThat(QueueCheck.of(repeated).breaches()).isEmpty();
    assertThat(QueueCheck.of(repeated).excuses()).isNotEmpty();
  }

  private Stored publish(String job) {
    var stored = new Stored(job, new Place(0, record.stored.size()));
    record.saved.add(new Saved(job, nanos(1), nanos(2)));
    record.stored.add(stored);
    return stored;
  }

  private Delivery give(Stored job, Door door, int count, int second) {
    var delivery =
        new Delivery(
            GROUP, "worker", door, job.job(), job.place(), count, nanos(second), nanos(second) + 1);
    record.deliveries.add(delivery);
    return delivery;
  }

  private void ack(Delivery delivery, Verb verb, int second, Outcome outcome) {
    record.acks.add(new Ack(delivery, verb, false, nanos(second), nanos(second) + 1, outcome));
  }

  private static long nanos(int seconds) {
    return Duration.ofSeconds(seconds).toNanos();
  }
}
