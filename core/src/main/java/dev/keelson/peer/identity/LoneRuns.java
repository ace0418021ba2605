package dev.keelson.peer.identity;

import dev.keelson.peer.DurableMark;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that this node has <i>strayed</i>: its disk went back to when it was the controller's
 * only replica, and it led again before any peer could tell it. It cannot be kept from that, since
 * it sees just what a cluster of one sees after a reboot. But it has then given versions and
 * offsets of the real cluster to other changes and messages, so the two must not simply link.
 *
 * <p>A node tells its peers in which runs it has led the controller alone, and they repeat that to
 * it. A peer that proves a rollback has heard of every such run from before the point to which the
 * disk went back. So a run that it has not heard of came after the rollback.
 */
public final class LoneRuns {
  /** What the cluster layer does for this class. */
  public interface Listener {
    boolean isControllersOnlyReplica();

    /** Called at each handshake that shows it, until this node has a {@link Lineage} of its own. */
    void onStrayed();
  }

  /** Peers repeat the runs from this wire version on. */
  private static final int WIRE_VERSION = 5;

  private static final String NOTE = "lone-runs/";
  private static final String STRAYED_NOTE = "strayed";
  private static final int RUNS_KEPT = 32;

  /** The ids of a node's {@link dev.keelson.peer.Boot}s, oldest first. */
  private record Runs(int incarnation, List<Long> ids) {}

  private final int self;
  private final Store store;
  private final RollbackDetector rollbacks;
  private @Nullable Listener listener;

  LoneRuns(int self, Store store, RollbackDetector rollbacks) {
    this.self = self;
    this.store = store;
    this.rollbacks = rollbacks;
  }

  public void setListener(Listener value) {
    listener = value;
  }

  /** The note lies ahead, in the write-ahead log, of all that this run will acknowledge. */
  public void onLeadingAlone() {
    var ids = new ArrayList<>(own());
    if (!ids.contains(rollbacks.boot().id())) {
      ids.add(rollbacks.boot().id());
      save(
          self,
          new Runs(
              store.incarnation(), ids.subList(Math.max(0, ids.size() - RUNS_KEPT), ids.size())));
    }
  }

  /** Stays true once the node has rejoined. */
  public boolean hasStrayed() {
    return store.note(STRAYED_NOTE) != null;
  }

  /** A new incarnation has no vote, and so has led nothing. */
  List<Long> own() {
    Runs runs = read(self);
    return runs.incarnation == store.incarnation() ? runs.ids : List.of();
  }

  List<Long> heardOf(int node) {
    return read(node).ids;
  }

  /** Call this before the peer's mark is saved, so that no disk has the mark without the runs. */
  void onLinkUp(Hello hello) {
    if (!hello.loneRuns().isEmpty() && !hello.loneRuns().equals(heardOf(hello.node()))) {
      save(hello.node(), new Runs(hello.incarnation(), hello.loneRuns()));
    }
  }

  /** False if the hello shows that this node has strayed. The listener is then told. */
  boolean admits(Hello hello) {
    List<Long> own = own();
    if (listener == null
        || own.isEmpty()
        || !hello.release().wireVersions().contains(WIRE_VERSION)
        || !provesRollback(hello.marks())) {
      return true;
    }
    long last = own.getLast();
    boolean isKnown =
        hello.heardLoneRuns().contains(last)
            || hello.marks().stream().anyMatch(mark -> mark.boot().id() == last);
    // A machine that went back with its memory is still in the run that the peer knows.
    if (isKnown && !(last == rollbacks.boot().id() && listener.isControllersOnlyReplica())) {
      return true;
    }
    if (!hasStrayed()) {
      store.putNote(STRAYED_NOTE, new byte[0], () -> {});
    }
    listener.onStrayed();
    return false;
  }

  /** A peer forgets an incarnation only after it has met several later ones. */
  private boolean provesRollback(List<DurableMark> marks) {
    return marks.stream().anyMatch(rollbacks::provesLoss)
        || (marks.size() == RollbackDetector.MARKS_KEPT_PER_NODE
            && marks.stream()
                .allMatch(
                    mark -> mark.node() == self && mark.incarnation() != store.incarnation()));
  }

  private Runs read(int node) {
    byte[] note = store.note(NOTE + node);
    if (note == null) {
      return new Runs(0, List.of());
    }
    var in = new Decoder(ByteBuffer.wrap(note));
    return in.end(new Runs(in.integer(), in.list(in::bits)));
  }

  private void save(int node, Runs runs) {
    var out = new Encoder().number(runs.incarnation);
    store.putNote(NOTE + node, out.list(runs.ids, out::bits).end().toArray(), () -> {});
  }
}
