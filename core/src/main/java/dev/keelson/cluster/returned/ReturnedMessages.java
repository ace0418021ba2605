package dev.keelson.cluster.returned;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Encoder;
import dev.keelson.store.SetAsideFiles;
import java.util.List;
import java.util.SortedMap;

/** One node's part in returning messages. It is idle while nothing is set aside. */
public final class ReturnedMessages {
  /** Thousands of replicas may set files aside together. */
  private static final long LISTING_GAP_NANOS = Nanos.millis(200);

  private final SetAsideSender sender;
  private final RetainedSender retained;

  // How often files have been added, in all and before the last listing began.
  private long additions;
  private long listedAdditions;

  public ReturnedMessages(
      Loop loop, Cluster cluster, Partitions partitions, PeerRpc rpc, SetAsideFiles files) {
    Attempt.Factory attempts = failed -> new Attempt(loop, cluster, partitions, failed);
    sender = new SetAsideSender(loop, cluster, rpc, files, attempts);

    var writer = new ReturnedWriter(attempts);
    rpc.respond(
        Service.RETURNED,
        Parcel::decode,
        (_, parcel, reply) ->
            writer.receive(parcel, text -> reply.accept(new Encoder().text(text).end().written())));

    retained = new RetainedSender(cluster, files);
    var sending = new Rounds(loop, sender::hasWork, sender::round);
    var retaining =
        new Rounds(
            loop,
            this::hasRetained,
            done -> retained.sendFiles(sender.files().iterator(), () -> sender.listFiles(done)));
    var marking =
        new Rounds(
            loop,
            () ->
                !ReturnedStreams.mayHaveMessagesToReturn(cluster.self(), cluster.metadata())
                    && !(waiting().isEmpty() && awaitingRestore().isEmpty()),
            done -> markNode(cluster, done));
    Runnable wake =
        () -> {
          marking.wake();
          sending.wake();
          retaining.wake();
        };
    var listing = new CoalescedTask(loop, LISTING_GAP_NANOS, () -> listAdded(wake));
    files.onAdded(
        () -> {
          additions++;
          listing.ask();
        });
    cluster.onChange(wake);
  }

  /** Keeps the node from being removed while it is down, and so cannot say what it has. */
  private static void markNode(Cluster cluster, Runnable done) {
    ValueFamily<Boolean> marks = ValueFamily.HAS_SET_ASIDE;
    var mark = new Command.PutValue(marks.key(cluster.self()), marks.encode(true), true);
    cluster.submit(Actor.KEELSON, mark, _ -> done.run());
  }

  private void listAdded(Runnable done) {
    long before = additions;
    sender.listFiles(
        () -> {
          listedAdditions = before;
          done.run();
        });
  }

  private boolean hasRetained() {
    return sender.files().stream().anyMatch(retained::isDue);
  }

  /**
   * The streams of which this node has set-aside messages that it has yet to return, if they are
   * lost. Each comes with a sentence that says what is in the way, or with "".
   */
  public SortedMap<String, String> waiting() {
    SortedMap<String, String> streams = sender.waiting();
    if (hasRetained()) {
      streams.put(Topic.MQTT, "");
    }
    if (streams.isEmpty() && listedAdditions < additions) {
      streams.put("some streams", "");
    }
    return streams;
  }

  /** The deleted streams that would be {@link #waiting} if they were restored. */
  public List<String> awaitingRestore() {
    return sender.awaitingRestore();
  }

  /** Call this before the node's loops start. */
  public void setKeeper(RetainedSender.Keeper keeper) {
    retained.setKeeper(keeper);
  }

  /** Call this before the node's loops start. */
  public void setCoordinators(Coordinators coordinators) {
    sender.setCoordinators(coordinators);
  }
}
