package dev.keelson.cluster;

import java.util.Set;

/** Shows the simulator a copy's {@link Remnants}. */
public final class HeldNames {
  private HeldNames() {}

  public static boolean include(String name, Metadata metadata) {
    return !metadata.remnants().of(name).isEmpty();
  }

  public static Set<Record> all(Metadata metadata) {
    return Set.copyOf(metadata.remnants().all());
  }
}
