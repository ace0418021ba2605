package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A command that has ended, with all that it printed. */
public record Ran(int exitCode, String out, String err) {
  public static Ran program(byte[] input, List<String> command) {
    try {
      Path stdin = Files.write(Files.createTempFile("keelson-", ".in"), input);
      Path stderr = Files.createTempFile("keelson-", ".err");
      try {
        var builder = new ProcessBuilder(command).redirectInput(stdin.toFile());
        Process process = builder.redirectError(stderr.toFile()).start();
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Ran(process.onExit().join().exitValue(), out, Files.readString(stderr));
      } finally {
        Files.delete(stdin);
        Files.delete(stderr);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Ran program(String input, String... command) {
    return program(input.getBytes(UTF_8), List.of(command));
  }

  /** In this process, which spares a JVM's start. */
  public static Ran keelson(String... words) {
    // A time limit only interrupts a test, which may be running a command in a loop.
    if (Thread.currentThread().isInterrupted()) {
      throw new AssertionError("interrupted before: keelson " + String.join(" ", words));
    }
    var out = new StringWriter();
    var err = new StringWriter();
    var command = Keelson.commandLine().setOut(new PrintWriter(out)).setErr(new PrintWriter(err));
    int exitCode = command.execute(words);
    return new Ran(exitCode, out.toString(), err.toString());
  }

  /** What it printed, provided that it succeeded. */
  public String output() {
    if (exitCode != 0) {
      throw new AssertionError("exit code " + exitCode + ":\n" + out + err);
    }
    return out;
  }
}
