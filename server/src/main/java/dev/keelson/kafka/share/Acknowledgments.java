package dev.keelson.kafka.share;

import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.Acknowledgment.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * What one request says of one partition's jobs. Kafka gives a type for a range, or each offset.
 */
final class Acknowledgments {
  /** By Kafka's numbers. */
  private static final List<Kind> KINDS =
      List.of(Kind.GAP, Kind.ACCEPT, Kind.RELEASE, Kind.REJECT, Kind.RENEW);

  private final List<Acknowledgment> ranges = new ArrayList<>();
  private final boolean mayRenew;
  private boolean isMalformed;

  Acknowledgments(boolean mayRenew) {
    this.mayRenew = mayRenew;
  }

  void add(long firstOffset, long lastOffset, List<Byte> types) {
    boolean isRising =
        firstOffset > (ranges.isEmpty() ? -1 : ranges.getLast().lastOffset())
            && firstOffset <= lastOffset
            && lastOffset < Long.MAX_VALUE;
    isMalformed |= !isRising || (types.size() != 1 && types.size() != lastOffset - firstOffset + 1);
    for (int i = 0; i < types.size() && !isMalformed; i++) {
      add(firstOffset + i, types.size() == 1 ? lastOffset : firstOffset + i, types.get(i));
    }
  }

  private void add(long first, long last, int type) {
    if (type < 0 || type >= KINDS.size() || (KINDS.get(type) == Kind.RENEW && !mayRenew)) {
      isMalformed = true;
      return;
    }
    boolean continues =
        !ranges.isEmpty()
            && ranges.getLast().kind() == KINDS.get(type)
            && ranges.getLast().lastOffset() + 1 == first;
    ranges.add(
        new Acknowledgment(
            continues ? ranges.removeLast().firstOffset() : first, last, KINDS.get(type)));
  }

  boolean isMalformed() {
    return isMalformed;
  }

  List<Acknowledgment> ranges() {
    return ranges;
  }
}
