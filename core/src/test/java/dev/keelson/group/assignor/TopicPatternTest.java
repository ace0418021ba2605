package dev.keelson.group.assignor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicPatternTest {
  @ParameterizedTest
  @ValueSource(strings = {"scans-.*", "(?i)SCANS-\\d{4}-\\d{2}", "(depots|scans)(-\\d{1,4}){2}"})
  void usualExpressionsMatch(String regex) {
    assertThat(TopicPattern.compile(regex).matches("scans-2027-01")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scans(",
        "(?=scans)",
        "(.*a){0,256}",
        "((a{1000}){1000}){1000}",
        "((a{1,999}){999,}){999}",
        "a{1000}\\Q\\E{1000}",
        "(?i)\u1c80",
        "(?i)\\x{1c80}",
        "(?i)\\pL"
      })
  void whatIsMalformedOrWouldNotCompileQuicklyIsRefused(String regex) {
    assertThatIllegalArgumentException().isThrownBy(() -> TopicPattern.compile(regex));
  }

  @Test
  void groupsThatCouldOverflowTheStackAreRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TopicPattern.compile("(".repeat(201) + "a" + ")".repeat(201)));
  }

  @Test
  void theLargestThatAreAcceptedCompile() {
    assertThat(TopicPattern.compile("(b|c".repeat(200) + ")*".repeat(200) + "a").matches("a"))
        .isTrue();
    assertThat(TopicPattern.compile("(a?){0,255}").matches("a")).isTrue();
    assertThat(TopicPattern.compile("(?i)[\\x00-\\777]+").matches("a")).isTrue();
  }
}
