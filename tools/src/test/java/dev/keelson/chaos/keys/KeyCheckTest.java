package dev.keelson.chaos.keys;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.chaos.Loss;
import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.keys.KeyRecord.Certainty;
import dev.keelson.chaos.keys.KeyRecord.Found;
import dev.keelson.chaos.keys.KeyRecord.History;
import dev.keelson.chaos.keys.KeyRecord.Latest;
import dev.keelson.chaos.keys.KeyRecord.Place;
import dev.keelson.chaos.keys.KeyRecord.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyCheckTest {
  private static final String KEY = "parcel-1";

  private final List<Loss> losses = new ArrayList<>();
  private final KeyRecord plain = soundRecord(false);
  private final KeyRecord compacted = soundRecord(true);

  /** Two values, a tombstone, and a value that is in doubt until it is read. */
  private KeyRecord soundRecord(boolean isCompacted) {
    var record = new KeyRecord("parcels", isCompacted, losses);
    var all = new ArrayList<Found>();
    for (int n = 1; n <= 4; n++) {
      var place = new Place(0, 10L * n);
      long sentNanos = 100L * n;
      record.writes.add(
          new Write(
              KEY, sentNanos, n == 3, false, sentNanos, sentNanos + 10, n == 4 ? null : place));
      all.add(new Found(sentNanos, place, n == 3, true));
      record.reads.add(latest(all.getLast(), sentNanos + 20));
    }
    List<Found> left = isCompacted ? List.of(all.getLast()) : all;
    record.reads.add(new History(KEY, left, 0, Long.MAX_VALUE, 0, 500, false, 500, 510));
    return record;
  }

  private static Latest latest(Found found, long atNanos) {
    return new Latest(
        KEY, List.of(found), found.isTombstone(), Certainty.CERTAIN, 2, atNanos, atNanos + 10);
  }

  @Test
  void aSoundRecordNeedsNoExcuse() {
    Verdict verdict = KeyCheck.of(List.of(plain, compacted));

    assertThat(verdict.breaches()).isEmpty();
    assertThat(verdict.excuses()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void eachWrongIsFound(KeyWrong wrong) {
    Verdict verdict = KeyCheck.of(List.of(wrong.plantedIn(plain), wrong.plantedIn(compacted)));

    assertThat(verdict.breaches()).containsKey(wrong.breaks.name());
  }

  @ParameterizedTest
  @EnumSource(names = "PAGE_SKIPS_A_MESSAGE", mode = EnumSource.Mode.EXCLUDE)
  void compactionExcusesNothingButAReplacedMessage(KeyWrong wrong) {
    assertThat(KeyCheck.of(List.of(wrong.plantedIn(compacted))).breaches())
        .containsKey(wrong.breaks.name());
  }

  @Test
  void aMessageThatWasOnlyReadMustStayToo() {
    plain.reads.add(latest(new Found(300, new Place(0, 30), true, true), 600));

    assertThat(KeyCheck.of(List.of(plain)).breaches()).containsKey("LATEST_IS_FRESH");
  }

  @Test
  void onlyAnUncertainAnswerMayMissATombstoneThatAnotherPartitionHasDropped() {
    compacted.writes.add(new Write(KEY, 600, true, true, 600, 610, new Place(1, 0)));
    List<Found> older = List.of(new Found(400, new Place(0, 40), false, true));

    compacted.reads.add(new Latest(KEY, older, false, Certainty.UNCERTAIN, 2, 700, 710));
    assertThat(KeyCheck.of(List.of(compacted)).breaches()).isEmpty();
    assertThat(KeyCheck.of(List.of(compacted)).excuses()).isNotEmpty();

    compacted.reads.add(new Latest(KEY, older, false, Certainty.CERTAIN, 2, 700, 710));
    assertThat(KeyCheck.of(List.of(compacted)).breaches()).containsKey("LATEST_IS_FRESH");
  }

  @Test
  void aRestoreExcusesOnlyTheMessagesThatItMayHaveLost() {
    plain.reads.add(latest(new Found(200, new Place(0, 20), false, true), 600));

    losses.add(new Loss(Loss.Kind.RESTORE, 350, 550, Map.of()));
    assertThat(KeyCheck.of(List.of(plain)).breaches()).containsKey("LATEST_IS_FRESH");

    losses.add(
        new Loss(Loss.Kind.RESTORE, 250, 550, Map.of(new TopicPartition("parcels", 0), 31L)));
    assertThat(KeyCheck.of(List.of(plain)).breaches()).containsKey("LATEST_IS_FRESH");

    losses.add(new Loss(Loss.Kind.RESTORE, 250, 550, Map.of()));
    assertThat(KeyCheck.of(List.of(plain)).breaches()).isEmpty();
    assertThat(KeyCheck.of(List.of(plain)).excuses()).isNotEmpty();
  }
}
