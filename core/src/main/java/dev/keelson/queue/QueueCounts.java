package dev.keelson.queue;

/**
 * One group's queue in one partition. Jobs that have yet to be delivered are counted by their
 * offsets, so {@code waiting} and {@code expired} may include transactions' markers, aborted
 * messages and what compaction has removed.
 *
 * @param startOffset all jobs below it are finished
 * @param waiting the jobs that are to be delivered, for the first time or again
 * @param dying those that are to be dead letters, and are not yet stored as such
 * @param dead how many have been given up, since the start was set
 * @param expired how many retention has deleted undone, since then
 * @param oldestMillis the timestamp of the oldest unfinished job's batch, or -1
 * @param idleNanos for how long, at least, no worker has got or acknowledged a job
 * @param obstacle why the dying jobs wait, in words for an operator, or empty
 * @param progress a number that rises with each job that is finished, in whatever order
 */
public record QueueCounts(
    String group,
    long partitionId,
    int leaderEpoch,
    long startOffset,
    long waiting,
    long held,
    long dying,
    long dead,
    long expired,
    long oldestMillis,
    long idleNanos,
    String obstacle,
    long progress) {
  /** 0 if no job is unfinished. */
  public long oldestAgeMillis(long nowMillis) {
    return oldestMillis < 0 ? 0 : Math.max(0, nowMillis - oldestMillis);
  }

  /** Kafka's lag: all unfinished jobs. */
  public long lag() {
    return waiting + held + dying;
  }
}
