package dev.keelson.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Another process, and all that it has printed so far. */
final class Program implements AutoCloseable {
  private static final long HANG_SECONDS = 120;

  private final Process process;
  private final Thread reader;
  private final List<String> lines = new CopyOnWriteArrayList<>();

  Program(List<String> command) {
    try {
      process = new ProcessBuilder(command).redirectErrorStream(true).start();
    } catch (IOException e) {
      throw new UncheckedIOException(command.getFirst() + " is missing; .ci/run installs it", e);
    }
    reader =
        Thread.ofPlatform().daemon().start(() -> process.inputReader().lines().forEach(lines::add));
  }

  /** Runs a command to a successful end, and returns what it printed. */
  static String run(List<String> command, List<String> input) throws Exception {
    try (var program = new Program(command)) {
      try (var in = program.process.outputWriter(UTF_8)) {
        for (String line : input) {
          in.write(line + "\n");
        }
      }
      program.awaitSuccess();
      return program.toString();
    }
  }

  List<String> lines() {
    return List.copyOf(lines);
  }

  /** Sends SIGTERM, and waits for a clean exit. */
  void stop() throws InterruptedException {
    process.toHandle().destroy();
    awaitSuccess();
  }

  private void awaitSuccess() throws InterruptedException {
    boolean ended = process.waitFor(HANG_SECONDS, TimeUnit.SECONDS);
    assertThat(ended).as("ended, having printed:%n%s", this).isTrue();
    reader.join();
    assertThat(process.exitValue()).as("exit status, having printed:%n%s", this).isZero();
  }

  @Override
  public void close() {
    process.toHandle().destroyForcibly();
  }

  @Override
  public String toString() {
    return String.join("\n", lines);
  }
}
