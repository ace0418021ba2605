package dev.keelson.peer;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Greeting.Hello;
import dev.keelson.store.Store;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a restarted node has heard in favour of its disk. A disk that has gone back in time looks
 * like any other, and the only peer that knows better may be one that is away.
 */
public final class Hearing {
  /** How long a node waits for an absent peer's word, unless told otherwise. */
  public static final long DEFAULT_WAIT_NANOS = Nanos.seconds(30);

  /** Long enough for every peer within reach to link. */
  private static final long ROLL_CALL_NANOS = Nanos.seconds(1);

  private final Loop loop;
  private final Store store;
  private final Witness witness;
  private final long waitNanos;
  private final Map<Integer, Integer> heardIncarnations = new HashMap<>();
  private long beganNanos = Long.MAX_VALUE;
  private long waitedNanos;
  private boolean rollCalled;
  private boolean watched;
  private boolean renamed;

  Hearing(Loop loop, Store store, Witness witness, long waitNanos) {
    this.loop = loop;
    this.store = store;
    this.witness = witness;
    this.waitNanos = waitNanos;
  }

  /** The disk from which a node has shown marks that proved no loss, in this run; null if none. */
  public @Nullable Integer incarnationHeard(int node) {
    return heardIncarnations.get(node);
  }

  /**
   * Whether to do without the word of those that are away: a peer has had this node in sight since
   * its last run, or the wait is over. A copied folder is too likely to be old for either to do.
   */
  public boolean excusesAbsentees() {
    return witness.isFirstRun()
        || renamed
        || waitNanos == 0
        || (!store.mayBeACopy() && (watched || waitedNanos >= waitNanos));
  }

  /** Until this is true the node votes in no stream. */
  public boolean isRollCalled() {
    return rollCalled;
  }

  /** No more evidence is needed. Until that is on record, a restart inherits the doubt. */
  public void clearDisk() {
    witness.recordCleared();
    store.vouchedFor();
  }

  /** The disk was an old one. Under its new incarnation the node has promised nothing to anyone. */
  void onNewIncarnation() {
    renamed = true;
  }

  /** Called once links can be made. */
  void begin() {
    beganNanos = loop.nanos();
    rollCalled = witness.isFirstRun();
  }

  /**
   * Time in which this node is paused or cut off gives the absent no chance, and is not counted.
   */
  void tick(int linkedPeers, int wantedPeers) {
    if (linkedPeers > 0) {
      waitedNanos += Links.TICK_NANOS;
      rollCalled |= linkedPeers == wantedPeers;
    }
    rollCalled |= loop.nanos() - ROLL_CALL_NANOS > beganNanos;
  }

  /**
   * While this process has been running, no other can have used its folder unseen. A firewall can
   * pass for a closed port, so whoever asks for a longer wait than usual gets no such short cut.
   */
  void passed(Hello hello) {
    heardIncarnations.put(hello.node(), hello.incarnation());
    watched |=
        waitNanos <= DEFAULT_WAIT_NANOS
            && !hello.marks().isEmpty()
            && witness.isOfLastRunAndThatWasCleared(hello.marks().getLast())
            && hello.unseenNanos() - Witness.BLINK_NANOS <= loop.nanos();
  }
}
