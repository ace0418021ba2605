package dev.keelson.cluster.member;

import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.DELETE_RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.Feature;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Holds back the answer to a change of settings that may keep more, while a partition's leader has
 * a deletion that was proposed before the change, and still waits for a majority. If that takes too
 * long the outcome is unknown, and the same command can be sent again. A leader that does not
 * answer is not waited for, since it can propose nothing more without the controller. It belongs to
 * the control loop.
 */
final class CleanupBarrier {
  private static final Set<TopicSetting> LIMITS =
      EnumSet.of(RETENTION_MS, RETENTION_BYTES, DELETE_RETENTION_MS, MIN_COMPACTION_LAG_MS);

  private static final long PATIENCE_NANOS = Nanos.seconds(5);
  private static final long CALL_NANOS = Nanos.millis(500);
  private static final long RETRY_NANOS = Nanos.millis(20);

  private record Request(long metadataVersion, List<Long> partitionIds) {
    static Request decode(ByteBuffer bytes) {
      var in = new Decoder(bytes);
      return in.end(new Request(in.number(), in.list(in::number)));
    }
  }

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
            Service.CLEANUP_BARRIER, Request::decode, (_, request, reply) -> serve(request, reply));
  }

  /**
   * What to call in place of {@code done} with the result of a command that is about to be sent.
   */
  Consumer<CommandResult> guard(Command command, Consumer<CommandResult> done) {
    if (!(command instanceof Command.AlterSettings alter) || !mayKeepMore(alter)) {
      return done;
    }
    return result -> {
      Topic topic = cluster.metadata().topic(alter.topic());
      if (topic != null
          && cluster.metadata().isOn(Feature.SAFEGUARDS)
          && result instanceof CommandResult.Decided decided
          && decided.verdict() == Verdict.DONE) {
        new Wait(topic, settled -> done.accept(settled ? result : new CommandResult.Unknown()))
            .ask();
      } else {
        done.accept(result);
      }
    };
  }

  /** A setting that stays as it is counts too, since the command may be a second attempt. */
  private boolean mayKeepMore(Command.AlterSettings alter) {
    Topic topic = cluster.metadata().topic(alter.topic());
    if (topic == null) {
      return true;
    }
    TopicSettings next = topic.settings().with(alter.edits());
    return alter.edits().stream()
        .map(SettingEdit::setting)
        .anyMatch(
            setting ->
                setting == CLEANUP_POLICY
                    || (LIMITS.contains(setting)
                        // No limit is -1, and so the greatest.
                        && Long.compareUnsigned(
                                next.number(setting), topic.settings().number(setting))
                            >= 0));
  }

  /** Asks the leaders of one topic's partitions, in rounds. */
  private final class Wait {
    private final long version = cluster.metadata().version();
    private final long deadlineNanos = loop.nanos() + PATIENCE_NANOS;
    private final Set<Long> unsettled;
    private final Consumer<Boolean> done;
    private int calls;

    Wait(Topic topic, Consumer<Boolean> done) {
      this.unsettled = new TreeSet<>(topic.partitionIds());
      this.done = done;
    }

    void ask() {
      var byNode = new TreeMap<Integer, List<Long>>();
      for (long partitionId : unsettled) {
        Placement placement = cluster.metadata().placement(partitionId);
        // Gossip may be behind on which of them leads.
        for (ReplicaSlot slot : placement == null ? List.<ReplicaSlot>of() : placement.allSlots()) {
          if (cluster.isUp(slot.node())) {
            byNode.computeIfAbsent(slot.node(), _ -> new ArrayList<>()).add(partitionId);
          }
        }
      }
      unsettled.clear();
      calls = byNode.size() + 1;
      byNode.forEach(this::call);
      answered(List.of());
    }

    private void call(int node, List<Long> partitionIds) {
      var out = new Encoder().number(version);
      peers
          .rpc()
          .call(
              node,
              Service.CLEANUP_BARRIER,
              out.list(partitionIds, out::number).end().written(),
              CALL_NANOS,
              CleanupBarrier::decodeIds,
              ids -> answered(ids == null ? List.of() : ids));
    }

    private void answered(List<Long> partitionIds) {
      unsettled.addAll(partitionIds);
      if (--calls > 0) {
        return;
      }
      if (unsettled.isEmpty() || loop.nanos() >= deadlineNanos) {
        done.accept(unsettled.isEmpty());
      } else {
        loop.schedule(RETRY_NANOS, this::ask);
      }
    }
  }

  /** Answers with those of the partitions that this node leads, and finds unsettled. */
  private void serve(Request request, Consumer<ByteBuffer> reply) {
    boolean isCurrent = cluster.metadata().version() >= request.metadataVersion;
    var led = new ArrayList<LeaderHandle>();
    for (long partitionId : request.partitionIds) {
      LeaderHandle leadership = partitions.leadership(partitionId);
      if (leadership != null) {
        led.add(leadership);
      }
    }
    var settled = new ArrayList<Long>();
    var unsettled = new ArrayList<Long>();
    Runnable replyIfComplete =
        () -> {
          if (settled.size() + unsettled.size() == led.size()) {
            var out = new Encoder();
            reply.accept(out.list(unsettled, out::number).end().written());
          }
        };
    replyIfComplete.run();
    for (LeaderHandle leadership : led) {
      leadership.confirmCleanupIsSettled(
          isSettled -> {
            (isSettled && isCurrent ? settled : unsettled).add(leadership.partitionId());
            replyIfComplete.run();
          });
    }
  }

  private static List<Long> decodeIds(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.end(in.list(in::number));
  }
}
