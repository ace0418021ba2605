package dev.keelson.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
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
    var edit = new SettingEdit(TopicSetting.CLEANUP_POLICY, SettingEdit.Operation.SUBTRACT, given);
    List<Stored> stored = Stream.generate(Stored::new).limit(1_000).toList();

    assertThat((List<?>) edit.applyTo(stored)).hasSize(1_000);
    assertThat(comparisons[0]).isLessThan(10_000);
  }

  @Test
  void listThatMayBeLongIsKeptAsTheTextThatTheMetadataCounts() {
    var setting = TopicSetting.LEADER_REPLICATION_THROTTLED_REPLICAS;

    assertThat(SettingEdit.set(setting, " 0:1 , 0:2,0:1").applyTo("")).isEqualTo("0:1,0:2");
    assertThat(new SettingEdit(setting, SettingEdit.Operation.APPEND, "0:1").applyTo(""))
        .isEqualTo("0:1");
    assertThat(new SettingEdit(setting, SettingEdit.Operation.APPEND, "1:3,0:1").applyTo("0:1"))
        .isEqualTo("0:1,1:3");
    assertThat(new SettingEdit(setting, SettingEdit.Operation.SUBTRACT, "0:1").applyTo("0:1,1:3"))
        .isEqualTo("1:3");
  }

  /** These take a few milliseconds, and half a minute if each space starts a search for a comma. */
  @Test
  void itemsThatAreFullOfSpacesAreReadInLinearTime() {
    String text = "a" + " ".repeat(4_094) + "b";
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long beforeNanos = threads.getCurrentThreadCpuTime();

    for (int i = 0; i < 2_000; i++) {
      assertThat(SettingEdit.set(TopicSetting.CLEANUP_POLICY, text).text()).isNotEmpty();
    }

    assertThat(threads.getCurrentThreadCpuTime() - beforeNanos).isLessThan(Nanos.seconds(3));
  }
}
