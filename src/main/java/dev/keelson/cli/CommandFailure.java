package dev.keelson.cli;

/** Ends a command with status 1 and one line, which says what happened and what to do. */
final class CommandFailure extends RuntimeException {
  CommandFailure(String message) {
    super(message);
  }

  CommandFailure(String message, Throwable cause) {
    super(message, cause);
  }
}
