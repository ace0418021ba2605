package dev.keelson.status;

import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.ReplicaStatus.Follower;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The wire format of a node's answer to a query about partitions: the state of those that it leads.
 */
final class LedPartitions {
  private LedPartitions() {}

  static ByteBuffer encode(List<ReplicaStatus> led) {
    var out = ByteBuffer.allocate(led.stream().mapToInt(r -> 42 + 14 * r.followers().size()).sum());
    for (ReplicaStatus replica : led) {
      out.putLong(replica.partitionId()).putInt(replica.leader()).putInt(replica.epoch());
      out.putLong(replica.startOffset()).putLong(replica.endOffset()).putLong(replica.sizeBytes());
      out.put((byte) (replica.stuck() ? 1 : 0)).put((byte) replica.followers().size());
      for (Follower follower : replica.followers()) {
        out.putInt(follower.node()).put((byte) (follower.voter() ? 1 : 0));
        out.put((byte) (follower.up() ? 1 : 0)).putLong(follower.lagEntries());
      }
    }
    return out.flip();
  }

  /**
   * Nodes answer at different moments, so two may claim to lead one partition. The higher epoch
   * wins.
   */
  static Map<Long, ReplicaStatus> decode(List<ByteBuffer> answers) {
    var led = new HashMap<Long, ReplicaStatus>();
    for (ByteBuffer in : answers) {
      while (in.hasRemaining()) {
        ReplicaStatus replica = decodeOne(in);
        led.merge(replica.partitionId(), replica, (a, b) -> a.epoch() >= b.epoch() ? a : b);
      }
    }
    return led;
  }

  private static ReplicaStatus decodeOne(ByteBuffer in) {
    long partitionId = in.getLong();
    int leader = in.getInt();
    int epoch = in.getInt();
    long startOffset = in.getLong();
    long endOffset = in.getLong();
    long sizeBytes = in.getLong();
    boolean stuck = in.get() != 0;
    var followers = new ArrayList<Follower>();
    for (int left = in.get(); left > 0; left--) {
      followers.add(new Follower(in.getInt(), in.get() != 0, in.get() != 0, in.getLong()));
    }
    return new ReplicaStatus(
        partitionId, leader, epoch, true, startOffset, endOffset, sizeBytes, stuck, followers);
  }
}
