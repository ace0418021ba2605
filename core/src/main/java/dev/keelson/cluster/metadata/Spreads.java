package dev.keelson.cluster.metadata;

import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The numbers of partitions that a stream has had. Unlike {@link Topic#spreads}, they include 1
 * only if the stream may have begun with one partition.
 */
public final class Spreads {
  private Spreads() {}

  public static NavigableSet<Integer> of(Metadata metadata, Topic stream) {
    var spreads = new TreeSet<>(stream.earlierCounts());
    spreads.add(stream.partitions());
    if (stream.partitions() > 1
        && !wereCreatedTogether(metadata, stream.partitionId(0), stream.partitionId(1))) {
      spreads.add(1); // The metadata does not list that one.
    }
    return spreads;
  }

  /** False if a recovery or a restore has left no way to tell. */
  private static boolean wereCreatedTogether(Metadata metadata, long oneId, long otherId) {
    Placement one = metadata.placement(oneId);
    Placement other = metadata.placement(otherId);
    return one != null
        && other != null
        && one.recovery().knownCuts().isEmpty()
        && !Collections.disjoint(
            firstGenerationsOf(metadata, one), firstGenerationsOf(metadata, other));
  }

  /** A member id is its slot's generation, added to what its node's incarnation gives. */
  private static List<Integer> firstGenerationsOf(Metadata metadata, Placement placement) {
    var generations = new ArrayList<Integer>();
    for (long member : placement.initialVoters()) {
      Node node = metadata.node(ReplicaSlot.nodeOf(member));
      if (node != null) {
        generations.add((int) member - node.incarnation());
      }
    }
    return generations;
  }
}
