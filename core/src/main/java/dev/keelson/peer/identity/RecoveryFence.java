package dev.keelson.peer.identity;

import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a node from voting, committing and acknowledging while a peer may know of a recovery that
 * this node has not heard of.
 *
 * <p>An operator may have recovered some of this node's partitions while it was away. Together with
 * other returning nodes it could be their old majority. So each handshake carries the metadata
 * version of the sender's latest recovery, and the fence is shut until this node's own metadata is
 * that new. The metadata then stops the replicas concerned, and all other replicas go on as they
 * were.
 *
 * <p>A node that wakes from a pause still has its links and its leaderships, and needs no handshake
 * in order to commit. So the fence is open only for a limited time after each tick. If that runs
 * out, it stays shut until every peer within reach has said what it knows, in a new heartbeat.
 *
 * <p>It belongs to the control loop. A shard learns of an opening by message, and so only after the
 * messages that stop its replicas.
 */
public final class RecoveryFence {
  /** No recovery fits in a shorter pause, since it first waits for the nodes that do not answer. */
  public static final long LONGEST_UNNOTICED_PAUSE_NANOS = Nanos.seconds(1);

  /**
   * For each linked peer, the version of its latest recovery, if newer than this node's metadata.
   */
  private final Map<Integer, Long> unheard = new HashMap<>();

  /** The peers that have not been heard since the last pause. */
  private final Set<Integer> awaited = new HashSet<>();

  private long metadataVersion;
  private long lastRecoveryVersion;
  private long tickedAtNanos;
  private long wokeAtNanos;
  private long openUntilNanos;

  RecoveryFence(long nowNanos) {
    tickedAtNanos = nowNanos;
    review();
  }

  boolean isOpen(long nowNanos) {
    return nowNanos <= openUntilNanos;
  }

  public long openUntilNanos() {
    return openUntilNanos;
  }

  public void tick(long nowNanos, Set<Integer> peers) {
    if (nowNanos - tickedAtNanos > LONGEST_UNNOTICED_PAUSE_NANOS) {
      wokeAtNanos = nowNanos;
      awaited.addAll(peers);
    } else if (nowNanos - wokeAtNanos > RestartWait.REACHABLE_PEERS_NANOS) {
      awaited.clear();
    }
    awaited.retainAll(peers);
    tickedAtNanos = nowNanos;
    review();
  }

  /** Call this only after the replicas have been sent the metadata. */
  public void onMetadata(long version, long recoveryVersion) {
    metadataVersion = version;
    lastRecoveryVersion = recoveryVersion;
    unheard.values().removeIf(theirs -> theirs <= version);
    review();
  }

  long lastRecoveryVersion() {
    return lastRecoveryVersion;
  }

  /** A heartbeat that waited in a socket during the pause says nothing of what happened since. */
  void onHeartbeat(int node, long theirRecoveryVersion, long sentAfterNanos) {
    if (sentAfterNanos >= wokeAtNanos && awaited.remove(node)) {
      onTold(node, theirRecoveryVersion);
    }
  }

  public void onTold(int node, long theirRecoveryVersion) {
    if (theirRecoveryVersion > metadataVersion) {
      unheard.put(node, theirRecoveryVersion);
    }
    review();
  }

  /** Stops waiting for the peer's metadata. No other node may have it, so it might never arrive. */
  void linkDown(int node) {
    unheard.remove(node);
    review();
  }

  private void review() {
    openUntilNanos =
        unheard.isEmpty() && awaited.isEmpty()
            ? tickedAtNanos + LONGEST_UNNOTICED_PAUSE_NANOS
            : Long.MIN_VALUE;
  }
}
