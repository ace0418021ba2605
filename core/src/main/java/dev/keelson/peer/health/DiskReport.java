package dev.keelson.peer.health;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of its disk in each heartbeat.
 *
 * @param typicalSyncNanos how long a write has lately waited to be durable, on average
 * @param pendingNanos the age of the oldest write that is still not durable
 * @param fitness whether the node should be given partitions to lead
 * @param bytesForMessages how much more a full disk can take; {@link #NO_LIMIT} if it is not full,
 *     or its release does not say
 * @param bytesForLastMessages the same, for the last messages of a partition that refuses more
 * @param bytesForState the same, for MQTT's and transactions' state
 * @param isSlow whether the disk is slow in itself, even if too few others are quick for it to give
 *     up its partitions
 * @param trial null unless the node is recovering only because it has yet to pass a trial, or
 *     stands by
 * @param slowReadNanos how long a read has lately held up the others, if that was for seconds
 * @param latePerMille how much of the time the disk has lately been far behind its peers'
 * @param isLoaded whether what the node leads takes over half of its capacity
 * @param isStrained whether the node would be sick, were it not needed
 */
public record DiskReport(
    long typicalSyncNanos,
    long pendingNanos,
    Fitness fitness,
    long bytesForMessages,
    long bytesForLastMessages,
    long bytesForState,
    boolean isSlow,
    @Nullable Trial trial,
    long slowReadNanos,
    int latePerMille,
    boolean isLoaded,
    boolean isStrained) {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** The ordinal is sent. */
  public enum Fitness {
    /** Healthy for long enough to lead the partitions for which it is the preferred leader. */
    FIT,
    /** Healthy now, but lately slow or newly started: it leads only if no fit node can. */
    RECOVERING,
    /** Persistently slower than its peers. */
    SLOW,
    /** Out of space. */
    FULL,
    /** Shutting down. */
    LEAVING,
    /** Far later than its peers, though not for its disk: see {@link SickNodeDetector}. */
    SICK;

    public boolean canLead() {
      return this == FIT || this == RECOVERING;
    }
  }

  private static final Fitness[] FITNESSES = Fitness.values();

  public void write(Encoder out) {
    out.bits(typicalSyncNanos).bits(pendingNanos).constant(fitness);
    out.ignorable(1, bytesForMessages, NO_LIMIT, out::number);
    out.ignorable(2, bytesForLastMessages, NO_LIMIT, out::number);
    out.ignorable(3, bytesForState, NO_LIMIT, out::number);
    out.ignorable(4, isSlow, false, out::flag);
    // These three outlast their faults by minutes, so they are always sent: a quiet cluster's
    // heartbeats all have one length.
    out.ignorable(5, Trial.pack(trial), null, out::bits);
    out.ignorable(6, slowReadNanos, null, out::bits);
    out.ignorable(7, (long) latePerMille, null, out::bits);
    out.ignorable(8, isLoaded, false, out::flag);
    out.ignorable(9, isStrained, false, out::flag).end();
  }

  public static DiskReport read(Decoder in) {
    return in.end(
        new DiskReport(
            in.bits(),
            in.bits(),
            in.constant(FITNESSES),
            in.tagged(1, in::number, NO_LIMIT),
            in.tagged(2, in::number, NO_LIMIT),
            in.tagged(3, in::number, NO_LIMIT),
            in.tagged(4, in::flag, false),
            Trial.unpack(in.tagged(5, in::bits, Trial.NONE)),
            in.tagged(6, in::bits, 0L),
            Math.clamp(in.tagged(7, in::bits, 0L), 0, 1000),
            in.tagged(8, in::flag, false),
            in.tagged(9, in::flag, false)));
  }

  /** What an operator is told. {@link #fitness} decides only whether partitions should move. */
  public Fitness shownFitness() {
    return isSlow && fitness.canLead() ? Fitness.SLOW : fitness;
  }

  /** Whether the node has been starved, and stays out: see {@link StandBy}. */
  public boolean standsBy() {
    return Trial.STANDING_BY.equals(trial);
  }

  /** A node that is leaving says so in its fitness, full or not. */
  public boolean isFull() {
    return fitness == Fitness.FULL || bytesForMessages != NO_LIMIT;
  }

  /** The best present guess at how long a write would wait. */
  public long latencyNanos() {
    return Math.max(typicalSyncNanos, pendingNanos);
  }

  public boolean isFarBehind(long othersNanos) {
    return SlowDiskDetector.isFarBehind(latencyNanos(), othersNanos);
  }
}
