package dev.keelson.peer.identity;

import dev.keelson.store.Store;
import java.nio.ByteBuffer;

/**
 * The one number that a node stores in place of every group's term and vote. It votes only up to
 * its durable ceiling, and restarts at the ceiling as having voted, so it never votes twice in a
 * term. The ceiling is raised long before it is needed, so no election waits for a disk.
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

  public TermCeiling(Store store, Runnable onRaised) {
    this.store = store;
    this.onRaised = onRaised;
    byte[] note = store.note(NOTE);
    bootTerm = note == null ? 0 : ByteBuffer.wrap(note).getLong();
    durable = bootTerm;
    written = bootTerm;
  }

  /** The term in which every group starts on this node, whether or not the node knew of it. */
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
            durable = Math.max(durable, raised); // Only now does it count (safety rule 6).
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
