package dev.keelson.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.bench.flood.Flood;
import dev.keelson.bench.flood.Flood.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class FloodTest {
  @Test
  void floodsTakeEqualTurnsWithAQuietSecondBeforeEach() {
    assertThat(Flood.inTurn(List.of("large", "http-tiny:8"), 20))
        .containsExactly(new Flood(Kind.LARGE, 1, 1, 10), new Flood(Kind.HTTP_TINY, 8, 11, 20));
  }

  @Test
  void aMistakeSaysWhatToWrite() {
    assertThatThrownBy(() -> Flood.inTurn(List.of("huge"), 20)).hasMessageContaining("http-large");
    assertThatThrownBy(() -> Flood.inTurn(List.of("large"), 1)).hasMessageContaining("--seconds");
  }
}
