package dev.keelson.peer.transport;

import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.HeartbeatPace;
import dev.keelson.peer.health.Lateness;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
 * @param echoNanos when the receiver sent its last heartbeat, by its own clock, plus the time for
 *     which the sender has had that. The rest, up to now, is a round trip. Negative if there is
 *     none.
 * @param lastRecoveryVersion the metadata version of the latest recovery that the sender knows of
 * @param lateness null from a release that does not report it
 * @param heard the nodes that the sender has heard of since it was away, for as long as it may have
 *     missed a recovery. Null afterwards.
 * @param busyLinks how many links share the sender's network, if together they carry so much that
 *     it may be full; otherwise 0
 * @param offer see {@link HeartbeatPace}
 * @param wallMillis the sender's time of day, or 0 if it does not say. It is negated after a jump:
 *     see {@code MajorityClock.hasJumped}.
 */
record Heartbeat(
    long durablePosition,
    long sentBytes,
    long creditLimit,
    long ceiling,
    long highestTerm,
    DiskReport disk,
    boolean wanted,
    long sentAtNanos,
    long echoNanos,
    long lastRecoveryVersion,
    @Nullable List<Integer> heard,
    int busyLinks,
    @Nullable Lateness lateness,
    int offer,
    long wallMillis) {

  /** Assumed of a busy node whose release does not count its links. */
  private static final int MANY_LINKS = 10_000;

  /**
   * In the field where earlier releases expect a verdict on their lateness, this says "unknown".
   */
  private static final long NO_VERDICT = -1L << Integer.SIZE;

  Encoder write(Encoder out) {
    out.bits(durablePosition).bits(sentBytes).bits(creditLimit).bits(ceiling).bits(highestTerm);
    disk.write(out);
    out.flag(wanted).bits(NO_VERDICT).bits(sentAtNanos).bits(echoNanos);
    out.ignorable(1, lastRecoveryVersion, 0L, out::number);
    out.ignorable(9, heard, null, nodes -> out.list(nodes, out::number));
    out.ignorable(10, busyLinks > 0, false, out::flag);
    out.ignorable(11, busyLinks, 0, out::number);
    return out.ignorable(12, lateness, null, report -> report.write(out))
        .ignorable(13, offer, 0, out::number)
        .ignorable(14, wallMillis, 0L, out::number)
        .end();
  }

  static Heartbeat read(Decoder in) {
    return in.end(
        new Heartbeat(
            in.bits(),
            in.bits(),
            in.bits(),
            in.bits(),
            in.bits(),
            DiskReport.read(in),
            in.flag(),
            skipVerdict(in).bits(),
            in.bits(),
            in.tagged(1, in::number, 0L),
            in.tagged(9, () -> in.list(in::integer)),
            readBusyLinks(in),
            in.tagged(12, () -> Lateness.read(in)),
            in.tagged(13, in::integer, 0),
            in.tagged(14, in::number, 0L)));
  }

  private static int readBusyLinks(Decoder in) {
    boolean busy = in.tagged(10, in::flag, false);
    return Math.clamp(in.tagged(11, in::integer, busy ? MANY_LINKS : 0), 0, MANY_LINKS);
  }

  private static Decoder skipVerdict(Decoder in) {
    in.bits();
    return in;
  }

  ByteBuffer encode() {
    return write(new Encoder()).written();
  }

  static Heartbeat decode(ByteBuffer frame) {
    return read(new Decoder(frame));
  }
}
