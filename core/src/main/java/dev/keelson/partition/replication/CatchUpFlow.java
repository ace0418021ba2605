package dev.keelson.partition.replication;

import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Pace;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;

/**
 * Says when one shard may send one peer more of what that peer has missed. There are two limits.
 *
 * <p>The <i>pace</i> is that of the two nodes' {@link dev.keelson.loop.Headroom}. What the
 * partitions grow by meanwhile is sent on top of it, so the follower always gains.
 *
 * <p>The <i>window</i> is how much may be in the link, where live messages queue behind it. Behind
 * its chunks the leader asks for an acknowledgment, which comes before they are durable. The window
 * follows the rate of those, so if the link narrows or stalls, the catch-up does at once.
 */
public final class CatchUpFlow {
  private static final int NARROWEST_BYTES = 128 << 10;
  private static final int WIDEST_BYTES = 8 << 20;
  private static final int MAX_CHUNK_BYTES = 448 << 10;

  /** The queue that the window aims to keep in the link, beside half a round trip's worth. */
  private static final long QUEUE_NANOS = Nanos.millis(1);

  /** An entry can be larger than a tick's growth, and must not wait for the pace either. */
  private static final long UNPACED_ENTRIES = 32;

  private static final long TIMEOUT_NANOS = Nanos.seconds(10);

  /** Entries that a commit waits for need no admission, so the link may never run empty. */
  private static final long LONGEST_EMPTYING_NANOS = Nanos.millis(250);

  /** The steps of timing a round trip with no chunk ahead of it. None is admitted meanwhile. */
  private enum Timing {
    NOT_NOW,
    EMPTYING_THE_LINK,
    AWAITING_THE_ANSWER
  }

  private final Loop loop;
  private final LoopLinks links;
  private final int peer;
  private final Runnable onRoom;
  private final CoalescedTask lookAgain;
  private final Pace pace;
  private final int narrowestBytes;
  private long unpacedBytes;
  private long pausedUntilNanos;
  private int windowBytes;
  private long inLinkBytes;
  private long baseTripNanos;

  private Timing timing = Timing.NOT_NOW;
  private long timingSinceNanos;

  // Since the last call for an acknowledgment.
  private long sentBytes;
  private int pacedBytes;

  // Since the window was last set.
  private long reviewedAtNanos;
  private long grownBytes;
  private long arrivedBytes;
  private long quickestTripNanos = Long.MAX_VALUE;
  private double byteNanosInWindow;

  /** {@code onRoom} runs when more may be sent. */
  CatchUpFlow(Loop loop, LoopLinks links, int peer, Runnable onRoom) {
    this.loop = loop;
    this.links = links;
    this.peer = peer;
    this.onRoom = onRoom;
    lookAgain = new CoalescedTask(loop, Nanos.millis(1), onRoom);
    pace = loop.loops().headroom().sending;
    narrowestBytes = NARROWEST_BYTES / loop.loops().shards().size();
    windowBytes = narrowestBytes;
  }

  /** Has the control loop acknowledge what peers send, and tell them how long to pause. */
  public static void acknowledgeOn(Loop control, PeerRpc rpc) {
    Pace pace = control.loops().headroom().receiving;
    rpc.respond(
        Service.CATCH_UP_ACK,
        ByteBuffer::getInt,
        (_, bytes, reply) -> {
          pace.spend(Math.max(0, bytes), control.nanos());
          int pauseMicros = (int) (pace.delayNanos(control.nanos()) / 1_000);

          reply.accept(ByteBuffer.allocate(Integer.BYTES).putInt(0, pauseMicros));
        });
  }

  /** Two chunks fit in the window, so that one is read while the other travels. */
  int chunkBytes() {
    return Math.min(windowBytes / 2, MAX_CHUNK_BYTES);
  }

  /** Whether another chunk may follow those that are in the link or still being read. */
  boolean admits(int chunksBeingRead) {
    // Chunks end with whole entries, so two leave a little room, which must not let in a third.
    long roomBytes = windowBytes - inLinkBytes - (long) chunksBeingRead * chunkBytes();
    if (timing != Timing.NOT_NOW || roomBytes < chunkBytes() / 2) {
      return false;
    }
    long nowNanos = loop.nanos();
    if (unpacedBytes == 0 && (nowNanos < pausedUntilNanos || pace.delayNanos(nowNanos) > 0)) {
      lookAgain.ask();
      return false;
    }
    return true;
  }

  /** A chunk has had its place in the window for this long before it could be sent. */
  void wasRead(int bytes, long tookNanos) {
    byteNanosInWindow += (double) bytes * (double) tookNanos;
  }

