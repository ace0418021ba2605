package dev.keelson.node;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The system calls of one thread in another process, from now until that ends. */
final class Strace {
  /** A descriptor's path, or a path as an argument; but the kernel's own files need no disk. */
  private static final Pattern FILE =
      Pattern.compile("\\d</(?!proc/|sys/|dev/u?random)|[ (]\"(?!\"|/proc/|/sys/|/dev/u?random)");

  private final Process tracer;
  private final Path output;

  Strace(long pid, String threadName, Path output) throws IOException {
    this.output = output;
    // -y names descriptors, and -s 0 leaves out every string but a path.
    tracer =
        new ProcessBuilder(
                "strace",
                "-y",
                "-s",
                "0",
                "-e",
                "trace=%file,%desc,msync,sync",
                "-o",
                output.toString(),
                "-p",
                threadId(pid, threadName))
            .start();
    String said = String.valueOf(tracer.errorReader().readLine());
    assumeTrue(!said.contains("not permitted"), "this user may not trace processes");
  }

  /** Waits for the traced process to end. */
  List<String> calls() throws IOException {
    tracer.onExit().join();
    return Files.readAllLines(output);
  }

  static boolean touchesAFile(String call) {
    return FILE.matcher(call).find();
  }

  /**
   * Waits for the thread, since the shards' first one starts with the control loop's first cycle.
   */
  private static String threadId(long pid, String name) throws IOException {
    while (!Thread.currentThread().isInterrupted()) {
      try (var threads = Files.list(Path.of("/proc", String.valueOf(pid), "task"))) {
        for (Path thread : threads.toList()) {
          if (nameOf(thread).startsWith(name)) {
            return thread.getFileName().toString();
          }
        }
      }
    }
    throw new AssertionError("process " + pid + " has no thread called " + name);
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).strip();
    } catch (IOException ended) {
      return "";
    }
  }
}
