package dev.keelson.queue.host;

import dev.keelson.peer.transport.PeerRpc;

/**
 * The way by which one shard's jobs go to another node. Replies must not pile up in a link, where
 * they would delay entries, and at last close it. So no job is locked while too much is on its way.
 */
final class Outlet {
  /** For all shards together. */
  private static final long MAX_BYTES = 8 << 20;

  private final PeerRpc rpc;
  private final int node;
  private final long shareBytes;

  /** The jobs that are locked, and are sent when that has committed. */
  private long awaitingBytes;

  Outlet(PeerRpc rpc, int node, int shards) {
    this.rpc = rpc;
    this.node = node;
    shareBytes = MAX_BYTES / shards;
  }

  boolean isFull() {
    return awaitingBytes >= shareBytes || rpc.queuedBytes(node) >= MAX_BYTES;
  }

  void charge(long bytes) {
    awaitingBytes += bytes;
  }
}
