package dev.keelson.http.groups;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A consumer group, with its lag in each partition of the streams that it has committed in or been
 * assigned.
 *
 * @param protocolType "consumer", or another name if the members are not consumers
 * @param lag the sum over the partitions; null if the leader of one of them did not answer, or if
 *     one has messages and no committed offset
 * @param lagAtMost counts all the messages of such a partition
 */
public record GroupView(
    String name,
    Type type,
    State state,
    String protocolType,
    String assignor,
    @Nullable Long lag,
    @Nullable Long lagAtMost,
    List<Member> members,
    List<Partition> partitions) {

  /** The protocol by which the group rebalances. */
  public enum Type {
    CLASSIC,
    CONSUMER
  }

  public enum State {
    EMPTY,
    REBALANCING,
    STABLE;

    static State of(String kafkaName) {
      return switch (kafkaName) {
        case "Empty", "Dead" -> EMPTY;
        case "Stable" -> STABLE;
        default -> REBALANCING;
      };
    }
  }

  public record Member(
      String id, @Nullable String instance, String clientId, String host, int partitions) {}

  /**
   * One partition. The start and the end are null if its leader did not answer.
   *
   * @param expired the committed offset lies before the start, so messages may have gone unread
   * @param member the ID of the member that reads it
   */
  public record Partition(
      String stream,
      int partition,
      @Nullable Long committedOffset,
      @Nullable Long startOffset,
      @Nullable Long endOffset,
      @Nullable Long lag,
      boolean expired,
      @Nullable String member) {}
}
