package dev.keelson.raft;

import java.util.ArrayDeque;

/** The last committed membership, and the later ones that a truncation could still undo. */
final class Memberships {
  private final ArrayDeque<Membership> uncommitted = new ArrayDeque<>(2);
  private Membership committed;

  Memberships(Membership committed) {
    this.committed = committed;
  }

  /** The newest membership in the log is in force, committed or not (thesis 4.1). */
  Membership current() {
    return uncommitted.isEmpty() ? committed : uncommitted.getLast();
  }

  Membership committed() {
    return committed;
  }

  void bootstrap(Membership initial) {
    committed = initial;
  }

  /** After a snapshot is installed, the log replays changes that the snapshot already includes. */
  void appended(Entry entry) {
    if (entry.index() > committed.index()) {
      uncommitted.addLast(Membership.decode(entry.payload().duplicate()));
    }
  }

  /** As if the entry at the membership's index had carried it. */
  void forced(Membership membership) {
    uncommitted.addLast(membership);
  }

  void truncateAfter(long index) {
    uncommitted.removeIf(membership -> membership.index() > index);
  }

  void commit(long index) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().index() <= index) {
      committed = uncommitted.removeFirst();
    }
  }

  void reset(Membership membership) {
    uncommitted.clear();
    committed = membership;
  }
}
