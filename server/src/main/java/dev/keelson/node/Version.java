package dev.keelson.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The version in the build file. */
public final class Version {
  private Version() {}

  public static String current() {
    try (var in = requireNonNull(Version.class.getResourceAsStream("/keelson-version.txt"))) {
      return new String(in.readAllBytes(), UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
