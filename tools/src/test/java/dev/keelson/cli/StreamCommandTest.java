package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamCommandTest {
  @ParameterizedTest
  @CsvSource({
    "retention.ms, -1, retention.ms, 1000, true",
    "retention.ms, -1, retention.ms, , false",
    "retention.ms, 1000, retention.ms, , false",
    "retention.ms, -1, retention.bytes, 1000, true",
    "retention.ms, -1, cleanup.policy, compact, true",
    "cleanup.policy, compact, cleanup.policy, , false",
    "cleanup.policy, compact, delete.retention.ms, 0, true",
    "retention.ms, 1000, retention.ms, -1, false",
    "retention.ms, -1, compression.type, zstd, false"
  })
  void everyWayToKeepLessIsAskedAbout(
      String name, String value, String changed, String newValue, boolean isAsked) {
    var changes = new SettingChanges(Collections.singletonMap(changed, newValue));

    assertThat(changes.keepLessThan(SettingChanges.settingsOf(Map.of(name, value))))
        .isEqualTo(isAsked);
  }
}
