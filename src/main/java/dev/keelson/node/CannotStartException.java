package dev.keelson.node;

/** Why a node cannot start, in one line that also says what to do. */
public final class CannotStartException extends RuntimeException {
  CannotStartException(String message) {
    super(message);
  }
}
