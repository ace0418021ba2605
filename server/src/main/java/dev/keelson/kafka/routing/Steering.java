package dev.keelson.kafka.routing;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.loop.Nanos;
import io.netty.util.AttributeKey;
import java.util.Set;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;

/**
 * How one Metadata response may depart from the leaders that this node knows. To a client that
 * publishes or reads, the leader is only where to go. An admin client shows it to people.
 */
public record Steering(
    boolean isIdempotent,
    Set<Long> forwarded,
    boolean mayBeAdmin,
    boolean takesGuesses,
    boolean listsAbsent) {
  private static final int FIRST_VERSION_OF_SHARE_CONSUMERS = 13;
  private static final AttributeKey<Omissions> OMISSIONS = AttributeKey.valueOf("omissions");
  private static final AttributeKey<Asking> ASKING = AttributeKey.valueOf("asking");

  /** A connection's latest run of Metadata requests. A tool asks once, and a stuck client often. */
  private static final class Asking {
    private static final long MAX_PAUSE_NANOS = Nanos.millis(2_500);
    private static final long STUCK_AFTER_NANOS = Nanos.seconds(1);

    private long firstAtNanos;
    private long endsAtNanos = Long.MIN_VALUE;

    boolean showsStuckClient(long askedAtNanos) {
      if (askedAtNanos > endsAtNanos) {
        firstAtNanos = askedAtNanos;
      }
      endsAtNanos = askedAtNanos + MAX_PAUSE_NANOS;
      return askedAtNanos - firstAtNanos >= STUCK_AFTER_NANOS;
    }
  }

  /**
   * Java 4.4's share consumer leaves a dead leader only when an answer does not list that node. A
   * node is listed while any partition may have its majority there, so now and then one answer
   * lists only the live ones.
   */
  private static final class Omissions {
    private static final long BETWEEN_NANOS = Nanos.seconds(4);

    private long lastAtNanos;

    Omissions(long nowNanos) {
      lastAtNanos = nowNanos;
    }

    boolean isDue(long nowNanos) {
      boolean isDue = nowNanos - lastAtNanos >= BETWEEN_NANOS;
      lastAtNanos = isDue ? nowNanos : lastAtNanos;
      return isDue;
    }
  }

  /** Call this once for each request that names its topics. */
  public static Steering of(Call call, boolean allowsCreation, ProducerConnections producers) {
    ClientContext client = call.client();
    // Java's admin client never allows creation. Those of librdkafka look like its producers.
    boolean mayBeAdmin = !allowsCreation && client.use() != ClientContext.Use.READS;
    long nowNanos = call.loop().nanos();
    boolean omits =
        call.version() >= FIRST_VERSION_OF_SHARE_CONSUMERS
            && client.has(Quirk.TRIES_LEADER_BESIDE_ERROR)
            && client.use() != ClientContext.Use.NUMBERED_PUBLISHES
            && client.state(OMISSIONS, _ -> new Omissions(nowNanos)).isDue(nowNanos);
    return new Steering(
        allowsCreation && producers.includes(call),
        client.use() == ClientContext.Use.READS
            ? Set.of()
            : ForwardedPartitions.of(call).recent(call.loop().nanos()),
        mayBeAdmin,
        client.has(Quirk.ASKS_UNTIL_LEADER_ANSWERS)
            ? client.state(ASKING, _ -> new Asking()).showsStuckClient(call.loop().nanos())
            : client.has(Quirk.TRIES_LEADER_BESIDE_ERROR) && !mayBeAdmin && !omits,
        !omits);
  }

  public void amend(
      Routing routing, Call call, long partitionId, MetadataResponsePartition partition) {
    if ((isIdempotent || forwarded.contains(partitionId))
        && partition.leaderId() >= 0
        && routing.standsInForLeader(partitionId)) {
      partition.setLeaderId(routing.self());
    }
    var absent = new AbsentReplicas(routing);
    if (takesGuesses) {
      absent.guessLeader(call, partitionId, partition);
    }
    if (!mayBeAdmin && !call.client().clingsToRack().isEmpty()) {
      absent.recallFromDeadFollower(call, partitionId, partition);
    }
  }
}
