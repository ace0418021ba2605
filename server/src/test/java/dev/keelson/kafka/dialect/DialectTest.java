package dev.keelson.kafka.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DialectTest {
  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, true, false, false",
    "librdkafka, false, true, true",
    "confluent-kafka-python, false, true, true",
    "sarama, false, true, false",
    "'', false, false, false"
  })
  void nameOfTheSoftwareGivesItsQuirks(
      String name, boolean renumbers, boolean namesMember, boolean fetchesOnce) {
    Dialect dialect = Dialect.of(name);

    assertThat(dialect.has(Quirk.RENUMBERS_AFTER_GAP)).isEqualTo(renumbers);
    assertThat(dialect.has(Quirk.NAMES_MEMBER_WITHOUT_JOINING)).isEqualTo(namesMember);
    assertThat(dialect.has(Quirk.FETCHES_OFFSETS_ONCE)).isEqualTo(fetchesOnce);
  }
}
