package dev.keelson.cluster.archive;

import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.archive.Archive;
import dev.keelson.peer.node.Peers;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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

  private final Map<String, RestoreOrder> runs = new HashMap<>();

  public Restores(
      Loop loop, Peers peers, Cluster cluster, Partitions partitions, @Nullable Archive archive) {
    this.loop = loop;
    this.peers = peers;
    this.cluster = cluster;
    bucket = archive == null ? null : archive.client();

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
        (run, client) -> new DeletedStream(run, cluster, client, actor, name).restoreAs(newName));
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
