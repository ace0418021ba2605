package dev.keelson.peer.identity;

import dev.keelson.peer.DurableMark;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that this node has <i>strayed</i>: its disk went back to when it was the controller's
 * only replica, and it led again before any peer could tell it. It cannot be kept from that, since
 * it sees just what a cluster of one sees after a reboot. But it has then given versions and
 * offsets of the real cluster to other changes and messages, so the two must not simply link.
 *
 * <p>The metadata lists the runs in which a node has led the controller alone, and every hello
 * repeats that list. So a run that is not in the list of a peer that knows better came after the
 * rollback.
 */
public final class LoneRuns {
  /** What the cluster layer does for this class. */
  public interface Listener {
    boolean isControllersOnlyReplica();

    /** The version of the metadata at which the controller's replicas last changed. */
    long controllerVersion();

    /** The runs that the metadata lists. */
    List<Long> recordedRuns();

    /** Called at each handshake that shows it, until this node has a {@link Lineage} of its own. */
    void onStrayed();
  }

  private static final String NOTE = "lone-runs";
  private static final String STRAYED_NOTE = "strayed";
  private static final int RUNS_KEPT = 32;

  private final Store store;
  private final RollbackDetector rollbacks;
  private @Nullable Listener listener;

  LoneRuns(Store store, RollbackDetector rollbacks) {
    this.store = store;
    this.rollbacks = rollbacks;
  }

  public void setListener(Listener value) {
    listener = value;
  }

  /**
   * The note lies ahead, in the write-ahead log, of all that this run will acknowledge.
   *
   * @return the runs that the metadata is to list
   */
  public List<Long> onLeadingAlone() {
    long run = rollbacks.boot().id();
    if (!own().contains(run)) {
      var out = new Encoder();
      store.putNote(
          NOTE, out.list(latest(own(), List.of(run)), out::bits).end().toArray(), () -> {});
    }
    return recorded().contains(run) ? recorded() : latest(recorded(), own());
  }

  private static List<Long> latest(List<Long> earlier, List<Long> later) {
    List<Long> all = Stream.concat(earlier.stream(), later.stream()).distinct().toList();
    return all.subList(Math.max(0, all.size() - RUNS_KEPT), all.size());
  }

  /** Stays true once the node has rejoined. */
  public boolean hasStrayed() {
    return store.note(STRAYED_NOTE) != null;
  }

  /** The ids of {@link dev.keelson.peer.Boot}s, oldest first, under any incarnation. */
  private List<Long> own() {
    byte[] note = store.note(NOTE);
    if (note == null) {
      return List.of();
    }
    var in = new Decoder(ByteBuffer.wrap(note));
    return in.end(in.list(in::bits));
  }

  List<Long> recorded() {
    return listener == null ? List.of() : listener.recordedRuns();
  }

  long controllerVersion() {
    return listener == null ? 0 : listener.controllerVersion();
  }

  /** False if the hello shows that this node has strayed. The listener is then told. */
  boolean admits(Hello hello, boolean isOfSameHistory) {
    List<Long> own = own();
    if (listener == null || own.isEmpty()) {
      return true;
    }
    boolean isAlone = listener.isControllersOnlyReplica();
    // Within one history, only this node can have given the controller other replicas.
    boolean hasGoneBack =
        (isAlone && isOfSameHistory && hello.controllerVersion() > controllerVersion())
            || provesRollback(hello.marks());
    long last = own.getLast();
    boolean isKnown =
        hello.loneRuns().contains(last)
            || hello.marks().stream().map(DurableMark::boot).anyMatch(boot -> boot.id() == last);
    // A machine that went back with its memory is still in the run that the peer knows.
    if (!hasGoneBack || (isKnown && !(isAlone && last == rollbacks.boot().id()))) {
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
        || (marks.stream().map(DurableMark::incarnation).distinct().count()
                >= RollbackDetector.MARKS_KEPT_PER_NODE
            && marks.stream().allMatch(mark -> mark.incarnation() != store.incarnation()));
  }
}
