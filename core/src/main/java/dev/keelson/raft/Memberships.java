package dev.keelson.raft;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The last committed membership, and the later ones that a truncation could still undo. */
final class Memberships {
  private final ArrayDeque<Membership> uncommitted = new ArrayDeque<>(2);
  private Membership committed;

  /** The last of those, kept here since every commit asks whether there is any. */
  private @Nullable Membership newest;

  Memberships(Membership committed) {
    this.committed = committed;
  }

  /** The newest membership in the log is in force, committed or not (thesis 4.1). */
  Membership current() {
    return newest == null ? committed : newest;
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
      forced(Membership.decode(entry.payload().duplicate()));
    }
  }

  /** As if the entry at the membership's index had carried it. */
  void forced(Membership membership) {
    uncommitted.addLast(membership);
    newest = membership;
  }

  void truncateAfter(long index) {
    uncommitted.removeIf(membership -> membership.index() > index);
    newest = uncommitted.peekLast();
  }

  void commit(long index) {
    while (newest != null && uncommitted.getFirst().index() <= index) {
      committed = uncommitted.removeFirst();
      newest = uncommitted.peekLast();
    }
  }

  void reset(Membership membership) {
    uncommitted.clear();
    newest = null;
    committed = membership;
  }
}
