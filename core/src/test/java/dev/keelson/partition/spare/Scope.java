package dev.keelson.partition.spare;

import java.util.List;
import java.util.Set;

/**
 * The bounds of one search. A, B and C are the first voters, and A leads in term 1.
 *
 * @param newcomers a letter for each further member: s for a spare, and w for a whole replica
 * @param entries the longest log, with the first entry of each leader
 */
record Scope(
    String newcomers, int entries, int terms, int wipes, int rollbacks, Set<Extra> extras) {
  enum Extra {
    /** Leaders also append entries that change no membership. */
    PUBLISHES,
    /** Retention, or the bucket, covers some of the log. */
    TRIM,
    /** The logs of members that no longer vote are deleted. */
    DELETIONS,
    /** One node is recorded as out, so that the others can be witnesses. */
    ABSENCE,
    /** A, B and C have a rack each. D shares that of B, and E that of C. */
    RACKS,
    /** Each state is also tried as the start of a recovery, with each set of survivors. */
    RECOVERIES
  }

  static Scope of(String newcomers, int entries, int terms, Extra... extras) {
    return new Scope(newcomers, entries, terms, 0, 0, Set.of(extras));
  }

  Scope withWipe() {
    return new Scope(newcomers, entries, terms, wipes + 1, rollbacks, extras);
  }

  Scope withRollback() {
    return new Scope(newcomers, entries, terms, wipes, rollbacks + 1, extras);
  }

  boolean has(Extra extra) {
    return extras.contains(extra);
  }

  /** The members of each rack that has more than one. */
  List<Integer> sharedRacks() {
    return has(Extra.RACKS) ? List.of(0b01010, 0b10100) : List.of();
  }

  boolean isMadeAsSpare(int member) {
    return member >= 3 && newcomers.charAt(member - 3) == 's';
  }
}
