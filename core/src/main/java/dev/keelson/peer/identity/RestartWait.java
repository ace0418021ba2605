package dev.keelson.peer.identity;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives peers time to show that this node's volume was rolled back, before the node takes part.
 *
 * <p>After every start the node first waits briefly for the peers that it can reach. A volume can
 * be rolled back only while it is not mounted, so after a new mount a replica also waits for its
 * partition's other nodes, for a limited time. That wait belongs to the mount, not to the process:
 * it is saved with the mount's identity, and a process that restarts on the same mount goes on from
 * there.
 */
public final class RestartWait {
  public static final long DEFAULT_NANOS = Nanos.seconds(30);

  /** The wait at one moment, for the shards. See the methods of the same names. */
  public record Progress(
      boolean hasWaitedForReachablePeers,
      boolean isOver,
      boolean isOverIfAlone,
      Set<Integer> heard) {
    /** Whether a replica need no longer wait for this peer. */
    public boolean isOverFor(int peer) {
      return isOver || heard.contains(peer);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(RestartWait.class);
  private static final String NOTE = "restart-wait";

  /** Long enough for every peer within reach to open a link. */
  static final long REACHABLE_PEERS_NANOS = Nanos.seconds(1);

  private final Loop loop;
  private final Store store;
  private final Set<Integer> heard = new TreeSet<>();
  private final long limitEndsNanos;
  private long leftNanos;
  private long reachableWaitEndsNanos = Long.MAX_VALUE;
  private boolean waitedForReachablePeers;

  RestartWait(Loop loop, Store store, long limitNanos) {
    this.loop = loop;
    this.store = store;
    leftNanos = limitNanos;
    limitEndsNanos = loop.nanos() + limitNanos;
    byte[] note = store.note(NOTE);
    if (store.hasNewIncarnation()) {
      onNewIncarnation();
    } else if (note != null && store.mountId() != Store.UNKNOWN_MOUNT) {
      var in = ByteBuffer.wrap(note);
      if (in.getLong() == store.mountId()) {
        leftNanos = Math.min(limitNanos, in.getLong());
        while (in.hasRemaining()) {
          heard.add(in.getInt());
        }
      }
    }
  }

  /** Whether every reachable peer has had time to open a link. Until then no replica takes part. */
  public boolean hasWaitedForReachablePeers() {
    return waitedForReachablePeers;
  }

  public Progress progress() {
    return new Progress(
        waitedForReachablePeers,
        isOver(),
        isOverIfAlone(),
        isOver() ? Set.of() : Set.copyOf(heard));
  }

  /** As {@link #isOver}, but also counts the time in which this node had no link at all. */
  private boolean isOverIfAlone() {
    return isOver() || loop.nanos() >= limitEndsNanos;
  }

  public boolean isOver() {
    return leftNanos <= 0;
  }

  /** The peer has a link to this node, so nothing that it remembers proves a rollback. */
  public void heard(int peer) {
    if (!isOver() && heard.add(peer)) {
      save();
    }
  }

  /** Under a new incarnation the node has promised nothing, so there is nothing to wait for. */
  void onNewIncarnation() {
    waitedForReachablePeers = true;
    leftNanos = 0;
    save();
  }

  /** Called once links can be opened. */
  void begin() {
    reachableWaitEndsNanos = loop.nanos() + REACHABLE_PEERS_NANOS;
  }

  /**
   * Counts down the wait. Time in which this node is paused or has no link is not counted, because
   * an absent peer could not have reached it then.
   */
  public void tick(long awakeNanos, List<Integer> linked, Set<Integer> wanted) {
    if (!isOver() && !linked.isEmpty()) {
      leftNanos -= awakeNanos;
      if (isOver()) {
        save();
      }
    }
    boolean allLinked = !linked.isEmpty() && linked.size() == wanted.size();
    if (!waitedForReachablePeers && (allLinked || loop.nanos() > reachableWaitEndsNanos)) {
      waitedForReachablePeers = true;
      var absent =
          wanted.stream()
              .filter(n -> !isOver() && !heard.contains(n) && !linked.contains(n))
              .toList();
      if (!absent.isEmpty()) {
        LOG.warn(
            "The data volume may have been mounted anew, and only a peer can tell whether it was"
                + " rolled back. Partitions shared with nodes {} wait for them, for up to {} s"
                + " (--restart-wait).",
            absent,
            Nanos.toMillis(leftNanos) / 1_000);
      }
    }
  }

  /** Nothing waits for this write: if it is lost, the next start only waits again. */
  private void save() {
    var out = ByteBuffer.allocate(16 + 4 * heard.size());
    out.putLong(store.mountId()).putLong(leftNanos);
    heard.forEach(out::putInt);
    store.putNote(NOTE, out.array(), () -> {});
  }
}
