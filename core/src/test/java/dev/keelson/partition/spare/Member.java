package dev.keelson.partition.spare;

/**
 * One replica in the model. A wiped disk comes back as another member.
 *
 * @param durable how much of the log is fsynced. Only a leader has more than that.
 * @param start the index of the last entry that it lacks, or has dropped
 * @param commit its commit index if it leads, and otherwise {@link #FOLLOWS}
 * @param floor the rank of log that it must reach to end its doubt
 * @param owed what its disk held when it was lost or went back
 */
record Member(
    Status status,
    boolean isSpare,
    long log,
    int durable,
    int start,
    int term,
    int commit,
    int floor,
    long owed) {
  static final int FOLLOWS = -1;
  static final Member UNMADE = without(Status.UNMADE);
  static final Member DELETED = without(Status.DELETED);
  static final Member EMPTY = new Member(Status.TRUSTED, false, 0, 0, 0, 1, FOLLOWS, 0, 0);

  enum Status {
    UNMADE,
    TRUSTED,
    IN_DOUBT,
    BELOW_FLOOR,
    LOST,
    DELETED
  }

  private static Member without(Status status) {
    return new Member(status, false, 0, 0, 0, 0, FOLLOWS, 0, 0);
  }

  boolean leads() {
    return commit != FOLLOWS;
  }

  boolean takesPart() {
    return status == Status.TRUSTED || status == Status.BELOW_FLOOR;
  }

  boolean isFaulty() {
    return status == Status.LOST || status == Status.IN_DOUBT || status == Status.BELOW_FLOOR;
  }

  long disk() {
    return Logs.prefix(log, durable);
  }

  /** Whether the disk has that entry of the other log, or had it when it failed. */
  boolean countsFor(long other, int index) {
    return index > start && Math.max(Logs.shared(disk(), other), Logs.shared(owed, other)) >= index;
  }

  Member withLog(long newLog, int newDurable) {
    return new Member(status, isSpare, newLog, newDurable, start, term, commit, floor, owed);
  }

  Member withCommit(int newCommit) {
    return new Member(status, isSpare, log, durable, start, term, newCommit, floor, owed);
  }

  Member startingAt(int newStart, boolean asSpare) {
    return new Member(status, asSpare, log, durable, newStart, term, commit, floor, owed);
  }

  /** A follower in that term, with all of that log on its disk. */
  Member following(int newTerm, long newLog) {
    var next =
        new Member(
            status, isSpare, newLog, Logs.length(newLog), start, newTerm, FOLLOWS, floor, owed);
    return status == Status.BELOW_FLOOR ? next.withFloor(floor) : next;
  }

  /** The doubt ends once the disk has reached the floor. */
  Member withFloor(int newFloor) {
    return Logs.rank(disk()) >= newFloor
        ? new Member(Status.TRUSTED, isSpare, log, durable, start, term, commit, 0, 0)
        : new Member(
            Status.BELOW_FLOOR, isSpare, log, durable, start, term, commit, newFloor, owed);
  }

  /** It keeps its term and its log only so that its last acknowledgment can still be counted. */
  Member lost() {
    return new Member(Status.LOST, isSpare, disk(), durable, start, term, FOLLOWS, 0, 0);
  }

  Member rolledBack(int length, int oldTerm) {
    long old = Logs.prefix(log, length);
    return new Member(Status.IN_DOUBT, isSpare, old, length, start, oldTerm, FOLLOWS, 0, disk());
  }

  long fingerprint() {
    long small = status.ordinal() * 2L + (isSpare ? 1 : 0);
    small = ((((small * 8 + durable) * 8 + start) * 4 + term) * 16 + commit + 1) * 32 + floor;
    return Partition.mix(Partition.mix(Partition.mix(0, small), log), owed);
  }
}
