package dev.keelson.cli.common;

import dev.keelson.command.CommandFailure;
import picocli.CommandLine.Option;

/** Asks before something is deleted. Where nobody can be asked, it takes {@code --yes}. */
public final class Confirmation {
  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask first. A script must give this.")
  boolean given;

  /** Whether {@link #require} will want an answer, so that its question is worth preparing. */
  public boolean isNeeded() {
    return !given;
  }

  /**
   * Returns only if the deletion may go ahead.
   *
   * @param what what would be deleted, as in "the stream scans"
   */
  @SuppressWarnings("SystemConsoleNull") // Since Java 25 it is null again without a terminal.
  public void require(String what) {
    if (given) {
      return;
    }
    var terminal = System.console();
    if (terminal == null) {
      throw new CommandFailure("this would delete " + what + ". To go ahead, add --yes.");
    }
    String answer = terminal.readLine("Delete %s? This cannot be undone. [y/N] ", what);
    if (answer == null || !answer.strip().matches("(?i)y|yes")) {
      throw new CommandFailure("nothing was deleted.");
    }
  }
}
