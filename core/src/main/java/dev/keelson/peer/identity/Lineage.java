package dev.keelson.peer.identity;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node apart from the nodes of a rival history: one that a recovery of the controller
 * began without knowing of this node's, and the other way round. Each side may have saved messages
 * at the same offsets, so only an operator can say which goes on.
 *
 * <p>A lineage is the ids of the histories that a history succeeds, and last its own. It is empty
 * for a cluster's first history. A node that has {@linkplain LoneRuns strayed} begins a history
 * that succeeds none, and only such a one is a rival of the first.
 */
public final class Lineage {
  private static final Logger LOG = LoggerFactory.getLogger(Lineage.class);

  private static final List<Long> FIRST = List.of(0L);

  private final IntConsumer closeLink;
  private final SortedMap<Integer, List<Long>> rivals = new TreeMap<>();
  private List<Long> own = List.of();

  Lineage(IntConsumer closeLink) {
    this.closeLink = closeLink;
  }

  List<Long> own() {
    return own;
  }

  public void set(List<Long> lineage) {
    own = lineage;
    rivals.values().removeIf(theirs -> !isRival(theirs));
  }

  /** The nodes that were of a rival history when they were last heard, with their lineages. */
  public SortedMap<Integer, List<Long>> rivals() {
    return Collections.unmodifiableSortedMap(rivals);
  }

  /** Takes note of a node's lineage. If it is a rival's, this closes any link to the node. */
  public boolean admits(int node, List<Long> theirs) {
    if (!isRival(theirs)) {
      rivals.remove(node);
      return true;
    }
    if (rivals.put(node, theirs.isEmpty() ? FIRST : theirs) == null) {
      LOG.warn(
          "node {} has gone on apart from this node, and has a rival history. Each keeps its own"
              + " until you run 'keelson recover --overrule' at a node of the side that is to go on.",
          node);
    }
    closeLink.accept(node);
    return false;
  }

  /**
   * Whether a lineage that is no rival has overruled this stray one, or is succeeded by this one.
   */
  boolean hasSettledWith(List<Long> theirs) {
    return own.size() == 1 || own.size() > theirs.size();
  }

  private boolean isRival(List<Long> theirs) {
    if (own.isEmpty() || theirs.isEmpty()) {
      return own.size() == 1 || theirs.size() == 1;
    }
    return !own.contains(theirs.getLast()) && !theirs.contains(own.getLast());
  }
}
