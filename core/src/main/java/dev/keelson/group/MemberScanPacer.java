package dev.keelson.group;

import dev.keelson.group.state.Caller;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.Map;

/**
 * Spaces out each user's requests that go through all that a group's members have saved. Such a
 * request is a few bytes long, but its work follows the size of the group, so the listener cannot
 * charge for it. A group of an ordinary size costs nothing here.
 */
final class MemberScanPacer {
  /** What is done with the members' bytes. Each rate is about ten times the worst real cost. */
  enum Scan {
    COPY(10),
    PARSE(200);

    private final long nanosPerByte;

    Scan(long nanosPerByte) {
      this.nanosPerByte = nanosPerByte;
    }
  }

  private static final long FREE_BYTES = 16 << 10;

  /** A user may be this far in debt without being refused. */
  private static final long CREDIT_NANOS = Nanos.millis(200);

  private final Loop loop;
  private final Map<String, Long> paidAtNanosByUser = new HashMap<>();

  MemberScanPacer(Loop loop) {
    this.loop = loop;
  }

  /** Charges for a scan, or returns false if the client must try again later. */
  boolean tryStart(Caller caller, GroupMembers members, Scan scan) {
    long bytes = members.savedBytes() - FREE_BYTES;
    if (bytes <= 0) {
      return true;
    }
    long nowNanos = loop.nanos();
    paidAtNanosByUser.values().removeIf(paidAtNanos -> paidAtNanos <= nowNanos);
    long paidAtNanos = paidAtNanosByUser.getOrDefault(caller.user(), nowNanos);
    if (paidAtNanos - nowNanos > CREDIT_NANOS) {
      return false;
    }
    paidAtNanosByUser.put(caller.user(), paidAtNanos + bytes * scan.nanosPerByte);
    return true;
  }
}
