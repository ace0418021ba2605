package dev.keelson.peer.health;

/** Why a sick node is late. The ordinal is sent. */
public enum Sickness {
  STALLING("keeps standing still, or is short of CPU"),
  LOSING_PACKETS("seems to be losing packets"),
  FAR_AWAY("answers late on most links: its host is busy, its links are narrow, or it is far away");

  private final String words;

  Sickness(String words) {
    this.words = words;
  }

  /** Completes a sentence that begins with the node's name. */
  public String words() {
    return words;
  }
}
