package dev.keelson.queue.host;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.transport.PeerRpc;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The way by which one shard's jobs go to another node. Replies must not pile up in a link, where
 * they would delay entries, and at last close it. So no job is locked while too much is on its way.
 * The jobs of a stalled partition give way to those of a sound one.
 */
final class Outlet {
  /** A partition whose commit takes this long counts as stalled. */
  static final long STALL_NANOS = Nanos.millis(500);

  /** For all shards together. */
  private static final long MAX_BYTES = 8 << 20;

  /** Jobs that are locked, and are to be sent when that has committed. */
  final class Parcel {
    private final long sinceNanos;
    private final Runnable onDropped;
    private QueueReply.@Nullable Offer offer;

    private Parcel(QueueReply.Offer offer, long sinceNanos, Runnable onDropped) {
      this.offer = offer;
      this.sinceNanos = sinceNanos;
      this.onDropped = onDropped;
    }

    /** Frees its room. Null if it has been dropped. */
    QueueReply.@Nullable Offer take() {
      QueueReply.Offer taken = offer;
      if (taken != null) {
        offer = null;
        parcels.remove(this);
        awaitingBytes -= taken.jobs().sizeBytes();
      }
      return taken;
    }
  }

  private final PeerRpc rpc;
  private final int node;
  private final long shareBytes;

  /** The oldest first. */
  private final SequencedSet<Parcel> parcels = new LinkedHashSet<>();

  private long awaitingBytes;

  Outlet(PeerRpc rpc, int node, int shards) {
    this.rpc = rpc;
    this.node = node;
    shareBytes = MAX_BYTES / shards;
  }

  boolean isFull() {
    return awaitingBytes >= shareBytes || rpc.queuedBytes(node) >= MAX_BYTES;
  }

  /** Drops stalled parcels, as far as they leave no room. */
  void makeRoom(long nowNanos) {
    while (awaitingBytes >= shareBytes && nowNanos - parcels.getFirst().sinceNanos >= STALL_NANOS) {
      Parcel stalled = parcels.getFirst();
      stalled.take();
      stalled.onDropped.run();
    }
  }

  Parcel hold(QueueReply.Offer offer, long nowNanos, Runnable onDropped) {
    var parcel = new Parcel(offer, nowNanos, onDropped);
    parcels.add(parcel);
    awaitingBytes += offer.jobs().sizeBytes();
    return parcel;
  }
}
