package dev.keelson.mqtt.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopicMapTest {
  private final TopicMap topics =
      new TopicMap(
          Stream.of("fleet/{key}/scan/#=scans", "site/+/{key}=doors", "$iot/#=cloud")
              .map(TopicRule::parse)
              .toList());

  @ParameterizedTest
  @CsvSource({
    "scans/truck-7, scans, truck-7",
    "scans/truck-7/door, scans, truck-7/door",
    "/scans/truck-7, scans, truck-7",
    "scans, scans,",
    "scans/, scans, ''",
    "fleet/7/scan, scans, 7",
    "fleet/7/scan/front, scans, 7",
    "fleet/7/other, fleet, 7/other",
    "site/north/d1, doors, d1",
    "$iot/a/b, cloud, $iot/a/b",
  })
  void aTopicGoesByTheFirstRuleOrElseByItsFirstLevel(
      String topic, String stream, @Nullable String key) {
    assertThat(topics.destinationOf(topic)).isEqualTo(new Destination(stream, key));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/",
        "//a",
        "two words/a",
        "$SYS/load",
        "../a",
        "$delayed/60/scans/7",
        "/$scans/7"
      })
  void aTopicWhoseFirstLevelCannotNameAStreamGoesNowhere(String topic) {
    assertThat(topics.destinationOf(topic)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "a", "=s", "a=", "#/a=s", "a{key}=s", "{key}/{key}=s", "{id}=s", "a=no good"})
  void aMalformedRuleIsRefusedWithAnExample(String rule) {
    assertThatThrownBy(() -> TopicRule.parse(rule)).hasMessageContaining("Write one like");
  }

  @ParameterizedTest
  @CsvSource({
    "a/#, a, true",
    "a/#, a/b/c, true",
    "a/+, a, false",
    "a/+, a/, true",
    "+/+, /a, true",
    "+, /a, false",
    "'#', $SYS/a, false",
    "$SYS/#, $SYS/a, true",
    "a/+/c, a/b/d, false"
  })
  void filtersMatchAsTheStandardSays(String filter, String topic, boolean matches) {
    assertThat(TopicFilter.of(filter).matches(TopicFilter.levelsOf(topic))).isEqualTo(matches);
  }

  @Test
  void aMessageThatWasStoredUnderADollarSignKeepsItsTopic() {
    assertThat(topics.topicOf(new Destination("scans", "7"), "$scans/7")).isEqualTo("$scans/7");
    assertThat(topics.streamsFor(TopicFilter.of("$scans/#"))).containsExactly("scans");
  }

  @ParameterizedTest
  @CsvSource({
    "fleet/7/scan/#, scans",
    "fleet/+/scan, scans",
    "fleet/7/#, fleet scans",
    "site/+/+, doors",
    "site/#, doors site",
    "$SYS/#, mqtt-bridges"
  })
  void aFilterThatARuleMapsWhollyMatchesNoOtherStream(String filter, String streams) {
    assertThat(topics.streamsFor(TopicFilter.of(filter))).containsExactly(streams.split(" "));
  }

  @Test
  void aFilterHasAPartForEachStreamAndEachRuleThatItMayMatch() {
    assertThat(topics.partsOf(TopicFilter.of("+/7"), Stream.of("a")))
        .map(TopicFilter::toString)
        .containsExactly("a/7");
    assertThat(topics.partsOf(TopicFilter.of("#"), Stream.of("a")))
        .map(TopicFilter::toString)
        .containsExactly("a/#", "fleet/+/scan/#", "site/+/+");
  }
}
