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
        public boolean mayLoseReplicas(Topic hidden) {
          return true;
        }

        @Override
        public boolean isEmptied(long partitionId) {
          return false;
        }
      };

  boolean isOver(Topic hidden);

  /**
   * Asked repeatedly while room is short. It turns true once the bucket has the whole stream, or
   * has had its chance to get it.
   */
  boolean mayLoseReplicas(Topic hidden);

  /** Whether the bucket has nothing more of an erased partition. */
  boolean isEmptied(long partitionId);
}
