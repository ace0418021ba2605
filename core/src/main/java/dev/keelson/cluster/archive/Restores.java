package dev.keelson.cluster.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataUpdate.Snapshot;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.archive.Archive;
import dev.keelson.peer.node.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes an operator's orders to restore the cluster or a stream. An order is answered within two
 * seconds. To repeat it while its restore runs only asks how far that has got.
 */
public final class Restores {
  private final Loop loop;
  private final Peers peers;
  private final Cluster cluster;
  private final @Nullable BucketClient bucket;
  private final ExpiredMessages expired;
  private final @Nullable DeletedStreams deleted;
  private final Map<String, RestoreOrder> runs = new HashMap<>();

  public Restores(
      Loop loop, Peers peers, Cluster cluster, Partitions partitions, @Nullable Archive archive) {
    this.loop = loop;
    this.peers = peers;
    this.cluster = cluster;
    bucket = archive == null ? null : archive.client();
    deleted = archive == null ? null : new DeletedStreams(loop, cluster, partitions, archive);
    expired = new ExpiredMessages(loop, peers, cluster, partitions, archive);
  }

  /** Founds the cluster, as {@link Peers#found} does, from the backup at the URL. */
  public void restoreCluster(String url, long listenNanos, Consumer<RestoreResult> done) {
    order(
        "cluster " + url,
        done,
        (run, client) -> {
          if (cluster.metadata().clusterId() != 0 && !cluster.isRestoring()) {
            run.end(ClusterRestore.outcome(cluster.metadata(), url, false));
            return;
          }
          run.attempt(
              _ -> Backup.find(client.bucketAt(url), url),
              backup -> new ClusterRestore(run, peers, cluster, client, backup).start(listenNanos),
              failure ->
                  run.refuse(
                      "Nothing was restored from %s: %s."
                          .formatted(url, failure.replaceFirst("\\.$", ""))));
        });
  }

  /** Brings back what has expired of a stream, as far as its retention would now keep that. */
  public void restoreExpired(Topic topic, Consumer<RestoreResult> done) {
    order("expired " + topic.id(), done, (run, _) -> expired.restore(run, topic));
  }

  /** Brings back the last deleted stream of that name, as {@code newName}. */
  public void restoreDeleted(
      Actor actor, String name, String newName, Consumer<RestoreResult> done) {
    order(
        "deleted " + name + " " + newName,
        done,
        (run, client) -> beginRestoreOfDeleted(run, client, actor, name, newName));
  }

  /**
   * A plan is stale if another order has restored the stream meanwhile, and it was deleted again.
   */
  private void beginRestoreOfDeleted(
      RestoreOrder run, BucketClient client, Actor actor, String name, String newName) {
    run.lapseUnlessAsked();
    long version = cluster.metadata().version();
    Requester requester =
        new Requester(loop.random().nextLong(), version, loop.nanos(), run::isWanted, () -> true)
            .onlyIfUnchangedSince(version);
    // The grace may end meanwhile. If it has not once the seeds are there, they keep the folders
    // from being emptied: see DeletedPartitions.
    Consumer<RestorePlan.Result> whenPlanned =
        plan ->
            findDeleted(
                run,
                name,
                last ->
                    submit(
                        run,
                        actor,
                        requester,
                        new Command.RestoreTopic(last.topic().name(), plan.topics().getFirst()),
                        plan.growths()));
    findDeleted(
        run,
        name,
        last -> {
          Metadata old = last.metadata();
          Topic topic = last.topic().withName(newName);
          var plan =
              new RestorePlan(
                  run, client, old, List.of(topic), null, lastJumpOfTerms(), true, whenPlanned);
          expired.awaitFinalPoints(
              run,
              topic,
              hasAnswered -> neededNodes(topic, old, hasAnswered).isEmpty(),
              hasAnswered -> startUnlessReplicasAreDown(run, topic, old, plan, hasAnswered));
        });
  }

