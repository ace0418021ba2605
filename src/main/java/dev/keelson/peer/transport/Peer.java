package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Another node that this one has a use for, or that has a use for this one. */
public final class Peer {
  private static final long IDLE_NANOS = Nanos.seconds(10);
  private static final long FIRST_REDIAL_NANOS = Nanos.millis(20);
  private static final long LAST_REDIAL_NANOS = Nanos.millis(300);

  public final int node;
  public final FrameBuilder batch = new FrameBuilder();
  public final Set<Service> keptFor = EnumSet.noneOf(Service.class);
  public @Nullable Link link;
  boolean flushDue;

  /** When the oldest message in the batch began to wait for a link. */
  public long waitingSinceNanos;

  private long wantedUntilNanos;
  private long redialAtNanos;
  private long redialNanos = FIRST_REDIAL_NANOS;

  public Peer(int node) {
    this.node = node;
  }

  public void used(long nowNanos) {
    wantedUntilNanos = nowNanos + IDLE_NANOS;
  }

  public boolean isWanted(long nowNanos) {
    return !keptFor.isEmpty() || nowNanos < wantedUntilNanos;
  }

  /** Whether it is time to call again. Each attempt puts the next one further off. */
  public boolean takeTurnToDial(Loop loop) {
    if (loop.nanos() < redialAtNanos) {
      return false;
    }
    redialAtNanos = loop.nanos() + redialNanos + loop.random().nextLong(redialNanos);
    redialNanos = Math.min(2 * redialNanos, LAST_REDIAL_NANOS);
    return true;
  }

  public void linked(Link opened) {
    link = opened;

    redialNanos = FIRST_REDIAL_NANOS;
  }
}
