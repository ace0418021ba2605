package dev.keelson.store;

import java.io.IOException;

/** The data folder must not be used. The message is one line that says what to do. */
public final class UnusableFolderException extends IOException {
  public UnusableFolderException(String message) {
    super(message);
  }

  /**
   * An error in reading says nothing about what a file holds: the cause may be its permissions, or
   * a volume that falters for a moment. So it stops a start, unless it is shown to be a bad sector.
   */
  public static UnusableFolderException unreadable(Object folder, String name, IOException error) {
    var failure =
        new UnusableFolderException(
            "cannot read %s in %s (%s). No data was given up. Check the disk, and the owner and mode of the files, then start again."
                .formatted(name, folder, error));
    failure.initCause(error);
    return failure;
  }
}
