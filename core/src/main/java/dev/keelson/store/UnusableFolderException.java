package dev.keelson.store;

import java.io.IOException;

/** The data folder must not be used. The message is one line that says what to do. */
public final class UnusableFolderException extends IOException {
  public UnusableFolderException(String message) {
    super(message);
  }
}