  void sent(int bytes) {
    int paced = (int) Math.max(0, bytes - unpacedBytes);
    unpacedBytes -= bytes - paced;
    pace.spend(paced, loop.nanos());
    pacedBytes += paced;
    sentBytes += bytes;
    inLinkBytes += bytes;
  }

  /** Called after each round of sending. */
  void askForAck() {
    if (sentBytes > 0) {
      askForAckOf(sentBytes, loop.nanos());
      sentBytes = 0;
      pacedBytes = 0;
    }
    if (timing == Timing.EMPTYING_THE_LINK && inLinkBytes == 0) {
      timing = Timing.AWAITING_THE_ANSWER;
      askForAckOf(0, loop.nanos());
    }
  }

  private void askForAckOf(long bytes, long askedAtNanos) {
    links
        .rpc()
        .call(
            peer,
            Service.CATCH_UP_ACK,
            ByteBuffer.allocate(Integer.BYTES).putInt(0, pacedBytes),
            TIMEOUT_NANOS,
            ByteBuffer::getInt,
            pauseMicros -> {
              inLinkBytes -= bytes;
              timing = bytes == 0 ? Timing.NOT_NOW : timing;
              if (pauseMicros != null) {
                long tripNanos = loop.nanos() - askedAtNanos;
                arrivedBytes += bytes;
                byteNanosInWindow += (double) bytes * (double) tripNanos;
                if (bytes == 0) {
                  baseTripNanos = tripNanos;
                } else {
                  quickestTripNanos = Math.min(quickestTripNanos, tripNanos);
                }
                pausedUntilNanos = loop.nanos() + Nanos.micros(pauseMicros);
              }
              onRoom.run();
            });
  }

  /** Called each tick, with how much the partitions that are behind have grown since the last. */
  void tick(long grown, int largestEntryBytes) {
    long mostBytes = Math.max(2 * grown, UNPACED_ENTRIES * largestEntryBytes);
    unpacedBytes = Math.max(unpacedBytes, Math.min(unpacedBytes + grown, mostBytes));
    grownBytes += grown;
    long periodNanos = loop.nanos() - reviewedAtNanos;
    if (arrivedBytes > 0 ? periodNanos > 2 * quickestTripNanos : inLinkBytes == 0) {
      long wantedBytes = arrivedBytes == 0 ? 0 : wantedWindowBytes(periodNanos);
      wantedBytes = Math.clamp(wantedBytes, windowBytes / 2, 2 * windowBytes);
      windowBytes = Math.clamp(wantedBytes, narrowestBytes, WIDEST_BYTES);
      reviewedAtNanos = loop.nanos();
      grownBytes = 0;
      arrivedBytes = 0;
      byteNanosInWindow = 0;
      quickestTripNanos = Long.MAX_VALUE;
    }
  }

  /**
   * Only a delay that even the period's quickest round trip has met is a queue. The rest is jitter,
   * for which the window must have room.
   */
  private long wantedWindowBytes(long periodNanos) {
    reviewBaseTrip();
    double meanTripNanos = byteNanosInWindow / (double) arrivedBytes;
    long spareNanos = spareNanos();
    double toFillLink = (double) arrivedBytes * (meanTripNanos + (double) spareNanos);
    if (spareNanos < 0) {
      // What was in the link may have been let in by a wider window, and is no reason to widen this
      // one.
      toFillLink = Math.min(toFillLink, (double) windowBytes * (double) periodNanos);
    }
    double toGain = 1.5 * (double) grownBytes * meanTripNanos;
    return (long) (Math.max(toFillLink, toGain) / (double) periodNanos);
  }

  /**
   * A delay at the narrowest window means a longer link, or that window's own queue in a narrow
   * link. Only an empty link tells which.
   */
  private void reviewBaseTrip() {
    baseTripNanos = Math.min(baseTripNanos, quickestTripNanos);
    if (timing == Timing.NOT_NOW
        && windowBytes == narrowestBytes
        && (baseTripNanos == 0 || spareNanos() < 0)) {
      timing = Timing.EMPTYING_THE_LINK;
      timingSinceNanos = loop.nanos();
    } else if (timing == Timing.EMPTYING_THE_LINK
        && loop.nanos() - timingSinceNanos > LONGEST_EMPTYING_NANOS) {
      timing = Timing.NOT_NOW;
      baseTripNanos = quickestTripNanos;
    }
  }

  /** How much longer the queue in the link may grow. */
  private long spareNanos() {
    return QUEUE_NANOS + baseTripNanos / 2 - (quickestTripNanos - baseTripNanos);
  }
}
