package dev.keelson.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeededRunTest {
  @Test
  void firstSeedsPass() {
    LongStream.rangeClosed(1, 200)
        .forEach(
            seed ->
                assertThatCode(() -> SeededRun.run(seed, null))
                    .as("bin/simulate --seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  void seedReplaysExactlyWithOrWithoutATrace() {
    for (long seed = 1; seed <= 10; seed++) {
      var first = new ArrayList<String>();
      var second = new ArrayList<String>();

      var summary = SeededRun.run(seed, first::add);

      assertThat(SeededRun.run(seed, second::add)).isEqualTo(summary);
      assertThat(second.equals(first)).as("the traces of seed %d are equal", seed).isTrue();
      assertThat(SeededRun.run(seed, null)).isEqualTo(summary);
    }
  }
}
