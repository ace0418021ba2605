package dev.keelson.cluster;

import dev.keelson.cluster.metadata.Topic;

/** What the controller needs to know of the bucket, to let deleted streams go. */
public interface Graces {
  /** Of a node that was started with no archive, and so does not know how long a grace is. */
  Graces WITHOUT_BUCKET =
      new Graces() {
        @Override
        public boolean isOver(Topic hidden) {
          return false;
        }

        @Override
        public boolean isInBucket(Topic hidden) {
          return true;
        }

        @Override
        public boolean isOverdue(Topic hidden) {
          return false;
        }

        @Override
        public boolean isEmptied(long partitionId) {
          return false;
        }
      };

  /** Whether this node was started with an archive, though it may have yet to reach it. */
  default boolean hasBucket() {
    return !equals(WITHOUT_BUCKET);
  }

  boolean isOver(Topic hidden);

  /** Whether the bucket is known to have the whole stream. The first call begins to look. */
  boolean isInBucket(Topic hidden);

  /** Whether the bucket still lacks part of the stream, long after {@link #isInBucket} asked. */
  boolean isOverdue(Topic hidden);

  /** Whether the bucket has nothing more of an erased partition. */
  boolean isEmptied(long partitionId);
}
