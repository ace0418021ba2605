package dev.keelson.cluster;

import dev.keelson.cluster.metadata.Topic;

/** What the controller needs to know of the bucket, to let deleted streams go. */
public interface Graces {
  /** Of a node with no archive, which knows neither what the bucket has nor how long a grace is. */
  Graces WITHOUT_BUCKET =
      new Graces() {
        @Override
        public boolean isOver(Topic hidden) {
          return false;
        }

        @Override
        public boolean isInBucket(Topic hidden) {
          return false;
        }

        @Override
        public boolean isOverdue(Topic hidden) {
          return true;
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

  /** Whether the bucket has lately been seen to have the whole stream. A call begins to look. */
  boolean isInBucket(Topic hidden);

  /** Whether it is of no use to wait for {@link #isInBucket}. */
  boolean isOverdue(Topic hidden);

  /** Whether the bucket has nothing more of an erased partition. */
  boolean isEmptied(long partitionId);
}
