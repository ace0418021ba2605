package dev.keelson.peer.identity;

import dev.keelson.peer.DurableMark;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.peer.transport.PeerTable;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * The runs of other nodes that this one has not met, but was told of before it became a voter
 * beside them. Such a run may be a clone's, which has compared its log with the earlier voters'
 * alone. A handshake shows these runs like any other mark, and so exposes the original. See
 * journal/clones.md.
 */
public final class HeardRuns {
  private static final String NOTE = "heard-runs";
  private static final int KEPT_PER_NODE = 16;

  private final Store store;
  private final PeerTable table;
  private final RollbackDetector met;
  private final IntConsumer closeLink;

  /** Oldest first. */
  private final List<DurableMark> heard;

  private int writesUnderWay;

  HeardRuns(Store store, PeerTable table, RollbackDetector met, IntConsumer closeLink) {
    this.store = store;
    this.table = table;
    this.met = met;
    this.closeLink = closeLink;
    byte[] note = store.note(NOTE);
    heard =
        new ArrayList<>(note == null ? List.of() : DurableMark.decodeAll(ByteBuffer.wrap(note)));
  }

  public List<DurableMark> all() {
    return List.copyOf(heard);
  }

  private Stream<DurableMark> knownOf(int node) {
    return Stream.concat(met.lastRuns().getOrDefault(node, List.of()).stream(), of(node));
  }

  Stream<DurableMark> of(int node) {
    return heard.stream().filter(run -> run.node() == node);
  }

  /** Calls back once this node is sure to refuse every disk that lacks one of the runs. */
  public void hear(List<DurableMark> runs, Runnable whenDurable) {
    boolean isNews = false;
    for (DurableMark run : runs) {
      isNews |= add(run);
    }
    if (isNews || (!runs.isEmpty() && (writesUnderWay > 0 || !met.hasNotedAllRuns()))) {
      write(whenDurable);
    } else {
      whenDurable.run();
    }
  }

  private boolean add(DurableMark run) {
    Hello linked = table.helloOf(run.node());
    if (run.node() == table.self()
        || knownOf(run.node()).anyMatch(run::isOfSameRun)
        || (linked != null && follows(linked, run))) {
      return false;
    }
    List<DurableMark> earlier = of(run.node()).toList();
    if (earlier.size() >= KEPT_PER_NODE) {
      heard.remove(earlier.getFirst());
    }
    heard.add(run);
    if (linked != null && linked.lacksRunOf(run)) {
      closeLink.accept(run.node());
    }
    return true;
  }

  private static boolean follows(Hello hello, DurableMark run) {
    return run.node() == hello.node()
        && run.incarnation() == hello.incarnation()
        && !hello.lacksRunOf(run);
  }

  /** Whether the hello's disk lacks a run that was heard of in the middle of its handshake. */
  boolean exposes(Hello hello) {
    return heard.stream().anyMatch(hello::lacksRunOf);
  }

  /** The mark of the new link stands for all earlier runs, and is ahead of this write. */
  void onLinkUp(Hello hello) {
    if (heard.removeIf(run -> follows(hello, run))) {
      write(() -> {});
    }
  }

  private void write(Runnable whenDurable) {
    writesUnderWay++;
    store.putNote(
        NOTE,
        DurableMark.encodeAll(heard),
        () -> {
          writesUnderWay--;
          whenDurable.run();
        });
  }
}
