package dev.keelson.http;

import dev.keelson.core.Core;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.loop.HeapAccount;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The real HTTP door, on every node of a simulation. The loop stands in for the workers. */
final class SimDoors {
  static final int BUFFER_BYTES = 256 << 10;

  /** One account for the doors of all nodes. */
  final HeapAccount heap = HeapAccount.unlimited();

  private final Simulation cluster;
  private final Map<Integer, HttpListener> doors = new HashMap<>();

  SimDoors(Simulation cluster) {
    this.cluster = cluster;
    cluster.onEachProcess(this::open);
  }

  HttpListener doorOf(SimNode node) {
    return Objects.requireNonNull(doors.get(node.id()));
  }

  SimClient connect(SimNode node) {
    return connect(node, HttpAuthorizer.OPEN);
  }

  SimClient connect(SimNode node, HttpAuthorizer authorizer) {
    return new SimClient(cluster, node.loop(), doorOf(node), authorizer);
  }

  /** The value of the series that begins so, on a node's /metrics. */
  double metric(SimNode node, String series) {
    return connect(node)
        .get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("keelson_" + series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .findFirst()
        .orElseThrow();
  }

  private void open(SimNode node) {
    Core core = node.core();
    var parts =
        new HttpListener.Parts(
            node.loop(),
            node.store(),
            core.peers(),
            core.partitions(),
            core.replicaManager(),
            core.cluster());
    doors.put(
        node.id(), new HttpListener(parts, BUFFER_BYTES, heap, null, node.loop(), node.loop()));
  }
}
