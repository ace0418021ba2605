package dev.keelson.cluster.archive;

import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.gossip.ClusterQuery;
import dev.keelson.loop.Loop;
import dev.keelson.partition.archive.Archive;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A bucket that has lost one node's objects may have lost the others' too. So the node that finds
 * that has them all check at once, and counts its own backup as overdue until they have. From then
 * on each answers for its own part. It belongs to the control loop.
 */
public final class LossChecks {
  private final Loop loop;

  private final ClusterQuery query;
  private long foundLosses;
  private long foundAtNanos;
  private long checkedLosses;
  private boolean isAsking;

  /** A node with no archive has no {@code watch}, and only passes questions on. */
  public LossChecks(Loop loop, Peers peers, Cluster cluster, @Nullable BucketWatch watch) {
    this.loop = loop;

    query =
        new ClusterQuery(
            loop,
            peers,
            Service.LOSS_CHECK,
            () -> cluster.neighbours().stream().filter(cluster::isUp).toList(),
            question -> {
              var in = new Decoder(question);
              long sinceNanos = loop.nanos() - in.end(in.number());
              return reply -> {
                boolean hasChecked = watch == null || watch.requireCheckSince(sinceNanos);
                reply.accept(new Encoder().flag(hasChecked).end().written());
              };
            });
  }

  public void start(Archive archive) {
    archive.setSeenAfter(Archive.OTHER_NODES, checkedLosses);
    loop.every(archive.client().settings().retryNanos(), () -> askIfDue(archive));
  }

  private void askIfDue(Archive archive) {
    BucketClient client = archive.client();
    long losses = client.losses();
    if (losses != foundLosses) {
      foundLosses = losses;
      foundAtNanos = loop.nanos();
    }
    if (isAsking || checkedLosses == losses || !client.isTrusted()) {
      return;
    }
    isAsking = true;
    query.ask(
        new Encoder().number(loop.nanos() - foundAtNanos).end().written(),
        () -> false,
        answers -> {
          isAsking = false;
          if (ClusterQuery.split(answers).stream().allMatch(LossChecks::hasChecked)) {
            noteChecked(archive, losses);
          }
        });
  }

  private static boolean hasChecked(ByteBuffer answer) {
    var in = new Decoder(answer);
    return in.end(in.flag());
  }

  private void noteChecked(Archive archive, long losses) {
    checkedLosses = losses;
    archive.setSeenAfter(Archive.OTHER_NODES, losses);
  }
}
