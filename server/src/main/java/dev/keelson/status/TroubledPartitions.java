package dev.keelson.status;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.Roster;
import dev.keelson.status.streams.StreamView;
import dev.keelson.status.streams.StreamView.Condition;
import dev.keelson.status.streams.StreamView.Log;
import dev.keelson.status.streams.StreamView.Replica;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The partitions, of all streams, that are not as they should be: the body of {@code GET
 * /v1/status/partitions}. Describing every partition would cost too much, so each node first names
 * its suspects, and only those are then described.
 *
 * @param partitions the gravest first
 * @param more whether there were more suspects than could be described
 */
public record TroubledPartitions(List<Entry> partitions, boolean more) {
  private static final int MAX_PARTITIONS = 200;

  /** A {@link StreamView.Partition}, with the name of its stream. */
  public record Entry(
      String stream,
      int partition,
      Condition condition,
      @Nullable Log log,
      List<Replica> replicas) {}

  record Suspect(String stream, int partition, long partitionId, Condition condition) {}

  /** The suspects that are to be described, the gravest first. */
  record Suspects(List<Suspect> chosen, boolean more) {

    /**
     * Combines the nodes' answers. A partition is also a suspect if most of its nodes did not
     * answer, since none may be left to name it.
     */
    static Suspects of(
        List<ByteBuffer> answers,
        List<Topic> topics,
        List<Placement> placements,
        LongFunction<Roster> rosters) {
      var heard = new HashSet<Integer>();
      var conditions = new HashMap<Long, Condition>();
      for (ByteBuffer in : answers) {
        heard.add(in.getInt());
        while (in.hasRemaining()) {
          conditions.merge(in.getLong(), Condition.values()[in.get()], Condition::graver);
        }
      }
      for (Placement placement : placements) {
        if (!placement.hasMajority(rosters.apply(placement.partitionId()), heard::contains)) {
          conditions.put(placement.partitionId(), Condition.NO_LEADER);
        }
      }
      var all = new ArrayList<Suspect>();
      for (Topic topic : topics) {
        for (int partition = 0; partition < topic.partitions(); partition++) {
          Condition condition = conditions.get(topic.partitionId(partition));
          if (condition != null) {
            all.add(new Suspect(topic.name(), partition, topic.partitionId(partition), condition));
          }
        }
      }
      all.sort(Comparator.comparing(Suspect::condition).thenComparing(Suspect::stream));
      return new Suspects(all.stream().limit(MAX_PARTITIONS).toList(), all.size() > MAX_PARTITIONS);
    }

    List<Long> partitionIds() {
      return chosen.stream().map(Suspect::partitionId).toList();
    }

    /** Leaves out the suspects that turn out to be well, as one is just after an election. */
    TroubledPartitions confirmedBy(
        Map<Long, Placement> placements, Set<Integer> down, Map<Long, ReplicaStatus> led) {
      var entries = new ArrayList<Entry>();
      for (Suspect suspect : chosen) {
        Placement placement = placements.get(suspect.partitionId);
        var view =
            StreamView.partition(suspect.partition, placement, down, led.get(suspect.partitionId));
        if (placement != null && view.condition() != Condition.OK) {
          entries.add(
              new Entry(
                  suspect.stream, view.partition(), view.condition(), view.log(), view.replicas()));
        }
      }
      entries.sort(Comparator.comparing(Entry::condition));
      return new TroubledPartitions(entries, more);
    }
  }

  /**
   * A node's answer: its id, and the gravest of its suspects. One beyond the limit shows that there
   * are more.
   */
  static ByteBuffer encodeSuspects(
      int self, List<ReplicaStatus> replicas, LongFunction<@Nullable Placement> placements) {
    record Found(long partitionId, Condition condition) {}
    var found = new ArrayList<Found>();
    for (ReplicaStatus replica : replicas) {
      Condition condition =
          replica.leader() == self
              ? Condition.ofLed(replica, placements.apply(replica.partitionId()))
              : replica.leader() < 0 ? Condition.NO_LEADER : Condition.OK;
      if (condition != Condition.OK && replica.partitionId() != Cluster.CONTROLLER_PARTITION) {
        found.add(new Found(replica.partitionId(), condition));
      }
    }
    var out = ByteBuffer.allocate(4 + 9 * Math.min(found.size(), MAX_PARTITIONS + 1)).putInt(self);
    found.stream()
        .sorted(Comparator.comparing(Found::condition))
        .limit(MAX_PARTITIONS + 1)
        .forEach(each -> out.putLong(each.partitionId()).put((byte) each.condition().ordinal()));
    return out.flip();
  }
}
