package dev.keelson.peer.identity;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a node from voting while a peer knows of a recovery that this node has not heard of.
 *
 * <p>An operator may have recovered some of this node's partitions while it was away. Together with
 * other returning nodes it could be their old majority, and elect a second leader. So each
 * handshake carries the metadata version of the sender's latest recovery, and the node votes in no
 * partition until its own metadata is that new. The metadata then stops the replicas concerned, and
 * all other replicas go on as they were.
 */
public final class RecoveryFence {
  /**
   * For each linked peer, the version of its latest recovery, if newer than this node's metadata.
   */
  private final Map<Integer, Long> unheard = new HashMap<>();

  private long metadataVersion;
  private long lastRecoveryVersion;

  RecoveryFence() {}

  /** Call this only after the replicas have been told of the metadata. */
  public void onMetadata(long version, long recoveryVersion) {
    metadataVersion = version;
    lastRecoveryVersion = recoveryVersion;
    unheard.values().removeIf(theirs -> theirs <= version);
  }

  long lastRecoveryVersion() {
    return lastRecoveryVersion;
  }

  void linkUp(int node, long theirRecoveryVersion) {
    if (theirRecoveryVersion > metadataVersion) {
      unheard.put(node, theirRecoveryVersion);
    }
  }

  /** Stops waiting for the peer's metadata. No other node may have it, so it might never arrive. */
  void linkDown(int node) {
    unheard.remove(node);
  }

  boolean allowsVotes() {
    return unheard.isEmpty();
  }
}
