package dev.keelson.status;

import dev.keelson.partition.NodeEvent;
import java.util.Locale;

/**
 * A burst of events of one kind on one node. Ages are used in place of times, so that the nodes'
 * clocks need not agree.
 *
 * @param kind a {@link NodeEvent.Kind} in lower case. It is a string because a node of a newer
 *     version may report kinds that this version lacks.
 * @param count how many partitions the burst concerned; 1 for a change in the disk's state
 * @param other the other node concerned, or -1 if there were several or none
 * @param ageMillis how long ago it began
 */
public record Event(
    String kind, int node, int other, int count, long ageMillis, long durationMillis) {

  static String nameOf(NodeEvent.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
