package dev.keelson.peer.transport;

import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One node's heartbeat to another. It stands for the heartbeats of all the partitions that they
 * share.
 *
 * @param durablePosition how much of the sender's write-ahead log is fsynced
 * @param sentBytes how many bytes in all it has sent on this link's data connection
 * @param creditLimit how many bytes in all the receiver may have sent on this link
 * @param ceiling the highest term in which the sender can vote
 * @param highestTerm the highest term that it knows of, for others to keep their ceilings above
 * @param wanted whether the sender still needs the link
 */
record Heartbeat(
    long durablePosition,
    long sentBytes,
    long creditLimit,
    long ceiling,
    long highestTerm,
    DiskReport disk,
    boolean wanted) {
  static final int BYTES = 58;

  private static final List<Fitness> FITNESSES = List.of(Fitness.values());

  ByteBuffer encode(ByteBuffer out) {
    out.putLong(durablePosition).putLong(sentBytes).putLong(creditLimit);
    out.putLong(ceiling).putLong(highestTerm);
    out.putLong(disk.typicalSyncNanos()).putLong(disk.pendingNanos());
    return out.put((byte) FITNESSES.indexOf(disk.fitness())).put((byte) (wanted ? 1 : 0));
  }

  static Heartbeat decode(ByteBuffer in) {
    return new Heartbeat(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        new DiskReport(in.getLong(), in.getLong(), FITNESSES.get(in.get())),
        in.get() != 0);
  }
}
