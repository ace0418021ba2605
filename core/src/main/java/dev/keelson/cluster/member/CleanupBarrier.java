package dev.keelson.cluster.member;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Backoff;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Holds back the answer to a change of what a topic keeps, until no deletion by the earlier
 * settings can take effect any more. A deletion that is in a leader's log cannot be taken back, and
 * a leader that is out of reach may have one. So a leader of each partition that has a {@linkplain
 * CleanupGrants grant} must say that it has none. If that takes too long the change is pending, and
 * the same command can be sent again. It belongs to the control loop.
 */
final class CleanupBarrier {
  private static final long PATIENCE_NANOS = Nanos.seconds(5);
  private static final long CALL_NANOS = Nanos.seconds(1);
  private static final long RETRY_NANOS = Nanos.millis(20);

  private final Loop loop;
  private final Peers peers;
  private final Partitions partitions;
  private final Cluster cluster;

  CleanupBarrier(Loop loop, Peers peers, Partitions partitions, Cluster cluster) {
    this.loop = loop;
    this.peers = peers;
    this.partitions = partitions;
    this.cluster = cluster;
    peers
        .rpc()
        .respond(
            Service.CLEANUP_BARRIER, CleanupBarrier::decode, (_, ids, reply) -> serve(ids, reply));
  }

  /**
   * What to call in place of {@code done} with the result of a command that is about to be sent. A
   * change that seems to keep less, or the same, waits too: this node may not know the settings
   * that it replaces, and an earlier change may still be pending.
   */
  Consumer<CommandResult> guard(Command command, Consumer<CommandResult> done) {
    if (!(command instanceof Command.AlterSettings alter)
        || alter.edits().stream()
            .map(SettingEdit::setting)
            .noneMatch(PausedCleanup.SETTINGS::contains)) {
      return done;
    }
    return result -> {
      Topic topic = cluster.metadata().topic(alter.topic());
      if (topic != null
          && result instanceof CommandResult.Decided decided
          && decided.verdict() == Verdict.DONE) {
        new Wait(topic, verdict -> done.accept(new CommandResult.Decided(List.of(verdict)))).ask();
      } else {
        done.accept(result);
      }
    };
  }

  /** Whoever gets a grant after the change learns of the change with it. */
  private boolean mayBeDeleting(long partitionId) {
    return cluster.metadata().cleanupGrants().containsKey(partitionId);
  }

  /** Asks the nodes of one topic's partitions again and again, each with one call at a time. */
  private final class Wait {
    private final Set<Long> unsettled;
    private final Consumer<Verdict> done;
    private final Set<Integer> called = new HashSet<>();
    private final long deadlineNanos = loop.nanos() + PATIENCE_NANOS;
    private final Backoff backoff = new Backoff(loop, RETRY_NANOS, CALL_NANOS / 4);
    private boolean isOver;

    Wait(Topic topic, Consumer<Verdict> done) {
      this.unsettled = new TreeSet<>(topic.partitionIds());
      this.done = done;
    }

    void ask() {
      unsettled.removeIf(partitionId -> !mayBeDeleting(partitionId));
      if (unsettled.isEmpty() || loop.nanos() >= deadlineNanos) {
        end();
        return;
      }
      var byNode = new TreeMap<Integer, List<Long>>();
      for (long partitionId : unsettled) {
        // Gossip may be behind on which of them leads.
        for (ReplicaSlot slot :
            requireNonNull(cluster.metadata().placement(partitionId)).allSlots()) {
          if (cluster.isUp(slot.node()) && !called.contains(slot.node())) {
            byNode.computeIfAbsent(slot.node(), _ -> new ArrayList<>()).add(partitionId);
          }
        }
      }
      byNode.forEach(this::call);
      loop.schedule(backoff.nextNanos(), this::ask);
    }

    private void call(int node, List<Long> partitionIds) {
      called.add(node);
      peers
          .rpc()
          .call(
              node,
              Service.CLEANUP_BARRIER,
              encode(partitionIds),
              CALL_NANOS,
              CleanupBarrier::decode,
              settled -> {
                called.remove(node);
                if (settled != null) {
                  settled.forEach(unsettled::remove);
                }
                if (unsettled.isEmpty()) {
                  end();
                }
              });
    }

    private void end() {
      if (!isOver) {
        isOver = true;
        done.accept(unsettled.isEmpty() ? Verdict.DONE : Verdict.EXPIRY_PENDING);
      }
    }
  }

  /** Answers with those of the partitions that this node leads, and finds settled. */
  private void serve(List<Long> partitionIds, Consumer<ByteBuffer> reply) {
    List<LeaderHandle> led =
        partitionIds.stream().map(partitions::leadership).filter(Objects::nonNull).toList();
    var settled = new ArrayList<Long>();
    var unsettled = new ArrayList<Long>();
    Runnable replyIfComplete =
        () -> {
          if (settled.size() + unsettled.size() == led.size()) {
            reply.accept(encode(settled));
          }
        };
    replyIfComplete.run();
    for (LeaderHandle leadership : led) {
      leadership.settleCleanup(
          true,
          isSettled -> {
            (isSettled ? settled : unsettled).add(leadership.partitionId());
            replyIfComplete.run();
          });
    }
  }

  private static ByteBuffer encode(List<Long> partitionIds) {
    var out = new Encoder();
    return out.list(partitionIds, out::number).end().written();
  }

  private static List<Long> decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.end(in.list(in::number));
  }
}
