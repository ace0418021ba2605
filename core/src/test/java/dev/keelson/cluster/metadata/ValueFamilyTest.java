package dev.keelson.cluster.metadata;

import static dev.keelson.cluster.metadata.ValueFamily.ONLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.ValueFamily.MergeRule;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueFamilyTest {
  @Test
  void keysAndValuesAreStoredAsReleased() {
    assertThat(ValueFamily.DEAD_NODES.put(7, true)).isEqualTo(stored("dead/7", ""));
    assertThat(ValueFamily.PAUSE.put(ONLY, 258L))
        .isEqualTo(stored("paused-cleanup", "0000000000000102"));
    assertThat(ValueFamily.PAUSED_SETTINGS.put(9L, (byte) 29))
        .isEqualTo(stored("paused-cleanup/9", "1d"));
    assertThat(ValueFamily.CLAIMED_IDS.put(ONLY, 1L))
        .isEqualTo(stored("ids/partitions", "0000000000000001"));
  }

  @ParameterizedTest
  @CsvSource({
    "u/eve/1, RIGHT",
    "a/eve/2/3/3/3/scans, RIGHT",
    "a/eve/2/3/3/2/scans, DENIAL",
    "a/eve/, RIGHT",
    "q/eve/0, LISTED",
    "paused-cleanup, OF_ONE_HISTORY"
  })
  void aKeyHasTheMergeRuleOfItsFamily(String key, MergeRule rule) {
    assertThat(ValueFamily.mergeRuleOf(key)).isEqualTo(rule);
  }

  @Test
  void aKeyOfNoFamilyIsOnlyListedByAMerge() {
    assertThat(ValueFamily.mergeRuleOf("paused-cleanup-later")).isEqualTo(MergeRule.LISTED);
  }

  private static Change stored(String key, String hex) {
    return new Change.ValuePut(key, ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
  }
}
