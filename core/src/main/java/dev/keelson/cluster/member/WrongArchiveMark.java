package dev.keelson.cluster.member;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.archive.Archive;
import org.jspecify.annotations.Nullable;

/**
 * Has the metadata say so while this node was started with a wrong {@code --archive}, wrong keys or
 * neither. Other replicas then lead its partitions, since a leader must upload and read history. A
 * bucket that fails later moves no leader, because it usually fails for all.
 */
public final class WrongArchiveMark {
  private static final long PATIENCE_NANOS = Nanos.seconds(30);

  private final Cluster cluster;
  private boolean isBusy;

  public WrongArchiveMark(Loop loop, Cluster cluster, @Nullable Archive archive) {
    this.cluster = cluster;
    long judgeAtNanos = loop.nanos() + PATIENCE_NANOS;
    loop.every(
        Nanos.seconds(1),
        () -> {
          if (archive != null && archive.client().hasBeenTrusted()) {
            set(false);
          } else if (loop.nanos() >= judgeAtNanos
              && ValueFamily.ARCHIVE.has(cluster.metadata(), ValueFamily.ONLY)) {
            set(true);
          }
        });
  }

  /** False if the cluster has no archive, or all its nodes have been started without it. */
  public static boolean isArchiveInUse(Metadata metadata) {
    return ValueFamily.ARCHIVE.has(metadata, ValueFamily.ONLY)
        && metadata.nodes().stream()
            .filter(node -> node.state() != Node.State.REMOVED)
            .filter(node -> !ValueFamily.DEAD_NODES.has(metadata, node.id()))
            .anyMatch(node -> !ValueFamily.WITHOUT_ARCHIVE.has(metadata, node.id()));
  }

  private void set(boolean isWrong) {
    ValueFamily<Boolean> marks = ValueFamily.WITHOUT_ARCHIVE;
    if (!isBusy && isWrong != marks.has(cluster.metadata(), cluster.self())) {
      isBusy = true;
      String key = marks.key(cluster.self());
      Command change =
          isWrong
              ? new Command.PutValue(key, marks.encode(true), false)
              : new Command.DeleteValue(key);
      cluster.submit(Actor.KEELSON, change, _ -> isBusy = false);
    }
  }
}
