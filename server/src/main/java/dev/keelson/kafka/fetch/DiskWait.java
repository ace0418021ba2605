package dev.keelson.kafka.fetch;

import dev.keelson.kafka.budget.ResponseBudget;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;

/**
 * Decides how long a fetch that could be answered waits for its reads from disk.
 *
 * <p>A consumer that fetches again at once loses nothing if those batches go in a later answer, so
 * it does not wait. One that pauses between fetches has few answers, and each must be full. It
 * waits for up to half as long as it paused. Only reads that began during the fetch are waited for,
 * so a frozen disk delays one answer.
 */
final class DiskWait {
  static final long USUAL_LIMIT_NANOS = Nanos.millis(500);

  /** How long batches are kept for a consumer that has never taken so long to fetch again. */
  static final long UNCLAIMED_NANOS = Nanos.seconds(1);

  private static final long SHORTEST_PAUSE_NANOS = Nanos.millis(50);

  /** The pause that is assumed before a connection's first fetch. */
  private static final long FIRST_PAUSE_NANOS = Nanos.millis(100);

  /** Well within the time after which clients give a request up. */
  private static final long LONGEST_LIMIT_NANOS = Nanos.seconds(8);

  /** By default, a consumer that pauses for longer has left its group. */
  private static final long LONGEST_KEPT_NANOS = Nanos.seconds(300);

  private final Loop loop;
  private final ResponseBudget budget;
  private long fetches;
  private long answeredAtNanos;
  private long pauseNanos;
  private long untilNanos;
  private boolean comesBackLate;

  /** Doubles whenever memory was too short to keep what a wait had missed. Otherwise it is 0. */
  private long insistsForNanos;

  // The reads that began during the fetch in progress.
  private int reads;
  private int endedReads;

  DiskWait(Loop loop, ResponseBudget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  void onFetch() {
    pauseNanos = fetches++ == 0 ? FIRST_PAUSE_NANOS : loop.nanos() - answeredAtNanos;
    comesBackLate |= pauseNanos >= UNCLAIMED_NANOS;
    long waitNanos = pauseNanos < SHORTEST_PAUSE_NANOS ? 0 : pauseNanos / 2;
    untilNanos = loop.nanos() + Math.max(Math.min(waitNanos, USUAL_LIMIT_NANOS), insistsForNanos);
    reads = 0;
    endedReads = 0;
  }

  void onAnswer(boolean hasBatchesFromDisk) {
    answeredAtNanos = loop.nanos();
    insistsForNanos = hasBatchesFromDisk ? 0 : insistsForNanos;
    end();
  }

  void end() {
    untilNanos = loop.nanos();
  }

  /** What is read ahead for a consumer that takes longer might be let go unclaimed. */
  boolean isPrompt() {
    return pauseNanos < UNCLAIMED_NANOS / 2;
  }

  /** Returns what {@link #onReadEnded} must be given. */
  long onReadBegan() {
    reads++;
    return fetches;
  }

  void onReadEnded(long beganIn) {
    endedReads += beganIn == fetches ? 1 : 0;
  }

  /** Whether reads should go on until the answer is full. When memory is short, one is enough. */
  boolean fillsAnswer() {
    return loop.nanos() < untilNanos && !(endedReads > 0 && budget.isWanted());
  }

  boolean hasRead() {
    return endedReads > 0;
  }

  boolean waits() {
    return reads > endedReads && fillsAnswer();
  }

  long untilNanos() {
    return untilNanos;
  }

  /**
   * Whether batches that have waited for {@link #UNCLAIMED_NANOS} go on waiting. If no fetch can
   * wait as long as a read takes, they must, however short memory is.
   */
  boolean keepsUnclaimed() {
    boolean isDue = loop.nanos() - answeredAtNanos < Math.min(2 * pauseNanos, LONGEST_KEPT_NANOS);
    return comesBackLate
        && (budget.hasRoomToSpare() || (insistsForNanos == LONGEST_LIMIT_NANOS && isDue));
  }

  void onUnclaimedLetGo() {
    if (comesBackLate) {
      insistsForNanos =
          Math.min(2 * Math.max(insistsForNanos, USUAL_LIMIT_NANOS), LONGEST_LIMIT_NANOS);
    }
  }
}
