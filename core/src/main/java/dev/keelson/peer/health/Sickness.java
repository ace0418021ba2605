package dev.keelson.peer.health;

/** Why a sick node is late. The ordinal is sent. */
public enum Sickness {
  STALLING("keeps standing still, or is short of CPU"),
  LOSING_PACKETS("seems to be losing packets"),
  FAR_AWAY("is further away than its peers, or has narrower links");

  private final String words;

  Sickness(String words) {
    this.words = words;
  }

  /** Completes a sentence that begins with the node's name. */
  public String words() {
    return words;
  }
}
