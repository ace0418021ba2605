package dev.keelson.cluster;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery would do, for an operator to confirm.
 *
 * @param id a hash of the partitions, their survivors and what they may lose
 * @param unreachable the nodes that did not answer
 * @param absent those of them that the operator must name as lost: the nodes with a replica that is
 *     given up, or all if the controller is recovered
 * @param httpAddresses those of the absent nodes, at which a client can see whether they still run
 * @param rivals the nodes that are known to have a rival history
 * @param partitions those to recover, with the controller partition first if it is among them
 * @param skipped the partitions that have no leader, and would not be recovered
 */
public record RecoveryPlan(
    String id,
    List<Integer> unreachable,
    List<Integer> absent,
    Map<Integer, String> httpAddresses,
    List<Integer> rivals,
    List<Partition> partitions,
    List<Skipped> skipped) {

  /**
   * Whether the controller is recovered, and may lack changes: see {@link PausedCleanup}. A node
   * that did not answer may have some even if most voters did, since theirs may be old copies.
   */
  public boolean pausesCleanup() {
    return partitions.stream()
        .anyMatch(
            each -> each.stream() == null && (each.loss() != Loss.NONE_KNOWN || !absent.isEmpty()));
  }

  /** What becomes of messages that were acknowledged and are not in the survivor's log. */
  public enum Loss {
    /**
     * Every majority includes a voter that answered with its own undamaged log, or a copy of it. So
     * nothing is lost, unless those data folders are old copies, which cannot be ruled out.
     */
    NONE_KNOWN,

    /** A majority may have saved messages that no reachable replica has. */
    UNKNOWN,

    /** A replica knows that messages were saved beyond the survivor's end, and lacks them too. */
    CERTAIN
  }

  /** Why a partition would not be recovered. */
  public enum Obstacle {
    /** It can elect a leader by itself. */
    HAS_MAJORITY,

    /** Some node has yet to act on the newest metadata. */
    CHANGING,

    /** None of the nodes that it is assigned to has answered. */
    NO_REPLICA,

    /** It was restored, and its replicas have yet to get its messages from the bucket. */
    DOWNLOADING,

    /** Its best whole replica has no room for the messages that only a spare has. */
    DISK_FULL
  }

  /**
   * One partition that would be recovered.
   *
   * @param stream the topic's name, or null for the controller
   * @param survivor the node whose log is kept
   * @param savedOffset every saved message below this offset is kept. From here to {@code
   *     endOffset} the survivor has messages that it does not know to be saved, and the missing
   *     replicas may have saved others in their place.
   * @param endOffset the end of the survivor's log. New messages get much higher offsets.
   * @param unreachable the nodes whose replicas are given up because they did not answer
   * @param empty the nodes that answered, but no longer have the logs with which they voted
   * @param replicas the nodes that are assigned to it afterwards
   * @param minCopies the partition takes messages again once this many replicas vote, so that each
   *     is saved on a majority of {@code replicas}
   */
  public record Partition(
      @Nullable String stream,
      int partition,
      int survivor,
      long savedOffset,
      long endOffset,
      Loss loss,
      List<Integer> unreachable,
      List<Integer> empty,
      List<Integer> replicas,
      int minCopies) {}

  /**
   * A partition that is left alone. {@code stream} is the topic's name, or null for the controller.
   */
  public record Skipped(@Nullable String stream, int partition, Obstacle why) {}
}
