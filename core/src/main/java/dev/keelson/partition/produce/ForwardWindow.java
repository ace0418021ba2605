package dev.keelson.partition.produce;

import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.PeerRpc;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits what one shard has forwarded to one node and that node has yet to read. The rest waits in
 * its partitions' queues, where it counts against the budget and so stops the clients. Partitions
 * that wait take turns, one publish each.
 *
 * <p>It goes by what has arrived, and not by what has been answered, or a partition that saves
 * nothing would shut the window for all.
 */
final class ForwardWindow {
  private static final int WINDOW_BYTES = 2 << 20;

  /** The last publish may overdraw a window, and every shard's may be of the largest size. */
  private static final long MAX_QUEUED_BYTES = Peers.MAX_QUEUED_BYTES * 5 / 8;

  private final PeerRpc rpc;
  private final int node;
  private final SequencedSet<ProduceRouter> waiting = new LinkedHashSet<>();
  private @Nullable ProduceRouter hasTurn;
  private long onTheWayBytes;

  /** The part of those bytes that no question about their arrival follows yet. */
  private long unaskedBytes;

  ForwardWindow(PeerRpc rpc, int node) {
    this.rpc = rpc;
    this.node = node;
  }

  /** Whether the router may forward one publish now. If not, it is drained in its turn. */
  boolean admits(ProduceRouter router) {
    if (hasRoom() && (waiting.isEmpty() || router.equals(hasTurn))) {
      hasTurn = null;
      return true;
    }
    waiting.add(router);
    return false;
  }

  void sent(int bytes) {
    onTheWayBytes += bytes;
    unaskedBytes += bytes;
    if (unaskedBytes >= WINDOW_BYTES / 2) {
      askAboutArrival(unaskedBytes);
      unaskedBytes = 0;
    }
  }

  void giveTurns() {
    while (!waiting.isEmpty() && hasRoom()) {
      hasTurn = waiting.removeFirst();
      hasTurn.drain();
      hasTurn = null;
    }
  }

  private boolean hasRoom() {
    return onTheWayBytes < WINDOW_BYTES && rpc.queuedBytes(node) < MAX_QUEUED_BYTES;
  }

  private void askAboutArrival(long bytes) {
    rpc.afterArrival(
        node,
        ProduceRouter.ANSWER_WITHIN_NANOS,
        () -> {
          onTheWayBytes -= bytes;
          giveTurns();
        });
  }
}
