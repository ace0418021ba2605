package dev.keelson.cluster;

import dev.keelson.cluster.metadata.Metadata;
import java.util.Set;

/** Tells the simulator which deleted topics' names a node's metadata still reserves. */
public final class HeldNames {
  private HeldNames() {}

  public static boolean include(String name, Metadata metadata) {
    return !metadata.pendingDeletions().of(name).isEmpty();
  }

  public static Set<Record> all(Metadata metadata) {
    return Set.copyOf(metadata.pendingDeletions().all());
  }
}
