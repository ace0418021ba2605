package dev.keelson.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SettingEditTest {
  @Test
  void subtractingComparesEachStoredItemAFewTimesAtMost() {
    int[] comparisons = {0};
    class Stored {
      @Override
      public boolean equals(@Nullable Object other) {
        comparisons[0]++;
        return this == other;
      }

      @Override
      public int hashCode() {
        return 7;
      }
    }
    String given =
        IntStream.range(0, 1_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    var edit =
        new SettingEdit(
            TopicSetting.LEADER_REPLICATION_THROTTLED_REPLICAS,
            SettingEdit.Operation.SUBTRACT,
            given);
    List<Stored> stored = Stream.generate(Stored::new).limit(1_000).toList();

    assertThat((List<?>) edit.applyTo(stored)).hasSize(1_000);
    assertThat(comparisons[0]).isLessThan(10_000);
  }
}
