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
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Encoder;
import dev.keelson.store.SetAsideFiles;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One node's part in returning messages. It is idle while nothing is set aside or being appended.
 */
public final class ReturnedMessages {
  /** Thousands of replicas may set files aside together. */
  private static final long LISTING_GAP_NANOS = Nanos.millis(200);

  private final Loop loop;
  private final Cluster cluster;
  private final Partitions partitions;
  private final Executor worker;
  private final Attempt.Factory attempts;
  private final SetAsideSender sender;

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
          steps.add(next -> append(origin, returned, partition, next));
        }
      }
      if (isAppended && partitions.leadership(origin.partitionId(0)) != null) {
        steps.add(next -> finish(returned, attempts.begin(_ -> next.run()), next));
      }
    }
    takeInTurn(steps, done);
  }

  private static void finish(Topic returned, Attempt attempt, Runnable done) {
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
    if (leader == null) {
      next.run();
      return;
    }
    new ReturnedAppender(
            attempts.begin(_ -> next.run()),
            worker,
            leader,
            returned.partitionId(partition),
            ledgerOf(origin, returned, partition),
            next)
        .begin();
  }

  private Ledger ledgerOf(Topic origin, Topic returned, int partition) {
    return new Ledger(
        cluster.metadata(), origin.partitionId(partition), returned.partitionId(partition));
  }
}
