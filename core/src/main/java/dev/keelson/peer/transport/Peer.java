package dev.keelson.peer.transport;

import dev.keelson.loop.Backoff;
import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Another node to which a link is up or wanted. It outlives any one link, and holds the messages
 * that are waiting to be sent.
 */
final class Peer {
  /** A link that no service keeps is wanted for this long after its last use. */
  private static final long IDLE_NANOS = Nanos.seconds(10);

  private static final long FIRST_REDIAL_NANOS = Nanos.millis(20);
  private static final long MAX_REDIAL_NANOS = Nanos.millis(300);
  private static final int FULL_FRAME_BYTES = 256 << 10;

  private final Loop loop;
  private final int node;
  private final Backoff redialBackoff;
  private final FrameBuilder unsent = new FrameBuilder();

  /** What each lane has added in the present round. */
  private final FrameBuilder[] fromLanes;

  private final Set<Service> keptFor = EnumSet.noneOf(Service.class);
  private @Nullable Link link;
  private boolean flushDue;
  private long unsentSinceNanos;
  private long wantedUntilNanos;
  private long redialAtNanos;

  Peer(Loop loop, int node) {
    this.loop = loop;
    this.node = node;
    fromLanes = new FrameBuilder[loop.lanes().count()];
    Arrays.setAll(
        fromLanes, _ -> new FrameBuilder(FrameBuilder.RETAINED_CAPACITY / fromLanes.length));
    redialBackoff = new Backoff(loop, FIRST_REDIAL_NANOS, MAX_REDIAL_NANOS);
  }

  int node() {
    return node;
  }

  @Nullable Link link() {
    return link;
  }

  void setLink(@Nullable Link newLink) {
    link = newLink;
    if (newLink != null) {
      redialBackoff.reset();
    }
  }

  void keepFor(Service service) {
    keptFor.add(service);
  }

  void stopKeepingFor(Service service) {
    keptFor.remove(service);
  }

  boolean isKept() {
    return !keptFor.isEmpty();
  }

  void used(long nowNanos) {
    wantedUntilNanos = nowNanos + IDLE_NANOS;
  }

  boolean isWanted(long nowNanos) {
    return isKept() || nowNanos < wantedUntilNanos;
  }

  /** Whether it is time to dial again. If so, the next attempt is put off for longer. */
  boolean tryStartDial() {
    if (loop.nanos() < redialAtNanos) {
      return false;
    }
    redialAtNanos = loop.nanos() + redialBackoff.nextNanos();
    return true;
  }

  /** Starts a message. The caller puts exactly {@code length} bytes into the buffer returned. */
  ByteBuffer add(FrameBuilder.Kind kind, Service service, int call, int length) {
    if (unsent.sizeBytes() == 0) {
      unsentSinceNanos = loop.nanos();
    }
    return unsent.add(kind, service, call, length);
  }

  FrameBuilder builderOf(Lane lane) {
    return fromLanes[lane.index()];
  }

  /**
   * Puts what a lane has added behind the unsent messages. A large amount is sent without a copy.
   */
  void takeFrom(Lane lane) {
    FrameBuilder added = builderOf(lane);
    if (link != null && added.sizeBytes() >= FULL_FRAME_BYTES / 4) {
      if (unsent.sizeBytes() > 0) {
        link.send(unsent);
      }
      link.send(added);
    } else {
      sendIfFull();
      unsentSinceNanos = unsent.sizeBytes() == 0 ? loop.nanos() : unsentSinceNanos;
      unsent.takeFrom(added);
    }
  }

  int unsentBytes() {
    return unsent.sizeBytes();
  }

  /** When the oldest unsent message was added. */
  long unsentSinceNanos() {
    return unsentSinceNanos;
  }

  void discardUnsent() {
    unsent.clear();
  }

  /** Returns false if the peer was already due to be flushed. */
  boolean markFlushDue() {
    boolean wasDue = flushDue;
    flushDue = true;
    return !wasDue;
  }

  /** Sends the unsent messages as one frame, if the link is up. An empty frame renews credit. */
  void flush() {
    flushDue = false;
    if (link != null) {
      link.send(unsent);
    }
  }

  /** Sends a frame that has grown large without waiting for the cycle to end. */
  void sendIfFull() {
    if (link != null && unsent.sizeBytes() >= FULL_FRAME_BYTES) {
      link.send(unsent);
    }
  }

  /**
   * The lanes share half of the credit. The rest is kept for serial code, which knows what is
   * urgent.
   */
  long creditBytes() {
    long bytes = link == null ? 0 : link.creditBytes() - unsent.sizeBytes();
    Lane lane = Lane.current();
    return lane == null ? bytes : bytes / 2 / fromLanes.length - builderOf(lane).sizeBytes();
  }

  long queuedBytes() {
    return link == null ? 0 : link.queuedBytes();
  }
}
