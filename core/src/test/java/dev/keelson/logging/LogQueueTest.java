package dev.keelson.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

class LogQueueTest {
  @Test
  void aStalledOutputCostsLinesButNeverHoldsUpTheCaller() throws IOException {
    var unread = new PipedInputStream();
    var queue = new LogQueue(new PrintStream(new PipedOutputStream(unread), true, UTF_8));
    var log = new QueuedLogger("dev.keelson.Story", Level.INFO, queue);

    for (int i = 0; i < 3 * LogQueue.MAX_LINES; i++) {
      log.info("line {}\nforged", i);
    }

    var output = new BufferedReader(new InputStreamReader(unread, UTF_8));
    assertThat(output.readLine()).endsWith("INFO  Story: line 0 forged");
    assertThat(output.lines().filter(line -> line.contains("dropped")).findFirst()).isPresent();
  }
}
