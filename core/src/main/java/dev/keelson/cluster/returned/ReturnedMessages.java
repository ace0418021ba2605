package dev.keelson.cluster.returned;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Encoder;
import dev.keelson.store.SetAsideFiles;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One node's part in returning messages. It is idle while nothing is set aside or being appended.
 */
public final class ReturnedMessages {
  /** Thousands of replicas may set files aside together. */
  private static final long LISTING_GAP_NANOS = Nanos.millis(200);

  /** Each holds the memory of its filter. Any more begin again in the next round. */
  private static final int MAX_APPENDS_OUT_OF_TURN = 4;

  private final Loop loop;
  private final Cluster cluster;
  private final Partitions partitions;
  private final Executor worker;
  private final Attempt.Factory attempts;
  private final SetAsideSender sender;

  /** The streams whose attempts have let others go first, since they wait for a transaction. */
  private final Set<UUID> outOfTurn = new HashSet<>();

  /** For each returned stream that has been appended, where its origin's partitions ended then. */
  private final Map<UUID, Map<Long, Long>> appendedEnds = new HashMap<>();

  /** {@code worker} gets one task at a time, which decodes one chunk. */
  public ReturnedMessages(
      Loop loop,
      Cluster cluster,
      Partitions partitions,
      PeerRpc rpc,
      SetAsideFiles files,
      Executor worker) {
    this.loop = loop;
    this.cluster = cluster;
    this.partitions = partitions;
    this.worker = worker;
    attempts = failed -> new Attempt(loop, cluster, partitions, failed);
    sender = new SetAsideSender(loop, cluster, rpc, files, attempts);

    var writer = new ReturnedWriter(attempts);
    rpc.respond(
        Service.RETURNED,
        Parcel::decode,
        (_, parcel, reply) ->
            writer.receive(parcel, text -> reply.accept(new Encoder().text(text).end().written())));

    var sending = new Rounds(loop, sender::hasWork, sender::round);
    var appending = new Rounds(loop, () -> !beingAppended().isEmpty(), this::appendWhatIsLedHere);
    files.onAdded(
        new CoalescedTask(loop, LISTING_GAP_NANOS, () -> sender.listFiles(sending::wake))::ask);
    cluster.onChange(sending::wake);
    cluster.onChange(appending::wake);
    appending.wake();
  }

  /**
   * The streams of which this node has set-aside messages that it has yet to return, if they are
   * lost. Each comes with a sentence that says what is in the way, or with "".
   */
  public SortedMap<String, String> waiting() {
    return sender.waiting();
  }

  /** Call this before the node's loops start. */
  public void setCoordinators(Coordinators coordinators) {
    sender.setCoordinators(coordinators);
  }

  private List<Topic> beingAppended() {
    return ReturnedStreams.beingAppended(cluster.metadata());
  }

  /** The leader of an origin's first partition also deletes the returned stream, in the end. */
  private void appendWhatIsLedHere(Runnable done) {
    var steps = new ArrayDeque<Consumer<Runnable>>();
    for (Topic returned : beingAppended()) {
      Topic origin = ReturnedStreams.originOf(returned, cluster.metadata());
      if (origin == null || !ReturnedStreams.takesAppends(origin)) {
        continue;
      }
      boolean isAppended = true;
      for (int i = 0; i < returned.partitions(); i++) {
        int partition = i;
        if (!ledgerOf(origin, returned, partition).isAppended()) {
          isAppended = false;
          appendedEnds.remove(returned.id());
          steps.add(next -> append(origin, returned, partition, next));
        }
      }
      if (isAppended && partitions.leadership(origin.partitionId(0)) != null) {
        steps.add(next -> finish(origin, returned, 0, attempts.begin(_ -> next.run()), next));
      }
    }
    takeInTurn(steps, done);
  }

  /**
   * The returned stream stays until the origin's backup has its messages, partition by partition.
   */
  private void finish(Topic origin, Topic returned, int partition, Attempt attempt, Runnable done) {
    if (partition == returned.partitions()) {
      appendedEnds.remove(returned.id());
      if (IntStream.range(0, partition).allMatch(i -> ledgerOf(origin, returned, i).isAppended())) {
        delete(returned, attempt, done);
      } else {
        done.run(); // More has come back meanwhile.
      }
      return;
    }
    long id = origin.partitionId(partition);
    Map<Long, Long> ends = appendedEnds.computeIfAbsent(returned.id(), _ -> new HashMap<>());
    if (ends.size() < returned.partitions()) {
      long unknown = origin.partitionId(ends.size());
      partitions.read(
          unknown,
          Long.MAX_VALUE,
          1,
          0,
          result -> {
            if (result instanceof ReadResult.OutOfRange range) {
              ends.put(unknown, range.endOffset());
              loop.execute(() -> finish(origin, returned, partition, attempt, done));
            } else {
              done.run();
            }
          });
      return;
    }
    Runnable next = () -> finish(origin, returned, partition + 1, attempt, done);
    cluster
        .backup()
        .hasMessages(
            id, ends.getOrDefault(id, 0L), areStored -> loop.execute(areStored ? next : done));
  }

  private static void delete(Topic returned, Attempt attempt, Runnable done) {
    var deletion = new Command.DeleteTopics(List.of(returned.id()));
    attempt.submit(ReturnedStreams.noteAppended(returned), () -> attempt.submit(deletion, done));
  }

  private void takeInTurn(Queue<Consumer<Runnable>> steps, Runnable done) {
    if (steps.isEmpty()) {
      done.run();
    } else {
      steps.remove().accept(() -> loop.execute(() -> takeInTurn(steps, done)));
    }
  }

  private void append(Topic origin, Topic returned, int partition, Runnable next) {
    LeaderHandle leader = partitions.leadership(origin.partitionId(partition));
    if (leader == null || outOfTurn.contains(origin.id())) {
      next.run();
      return;
    }
    BooleanSupplier giveWay =
        () -> {
          if (outOfTurn.size() < MAX_APPENDS_OUT_OF_TURN && outOfTurn.add(origin.id())) {
            next.run();
          }
          return outOfTurn.contains(origin.id());
        };
    Runnable end =
        () -> {
          if (!outOfTurn.remove(origin.id())) {
            next.run();
          }
        };
    new ReturnedAppender(
            attempts.begin(_ -> end.run()),
            worker,
            leader,
            returned.partitionId(partition),
            ledgerOf(origin, returned, partition),
            giveWay,
            end)
        .begin();
  }

  private Ledger ledgerOf(Topic origin, Topic returned, int partition) {
    return new Ledger(
        cluster.metadata(), origin.partitionId(partition), returned.partitionId(partition));
  }
}
