package dev.keelson.logging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class BoundedLogTest {
  private final AtomicLong nanos = new AtomicLong();
  private final BoundedLog log =
      new BoundedLog(LoggerFactory.getLogger(BoundedLog.class), nanos::get);

  private static List<String> linesOf(Runnable task) {
    var lines = new ArrayList<String>();
    ScopedValue.where(LogDiversion.CURRENT, (_, line, _) -> lines.add(line)).run(task);
    return lines;
  }

  @Test
  void aFloodIsCutShortForAWhileAndHidesNoOtherReason() {
    assertThat(
            linesOf(() -> IntStream.range(0, 999).forEach(i -> log.info("Closing " + i, "idle"))))
        .hasSize(BoundedLog.LINES_PER_REASON)
        .last()
        .asString()
        .contains("go unlogged");
    assertThat(linesOf(() -> log.info("Closing", "full"))).containsExactly("Closing: full");

    nanos.set(Nanos.seconds(BoundedLog.PERIOD_SECONDS));

    assertThat(linesOf(() -> log.info("Closing", "idle"))).containsExactly("Closing: idle");
  }

  @Test
  void aClientThatChoosesTheReasonsCannotFillTheLog() {
    assertThat(linesOf(() -> IntStream.range(0, 999).forEach(i -> log.info("Closing", "key " + i))))
        .hasSize(BoundedLog.MAX_REASONS + BoundedLog.LINES_PER_REASON);
  }
}
