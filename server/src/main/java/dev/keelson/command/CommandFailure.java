package dev.keelson.command;

/** Ends a command with status 1 and one line, which says what happened and what to do. */
public final class CommandFailure extends RuntimeException {
  public CommandFailure(String message) {
    super(message);
  }

  public CommandFailure(String message, Throwable cause) {
    super(message, cause);
  }
}
