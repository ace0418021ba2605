package dev.keelson.peer.transport;

import dev.keelson.loop.Backoff;
import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.RoundTrips;
import dev.keelson.peer.health.SilenceTimeout;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Another node to which a link is up or wanted. It outlives any one link, and holds the messages
 * that are waiting to be sent.
 *
 * <p>Each lane collects its messages for the peer, and adds them to the unsent frames as its round
 * ends. The peer's own lane sends those frames, so many lanes' messages share one system call.
 */
final class Peer {
  /** A link that no service keeps is wanted for this long after its last use. */
  private static final long IDLE_NANOS = Nanos.seconds(10);

  private static final long FIRST_REDIAL_NANOS = Nanos.millis(20);
  private static final long MAX_REDIAL_NANOS = Nanos.millis(300);
  private static final int FULL_FRAME_BYTES = 256 << 10;
  private static final int MAX_SPARE_FRAMES = 3;
  private static final int UNCOUNTED_BYTES = 16 << 10;

  private final Loop loop;
  private final int node;
  private final Backoff redialBackoff;
  private final Lane lane;
  private final RoundTrips roundTrips = new RoundTrips();
  private final SilenceTimeout silenceTimeout = new SilenceTimeout();
  private long lostAtNanos = Long.MIN_VALUE / 2;
  private final Runnable flush = this::flush;
  private final AtomicBoolean flushDue = new AtomicBoolean();

  /** Both are guarded by this object's lock. */
  private final ArrayDeque<FrameBuilder> unsent = new ArrayDeque<>(2);

  private final ArrayDeque<FrameBuilder> spare = new ArrayDeque<>(2);

  /** What has been composed and not yet sent, but for a few bytes in each lane. */
  private final AtomicLong unsentBytes = new AtomicLong();

  private final @Nullable LaneMessages[] fromLanes;

  private final Set<Service> keptFor = EnumSet.noneOf(Service.class);
  private @Nullable Link link;

  private long unsentSinceNanos;
  private long wantedUntilNanos;
  private long redialAtNanos;

  Peer(Loop loop, int node) {
    this.loop = loop;
    this.node = node;
    lane = loop.lanes().nextForLink();
    fromLanes = new LaneMessages[loop.lanes().count()];
    redialBackoff = new Backoff(loop, FIRST_REDIAL_NANOS, MAX_REDIAL_NANOS);
  }

  RoundTrips roundTrips() {
    return roundTrips;
  }

  SilenceTimeout silenceTimeout() {
    return silenceTimeout;
  }

  /** When its last link ended. */
  long lostAtNanos() {
    return lostAtNanos;
  }

  Lane lane() {
    return lane;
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
    } else {
      roundTrips.onLinkDown();
      lostAtNanos = loop.nanos();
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
    Lane from = Lane.current();
    if (from != null) {
      return messagesOf(from).add(kind, service, call, length);
    }
    if (unsentBytes.getAndAdd(FrameBuilder.MESSAGE_HEADER_BYTES + length) == 0) {
      unsentSinceNanos = loop.nanos();
    }
    flushSoon();
    return openFrame().add(kind, service, call, length);
  }

  private LaneMessages messagesOf(Lane from) {
    LaneMessages messages = fromLanes[from.index()];
    if (messages == null) {
      messages = new LaneMessages(from);
      fromLanes[from.index()] = messages;
    }
    return messages;
  }

  private synchronized FrameBuilder openFrame() {
    if (unsent.isEmpty() || unsent.getLast().sizeBytes() >= FULL_FRAME_BYTES) {
      unsent.addLast(emptyFrame());
    }
    return unsent.getLast();
  }

  private synchronized FrameBuilder emptyFrame() {
    return spare.isEmpty() ? new FrameBuilder() : spare.removeLast();
  }

  /**
   * Puts a lane's messages behind the unsent ones, and returns an empty builder for the lane. A
   * large amount is not copied.
   */
  private synchronized FrameBuilder takeFrom(FrameBuilder added) {
    if (added.sizeBytes() >= FULL_FRAME_BYTES / 2) {
      unsent.addLast(added);
      return emptyFrame();
    }
    openFrame().takeFrom(added);
    return added;
  }

  long unsentBytes() {
    return unsentBytes.get();
  }

  /** When the oldest unsent message was added. */
  long unsentSinceNanos() {
    return unsentSinceNanos;
  }

  synchronized void discardUnsent() {
    unsent.clear();
    unsentBytes.set(0);
  }

  /** Any lane may call this. */
  void flushSoon() {
    if (!flushDue.get() && !flushDue.getAndSet(true)) {
      lane.postForNextRound(flush);
    }
  }

  /**
   * Sends the unsent frames, if the link is up. With none, it sends an empty one to renew credit.
   */
  private void flush() {
    flushDue.set(false);
    if (link == null) {
      return;
    }
    for (FrameBuilder frame : takeUnsent()) {
      int bytes = frame.sizeBytes();
      link.send(frame);
      unsentBytes.addAndGet(-bytes);
      recycle(frame);
    }
  }

  private synchronized List<FrameBuilder> takeUnsent() {
    List<FrameBuilder> frames = unsent.isEmpty() ? List.of(emptyFrame()) : List.copyOf(unsent);
    unsent.clear();
    return frames;
  }

  private synchronized void recycle(FrameBuilder frame) {
    if (spare.size() < MAX_SPARE_FRAMES) {
      spare.addLast(frame);
    }
  }

  /** Lanes may each find the same credit free, and so overdraw it by an entry each. */
  long creditBytes() {
    long bytes = link == null ? 0 : link.creditBytes() - unsentBytes.get();
    Lane from = Lane.current();
    return from == null ? bytes : bytes - messagesOf(from).uncountedBytes;
  }

  long queuedBytes() {
    return link == null ? 0 : link.queuedBytes();
  }

  /** What one lane has composed in its present round. */
  private final class LaneMessages {
    private final Lane from;
    private final Runnable endRound = this::endRound;
    private FrameBuilder builder = new FrameBuilder();
    private int uncountedBytes;
    private int recentBytes;
    private boolean addedInThisRound;

    LaneMessages(Lane from) {
      this.from = from;
    }

    ByteBuffer add(FrameBuilder.Kind kind, Service service, int call, int length) {
      if (!addedInThisRound) {
        addedInThisRound = true;
        from.atRoundEnd(endRound);
      } else if (builder.sizeBytes() >= FULL_FRAME_BYTES) {
        builder = takeFrom(builder);
      }
      uncountedBytes += FrameBuilder.MESSAGE_HEADER_BYTES + length;
      if (uncountedBytes > UNCOUNTED_BYTES) {
        count();
      }
      return builder.add(kind, service, call, length);
    }

    private void count() {
      unsentBytes.addAndGet(uncountedBytes);
      uncountedBytes = 0;
    }

    private void endRound() {
      addedInThisRound = false;
      count();
      recentBytes = Math.max(builder.sizeBytes(), recentBytes - recentBytes / 256);
      builder = takeFrom(builder);
      // There is a builder for each lane and peer, so only a busy lane may keep a large one.
      builder.shrinkTo(Math.max(UNCOUNTED_BYTES, 8 * recentBytes));
      flushSoon();
    }
  }
}
