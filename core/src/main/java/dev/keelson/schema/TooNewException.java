package dev.keelson.schema;

/** The bytes are not damaged, but only a later release of Keelson can read them. */
public final class TooNewException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** {@code what} names the part that this release does not know, such as "field 3". */
  public TooNewException(String what) {
    super("a later release of Keelson wrote " + what + ", which this release cannot read");
  }
}
