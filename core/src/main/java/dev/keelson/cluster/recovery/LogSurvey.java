package dev.keelson.cluster.recovery;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LogSummary;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a peer for its logs as the plan of a recovery does, which changes nothing there. One call
 * serves all the partitions about which a node is asked.
 */
public final class LogSurvey {
  private static final long GAP_NANOS = Nanos.millis(50);
  private static final long TIMEOUT_NANOS = Nanos.seconds(5);

  private final Peers peers;
  private final MetadataCache cache;
  private final CoalescedTask sender;
  private final Map<Integer, Map<Long, Consumer<@Nullable LogSummary>>> waiting = new TreeMap<>();
  private final Set<Integer> called = new HashSet<>();

  public LogSurvey(Loop loop, Peers peers, MetadataCache cache) {
    this.peers = peers;
    this.cache = cache;
    sender =
        new CoalescedTask(loop, GAP_NANOS, () -> List.copyOf(waiting.keySet()).forEach(this::call));
  }

  /**
   * Calls back with null if the node has no such log. There is no call back if it does not answer,
   * if its replica knows of a leader, or if its metadata is newer than this node's.
   */
  public void ask(int node, long partitionId, Consumer<@Nullable LogSummary> done) {
    waiting.computeIfAbsent(node, _ -> new TreeMap<>()).put(partitionId, done);
    sender.ask();
  }

  private void call(int node) {
    if (called.add(node)) {
      Map<Long, Consumer<@Nullable LogSummary>> served = requireNonNull(waiting.remove(node));
      peers
          .rpc()
          .call(
              node,
              Service.RECOVERY,
              RecoveryCoordinator.request(RecoveryCoordinator.Kind.LIST_LOGS).end().written(),
              TIMEOUT_NANOS,
              NodeLogs::decode,
              answer -> {
                called.remove(node);
                sender.ask();
                if (answer != null && answer.metadataVersion() <= cache.version()) {
                  tell(served, answer);
                }
              });
    }
  }

  private static void tell(Map<Long, Consumer<@Nullable LogSummary>> served, NodeLogs answer) {
    var logs = new HashMap<Long, LogSummary>();
    answer.leaderless().forEach(log -> logs.put(log.partitionId(), log));
    answer.led().forEach(served::remove);
    served.forEach((partitionId, done) -> done.accept(logs.get(partitionId)));
  }
}
