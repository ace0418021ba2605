package dev.keelson.sim;

import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.node.Peers;
import java.util.HashMap;
import java.util.Map;

/** The processes to which one loop has links. A link can outlive the process at its far end. */
final class LinkedProcesses implements Peers.Listener {
  private final Simulation simulation;
  private final Map<Integer, Long> processByNode = new HashMap<>();

  LinkedProcesses(Simulation simulation, LoopLinks links) {
    this.simulation = simulation;
    links.addListener(this);
  }

  boolean isTo(long process) {
    return processByNode.containsValue(process);
  }

  @Override
  public void up(int node) {
    processByNode.put(node, simulation.node(node).processId());
  }

  @Override
  public void down(int node) {
    processByNode.remove(node);
  }
}
