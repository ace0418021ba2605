package dev.keelson.partition.host;

import dev.keelson.loop.Lane;
import dev.keelson.partition.produce.ProduceService;
import dev.keelson.partition.replication.LiveSender;
import java.util.function.IntConsumer;

/**
 * What the partitions of one {@link Lane} have in common. Their publishes, their routine Raft
 * messages and their commits are all handled in that lane, so shards can run side by side.
 */
final class Shard {
  private final Lane lane;
  private final ProduceService produce;
  private final LiveSender sender;
  private final Runnable reportAppended;
  private int appendedBytes;

  /** {@code onAppended} is told, in serial code, how many bytes of publishes have been appended. */
  Shard(Lane lane, ProduceService produce, LiveSender sender, IntConsumer onAppended) {
    this.lane = lane;
    this.produce = produce;
    this.sender = sender;
    this.reportAppended =
        () -> {
          onAppended.accept(appendedBytes);
          appendedBytes = 0;
        };
  }

  Lane lane() {
    return lane;
  }

  ProduceService produce() {
    return produce;
  }

  LiveSender sender() {
    return sender;
  }

  void onAppending(int payloadBytes) {
    boolean first = appendedBytes == 0;
    appendedBytes += payloadBytes;
    if (first) {
      Lane.atNextPause(reportAppended);
    }
  }
}
