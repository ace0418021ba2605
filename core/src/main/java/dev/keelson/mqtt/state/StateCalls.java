package dev.keelson.mqtt.state;

import static dev.keelson.mqtt.state.StateRequest.TIMEOUT_NANOS;

import dev.keelson.cluster.Cluster;
import dev.keelson.coordinator.LeaderCalls;
import dev.keelson.loop.Loop;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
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
  final Loop loop;
  final long run;
  private final LeaderCalls<StateReply> leader;
  private final long partitionId;

  /** The connections that hold sessions, and what tells each that it no longer does. */
  private final Map<Long, Runnable> holders = new HashMap<>();

  /** Those, and the connections that are claiming or leaving. */
  private final Set<Long> known = new HashSet<>();

  private boolean isRenewing;

  StateCalls(Loop loop, PeerRpc rpc, Cluster cluster, long partitionId, long run) {
    this.loop = loop;
    leader =
        new LeaderCalls<>(
            loop,
            rpc,
            cluster,
            partitionId,
            Service.MQTT,
            StateReply::read,
            StateReply.Plain.NOT_HERE);
    this.partitionId = partitionId;
    this.run = run;
  }

  /** Asks until a leader answers. If none has in time, the reply is {@code NOT_HERE}. */
  void call(StateRequest request, long patienceNanos, Consumer<StateReply> done) {
    long timeoutNanos =
        TIMEOUT_NANOS + (request instanceof StateRequest.Renew ? SessionKeeper.RENEWAL_NANOS : 0);
    leader.call(encode(request), timeoutNanos, patienceNanos, done);
  }

  /** As {@link #call}, but each attempt gets the claim anew, and null ends the call. */
  void claim(
      Supplier<StateRequest.@Nullable Claim> claim, long patienceNanos, Consumer<StateReply> done) {
    Supplier<@Nullable ByteBuffer> bytes =
        () -> {
          StateRequest present = claim.get();
          return present == null ? null : encode(present);
        };
    leader.call(bytes, TIMEOUT_NANOS, patienceNanos, done);
  }

  private ByteBuffer encode(StateRequest request) {
    return request.write(new Encoder().bits(partitionId)).end().written();
  }

  void onClaiming(long connection) {
    known.add(connection);
  }

  void onGranted(long connection, Runnable onDisplaced) {
    if (known.contains(connection)) {
      holders.put(connection, onDisplaced);
    }
    if (!isRenewing) {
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
      long sum = holders.keySet().stream().mapToLong(Long::longValue).sum();
      call(
          new StateRequest.Renew(run, sum, unknown),
          TIMEOUT_NANOS,
          reply ->
              renew(reply instanceof StateReply.Holders(var all) ? reconcile(all) : List.of()));
    }
  }

  /** Tells the connections that are not listed, and returns the listed ones that are not here. */
  private List<Long> reconcile(List<Long> listed) {
    var displaced = new TreeMap<>(holders);
    listed.forEach(displaced::remove);
    displaced.keySet().forEach(holders::remove);
    displaced.values().forEach(Runnable::run);
    return listed.stream().filter(connection -> !known.contains(connection)).toList();
  }
}
