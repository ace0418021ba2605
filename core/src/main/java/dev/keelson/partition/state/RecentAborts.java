package dev.keelson.partition.state;

import dev.keelson.partition.Transaction;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * A partition's latest aborted transactions. It is immutable, so any loop may read it. A snapshot
 * travels whole, so older ones are forgotten, and their markers must be found in the log.
 *
 * @param aborts in the order of their markers
 * @param knownFrom a batch from this offset on is aborted only if its transaction is listed
 * @param restoredBelow where the last restore ended. No marker beyond it is for a batch below it.
 */
public record RecentAborts(List<Abort> aborts, long knownFrom, long restoredBelow) {
  public static final RecentAborts NONE = new RecentAborts(List.of(), 0, 0);

  public static final int REMEMBERED = 256;

  /** About 3 MB of heap, with their copies in the replicas' snapshots. */
  private static final int REMEMBERED_BY_A_NODE = 32_768;

  record Abort(Transaction transaction, long firstOffset, long markerOffset) {}

  /** How many each may keep, if so many of a node's replicas have had aborts. */
  static int shareAmong(int replicas) {
    return Math.min(REMEMBERED, REMEMBERED_BY_A_NODE / Math.max(1, replicas));
  }

  RecentAborts with(Abort abort) {
    var more = new ArrayList<>(aborts);
    more.add(abort);
    return new RecentAborts(more, knownFrom, restoredBelow);
  }

  RecentAborts latest(int most) {
    int dropped = aborts.size() - most;
    return dropped <= 0
        ? this
        : new RecentAborts(
            List.copyOf(aborts.subList(dropped, aborts.size())),
            aborts.get(dropped - 1).markerOffset,
            restoredBelow);
  }

  /** No batch from this offset to the stable offset is aborted. */
  public long endOffset() {
    return aborts.isEmpty() ? knownFrom : aborts.getLast().markerOffset;
  }

  public boolean has(Transaction transaction, long offset) {
    for (int i = aborts.size() - 1; i >= 0 && aborts.get(i).markerOffset > offset; i--) {
      if (aborts.get(i).firstOffset <= offset && aborts.get(i).transaction.equals(transaction)) {
        return true;
      }
    }
    return false;
  }

  void write(Encoder out) {
    out.list(
            aborts,
            each -> each.transaction.write(out).number(each.firstOffset).number(each.markerOffset))
        .number(knownFrom)
        .number(restoredBelow);
  }

  static RecentAborts read(Decoder in) {
    return new RecentAborts(
        in.list(() -> new Abort(Transaction.read(in), in.number(), in.number())),
        in.number(),
        in.number());
  }
}
