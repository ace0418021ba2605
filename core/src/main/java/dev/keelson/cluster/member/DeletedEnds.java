package dev.keelson.cluster.member;

import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.metadata.PendingDeletions;
import dev.keelson.partition.ReplicaManager;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** How far this node's replicas of deleted streams had got, until the controller has been told. */
final class DeletedEnds {
  private final Map<Long, Long> nameHashesByPartition = new HashMap<>();
  private final Map<Long, Long> endsByNameHash = new TreeMap<>();

  /** Replicas that were deleted up to this version may have gone before this process began. */
  private long unknownUpTo;

  private boolean isRegistered;

  /** A disk that the metadata does not name yet may replace one that had replicas. */
  void onMetadata(long version, boolean namesThisDisk) {
    if (!isRegistered) {
      unknownUpTo = version;
      isRegistered = namesThisDisk;
    }
  }

  void onUnassigned(long partitionId, long nameHash) {
    if (nameHash != 0) {
      nameHashesByPartition.put(partitionId, nameHash);
    }
  }

  /** A replica that stays for now counts too, since the report does not wait for it. */
  void onDeletion(long partitionId, ReplicaManager.Deletion deletion, long version) {
    Long nameHash =
        deletion.isDone()
            ? nameHashesByPartition.remove(partitionId)
            : nameHashesByPartition.get(partitionId);
    if (nameHash != null && deletion.endOffset() > 0) {
      endsByNameHash.merge(nameHash, deletion.endOffset(), Math::max);
    } else if (deletion.endOffset() == ReplicaManager.Deletion.UNKNOWN_END) {
      unknownUpTo = Math.max(unknownUpTo, version);
    }
  }

  /** Forgets the ends that have been reported, and those of replicas that have only moved. */
  void retainFor(PendingDeletions pending) {
    endsByNameHash.keySet().removeIf(nameHash -> pending.of(nameHash).isEmpty());
  }

  ControllerRequest.Ends report() {
    return new ControllerRequest.Ends(unknownUpTo, new TreeMap<>(endsByNameHash));
  }
}
