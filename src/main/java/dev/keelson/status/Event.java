package dev.keelson.status;

import dev.keelson.partition.PartitionEvent;
import java.util.Locale;

/**
 * A burst of like things that happened on one node. Ages are used in place of times, so that the
 * nodes' clocks need not agree.
 *
 * @param kind in lower case, a {@link PartitionEvent.Kind} or an {@link OfNode}; or, from a newer
 *     node, one that is neither
 * @param count how many streams it concerned; 1 for a change of the disk
 * @param other the other node concerned, or -1 if there were several or none
 * @param ageMillis how long ago it began
 */
public record Event(
    String kind, int node, int other, int count, long ageMillis, long durationMillis) {
  /** What happens to a node, rather than to one of its streams. */
  enum OfNode {
    STARTED,
    DISK_SLOW,
    DISK_FULL,
    DISK_RECOVERED,
    /** A neighbour is now believed to be down. */
    LOST_CONTACT
  }

  static String nameOf(Enum<?> kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
