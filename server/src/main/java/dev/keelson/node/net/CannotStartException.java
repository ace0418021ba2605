package dev.keelson.node.net;

/** Why a node cannot start, in one line that also says what to do. */
public final class CannotStartException extends RuntimeException {
  public CannotStartException(String message) {
    super(message);
  }
}
