package dev.keelson.peer.health;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time of day by most of the nodes that this one is linked to, itself included. So a few wrong
 * clocks change nothing. In a tie, a clock that has jumped has no say. Where that decides nothing,
 * and just after this node's own jump, the time is known only to lie between two readings. It
 * belongs to the control loop, but any loop may read it.
 */
public final class MajorityClock {
  /** Clocks that are this near agree. */
  private static final long TOLERANCE_MILLIS = 1_000;

  private record Vote(long aheadMillis, boolean hasJumped) {}

  /** What to add to this node's wall clock, for as long as that has this {@link #originMillis}. */
  private record Correction(long originMillis, long leastMillis, long mostMillis) {}

  private final Loop loop;
  private final Map<Integer, Vote> votes = new HashMap<>();

  /** Null while there is only this node's clock to go by. */
  private volatile @Nullable Correction correction;

  private long lastOriginMillis;
  private long originSeenNanos = -1;
  private boolean hasJumped;

  public MajorityClock(Loop loop) {
    this.loop = loop;
  }

  /** It is no earlier than this. */
  public long earliestMillis() {
    Correction known = correction;
    long millis = loop.wallMillis();
    return known == null
        ? millis
        : millis + known.leastMillis - Math.max(0, jumpSince(known, millis));
  }

  /** It is no later than this. */
  public long latestMillis() {
    Correction known = correction;
    long millis = loop.wallMillis();
    return known == null
        ? millis
        : millis + known.mostMillis - Math.min(0, jumpSince(known, millis));
  }

  /** Whether this node's wall clock has jumped, and no other has agreed with it since. */
  public boolean hasJumped() {
    Correction known = correction;
    return hasJumped || (known != null && jumpSince(known, loop.wallMillis()) != 0);
  }

  private long jumpSince(Correction known, long wallMillis) {
    return beyondTolerance(originMillis(wallMillis) - known.originMillis);
  }

  /** When the monotonic clock began, by the wall clock. */
  private long originMillis(long wallMillis) {
    return wallMillis - Nanos.toMillis(loop.nanos());
  }

  private static long beyondTolerance(long millis) {
    return Math.abs(millis) < TOLERANCE_MILLIS ? 0 : millis;
  }

  /** A reading that may have waited on its way says nothing. */
  public void onReading(int node, long wallMillis, boolean peerHasJumped, long roundTripNanos) {
    long ownMillis = loop.wallMillis();
    if (!isSteady(ownMillis) || Nanos.toMillis(roundTripNanos) > TOLERANCE_MILLIS / 2) {
      return;
    }
    Correction known = correction;
    if (known != null && jumpSince(known, ownMillis) != 0) {
      hasJumped = true;
      votes.clear();
    }
    var vote = new Vote(beyondTolerance(wallMillis - ownMillis), peerHasJumped);
    hasJumped &= vote.aheadMillis != 0;
    Vote old = votes.get(node);
    if (known != null
        && old != null
        && old.hasJumped == peerHasJumped
        && (old.aheadMillis == 0) == (vote.aheadMillis == 0)
        && beyondTolerance(vote.aheadMillis - old.aheadMillis) == 0) {
      // What a majority has decided stands, though some of its nodes are gone.
      correction = new Correction(lastOriginMillis, known.leastMillis, known.mostMillis);
    } else {
      votes.put(node, vote);
      correction = count(lastOriginMillis);
    }
  }

  /**
   * The monotonic clock stands still in a cycle, so a long cycle looks like a jump until it ends.
   */
  private boolean isSteady(long wallMillis) {
    long originMillis = originMillis(wallMillis);
    if (lastOriginMillis != 0 && beyondTolerance(originMillis - lastOriginMillis) != 0) {
      originSeenNanos = loop.nanos();
    }
    lastOriginMillis = originMillis;
    return originSeenNanos != loop.nanos();
  }

  private Correction count(long originMillis) {
    List<Vote> all =
        Stream.concat(Stream.of(new Vote(0, hasJumped)), votes.values().stream()).toList();
    List<Vote> steady = all.stream().filter(each -> !each.hasJumped).toList();
    Correction byAll = medianOf(all, originMillis);
    return beyondTolerance(byAll.mostMillis - byAll.leastMillis) == 0 || steady.isEmpty()
        ? byAll
        : medianOf(steady, originMillis);
  }

  private static Correction medianOf(List<Vote> votes, long originMillis) {
    long[] ahead = votes.stream().mapToLong(Vote::aheadMillis).sorted().toArray();
    return new Correction(originMillis, ahead[(ahead.length - 1) / 2], ahead[ahead.length / 2]);
  }

  /** A node that is left alone keeps what it had to correct. */
  public void onLinkDown(int node) {
    votes.remove(node);
    Correction known = correction;
    if (votes.isEmpty() && known != null && known.leastMillis == 0 && known.mostMillis == 0) {
      correction = null;
    }
  }
}
