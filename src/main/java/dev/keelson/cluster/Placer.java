package dev.keelson.cluster;

import dev.keelson.cluster.Change.Copysets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Gives the pure placement code what it needs from the metadata and from gossip. */
final class Placer {
  private final IntPredicate canTakeReplicas;

  /** By number of replicas. Kept from one draft to the next, as making one visits every stream. */
  private final Map<Integer, Layout> layouts = new HashMap<>();

  private long surveyedVersion = -1;
  private long improvisedVersion = -1;

  Placer(IntPredicate canTakeReplicas) {
    this.canTakeReplicas = canTakeReplicas;
  }

  static List<Node> inService(Metadata metadata) {
    return metadata.nodes().stream().filter(node -> node.state() != Node.State.DRAINING).toList();
  }

  static List<Node> active(Metadata metadata) {
    return metadata.nodes().stream().filter(node -> node.state() == Node.State.ACTIVE).toList();
  }

  /** The nodes for a new stream, its preferred leader first. There are enough in service. */
  List<Integer> place(int replicas, Draft draft) {
    if (surveyedVersion != draft.version()) {
      surveyedVersion = draft.version();
      layouts.values().forEach(layout -> layout.survey(canTakeReplicas));
    }
    Layout layout = layouts.computeIfAbsent(replicas, _ -> layout(replicas, draft));
    List<Integer> nodes = layout.place();
    if (layout.shelfOf(nodes) == null) {
      improvisedVersion = draft.version();
    }
    return nodes;
  }

  /** Whether a stream of this draft could be put on no copyset, and so has to be moved later. */
  boolean improvisedIn(Draft draft) {
    return improvisedVersion == draft.version();
  }

  /** Called when streams or nodes have changed other than through {@link #place}. */
  void forget() {
    layouts.clear();
  }

  /** The streams that have this many replicas, as committed, on up-to-date copysets. */
  Layout layout(int replicas, Draft draft) {
    var streams = new ArrayList<Placement>();
    for (Placement placement : draft.committed().placements()) {
      if (placement.seats().size() == replicas && placement.stream() != Cluster.CONTROLLER_STREAM) {
        streams.add(placement);
      }
    }
    var layout =
        new Layout(replicas, inService(draft.committed()), copysets(replicas, draft), streams);
    layout.survey(canTakeReplicas);
    return layout;
  }

  private static List<List<Integer>> copysets(int replicas, Draft draft) {
    List<Node> nodes = active(draft.committed());
    long fingerprint = 0;
    for (Node node : nodes) {
      fingerprint ^= Hash.of(node.id(), Hash.of(node.rack()));
    }
    Copysets known = draft.copysets(replicas);
    if (known != null && known.fingerprint() == fingerprint) {
      return known.sets();
    }
    var sets = CopysetDesign.revise(known == null ? List.of() : known.sets(), nodes, replicas);
    draft.add(new Copysets(replicas, fingerprint, sets));
    return sets;
  }
}
