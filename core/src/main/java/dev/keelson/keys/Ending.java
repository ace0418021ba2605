package dev.keelson.keys;

/** Why a search has stopped, the gravest last. The ordinal is sent between nodes. */
public enum Ending {
  /** It has searched all that was saved before it began. */
  COMPLETE,
  /** It has used its budget, or filled its page. */
  MORE,
  /** A message of the key waits for a transaction to end. */
  HELD_BACK,
  /** A partition cannot be read now. */
  UNAVAILABLE,
  /** A stored batch cannot be unpacked. */
  UNREADABLE;

  Ending or(Ending other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
