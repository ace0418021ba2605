package dev.keelson.partition.milestone;

/**
 * What a partition's leader knows of the metadata.
 *
 * @param rulesVersion the version in which the access rules last changed, or 0 if there are no
 *     rules
 * @param partitions how many the stream has, or 0 if its keys have never moved between them
 */
public record Milestone(long rulesVersion, int partitions) {
  public static final Milestone NONE = new Milestone(0, 0);
}
