package dev.keelson.cluster.metadata;

import static java.util.Objects.requireNonNull;

import dev.keelson.partition.Assignment.Resumption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A named set of partitions.
 *
 * @param partitionIds the cluster-wide id of each partition, indexed by its number in the topic. An
 *     id is never used again.
 * @param earlierCounts the numbers of partitions, above 1, over which keys have been spread before
 *     partitions were added. The oldest comes first.
 * @param linksProducerKeys whether a device's key in one spread tells its keys in the others
 * @param deletion null unless the topic is hidden
 * @param resumption where its partitions go on, if it was restored to a name that others have had
 */
public record Topic(
    String name,
    UUID id,
    List<Long> partitionIds,
    TopicSettings settings,
    List<Integer> earlierCounts,
    boolean linksProducerKeys,
    @Nullable Deletion deletion,
    Resumption resumption) {
  /**
   * In a cluster with an archive, a deleted stream is only <i>hidden</i> until its grace ends. It
   * has given up its name, but its partitions are still ordinary Raft groups.
   *
   * @param version of the metadata at which it was deleted, which tells one deletion from another
   * @param wallMillis the controller's time then. It is only shown, and no grace is counted from
   *     it.
   * @param nextEpoch at which a new stream of its name would have begun just afterwards
   */
  public record Deletion(long version, long wallMillis, int nextEpoch) {}

  /** The internal topic that holds the consumer groups. */
  public static final String GROUPS = "__consumer_offsets";

  /** The internal topic that holds MQTT's sessions. */
  public static final String MQTT = "__mqtt";

  /** The internal topic that holds transactions. Its name is Kafka's, but not its format. */
  public static final String TRANSACTIONS = "__transaction_state";

  /** Follows the name of a stream that has had to leave its name to another in a merge. */
  private static final String DISPLACED = ".displaced";

  private static final Pattern DISPLACEMENTS =
      Pattern.compile("(?:" + Pattern.quote(DISPLACED) + "(?:-\\d{1,9})?){1,24}$");

  /** Leaves room for {@link #DISPLACED} and a number. */
  private static final int MAX_STEM_CHARS = 230;

  public Topic(String name, UUID id, List<Long> partitionIds, TopicSettings settings) {
    this(name, id, partitionIds, settings, List.of(), false);
  }

  public Topic(
      String name,
      UUID id,
      List<Long> partitionIds,
      TopicSettings settings,
      List<Integer> earlierCounts,
      boolean linksProducerKeys) {
    this(name, id, partitionIds, settings, earlierCounts, linksProducerKeys, null, Resumption.NONE);
  }

  public Topic withName(String newName) {
    return new Topic(
        newName,
        id,
        partitionIds,
        settings,
        earlierCounts,
        linksProducerKeys,
        deletion,
        resumption);
  }

  public Topic withDeletion(@Nullable Deletion newDeletion) {
    return new Topic(
        name,
        id,
        partitionIds,
        settings,
        earlierCounts,
        linksProducerKeys,
        newDeletion,
        resumption);
  }

  public Topic resumingAt(Resumption next) {
    return new Topic(
        name, id, partitionIds, settings, earlierCounts, linksProducerKeys, deletion, next);
  }

  static @Nullable Topic unlessHidden(@Nullable Topic topic) {
    return topic == null || topic.isHidden() ? null : topic;
  }

  public boolean isHidden() {
    return deletion != null;
  }

  /** The version of its {@link Deletion}, or 0. */
  public long hiddenAt() {
    return deletion == null ? 0 : deletion.version();
  }

  /** Its name for an operator, who may also have a live stream of that name. */
  public String label() {
    return isHidden() ? name + " (deleted)" : name;
  }

  public Topic withSettings(TopicSettings newSettings) {
    return new Topic(
        name,
        id,
        partitionIds,
        newSettings,
        earlierCounts,
        linksProducerKeys,
        deletion,
        resumption);
  }

  /** A present count above 1 becomes one of the {@link #earlierCounts}. */
  public Topic grownTo(List<Long> allIds) {
    var counts = new ArrayList<>(earlierCounts);
    if (partitions() > 1) {
      counts.add(partitions());
    }
    return new Topic(
        name,
        id,
        List.copyOf(allIds),
        settings,
        List.copyOf(counts),
        linksProducerKeys,
        deletion,
        resumption);
  }

  /** Adds to the {@link #earlierCounts} those of these that can be among them. */
  public Topic havingSpreadOver(List<Integer> counts) {
    var all = new TreeSet<>(earlierCounts);
    counts.stream().filter(count -> count > 1 && count < partitions()).forEach(all::add);
    return new Topic(
        name,
        id,
        partitionIds,
        settings,
        List.copyOf(all),
        linksProducerKeys,
        deletion,
        resumption);
  }

  /** A new list of 1, the {@link #earlierCounts}, and the present count. */
  public List<Integer> spreads() {
    var all = new ArrayList<Integer>(earlierCounts.size() + 2);
    all.add(1);
    all.addAll(earlierCounts);
    if (partitions() > 1) {
      all.add(partitions());
    }
    return all;
  }

  /** Kafka's rule, so that every topic can be reached through both the Kafka protocol and HTTP. */
  public static boolean isValidName(String name) {
    return org.apache.kafka.common.internals.Topic.isValid(name);
  }

  /** NAME.displaced for number 1, then NAME.displaced-2 and so on. */
  public String displacedName(int number) {
    String first = name.substring(0, Math.min(name.length(), MAX_STEM_CHARS)) + DISPLACED;
    return number == 1 ? first : first + "-" + number;
  }

  /** The reverse of {@link #displacedName}. Any other name is returned as it is. */
  public static String nameBeforeDisplacement(String name) {
    return name.contains(DISPLACED) ? DISPLACEMENTS.matcher(name).replaceFirst("") : name;
  }

  public int partitions() {
    return partitionIds.size();
  }

  /** The number in this topic of the partition with that id, or -1. Ids ascend with numbers. */
  public int numberOf(long partitionId) {
    return Math.max(-1, Collections.binarySearch(partitionIds, partitionId));
  }

  /** The lowest replication factor among the partitions. They differ only if placed by hand. */
  public int fewestReplicas(LongFunction<@Nullable Placement> placements) {
    int fewest = Integer.MAX_VALUE;
    for (long partitionId : partitionIds) {
      fewest = Math.min(fewest, requireNonNull(placements.apply(partitionId)).slots().size());
    }
    return fewest;
  }

  /** The cluster-wide id of the partition with this number, or -1 if there is no such partition. */
  public long partitionId(int partition) {
    return partition >= 0 && partition < partitionIds.size() ? partitionIds.get(partition) : -1;
  }
}
