package dev.keelson.partition.spare;

/**
 * A log of up to seven entries, packed into a long. An entry is a byte: its term, and what it does
 * to the membership. Every entry also stands for a message, which must be kept once it is saved.
 * The long has the entries from before a replica's start too, but only to compare logs by.
 */
final class Logs {
  /** Leaves the voters as they are. */
  static final int PLAIN = 0;

  /** With a set of members, makes those the voters. */
  static final int SET = 0;

  /** With a set of members, begins a swap that leads to those. */
  static final int SWAP = 32;

  private Logs() {}

  static int length(long log) {
    return (71 - Long.numberOfLeadingZeros(log)) / 8;
  }

  static long prefix(long log, int length) {
    return log & ((1L << (8 * length)) - 1);
  }

  static long append(long log, int term, int change) {
    return log | ((long) ((term << 6) | change) << (8 * length(log)));
  }

  static int termAt(long log, int index) {
    return index == 0 ? 0 : (int) (log >> (8 * index - 2)) & 3;
  }

  static int lastTerm(long log) {
    return termAt(log, length(log));
  }

  /** How many entries the two have in common. */
  static int shared(long one, long other) {
    return Math.min(length(one), Long.numberOfTrailingZeros(one ^ other) / 8);
  }

  /** Orders logs as an election does. */
  static int rank(long log) {
    return lastTerm(log) * 8 + length(log);
  }

  static Voters voters(long log) {
    Voters voters = Voters.FIRST;
    for (int index = 1; index <= length(log); index++) {
      int change = changeAt(log, index);
      if (change != PLAIN) {
        voters = change >= SWAP ? new Voters(voters.after(), change - SWAP) : Voters.of(change);
      }
    }
    return voters;
  }

  static int lastChangeIndex(long log) {
    int index = length(log);
    while (index > 0 && changeAt(log, index) == PLAIN) {
      index--;
    }
    return index;
  }

  private static int changeAt(long log, int index) {
    return (int) (log >> (8 * index - 8)) & 63;
  }
}
