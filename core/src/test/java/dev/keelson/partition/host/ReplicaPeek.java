package dev.keelson.partition.host;

import dev.keelson.core.Core;
import dev.keelson.loop.Loop;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.WaitingPartitions;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.store.Store;
import java.util.List;
import java.util.Objects;

/** Looks at a node's replicas between its cycles, without the time that asking the shards takes. */
public record ReplicaPeek(Loop control, Core core, Store store) {
  /** In order of partition. */
  public List<ReplicaStatus> statuses() {
    return replicas().stream().map(replica -> ReplicaReports.status(replica, links())).toList();
  }

  public WaitingPartitions waiting() {
    return ReplicaReports.waiting(replicas(), links());
  }

  private LoopLinks links() {
    return ((Links) core.peers()).of(control);
  }

  /** Whether any replica has yet to show that its log has not gone back. */
  public boolean isAnyInDoubt() {
    return replicas().stream().anyMatch(replica -> replica.isInDoubt());
  }

  public boolean isInDoubt(long partitionId) {
    Replica replica = ((ReplicaHost) core.replicaManager()).replica(partitionId);
    return replica != null && replica.isInDoubt();
  }

  /** See {@link Replica#awaitedNodes}. */
  public List<Integer> awaitedBy(long partitionId) {
    Replica replica = ((ReplicaHost) core.replicaManager()).replica(partitionId);
    return replica == null ? List.of() : replica.awaitedNodes();
  }

  /** Has every replica remember as few leader epochs as on the most crowded node. */
  public void forgetOldEpochs() {
    replicas()
        .forEach(
            replica -> {
              // As if an absence had just begun, which ends what was kept for an earlier one.
              replica.state().epochs().noteReplicas(true);
              replica.state().epochs().noteReplicas(false);
              replica.state().epochs().keepShareAmong(Integer.MAX_VALUE, 0);
            });
  }

  public int rememberedAborts() {
    return replicas().stream().mapToInt(replica -> replica.state().aborts().aborts().size()).sum();
  }

  private List<Replica> replicas() {
    var host = (ReplicaHost) core.replicaManager();
    return store.logs().stream()
        .map(log -> log.id())
        .sorted()
        .map(id -> Objects.requireNonNull(host.replica(id)))
        .toList();
  }
}
