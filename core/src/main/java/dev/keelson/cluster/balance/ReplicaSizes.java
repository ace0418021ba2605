package dev.keelson.cluster.balance;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What a survey shows of the sizes of replicas, and of the room for more. A node names only its
 * largest, so each of its others is taken to have their mean size.
 */
public final class ReplicaSizes {
  public static final ReplicaSizes UNKNOWN = new ReplicaSizes();

  private final Map<Long, Long> namedBytes = new HashMap<>();
  private final Map<Integer, Long> unnamedBytesByNode = new HashMap<>();
  private final Map<Integer, Long> freeBytesByNode = new HashMap<>();
  private long totalBytes;

  private ReplicaSizes() {}

  public static ReplicaSizes of(List<LoadReport> reports, Metadata metadata) {
    var sizes = new ReplicaSizes();
    for (LoadReport report : reports) {
      if (report.disk() != null) {
        sizes.add(report.node(), report.disk(), metadata.partitionsOn(report.node()));
      }
    }
    return sizes;
  }

  private void add(int node, DiskUse disk, int replicas) {
    long restBytes = disk.storedBytes();
    for (DiskUse.Held held : disk.largest()) {
      namedBytes.merge(held.partitionId(), held.bytes(), Math::max);
      restBytes -= held.bytes();
    }
    unnamedBytesByNode.put(node, restBytes / Math.max(1, replicas - disk.largest().size()));
    freeBytesByNode.put(node, disk.freeBytes());
    totalBytes += disk.storedBytes();
  }

  /** What one replica of the partition holds. Empty if none of its nodes has reported. */
  public OptionalLong bytesOf(Placement placement) {
    Long named = namedBytes.get(placement.partitionId());
    return named != null
        ? OptionalLong.of(named)
        : (placement.isMoving() ? placement.replicasBeforeMove() : placement.replicas())
            .stream()
                .filter(unnamedBytesByNode::containsKey)
                .mapToLong(unnamedBytesByNode::get)
                .max();
  }

  /** Empty if the node has not reported. */
  public OptionalLong freeBytesOf(int node) {
    Long bytes = freeBytesByNode.get(node);
    return bytes == null ? OptionalLong.empty() : OptionalLong.of(bytes);
  }

  public long meanNodeBytes() {
    return totalBytes / Math.max(1, unnamedBytesByNode.size());
  }
}
