package dev.keelson.access;

import java.util.function.BooleanSupplier;

/**
 * A user who has shown who they are, by a password or in any other way.
 *
 * @param proof holds until what was shown is changed, revoked or out of date. Any loop asks it, for
 *     each batch, so it must be quick.
 */
public record Identity(String user, BooleanSupplier proof) {
  public boolean isCurrent() {
    return proof.getAsBoolean();
  }
}
