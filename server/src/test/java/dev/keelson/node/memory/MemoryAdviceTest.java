package dev.keelson.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryAdviceTest {
  private final List<String> warnings = new ArrayList<>();
  private final MemoryAdvice advice = new MemoryAdvice(new Memory(640L << 20), 0, 0, warnings::add);
  private long nowNanos;
  private long position;

  @Test
  void aLoadThatFitsGetsNoAdvice() {
    write(0, 60);
    write(60, 60);

    assertThat(warnings).isEmpty();
  }

  @Test
  void aLoadThatNeedsMoreIsToldHowMuchEveryTenMinutes() {
    write(380, 600);
    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("380 MB", "0.4 s", "--memory from 640m to 6g");

    write(380, 10);
    assertThat(warnings).hasSize(2);
  }

  private void write(int megabytesPerSecond, int seconds) {
    for (int left = seconds; left > 0; left -= 10) {
      nowNanos += Nanos.seconds(10);
      position += megabytesPerSecond * 10_000_000L;
      advice.review(nowNanos, position);
    }
  }
}
