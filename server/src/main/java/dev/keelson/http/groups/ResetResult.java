package dev.keelson.http.groups;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that a reset has committed, or in a dry run would commit.
 *
 * @param previousEtag the group's ETag before the reset
 */
public record ResetResult(boolean dryRun, List<Partition> partitions, String previousEtag) {
  public record Partition(
      String stream, int partition, @Nullable Long previousOffset, long offset) {}

  /** How far the committed offsets move forward, in all. */
  public long skippedOffsets() {
    return partitions.stream()
        .mapToLong(p -> p.previousOffset() == null ? 0 : p.offset() - p.previousOffset())
        .filter(step -> step > 0)
        .sum();
  }
}
