package dev.keelson.peer.identity;

import dev.keelson.store.Store;
import java.nio.ByteBuffer;

/**
 * The one number that a node stores in place of every partition's term and vote. The node votes
 * only in terms up to its durable ceiling. After a restart, each replica starts in the ceiling's
 * term as if it had already voted, so it never votes twice in a term. The ceiling is raised long
 * before it is reached, so no election waits for a disk.
 */
public final class TermCeiling {
  private static final String NOTE = "term-ceiling";
  private static final long HEADROOM = 1 << 20;

  private final Store store;
  private final Runnable onRaised;
  private final long bootTerm;
  private long durable;
  private long written;
  private long highestTerm;

  TermCeiling(Store store, Runnable onRaised) {
    this.store = store;
    this.onRaised = onRaised;
    byte[] note = store.note(NOTE);
    bootTerm = note == null ? 0 : ByteBuffer.wrap(note).getLong();
    durable = bootTerm;
    written = bootTerm;
  }

  /** The term in which every replica starts, even that of a partition which is new to this node. */
  public long bootTerm() {
    return bootTerm;
  }

  /** Keeps the ceiling well above a term that is in use here or elsewhere. */
  public void sawTerm(long term) {
    highestTerm = Math.max(highestTerm, term);
    if (term > written - HEADROOM / 2) {
      long raised = Math.addExact(term, HEADROOM);
      written = raised;
      store.putNote(
          NOTE,
          ByteBuffer.allocate(8).putLong(raised).array(),
          () -> {
            durable = Math.max(durable, raised); // Votes may rely on it only once durable.
            onRaised.run();
          });
    }
  }

  public long durable() {
    return durable;
  }

  public long highestTerm() {
    return highestTerm;
  }
}