  /** The nodes that have not answered, and may have the only copy of the stream's last messages. */
  private Set<Integer> neededNodes(Topic topic, Metadata old, IntPredicate hasAnswered) {
    var awaited = new TreeSet<Integer>();
    for (long id : topic.partitionIds()) {
      List<ReplicaSlot> slots = requireNonNull(old.placement(id)).slots();
      List<Integer> down =
          slots.stream().map(ReplicaSlot::node).filter(node -> !hasAnswered.test(node)).toList();
      if (2 * down.size() >= slots.size()) {
        awaited.addAll(down);
      }
    }
    Metadata present = cluster.metadata();
    awaited.removeIf(
        node -> present.node(node) == null || ValueFamily.DEAD_NODES.has(present, node));
    return topic.settings().cleanupPolicy().isBackedUp() ? awaited : Set.of();
  }

  /** Once the stream is back, its old replicas drop whatever they have yet to upload. */
  private void startUnlessReplicasAreDown(
      RestoreOrder run, Topic topic, Metadata old, RestorePlan plan, IntPredicate hasAnswered) {
    Set<Integer> awaited = neededNodes(topic, old, hasAnswered);
    if (awaited.isEmpty()) {
      plan.start();
    } else {
      run.refuse(
          "Nothing was restored, because nodes that are down may have the stream's last messages: %s. Start them, or give them up with `keelson node dead`, and ask again."
              .formatted(awaited.stream().map(String::valueOf).collect(Collectors.joining(", "))));
    }
  }

  private void findDeleted(
      RestoreOrder run, String name, Consumer<MetadataFolder.Deleted> ifFound) {
    Metadata present = cluster.metadata();
    List<Snapshot> unrecorded = requireNonNull(deleted).recent();
    run.attempt(
        own ->
            new MetadataFolder(own, requireNonNull(bucket).clusterFolder())
                .findDeleted(name, unrecorded, topic -> present.topic(topic.id()) == null),
        found ->
            found.ifPresentOrElse(
                ifFound,
                () ->
                    run.refuse(
                        "The archive has no deleted stream named %s. It keeps one for --archive-grace."
                            .formatted(name))),
        failure -> run.refuse("Nothing was restored from the archive: %s.".formatted(failure)));
  }

  /** A recovery of any partition raises its nodes' term ceilings, and so their others' terms. */
  private long lastJumpOfTerms() {
    return cluster.metadata().placements().stream()
        .mapToLong(each -> each.recovery().term())
        .max()
        .orElse(0);
  }

  private void submit(
      RestoreOrder run,
      Actor actor,
      Requester requester,
      Command.RestoreTopic command,
      List<Command> growths) {
    cluster.submit(
        actor,
        requester,
        command,
        result -> {
          Topic topic = cluster.metadata().topic(command.as().topic().id());
          if (topic != null) {
            growths.forEach(growth -> cluster.submit(actor, growth, _ -> {}));
            run.end(
                new RestoreResult.Done(
                    true, null, RestoreResult.End.of(topic, cluster.metadata()).toList()));
          } else if (result instanceof CommandResult.Decided decided) {
            run.refuse(
                "%s was not restored. %s"
                    .formatted(command.as().topic().name(), decided.verdict().explanation()));
          } else {
            run.refuse(
                "The controller did not answer in time. Look whether the stream is back, then ask again.");
          }
        });
  }

  private void order(
      String key, Consumer<RestoreResult> done, BiConsumer<RestoreOrder, BucketClient> begin) {
    if (bucket == null) {
      done.accept(
          new RestoreResult.Refused(
              "A restore needs an archive. Start every node with --archive."));
      return;
    }
    runs.values().removeIf(RestoreOrder::isOver);
    RestoreOrder run = runs.get(key);
    if (run == null) {
      run = new RestoreOrder(loop, bucket);
      runs.put(key, run);
      begin.accept(run, bucket);
    }
    run.await(done);
  }
}
