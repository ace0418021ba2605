package dev.keelson.mqtt.state;

import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Keeps looking through one partition's sessions for narrowed subscriptions, so that the status can
 * list them, whether or not their clients are connected.
 */
public final class NarrowedSessions {
  public static final int MAX_LISTED = 10;

  private static final int LOOKS_PER_TICK = 512;

  private static final long GAP_NANOS = Nanos.seconds(5);

  /** Knows the contents of a user's session. */
  public interface Reader {
    /** The filters that are narrowed, or must be. */
    List<String> narrowedIn(String user, ByteBuffer contents);
  }

  /** One narrowed filter of a session. */
  public record Found(SessionName session, String filter) {}

  /** How many sessions have one, and some of them. */
  public record Tally(long count, List<Found> listed) {
    static final Tally NONE = new Tally(0, List.of());

    Tally plus(Tally other) {
      var both = new ArrayList<>(listed);
      both.addAll(other.listed);
      both.sort((one, another) -> one.session.compareTo(another.session));
      return new Tally(
          count + other.count, List.copyOf(both.subList(0, Math.min(both.size(), MAX_LISTED))));
    }
  }

  private final Map<SessionName, StoredSession> sessions;
  private final Reader reader;
  private Iterator<SessionName> unseen = Collections.emptyIterator();
  private Tally sofar = Tally.NONE;
  private long nextRoundNanos = Long.MIN_VALUE;
  private volatile Tally last = Tally.NONE;

  NarrowedSessions(Map<SessionName, StoredSession> sessions, Reader reader) {
    this.sessions = sessions;
    this.reader = reader;
  }

  /** As of the last round that has ended. Any loop may ask. */
  Tally tally() {
    return last;
  }

  void tick(long nowNanos) {
    if (!unseen.hasNext()) {
      if (nowNanos < nextRoundNanos) {
        return;
      }
      unseen = List.copyOf(sessions.keySet()).iterator();
      sofar = Tally.NONE;
    }
    for (int looks = 0; looks < LOOKS_PER_TICK && unseen.hasNext(); looks++) {
      lookAt(unseen.next());
    }
    if (!unseen.hasNext()) {
      last = sofar;
      nextRoundNanos = nowNanos + GAP_NANOS;
    }
  }

  private void lookAt(SessionName name) {
    StoredSession session = sessions.get(name);
    if (session == null || name.isForEndedShares()) {
      return;
    }
    List<String> filters = reader.narrowedIn(name.user(), session.contents());
    if (!filters.isEmpty()) {
      sofar = sofar.plus(new Tally(1, List.of(new Found(name, filters.getFirst()))));
    }
  }
}
