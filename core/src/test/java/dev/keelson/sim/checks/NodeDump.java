package dev.keelson.sim.checks;

import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.StoredLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A node's state in words, for the trace of a run that has got stuck. */
final class NodeDump {
  private NodeDump() {}

  /** Adds the state of every node to the trace. */
  static void trace(Simulation simulation) {
    simulation.nodes().forEach(node -> of(node).forEach(line -> node.trace(() -> line)));
  }

  private static List<String> of(SimNode node) {
    if (!node.isRunning()) {
      return List.of("STATE down: " + node.exitReason());
    }
    var lines = new ArrayList<String>();
    lines.add(
        "STATE %s, linked to %s, metadata %d, room %d, unanswered %d"
            .formatted(
                node.core().replicaManager().disk().fitness(),
                node.core().peers().up(),
                node.metadata().version(),
                node.store().roomBytes(),
                node.core().replicaManager().unansweredBytes()));
    node.store().logs().forEach(log -> lines.add(describe(node, log)));
    return lines;
  }

  private static String describe(SimNode node, StoredLog log) {
    Raft raft = Objects.requireNonNull(node.core().raftOf(log.id()));
    return "STATE s%d %s in term %d under %s: base %d, commit %d, durable %d, last %d@%d; %s %s"
        .formatted(
            log.id(),
            MemberIds.describe(List.of(raft.self())),
            raft.term(),
            raft.leader() == Raft.NOBODY ? "nobody" : MemberIds.describe(List.of(raft.leader())),
            log.baseIndex(),
            log.commitIndex(),
            log.durableIndex(),
            log.lastIndex(),
            log.termAt(log.lastIndex()),
            MemberIds.describe(raft.membership()),
            raft.followers().stream().map(NodeDump::describe).toList());
  }

  private static String describe(Progress follower) {
    return "%s next %d, durable %d"
        .formatted(
            follower.isStreaming() ? "streaming" : "probing",
            follower.nextIndex(),
            follower.durableIndex());
  }
}
