package dev.keelson.peer.transport;

import dev.keelson.loop.Backoff;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.LinkWatch;
import dev.keelson.peer.health.SilenceTimeout;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Another node to which a link is up or wanted. It outlives any one link. */
final class Peer {
  /** A link that no service keeps is wanted for this long after its last use. */
  private static final long IDLE_NANOS = Nanos.seconds(10);

  private static final long FIRST_REDIAL_NANOS = Nanos.millis(20);
  private static final long MAX_REDIAL_NANOS = Nanos.millis(300);

  private final Loop loop;
  private final int node;
  private final Backoff redialBackoff;

  private final LinkWatch watch = new LinkWatch();
  private final SilenceTimeout silenceTimeout = new SilenceTimeout();
  private long lostAtNanos = Long.MIN_VALUE / 2;

  private final Set<Service> keptFor = EnumSet.noneOf(Service.class);
  private @Nullable Link link;

  private long wantedUntilNanos;
  private long redialAtNanos;

  Peer(Loop loop, int node) {
    this.loop = loop;
    this.node = node;

    redialBackoff = new Backoff(loop, FIRST_REDIAL_NANOS, MAX_REDIAL_NANOS);
  }

  LinkWatch watch() {
    return watch;
  }

  SilenceTimeout silenceTimeout() {
    return silenceTimeout;
  }

  /** When its last link ended. */
  long lostAtNanos() {
    return lostAtNanos;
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
      watch.onLinkDown();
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
    wantedUntilNanos = Math.max(wantedUntilNanos, nowNanos + IDLE_NANOS);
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

  long queuedBytes() {
    return link == null ? 0 : link.queuedBytes();
  }
}
