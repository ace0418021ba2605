package dev.keelson.coordinator;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A node's room for one kind of state, as the {@link StateAccount} sees it.
 *
 * @param peak how many times its limit the state can take, with its reserves and caches
 * @param sureBytes what it can take on top of that, however short the heap is
 * @param partitionIds of the internal topic that has the state, if one does
 * @param parts those that are filled on this node, by partition
 */
public record SharedRoom(
    long fullBytes,
    double peak,
    long sureBytes,
    Supplier<List<Long>> partitionIds,
    Supplier<Map<Long, RoomPart>> parts) {

  /** For state of which no other node has to know. */
  public static SharedRoom ofNode(long fullBytes, double peak, RoomPart whole) {
    return new SharedRoom(fullBytes, peak, 0, List::of, () -> Map.of(-1L, whole));
  }

  public SharedRoom withSure(long bytes) {
    return new SharedRoom(fullBytes, peak, bytes, partitionIds, parts);
  }

  long usedBytes() {
    return parts.get().values().stream().mapToLong(RoomPart::usedBytes).sum();
  }

  long peakBytes() {
    return (long) (peak * (double) fullBytes);
  }

  /** The heap that it can come to take with no rise of its limits. Stored state can be more. */
  long claimBytes(long heldBytes) {
    long limitBytes = Math.min(fullBytes, heldBytes + fullBytes / RoomPart.FULL_PER_FLOOR);
    return Math.max(usedBytes(), (long) (peak * (double) limitBytes) + sureBytes);
  }
}
