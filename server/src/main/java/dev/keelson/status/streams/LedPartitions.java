package dev.keelson.status.streams;

import dev.keelson.partition.OffsetJump;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.ReplicaStatus.Follower;
import dev.keelson.partition.ReplicaStatus.Pace;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * The wire format of a node's answer to a query about partitions: the state of those that it leads.
 */
public final class LedPartitions {
  private static final Pace[] PACES = Pace.values();

  private LedPartitions() {}

  public static ByteBuffer encode(List<ReplicaStatus> led) {
    var out = new Encoder();
    return led.isEmpty()
        ? out.written()
        : out.list(led, replica -> write(out, replica)).end().written();
  }

  private static void write(Encoder out, ReplicaStatus replica) {
    out.number(replica.partitionId()).number(replica.leader()).number(replica.epoch());
    out.number(replica.startOffset()).number(replica.endOffset()).number(replica.sizeBytes());
    out.flag(replica.stuck());
    out.list(
        replica.followers(),
        each ->
            out.number(each.node())
                .flag(each.voter())
                .flag(each.up())
                .number(each.backlogEntries())
                .ignorable(1, each.pace(), Pace.UNREPORTED, out::constant)
                .end());
    out.ignorable(
        1,
        replica.jumps(),
        List.<OffsetJump>of(),
        jumps -> out.list(jumps, jump -> out.number(jump.fromOffset()).number(jump.toOffset())));
    out.ignorable(2, replica.archivedBytes(), 0L, out::number);
    out.ignorable(
            3, replica.withoutHistory(), List.<Integer>of(), nodes -> out.list(nodes, out::number))
        .end();
  }

  /**
   * Nodes answer at different moments, so two may claim to lead one partition. The higher epoch
   * wins.
   */
  public static void decodeInto(Map<Long, ReplicaStatus> led, ByteBuffer answer) {
    var in = new Decoder(answer);
    for (ReplicaStatus replica : in.end(in.list(() -> read(in)))) {
      led.merge(replica.partitionId(), replica, (a, b) -> a.epoch() >= b.epoch() ? a : b);
    }
  }

  private static Follower readFollower(Decoder in) {
    return in.end(
        new Follower(
            in.integer(),
            in.flag(),
            in.flag(),
            in.number(),
            in.tagged(1, () -> in.constant(PACES), Pace.UNREPORTED)));
  }

  private static ReplicaStatus read(Decoder in) {
    return in.end(
        new ReplicaStatus(
            in.number(),
            in.integer(),
            in.integer(),
            true,
            in.number(),
            in.number(),
            in.number(),
            in.flag(),
            false,
            in.list(() -> readFollower(in)),
            in.tagged(1, () -> in.list(() -> new OffsetJump(in.number(), in.number())), List.of()),
            in.tagged(2, in::number, 0L),
            in.tagged(3, () -> in.list(in::integer), List.of())));
  }
}
