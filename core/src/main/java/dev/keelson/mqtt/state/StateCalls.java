package dev.keelson.mqtt.state;

import static dev.keelson.mqtt.state.StateRequest.TIMEOUT_NANOS;

import dev.keelson.cluster.Cluster;
import dev.keelson.coordinator.LeaderCalls;
import dev.keelson.coordinator.Protocol;
import dev.keelson.loop.Loop;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries this node's requests to one partition's leader, wherever it is. While connections here
 * hold sessions there, it renews this run's lease, and learns which of them have been displaced.
 */
final class StateCalls {
  static final Protocol<StateRequest, StateReply> PROTOCOL =
      new Protocol<>(
          Service.MQTT,
          StateRequest::write,
          StateRequest::read,
          StateReply::write,
          StateReply::read,
          StateReply.Plain.NOT_HERE);

  final Loop loop;
  final long run;
  private final LeaderCalls<StateRequest, StateReply> leader;

  /** The connections that hold sessions, and what tells each that it no longer does. */
  private final Map<Long, Runnable> holders = new HashMap<>();

  /** Those, and the connections that are claiming or leaving. */
  private final Set<Long> known = new HashSet<>();

  /**
   * The holders that are newer than the renewal under way. Their grants may have overtaken its
   * reply, whose list then lacks them.
   */
  private final Set<Long> grantedSinceRenewal = new HashSet<>();

  private boolean isRenewing;

  /** The leader has heard from this run at this time, or later. */
  private volatile long renewedNanos;

  /** When a renewal last came so late that the lease may have run out before it. */
  private volatile long lapsedNanos = Long.MIN_VALUE;

  StateCalls(Loop loop, PeerRpc rpc, Cluster cluster, long partitionId, long run) {
    this.loop = loop;
    leader = new LeaderCalls<>(loop, rpc, cluster, partitionId, PROTOCOL);
    this.run = run;
  }

  /** Asks until a leader answers. If none has in time, the reply is {@code NOT_HERE}. */
  void call(StateRequest request, long patienceNanos, Consumer<StateReply> done) {
    long timeoutNanos =
        TIMEOUT_NANOS + (request instanceof StateRequest.Renew ? SessionKeeper.RENEWAL_NANOS : 0);
    leader.call(() -> request, timeoutNanos, patienceNanos, done);
  }

  /** As {@link #call}, but each attempt gets the claim anew, and null ends the call. */
  void claim(
      Supplier<StateRequest.@Nullable Claim> claim, long patienceNanos, Consumer<StateReply> done) {
    leader.call(claim::get, TIMEOUT_NANOS, patienceNanos, done);
  }

  void onClaiming(long connection) {
    known.add(connection);
  }

  void onGranted(long connection, Runnable onDisplaced) {
    if (known.contains(connection)) {
      holders.put(connection, onDisplaced);
      grantedSinceRenewal.add(connection);
    }
    if (!isRenewing) {
      renewedNanos = loop.nanos();
      renew(List.of());
    }
  }

  void onLeft(long connection) {
    known.remove(connection);
    holders.remove(connection);
  }

  private void renew(List<Long> unknown) {
    isRenewing = !known.isEmpty();
    if (isRenewing) {
      grantedSinceRenewal.clear();
      long sentNanos = loop.nanos();
      long sum = holders.keySet().stream().mapToLong(Long::longValue).sum();
      call(
          new StateRequest.Renew(run, sum, unknown),
          TIMEOUT_NANOS,
          reply -> {
            if (reply != StateReply.Plain.NOT_HERE) {
              lapsedNanos = isLeaseOverdue() ? loop.nanos() : lapsedNanos;
              renewedNanos = sentNanos;
            }
            renew(reply instanceof StateReply.Holders all ? reconcile(all) : List.of());
          });
    }
  }

  private boolean isLeaseOverdue() {
    return loop.loops().nanos() - renewedNanos > SessionKeeper.LEASE_NANOS;
  }

  /**
   * Whether a session that is lost now may have gone with this run's lease, and not to another
   * connection. Any loop may ask.
   */
  boolean mayHaveLapsed() {
    return isLeaseOverdue() || lapsedNanos > loop.loops().nanos() - SessionKeeper.LEASE_NANOS;
  }

  /** Tells the connections that are not listed, and returns the listed ones that are not here. */
  private List<Long> reconcile(StateReply.Holders all) {
    List<Long> listed = all.connections();
    all.displaced().forEach(grantedSinceRenewal::remove);
    var displaced = new TreeMap<>(holders);
    listed.forEach(displaced::remove);
    grantedSinceRenewal.forEach(displaced::remove);
    displaced.keySet().forEach(holders::remove);
    displaced.values().forEach(Runnable::run);
    return listed.stream().filter(connection -> !known.contains(connection)).toList();
  }
}
