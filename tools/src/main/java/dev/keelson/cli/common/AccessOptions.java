package dev.keelson.cli.common;

import dev.keelson.command.CommandFailure;
import dev.keelson.security.client.ClientAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * How a command signs in to a secured cluster. No option takes a password, since any user of the
 * machine can list a process's arguments.
 */
public final class AccessOptions {
  @Option(names = "--user", paramLabel = "NAME", description = "Use TLS, and sign in as this user.")
  @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds that user's password. Otherwise it is KEELSON_PASSWORD, or asked for.")
  @Nullable Path passwordFile;

  @Option(names = "--ca", paramLabel = "FILE", description = "The cluster's ca.pem.")
  @Nullable Path authorityFile;

  private @Nullable ClientAccess access;

  /** Null for a cluster that is not secured. */
  public @Nullable ClientAccess access() {
    if (user == null && (authorityFile != null || passwordFile != null)) {
      throw new CommandFailure("a secured cluster asks who you are. Add --user NAME.");
    }
    if (user != null && access == null) {
      access = new ClientAccess(authorityFile, user, password());
    }
    return access;
  }

  /** The first line of a file. */
  public static String readPassword(Path file) {
    try {
      return Files.readString(file)
          .replace("\uFEFF", "")
          .lines()
          .findFirst()
          .filter(line -> !line.isEmpty())
          .orElseThrow(() -> new CommandFailure(file + " is empty. Put a password in it."));
    } catch (IOException e) {
      throw new CommandFailure("cannot read the password in " + file + ".", e);
    }
  }

  @SuppressWarnings("SystemConsoleNull") // Since Java 25 it is null again without a terminal.
  private String password() {
    if (passwordFile != null) {
      return readPassword(passwordFile);
    }
    String fromEnvironment = System.getenv("KEELSON_PASSWORD");
    if (fromEnvironment != null) {
      return fromEnvironment;
    }
    var terminal = System.console();
    char[] typed = terminal == null ? null : terminal.readPassword("Password for %s: ", user);
    if (typed == null) {
      throw new CommandFailure("--user needs a password. Add --password-file FILE.");
    }
    return new String(typed);
  }
}
