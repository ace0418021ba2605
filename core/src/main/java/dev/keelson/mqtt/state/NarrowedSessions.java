package dev.keelson.mqtt.state;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps looking through one partition's sessions for narrowed subscriptions, so that the status can
 * list them, whether or not their clients are connected. It also narrows those that an earlier
 * release has saved. If that waited for the client, a stream that was granted meanwhile would have
 * to be sent from its start.
 */
public final class NarrowedSessions {
  public static final int MAX_LISTED = 10;

  private static final int LOOKS_PER_TICK = 512;

  /** To narrow a session visits every stream, and counts as so many looks. */
  private static final int LOOKS_PER_NARROWING = 32;

  private static final long GAP_NANOS = Nanos.seconds(5);

  /** Knows the contents of a user's session. */
  public interface Reader {
    /** The filters that are narrowed, or must be. */
    List<String> narrowedIn(String user, ByteBuffer contents);

    /** The contents once they are narrowed by the present rules, or null if they are already. */
    @Nullable ByteBuffer narrow(String user, ByteBuffer contents);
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
  private final BiConsumer<SessionName, ByteBuffer> rewrite;
  private final Reader reader;
  private final Cluster cluster;
  private BooleanSupplier areRulesConfirmed;
  private Iterator<SessionName> unseen = Collections.emptyIterator();
  private Tally sofar = Tally.NONE;
  private long nextRoundNanos = Long.MIN_VALUE;
  private volatile Tally last = Tally.NONE;

  NarrowedSessions(
      Map<SessionName, StoredSession> sessions,
      BiConsumer<SessionName, ByteBuffer> rewrite,
      Reader reader,
      Cluster cluster) {
    this.sessions = sessions;
    this.rewrite = rewrite;
    this.reader = reader;
    this.cluster = cluster;
    areRulesConfirmed = cluster.confirmMetadata();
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
    for (int looks = 0; looks < LOOKS_PER_TICK && unseen.hasNext(); ) {
      looks += lookAt(unseen.next());
    }
    if (!unseen.hasNext()) {
      last = sofar;
      if (last.count > 0) {
        areRulesConfirmed = cluster.confirmMetadata();
      }
      nextRoundNanos = nowNanos + GAP_NANOS;
    }
  }

  /** Returns how many looks that counts as. */
  private int lookAt(SessionName name) {
    StoredSession session = sessions.get(name);
    if (session == null || name.isForEndedShares()) {
      return 1;
    }
    List<String> filters = reader.narrowedIn(name.user(), session.contents());
    if (filters.isEmpty()) {
      return 1;
    }
    sofar = sofar.plus(new Tally(1, List.of(new Found(name, filters.getFirst()))));
    ByteBuffer narrowed =
        session.isHeld() || !areRulesConfirmed.getAsBoolean()
            ? null
            : reader.narrow(name.user(), session.contents());
    if (narrowed == null) {
      return 1;
    }
    rewrite.accept(name, narrowed);
    return LOOKS_PER_NARROWING;
  }
}
