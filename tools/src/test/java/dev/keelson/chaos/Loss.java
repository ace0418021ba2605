package dev.keelson.chaos;

import static dev.keelson.group.state.GroupRoom.FEWEST_PARTITIONS;

import dev.keelson.cluster.metadata.Topic;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * What a recovery or a restore may have lost. Times are those of {@link ClientHistory#nanos}.
 *
 * @param fromNanos what was answered before this is kept
 * @param untilNanos what was first sent after this is kept
 * @param safeBelow for each partition that the operator was told of, Keelson's own too, the offset
 *     below which all is kept. Its offsets then jump. After a recovery, the others have lost
 *     nothing.
 */
public record Loss(
    Kind kind, long fromNanos, long untilNanos, Map<TopicPartition, Long> safeBelow) {
  /** Which guide the operator followed. */
  public enum Kind {
    RECOVERY,
    RESTORE
  }

  @Override
  public String toString() {
    return "%s of %d partitions, from %.3f s to %.3f s"
        .formatted(kind, safeBelow.size(), fromNanos / 1e9, untilNanos / 1e9);
  }

  /** Whether something that was first sent and last answered at these times may be undone. */
  public boolean covers(long sentNanos, long answeredNanos) {
    return answeredNanos >= fromNanos && sentNanos <= untilNanos;
  }

  public boolean touches(String stream, int partition) {
    return kind == Kind.RESTORE || safeBelow.containsKey(new TopicPartition(stream, partition));
  }

  /** The groups' topic has a partition for each node that was there at its creation, or more. */
  boolean touchesGroup(String group, int nodes) {
    return IntStream.rangeClosed(FEWEST_PARTITIONS, Math.max(FEWEST_PARTITIONS, nodes))
        .anyMatch(count -> touches(Topic.GROUPS, Math.floorMod(group.hashCode(), count)));
  }

  /** Whether any partition of a stream, such as {@code __mqtt}, may have lost its end. */
  public boolean touches(String stream) {
    return kind == Kind.RESTORE
        || safeBelow.keySet().stream().anyMatch(partition -> partition.topic().equals(stream));
  }
}
