package dev.keelson.local;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Cleans up after this process however it ends, kill -9 included. A shell is told of each change to
 * the set of live nodes, and kills the last set when its input closes. SIGKILL ends paused nodes
 * too.
 */
final class Reaper {
  private static final String SCRIPT =
      """
      trap '' INT TERM HUP
      while read -r now; do pids=$now; done
      if [ -n "$pids" ]; then kill -9 $pids; sleep 1; fi
      if [ -n "$1" ]; then rm -rf "$1"; fi
      """;

  private final Process shell;
  private final Set<Long> pids = new HashSet<>();
  private boolean closed;

  Reaper(@Nullable Path doomedDirectory) throws IOException {
    String doomed = doomedDirectory == null ? "" : doomedDirectory.toString();
    shell =
        new ProcessBuilder("sh", "-c", SCRIPT, "keelson-reaper", doomed)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
  }

  synchronized void watch(Process node) {
    pids.add(node.pid());
    tell();
    node.onExit().thenRun(() -> forget(node));
  }

  /** Call once every node has ended. */
  synchronized void close() throws IOException {
    pids.clear();
    tell();
    closed = true;
    shell.getOutputStream().close();
    awaitExit(shell);
  }

  /**
   * Does not use {@code onExit}, which runs on the common pool: on two cores that is a single
   * thread.
   */
  static int awaitExit(Process process) {
    boolean interrupted = false;
    while (process.isAlive()) {
      try {
        process.waitFor();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    return process.exitValue();
  }

  private synchronized void forget(Process node) {
    pids.remove(node.pid());
    tell();
  }

  private void tell() {
    if (closed) {
      return;
    }
    String line = pids.stream().map(String::valueOf).collect(joining(" ", "", "\n"));
    try {
      shell.getOutputStream().write(line.getBytes(US_ASCII));
      shell.getOutputStream().flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
