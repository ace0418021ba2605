package dev.keelson.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A run of an installed program, with all that it printed. */
public record Program(int exitCode, String out, String err) {
  public static Program run(byte[] input, List<String> command) {
    try {
      Path stdin = Files.write(Files.createTempFile("keelson-", ".in"), input);
      Path stderr = Files.createTempFile("keelson-", ".err");
      try {
        var builder = new ProcessBuilder(command).redirectInput(stdin.toFile());
        Process process = builder.redirectError(stderr.toFile()).start();
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Program(process.onExit().join().exitValue(), out, Files.readString(stderr));
      } finally {
        Files.delete(stdin);
        Files.delete(stderr);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Program run(String input, String... command) {
    return run(input.getBytes(UTF_8), List.of(command));
  }

  static Path onPath(String... names) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .flatMap(folder -> Stream.of(names).map(name -> Path.of(folder, name)))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new AssertionError("install " + names[0] + ", as .ci/run does"));
  }

  /** What it printed, provided that it succeeded. */
  public String output() {
    if (exitCode != 0) {
      throw new AssertionError("exit code " + exitCode + ":\n" + out + err);
    }
    return out;
  }
}
